package dev.mulberry.testbed.bench;

import dev.mulberry.client.model.Cursor;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.server.os.CpuAffinity;
import dev.mulberry.testbed.cluster.CpuLayout;
import dev.mulberry.testbed.load.LoadGenerator;
import dev.mulberry.testbed.load.LoadProgress;
import dev.mulberry.testbed.load.ProgressDisplay;
import dev.mulberry.testbed.record.GeneratorRecord;
import dev.mulberry.testbed.record.Observations;
import dev.mulberry.testbed.record.ResponseLog;
import dev.mulberry.testbed.record.RunDescription;
import dev.mulberry.testbed.record.RunRecord;
import dev.mulberry.testbed.record.Schedule;
import dev.mulberry.testbed.record.Verification;
import dev.mulberry.testbed.record.Verification.Elections;
import dev.mulberry.testbed.record.Verification.SiteDigest;
import dev.mulberry.testbed.venue.Convergence;
import dev.mulberry.testbed.venue.ElectionCounter;
import dev.mulberry.testbed.venue.HistoryReader;
import dev.mulberry.testbed.venue.Operator;
import dev.mulberry.testbed.venue.ProgressWait;
import dev.mulberry.testbed.venue.RunClock;
import dev.mulberry.testbed.venue.VenueMapping;
import dev.mulberry.testbed.venue.VenueProvisioner;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One generator's pass over a ready cluster: set-up, load, drain and verification. It produces the record to check. */
final class LoadRun {
    private static final Duration OPEN_DELAY = Duration.ofMillis(500);

    /** Outlasts the logons. The client library treats an id from the clock that precedes its session as a resend. */
    private static final Duration REQUEST_ID_LEAD = Duration.ofMinutes(10);

    /** Sites park the quota of a new posting after two idle seconds, and that work belongs to the set-up. */
    private static final Duration IDLE_TIME = Duration.ofSeconds(3);

    /** With thousands of connections, each request costs its own TLS records and system calls. */
    private static final int REQUESTS_PER_SECOND_PER_THREAD = 10_000;

    /** Longer than the client library's request timeout, which ends every request but a cancel. */
    private static final ProgressWait ANSWER_WAIT = new ProgressWait(Duration.ofMillis(20), Duration.ofSeconds(35));

    /** Applies once the sites have converged, when nothing but delivery is left. */
    private static final ProgressWait DELIVERY_WAIT = new ProgressWait(Duration.ofMillis(20), Duration.ofSeconds(10));

    private final BenchmarkTarget target;
    private final Schedule schedule;
    private final LoadOptions options;
    private final Consumer<String> console;
    private final Operator operator;
    private final Convergence convergence;
    private final int hotInstrument;
    private final List<ResponseLog> responseLogs = new ArrayList<>();
    private List<Cursor> startCursors = List.of();

    private LoadRun(
            BenchmarkTarget target,
            Schedule schedule,
            LoadOptions options,
            Consumer<String> console,
            Operator operator) {
        this.target = target;
        this.schedule = schedule;
        this.options = options;
        this.console = console;
        this.operator = operator;
        convergence = new Convergence(operator);
        hotInstrument = schedule.findHotInstrument();
    }

    static RunRecord recordRun(BenchmarkTarget target, Schedule schedule, LoadOptions options, Consumer<String> console)
            throws IOException, InterruptedException {
        try (Operator operator = new Operator(target.getConfiguration())) {
            return new LoadRun(target, schedule, options, console, operator).runPhases();
        }
    }

