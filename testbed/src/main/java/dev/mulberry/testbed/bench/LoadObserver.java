package dev.mulberry.testbed.bench;

import dev.mulberry.protocol.Instrument;
import dev.mulberry.testbed.load.ProgressDisplay;
import dev.mulberry.testbed.record.Observations;
import dev.mulberry.testbed.record.Observations.AppliedFault;
import dev.mulberry.testbed.record.Observations.ClusterUsage;
import dev.mulberry.testbed.record.Observations.GeneratorUsage;
import dev.mulberry.testbed.record.Observations.HostUsage;
import dev.mulberry.testbed.record.Observations.QuotaSample;
import dev.mulberry.testbed.schedule.FaultSchedule.Isolation;
import dev.mulberry.testbed.venue.Operator;
import dev.mulberry.testbed.venue.QuotaProbe;
import dev.mulberry.testbed.venue.RunClock;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * Runs everything that accompanies the load, each on its own thread: faults, probes, meters and the progress display.
 */
final class LoadObserver {
    private final BenchmarkTarget target;
    private final NodeHistograms initialHistograms;
    private final RunClock clock;
    private final QuotaProbe quotaProbe;
    private final boolean samplesHotQuota;
    private final long endMillis;

    LoadObserver(
            BenchmarkTarget target,
            Operator operator,
            NodeHistograms initialHistograms,
            RunClock clock,
            long durationNanos,
            boolean isFirstGenerator) {
        this.initialHistograms = initialHistograms;
        this.target = target;
        this.clock = clock;
        quotaProbe = new QuotaProbe(operator, clock);
        // Every generator would get the same samples, and each sample delays the hot shard.
        samplesHotQuota = isFirstGenerator && operator.getSiteCount() > 1;
        endMillis = Math.ceilDiv(durationNanos, 1_000_000);
    }

    /** Returns once the load's duration has passed and the last fault has been applied. */
    Observations observeLoad(
            List<Instrument> instruments, int hotInstrument, ProgressDisplay display, Consumer<String> console)
            throws InterruptedException {
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            Future<List<AppliedFault>> faults = executor.submit(() -> target.applyFaults(clock, endMillis));
            Future<List<QuotaSample>> hotQuota = executor.submit(() ->
                    samplesHotQuota ? quotaProbe.sampleHotQuota(instruments.get(hotInstrument), endMillis) : List.of());
            Future<Optional<Double>> reclaimedRatio = executor.submit(() -> measureReclaimedRatio(instruments));
            Future<Optional<ClusterUsage>> clusterUsage = executor.submit(
                    () -> Optional.ofNullable(target.measureUsage(initialHistograms, clock, endMillis)));
            Future<GeneratorUsage> generatorUsage =
                    executor.submit(() -> UsageMeter.measureGenerator(clock, endMillis));
            Future<Optional<HostUsage>> hostUsage = executor.submit(() -> HostMeter.measureHost(clock, endMillis));
            for (long second = 1; second <= Math.ceilDiv(endMillis, 1_000); second++) {
                clock.sleepUntilMillis(Math.min(endMillis, second * 1_000));
                console.accept(String.format(Locale.ROOT, "%4d s %s", second, display.describeInterval()));
            }
            return new Observations(
                    faults.get(),
                    hotQuota.get(),
                    reclaimedRatio.get().orElse(null),
                    clusterUsage.get().orElse(null),
                    generatorUsage.get(),
                    hostUsage.get().orElse(null),
                    /* trace= */ null);
        } catch (ExecutionException e) {
            throw new CompletionException(e);
        } finally {
            executor.shutdownNow();
        }
    }

    private Optional<Double> measureReclaimedRatio(List<Instrument> instruments) throws InterruptedException {
        Optional<Isolation> isolation = target.getFaultSchedule().findFirstIsolation();
        return isolation.isEmpty()
                ? Optional.empty()
                : Optional.ofNullable(quotaProbe.measureReclaimedRatio(instruments, isolation.get(), endMillis));
    }
}
