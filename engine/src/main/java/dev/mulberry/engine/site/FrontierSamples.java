package dev.mulberry.engine.site;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.state.SmallTable;
import dev.mulberry.engine.state.StateStore;

/**
 * Where the stable history ended at earlier times. Retention counts an event's age from when it became stable, which
 * after a partition is long after its timestamp.
 *
 * <p>Samples get sparser with age. A missing sample only makes the answer earlier, and so delays retention.
 */
public final class FrontierSamples {
    private static final int FIRST_RULES_VERSION = 5;
    private static final int IDLE_SAMPLE_RULES_VERSION = 6;
    private static final int MAX_SAMPLE_COUNT = 256;
    private static final long SAMPLE_INTERVAL_NANOS = 250 * ShardClock.NANOS_PER_MILLI;
    private static final int STABLE_SINCE = 0;
    private static final int FRONTIER = 1;

    private final ShardClock clock;
    private final OriginLogs logs;
    private final Membership membership;
    private final int localSite;
    private final boolean needsConfirmation;
    private final SmallTable samples;
    private int sampleCount;
    /**
     * The frontier of the next sample, or 0. It is stable once the local log is confirmed through
     * {@link #pendingIndex}.
     */
    private long pendingFrontier;

    private long pendingIndex;

    /** The wall time of the previous entry, by which everything that this shard knows had happened. */
    private long previousWallNanos;

    /** Derived from the last sample, because every entry reads it. */
    private long lastStableSince;

    public FrontierSamples(
            StateStore store, ShardClock clock, OriginLogs logs, Membership membership, int localSite, int siteCount) {
        this.clock = clock;
        this.logs = logs;
        this.membership = membership;
        this.localSite = localSite;
        needsConfirmation = siteCount > 1;
        samples = store.createSmallTable("frontierSamples.samples", MAX_SAMPLE_COUNT, 2);
        store.addScalar("frontierSamples.sampleCount", () -> sampleCount, value -> sampleCount = (int) value);
        store.addScalar("frontierSamples.pendingFrontier", () -> pendingFrontier, value -> pendingFrontier = value);
        store.addScalar("frontierSamples.pendingIndex", () -> pendingIndex, value -> pendingIndex = value);
        store.addScalar(
                "frontierSamples.previousWallNanos", () -> previousWallNanos, value -> previousWallNanos = value);
        store.addRestoreListener(() -> lastStableSince = samples.get(Math.max(0, sampleCount - 1), STABLE_SINCE));
    }

    /**
     * Runs at the start of each entry. Without it, the last events before an idle period would age only from its end.
     */
    public void recordIdleFrontier(int rulesVersion) {
        if (rulesVersion < IDLE_SAMPLE_RULES_VERSION) {
            return;
        }
        int count = sampleCount;
        if (clock.getWallNanos() - clock.getLastTimestamp() >= SAMPLE_INTERVAL_NANOS
                && previousWallNanos != HybridTimestamp.UNSTAMPED
                && pendingFrontier == 0
                && isConfirmed(logs.getLastIndex(localSite))
                && count > 0
                && membership.computeFrontier() > samples.get(count - 1, FRONTIER)) {
            appendSample(Math.max(clock.getLastTimestamp(), previousWallNanos), membership.computeFrontier());
        }
        previousWallNanos = clock.getWallNanos();
    }

    /** Runs at the end of each entry. */
    public void recordFrontier(int rulesVersion) {
        if (rulesVersion < FIRST_RULES_VERSION) {
            return;
        }
        if (pendingFrontier == 0
                && (sampleCount == 0 || clock.getLastTimestamp() - lastStableSince >= SAMPLE_INTERVAL_NANOS)) {
            pendingFrontier = Math.max(1, membership.computeFrontier());
            pendingIndex = logs.getLastIndex(localSite);
        }
        if (pendingFrontier != 0 && isConfirmed(pendingIndex)) {
            appendSample(clock.getLastTimestamp(), pendingFrontier);
            pendingFrontier = 0;
        }
    }

    /**
     * Returns a timestamp through which the history was stable at {@code timestamp}. Events before the first sample
     * count as stable at once.
     */
    public long findFrontierAt(long timestamp) {
        if (sampleCount == 0) {
            return timestamp;
        }
        int row = sampleCount - 1;
        while (row > 0 && samples.get(row, STABLE_SINCE) > timestamp) {
            row--;
        }
        return Math.min(timestamp, samples.get(row, FRONTIER));
    }

    private boolean isConfirmed(long index) {
        return !needsConfirmation || logs.getConfirmedIndex(localSite) >= index;
    }

    private void appendSample(long stableSince, long frontier) {
        int count = sampleCount;
        if (count == MAX_SAMPLE_COUNT) {
            count--;
            for (int row = findDensestRow(); row < count; row++) {
                setSample(row, samples.get(row + 1, STABLE_SINCE), samples.get(row + 1, FRONTIER));
            }
        }
        setSample(count, stableSince, frontier);
        sampleCount = count + 1;
        lastStableSince = stableSince;
    }

    /** Returns the inner row whose removal leaves the smallest gap in proportion to its age. */
    private int findDensestRow() {
        int densestRow = 1;
        double minRatio = Double.MAX_VALUE;
        for (int row = 1; row < MAX_SAMPLE_COUNT - 1; row++) {
            long start = samples.get(row - 1, STABLE_SINCE);
            double ratio = (double) (samples.get(row + 1, STABLE_SINCE) - start) / (clock.getLastTimestamp() - start);
            if (ratio < minRatio) {
                minRatio = ratio;
                densestRow = row;
            }
        }
        return densestRow;
    }

    private void setSample(int row, long stableSince, long frontier) {
        samples.set(row, STABLE_SINCE, stableSince);
        samples.set(row, FRONTIER, frontier);
    }
}
