package dev.mulberry.testbed.venue;

import dev.mulberry.client.Session;
import dev.mulberry.client.model.PostingQuota;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.testbed.record.Observations.QuotaSample;
import dev.mulberry.testbed.schedule.FaultSchedule.Isolation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Samples quota during the load, rarely enough not to disturb it. Thread-safe. */
public final class QuotaProbe {
    /** A sample occupies the hot shard's loop for milliseconds, so a run takes few, however long it is. */
    private static final int HOT_SAMPLE_COUNT = 15;

    private static final long MIN_SAMPLE_INTERVAL_MILLIS = 500;
    private static final int MAX_SAMPLED_INSTRUMENTS = 500;

    /** Longer than a one-way delay, so that nothing is in flight, and shorter than the silence that starts a fence. */
    private static final long ISOLATION_MARGIN_MILLIS = 100;

    private final Operator operator;
    private final RunClock clock;
    private final List<QuotaSample> hotSamples = Collections.synchronizedList(new ArrayList<>());

    public QuotaProbe(Operator operator, RunClock clock) {
        this.operator = operator;
        this.clock = clock;
    }

    /** Asks each site for its own quota of {@code instrument} until {@code endMillis}, skipping a site that is slow. */
    public List<QuotaSample> sampleHotQuota(Instrument instrument, long endMillis) throws InterruptedException {
        List<CompletableFuture<?>> queries =
                new ArrayList<>(Collections.nCopies(operator.getSiteCount(), CompletableFuture.completedFuture(true)));
        long intervalMillis = Math.max(MIN_SAMPLE_INTERVAL_MILLIS, endMillis / HOT_SAMPLE_COUNT);
        for (long timeMillis = intervalMillis; timeMillis <= endMillis; timeMillis += intervalMillis) {
            clock.sleepUntilMillis(timeMillis);
            for (int site = 0; site < queries.size(); site++) {
                if (queries.get(site).isDone()) {
                    queries.set(site, queryHotQuota(instrument, site));
                }
            }
        }

        return List.copyOf(hotSamples);
    }

    /**
     * Returns the fraction of the isolated site's share and reserve that passed to its peers, as one of them sees a
     * fixed random sample of instruments at both ends of the isolation. Returns null if there was nothing to measure.
     */
    public @Nullable Double measureReclaimedRatio(List<Instrument> instruments, Isolation isolation, long endMillis)
            throws InterruptedException {
        List<Instrument> shuffled = new ArrayList<>(instruments);
        Collections.shuffle(shuffled, new SplittableRandom(0));
        List<Instrument> sample = shuffled.subList(0, Math.min(shuffled.size(), MAX_SAMPLED_INSTRUMENTS));
        try {
            clock.sleepUntilMillis(isolation.startMillis() + ISOLATION_MARGIN_MILLIS);
            double initialQuota = queryHeldQuota(sample, isolation.site());
            clock.sleepUntilMillis(Math.min(isolation.endMillis(), endMillis) - ISOLATION_MARGIN_MILLIS);
            return initialQuota == 0 ? null : Math.max(0, 1 - queryHeldQuota(sample, isolation.site()) / initialQuota);
        } catch (CompletionException peerUnavailable) {
            return null;
        }
    }

    private CompletableFuture<?> queryHotQuota(Instrument instrument, int site) {
        return operator.getSession(site)
                .getQuota(instrument)
                .thenAccept(postings -> hotSamples.add(new QuotaSample(
                        clock.getElapsedMillis(),
                        Protocol.formatSite(site),
                        (long) sumQuota(postings, posting -> posting.shares().get(site)),
                        (long) sumQuota(postings, posting -> posting.reserves().get(site)))));
    }

    private double queryHeldQuota(List<Instrument> instruments, int site) {
        Session peer = operator.getSession((site + 1) % operator.getSiteCount());
        List<CompletableFuture<List<PostingQuota>>> queries =
                instruments.stream().map(peer::getQuota).toList();
        return queries.stream()
                .mapToDouble(query -> sumQuota(
                        query.join(),
                        posting ->
                                posting.shares().get(site) + posting.reserves().get(site)))
                .sum();
    }

    private static double sumQuota(List<PostingQuota> postings, ToLongFunction<PostingQuota> quota) {
        return postings.stream().mapToLong(quota).asDoubleStream().sum();
    }
}
