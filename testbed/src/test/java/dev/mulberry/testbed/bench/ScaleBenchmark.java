package dev.mulberry.testbed.bench;

import dev.mulberry.client.Administration;
import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.testbed.cluster.Fault;
import dev.mulberry.testbed.cluster.LocalCluster;
import dev.mulberry.testbed.cluster.LocalClusterOptions;
import dev.mulberry.testbed.venue.Operator;
import dev.mulberry.testbed.venue.TestAccounts;
import dev.mulberry.testbed.venue.VenueProvisioner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes three sites of one node through the operations whose cost grows with the number of postings, and prints the
 * time and memory of each, and what a {@link RequestProbe} at each site saw meanwhile. docs/internals/performance.md
 * has the command.
 *
 * <p>The arguments are a new directory, the number of postings, the first of 15 ports, and a scenario. {@code day}
 * loads, trades, restarts a site and closes. {@code cut SECONDS} replaces every posting while site c is partitioned,
 * and heals while a drop copy at c replays all reports.
 */
public final class ScaleBenchmark {
    static final long PRICE = Prices.parse("100");

    private static final int SITE_COUNT = 3;
    private static final int DEALER_COUNT = 60;
    private static final int POSTINGS_PER_INSTRUMENT = 10;
    private static final int MAX_UNANSWERED_COUNT = 4096;
    private static final int ENGINE_MEBIBYTES_PER_MILLION = 700;

    /** The rows of the probes' requests, and of the scopes of the close. */
    private static final int MAX_OTHER_ROW_COUNT = 500;

    private static final Duration TIMEOUT = Duration.ofMinutes(20);
    private static final Duration TRADING_DURATION = Duration.ofSeconds(15);

    private final Semaphore window = new Semaphore(MAX_UNANSWERED_COUNT);
    private final LongAdder cancelledCount = new LongAdder();
    private final Queue<String> refusals = new ConcurrentLinkedQueue<>();
    private final List<Session> dealers = new ArrayList<>();
    private final List<RequestProbe> probes = new ArrayList<>();
    private final LocalCluster cluster;
    private final ClusterConfiguration configuration;
    private final MulberryClient client;
    private final Operator operator;
    private final long[] postingIds;
    private List<Instrument> instruments = List.of();
    private long phaseStartNanos = System.nanoTime();
    private long peakRowCount;

    private ScaleBenchmark(LocalCluster cluster, MulberryClient client, Operator operator, int postingCount) {
        this.cluster = cluster;
        this.client = client;
        this.operator = operator;
        configuration = cluster.getConfiguration();
        postingIds = new long[postingCount];
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        int postingCount = Integer.parseInt(arguments[1]);
        long engineMebibytes = Math.max(1024, (long) postingCount * ENGINE_MEBIBYTES_PER_MILLION / 1_000_000);
        try (LocalCluster cluster = LocalCluster.start(LocalClusterOptions.builder(Path.of(arguments[0]))
                .nodesPerSite(1)
                .replicaCount(1)
                .basePort(Integer.parseInt(arguments[2]))
                .nodeSetting("cores", "2")
                .nodeSetting("heap_mib", "2560")
                .nodeSetting("log_mib", "1024")
                .nodeSetting("max_warm_up_seconds", "0")
                .nodeSetting("engine_mib", Long.toString(engineMebibytes))
                .build())) {
            cluster.waitUntilReady(TIMEOUT);
            try (MulberryClient client =
                            MulberryClient.create(cluster.getConfiguration().getAuthorityCertificateFile(), 2);
                    Operator operator = new Operator(cluster.getConfiguration())) {
                ScaleBenchmark benchmark = new ScaleBenchmark(cluster, client, operator, postingCount);
                try {
                    switch (arguments[3]) {
                        case "day" -> benchmark.runDay();
                        case "cut" -> benchmark.runCut(Duration.ofSeconds(Long.parseLong(arguments[4])));
                        default ->
                            throw new IllegalArgumentException("the scenario must be day or cut, not " + arguments[3]);
                    }
                } finally {
                    benchmark.probes.forEach(RequestProbe::close);
                }
            }
        }
    }

