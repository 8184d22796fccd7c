package dev.mulberry.node.retention;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.storage.history.OriginLog;
import dev.mulberry.storage.history.ShardHistory;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The events that one replica may archive once a snapshot is durable. An event qualifies when the snapshot covers it,
 * it has been stable for the retention period, and every site has acknowledged it.
 *
 * <p>Age is measured from the frontier, not from a clock, so a clock that jumps ahead archives nothing. A retired site
 * counts only once its replacement is admitted, which is served from the archive.
 */
public final class HistoryRetention {
    private final long[] maxIndexes;
    private final long maxTimestamp;

    /**
     * Computes the limits from {@code engine} in the state that the snapshot captures.
     *
     * @param period how long events stay in the history; zero keeps them forever
     */
    public HistoryRetention(ShardEngine engine, Duration period) {
        maxIndexes = new long[period.isZero() ? 0 : engine.getSettings().siteCount()];
        maxTimestamp = engine.findFrontierAt(engine.getFrontier() - period.toNanos());
        Arrays.setAll(maxIndexes, origin -> getAcknowledgedIndex(engine, origin));
    }

    /** Starts moving the qualifying segment files to the archive directory. */
    public void archiveEvents(ShardHistory history) {
        for (int origin = 0; origin < maxIndexes.length; origin++) {
            history.getLog(origin).archive(maxIndexes[origin], maxTimestamp);
        }
    }

    /** Returns whether the events that {@code log} of {@code origin} lacks before its oldest segment qualify. */
    public boolean coversUnknownPrefix(int origin, OriginLog log) {
        return origin < maxIndexes.length && log.isUnknownPrefixWithin(maxIndexes[origin], maxTimestamp);
    }

    /** Returns whether the events through {@code lastIndex}, which precede {@code nextTimestamp}, qualify. */
    public boolean coversEvents(int origin, long lastIndex, long nextTimestamp) {
        return origin < maxIndexes.length && lastIndex <= maxIndexes[origin] && nextTimestamp <= maxTimestamp;
    }

    private static boolean awaitsReplacement(ShardEngine engine, int site) {
        int incarnation = engine.getIncarnation(site);
        return engine.getCutoffIndex(site, incarnation) != ShardEngine.NO_CUTOFF
                && !engine.getShipping().isAdmitted(site, incarnation + 1);
    }

    private static long getAcknowledgedIndex(ShardEngine engine, int origin) {
        return IntStream.range(0, engine.getSettings().siteCount())
                .filter(site ->
                        site != origin && site != engine.getSettings().site() && !awaitsReplacement(engine, site))
                .mapToLong(site -> engine.getImportedIndex(site, origin))
                .reduce(engine.getLastIndex(origin), Math::min);
    }
}