    private RunRecord runPhases() throws IOException, InterruptedException {
        VenueMapping mapping = provisionVenue();
        LoadGenerator generator = new LoadGenerator(
                target.getConfiguration(),
                schedule,
                mapping,
                options.mayGenerateIds() && mapping.getRequestIdOffset() == 0);
        RunClock clock;
        Observations observations;
        Verification verification;
        try (generator) {
            sendSetUp(generator, mapping);
            ElectionCounter electionCounter = new ElectionCounter(operator);
            NodeHistograms initialHistograms = target.scrapeHistograms();
            TraceCollector traceCollector = new TraceCollector(target, generator);
            List<Integer> allCpus = CpuAffinity.getCurrentCpus();
            leaveCpusOfNodes(generator);
            clock = createClock();
            ProgressDisplay display = generator.startLoad(clock);
            observations = new LoadObserver(
                            target,
                            operator,
                            initialHistograms,
                            clock,
                            schedule.durationNanos(),
                            options.partition().index() == 0)
                    .observeLoad(mapping.getInstruments(), hotInstrument, display, console);
            drainRequests(generator);
            CpuAffinity.restrictAllThreads(allCpus);
            Elections elections = convergence.getAvailableSites().stream()
                    .findFirst()
                    .map(electionCounter::countElections)
                    .orElse(null);
            target.releaseCpus(allCpus);
            observations = observations.withTrace(traceCollector.collectTrace(clock));
            verification = verifyHistory(generator, mapping, clock, elections);
            console.accept("Closing the sessions");
        }
        responseLogs.addAll(0, generator.getResponseLogs());
        RunDescription description = new RunDescription(
                options.title(),
                operator.getSiteCount(),
                operator.getShardCount(),
                options.partition().count(),
                clock.openInstant().toEpochMilli(),
                mapping.getRequestIdOffset(),
                mapping.getInstruments().stream().map(Instrument::shard).toList(),
                options.venueControls());
        return new RunRecord(
                description,
                schedule,
                List.of(new GeneratorRecord(options.partition().index(), responseLogs, verification, observations)));
    }

    private VenueMapping provisionVenue() throws IOException, InterruptedException {
        console.accept(String.format(
                Locale.ROOT,
                "Creating %,d accounts and %,d instruments",
                schedule.accounts().size(),
                schedule.symbols().size()));
        VenueProvisioner provisioner = new VenueProvisioner(operator);
        provisioner.setPolicy(options.policySettings());
        provisioner.createReferenceData(schedule.accounts(), schedule.symbols());
        if (options.venueControls()) {
            provisioner.enableControls(schedule);
        }
        requireReplicated("the existing history");
        startCursors = convergence.getCommonCursors();
        // One of several generators cannot tell an earlier run from the set-up of another generator.
        boolean isUnused = target instanceof LocalTarget
                || (options.partition().count() == 1 && startCursors.stream().allMatch(Cursor.START::equals));
        Instant firstIdInstant = Objects.requireNonNullElseGet(options.openInstant(), Instant::now)
                .plus(REQUEST_ID_LEAD);
        return provisioner.readMapping(
                schedule, isUnused ? 0 : ChronoUnit.MICROS.between(Instant.EPOCH, firstIdInstant));
    }

    private void sendSetUp(LoadGenerator generator, VenueMapping mapping) throws IOException, InterruptedException {
        generator.openConnections(options.partition(), chooseThreadCount(), options.directToLeaders());
        console.accept(String.format(
                Locale.ROOT,
                "Opened %,d sessions; request ids are from the %s; the set-up has %,d requests",
                generator.getConnectionCount(),
                generator.generatesIds() ? "client library" : "schedule",
                schedule.requests().findFirstIndex(0)));
        // This empties the young generation for the load. It pauses the link emulator too, so it precedes the postings.
        System.gc();
        if (options.cancelEarlierPostings() && mapping.getRequestIdOffset() != 0) {
            generator.cancelEarlierPostings();
        }
        generator.sendSetUp();
        Thread.sleep(IDLE_TIME);
        requireReplicated("the set-up");
    }

    /** Keeps this process, with its link emulator, off the CPUs that a local cluster dedicates to its loops. */
    private void leaveCpusOfNodes(LoadGenerator generator) {
        if (target instanceof LocalTarget) {
            List<Integer> generatorCpus = CpuLayout.getGeneratorCpus(target.getConfiguration());
            List<Integer> backgroundCpus = CpuLayout.getBackgroundCpus(target.getConfiguration());
            CpuAffinity.restrictAllThreads(backgroundCpus);
            generator.dedicateCpus(generatorCpus, backgroundCpus);
        }
    }