    private void runDay() throws IOException, InterruptedException {
        loadVenue(SITE_COUNT);

        cluster.applyFault(new Fault(Fault.Kind.RESTART, "c1"));
        cluster.waitUntilReady(TIMEOUT);
        endPhase("restart c");
        Thread.sleep(TRADING_DURATION);
        endPhase("reconnect");
        Thread.sleep(TRADING_DURATION);
        endPhase("trade after the restart");

        Administration administration = new Administration(operator.getSession(0));
        administration.closeVenue(/* cancelPostings= */ true).join();
        administration.resumeTrading("").join();
        waitUntil(() -> readRowCount() < MAX_OTHER_ROW_COUNT && cancelledCount.sum() >= postingIds.length);
        endPhase("close, with a resume; " + cancelledCount.sum() + " CANCELLED reports");
    }

    private void runCut(Duration duration) throws IOException, InterruptedException {
        loadVenue(SITE_COUNT - 1);

        cluster.applyFault(new Fault(Fault.Kind.PARTITION, "c"));
        for (int index = 0; index < postingIds.length; index++) {
            if (index % 100 == 0) {
                TimeUnit.NANOSECONDS.sleep(
                        phaseStartNanos + duration.toNanos() / postingIds.length * index - System.nanoTime());
            }
            Session dealer = getDealer(index);
            dealer.send(new Cancel(dealer.nextRequestId(), getInstrument(index), postingIds[index]));
            sendPosting(index);
        }
        waitForAnswers();
        endPhase("replace every posting in a cut");

        LongAdder copiedCount = new LongAdder();
        SessionOptions options = SessionOptions.of("operator", configuration.readOperatorSecret())
                .withDropCopy()
                .withResumeToken(ResumeToken.BEGINNING);
        client.connect(configuration.getClientAddresses(2), options, new SessionListener() {
                    @Override
                    public void onEncodedReport(ExecutionReportDecoder report) {
                        copiedCount.add(report.reportType() == ReportType.POSTED ? 1 : 0);
                    }
                })
                .join();
        cluster.applyFault(new Fault(Fault.Kind.HEAL, "c"));
        waitUntil(() -> readRowCount() < postingIds.length + MAX_OTHER_ROW_COUNT
                && copiedCount.sum() >= 2L * postingIds.length);
        endPhase("heal, with a drop copy; " + readMetric(2, "shipping_early_cancels_total") + " early cancels at c");
    }

    private void loadVenue(int dealerSiteCount) throws IOException, InterruptedException {
        List<String> accounts = Stream.concat(
                        IntStream.range(0, DEALER_COUNT + SITE_COUNT).mapToObj(index -> "dealer-" + index),
                        IntStream.range(0, SITE_COUNT).mapToObj(index -> "trader-" + index))
                .toList();
        List<String> symbols = IntStream.range(0, postingIds.length / POSTINGS_PER_INSTRUMENT)
                .mapToObj(index -> "BOND" + index)
                .toList();
        new VenueProvisioner(operator).createReferenceData(accounts, symbols);
        instruments = operator.getSession(0).listInstruments().join();
        endPhase("load and list " + instruments.size() + " instruments");

        for (int index = 0; index < DEALER_COUNT; index++) {
            dealers.add(openSession("dealer-" + index, index % dealerSiteCount, new DealerListener()));
        }
        for (int index = 0; index < postingIds.length; index++) {
            sendPosting(index);
        }
        waitForAnswers();
        waitUntil(() ->
                IntStream.range(0, SITE_COUNT).allMatch(site -> readMetric(site, "engine_rows") >= postingIds.length));
        endPhase("load " + postingIds.length + " postings");

        for (int site = 0; site < SITE_COUNT; site++) {
            probes.add(new RequestProbe(
                    openSession("trader-" + site, site, SessionListener.NONE),
                    openSession("dealer-" + (DEALER_COUNT + site), site, SessionListener.NONE),
                    instruments));
        }
        Thread.sleep(TRADING_DURATION);
        endPhase("warm up");
        Thread.sleep(TRADING_DURATION);
        endPhase("trade");
    }

    private Session openSession(String account, int site, SessionListener listener) {
        String secret = TestAccounts.defineAccounts(configuration, List.of(account))
                .getFirst()
                .secret();
        return client.connect(configuration.getClientAddresses(site), SessionOptions.of(account, secret), listener)
                .join();
    }

    private void sendPosting(int index) throws InterruptedException {
        window.acquire();
        Session dealer = getDealer(index);
        postingIds[index] = dealer.nextRequestId();
        dealer.send(Post.offer(postingIds[index], getInstrument(index), PRICE, 900_000));
    }

    /** Each dealer sends a run of postings, so that they share their writes. */
    private Session getDealer(int postingIndex) {
        return dealers.get(postingIndex / 256 % DEALER_COUNT);
    }

    private Instrument getInstrument(int postingIndex) {
        return instruments.get(postingIndex % instruments.size());
    }

    private void waitForAnswers() throws InterruptedException {
        waitUntil(() -> window.availablePermits() >= MAX_UNANSWERED_COUNT);
    }

    private void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (true) {
            if (!refusals.isEmpty() || !cluster.getFailures().isEmpty()) {
                throw new IllegalStateException(refusals.size() + " refusals, the first " + refusals.peek()
                        + "; failures " + cluster.getFailures());
            }
            if (condition.getAsBoolean()) {
                return;
            }
            if (System.nanoTime() - phaseStartNanos > TIMEOUT.toNanos()) {
                throw new IllegalStateException("the phase did not end within " + TIMEOUT + "; rows " + readRowCount());
            }
            Thread.sleep(500);
        }
    }

    private void endPhase(String name) throws IOException {
        readRowCount();
        long residentKibibytes = 0;
        for (long processId : cluster.getProcessIds().values()) {
            String status = Files.readString(Path.of("/proc/" + processId + "/status"));
            residentKibibytes = Math.max(
                    residentKibibytes,
                    Long.parseLong(status.split("VmHWM:\\s*", 2)[1].split(" ", 2)[0]));
        }
        System.out.printf(
                "%s: %.1f s, peak rows %d, engines %d MiB, resident %d MiB%n",
                name,
                (System.nanoTime() - phaseStartNanos) / 1e9,
                peakRowCount,
                readMetric(0, "engine_memory_bytes") >> 20,
                residentKibibytes >> 10);
        probes.forEach(probe -> System.out.println("    " + probe.takeSummary()));
        peakRowCount = 0;
        phaseStartNanos = System.nanoTime();
    }

    /** Returns the rows of the fullest site. */
    private long readRowCount() {
        long rowCount = IntStream.range(0, SITE_COUNT)
                .mapToLong(site -> readMetric(site, "engine_rows"))
                .max()
                .orElseThrow();
        peakRowCount = Math.max(peakRowCount, rowCount);
        return rowCount;
    }

    private long readMetric(int site, String name) {
        for (int attempt = 0; attempt < 10; attempt++) {
            String text =
                    MonitoringClient.fetchText(configuration.nodes().get(site).addresses(), "/metrics", null);
            for (String line : text.lines().toList()) {
                if (line.startsWith("mulberry_" + name + " ") || line.startsWith("mulberry_" + name + "{")) {
                    return (long) Double.parseDouble(line.substring(line.lastIndexOf(' ')));
                }
            }
        }
        throw new IllegalStateException("site " + site + " does not report " + name);
    }

    private final class DealerListener implements SessionListener {
        @Override
        public void onEncodedReport(ExecutionReportDecoder report) {
            switch (report.reportType()) {
                case POSTED -> window.release();
                case CANCELLED -> cancelledCount.increment();
                case REJECTED -> recordRefusal(report.reason().toString());
                default -> {}
            }
        }

        @Override
        public void onRejected(Request request, Reason reason, String detail) {
            recordRefusal(request + ": " + reason + ", " + detail);
        }

        private void recordRefusal(String description) {
            refusals.add(description);
            window.release();
        }
    }
}