    private int chooseThreadCount() {
        if (options.threadCount() > 0) {
            return options.threadCount();
        }
        int timedCount = schedule.requests().getCount() - schedule.requests().findFirstIndex(0);
        double requestsPerSecond = timedCount
                * 1e9
                / schedule.durationNanos()
                / options.partition().count();
        int coreCount = Runtime.getRuntime().availableProcessors();
        int maxThreadCount = Math.max(1, target instanceof LocalTarget ? coreCount / 4 : coreCount - 1);
        if (target instanceof LocalTarget) {
            List<Integer> cpus = CpuLayout.getGeneratorCpus(target.getConfiguration());
            maxThreadCount = cpus.isEmpty() ? maxThreadCount : cpus.size();
        }
        return Math.clamp((long) Math.ceil(requestsPerSecond / REQUESTS_PER_SECOND_PER_THREAD), 1, maxThreadCount);
    }

    private RunClock createClock() {
        Instant now = Instant.now();
        Instant openInstant = Objects.requireNonNullElse(options.openInstant(), now.plus(OPEN_DELAY))
                .truncatedTo(ChronoUnit.MILLIS);
        if (openInstant.isBefore(now)) {
            throw new IllegalStateException(
                    "the set-up ended at " + now + ", after the start time " + openInstant + "; choose a later one");
        }
        console.accept("The market opens at " + openInstant);
        return RunClock.openAt(openInstant);
    }

    private void requireReplicated(String subject) throws InterruptedException {
        if (!convergence.waitUntilReplicated()
                || !convergence.getFailuresBySite().isEmpty()) {
            throw new IllegalStateException(
                    subject + " did not reach every site; failed queries by site: " + convergence.getFailuresBySite());
        }
    }

    /** A timeout here is no error: whatever is still missing appears in the report as unanswered or as a violation. */
    private void drainRequests(LoadGenerator generator) throws InterruptedException {
        console.accept("Waiting for the last answers and for the sites to converge");
        convergence.excludeSites(target.getLostSites());
        ANSWER_WAIT.waitUntilZero(() -> generator.countWithoutAnswer(getAvailableSites()));
        convergence.waitUntilReplicated();
        DELIVERY_WAIT.waitUntilZero(() -> generator.getProgress().countWithoutOutcome(getAvailableSites()));
    }

    private Verification verifyHistory(
            LoadGenerator generator, VenueMapping mapping, RunClock clock, @Nullable Elections elections)
            throws InterruptedException {
        long startNanos = clock.getElapsedNanos();
        convergence.waitUntilReplicated();
        // The second pass covers the acknowledgements of the first, which move the frontier past the last fill.
        convergence.waitUntilReplicated();
        List<SiteDigest> digests = convergence.readDigests();
        LoadProgress progress = generator.getProgress();
        progress.limitFillReports(convergence.getCommonCursors());
        console.accept("Reading the history");
        HistoryReader history = new HistoryReader(operator, mapping, generator::translateIds, hotInstrument);
        responseLogs.addAll(
                history.readFills(convergence.getAvailableSites(), startCursors, convergence.getCommonCursors()));

        IntPredicate sites = getAvailableSites();
        long expectedCount = responseLogs.parallelStream()
                .mapToLong(fills -> progress.countExpectedFillReports(fills, sites))
                .sum();
        DELIVERY_WAIT.waitUntilZero(() -> expectedCount - progress.countFillReports(sites));
        generator.waitForSilence();
        List<String> failures = new ArrayList<>(target.findFailures(convergence.getFailuresBySite()));
        failures.addAll(generator.getSessionFailures());
        return new Verification(
                startNanos,
                findLostSites(),
                digests,
                failures,
                history.getTransferCount(),
                history.getHotTransferCount(),
                history.getMaxLogicalCounter(),
                elections);
    }

    /** Returns the unavailable sites, and those that were retired and replaced during the run. */
    private Set<Integer> findLostSites() {
        Set<Integer> lostSites = new TreeSet<>(convergence.getFailuresBySite().keySet());
        Cursor start = startCursors.getFirst();
        Cursor end = convergence.getCommonCursors().getFirst();
        for (int site = 0; site < operator.getSiteCount(); site++) {
            if (LogPosition.getIncarnation(end.getPosition(site))
                    > LogPosition.getIncarnation(start.getPosition(site))) {
                lostSites.add(site);
            }
        }
        return lostSites;
    }

    private IntPredicate getAvailableSites() {
        return convergence.getAvailableSites()::contains;
    }
}
