package dev.mulberry.node.shipping;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The replication between a shard's leader and one other site, for operators.
 *
 * @param incarnation the newest incarnation of {@code site} that has joined
 * @param roundTripNanos the last measured round trip of the direct link, or 0
 * @param importLagEvents events of {@code site} that are known to exist and are not yet imported here
 * @param exportLagEvents events of the local site that {@code site} is not known to have imported
 * @param strandedQuantity the share and reserve of {@code site} while it is unreachable, otherwise 0
 * @param cutoffIndexes by incarnation, the last index of each closed log of {@code site}
 * @param importBlocked whether full or hung disks of the local site keep the shard from importing
 * @param deliveryDelayed whether events that were sent to {@code site} queue on the link
 * @param historyIncomplete whether the leader lacks events that it should retain: it has a gap, or is in its site's
 *     initial import
 * @param startIndexes by origin, the last event that the leader has archived
 * @param prefixEndIndexes by origin, the last event before the first that the leader lacks
 */
public record SiteLinkStatus(
        int shardId,
        int localSite,
        int site,
        int incarnation,
        Condition condition,
        Route route,
        long roundTripNanos,
        long importLagEvents,
        long exportLagEvents,
        long strandedQuantity,
        List<Long> cutoffIndexes,
        boolean importBlocked,
        boolean deliveryDelayed,
        boolean historyIncomplete,
        List<Long> startIndexes,
        List<Long> prefixEndIndexes) {
    /** Release 0.7.0 sends neither list. */
    public SiteLinkStatus {
        startIndexes = Objects.requireNonNullElse(startIndexes, List.of());
        prefixEndIndexes = Objects.requireNonNullElse(prefixEndIndexes, List.of());
    }

    /** Returns whether this leader lacks an event that the leader of {@code other} has at best in its archive. */
    public boolean needsArchiveOf(SiteLinkStatus other) {
        return historyIncomplete
                && IntStream.range(0, Math.min(prefixEndIndexes.size(), other.startIndexes.size()))
                        .anyMatch(origin -> prefixEndIndexes.get(origin) < other.startIndexes.get(origin));
    }

    /**
     * Returns whether, in every shard, a surviving site holds the log of that incarnation of {@code site} up to its
     * cut-off.
     */
    public static boolean areLogsClosed(List<SiteLinkStatus> links, int shardCount, int site, int incarnation) {
        return links.stream()
                        .filter(link -> link.site == site
                                && link.condition().isLocalLogValid()
                                && link.cutoffIndexes.size() > incarnation)
                        .map(SiteLinkStatus::shardId)
                        .distinct()
                        .count()
                == shardCount;
    }

    /** How events travel between the two sites. */
    public enum Route {
        DIRECT,
        /** Through the third site. */
        RELAYED,
        NONE
    }

    /** The most severe condition that holds, in ascending order of severity. */
    public enum Condition {
        HEALTHY,
        /** There is no route, or a backlog is draining. The site is given no quota and asked for none. */
        UNREACHABLE,
        /** The site's next event is stamped too far ahead of reference time, and its import waits. */
        FUTURE_TIMESTAMP,
        /** The site is a replacement, and needs archived events whose files this node does not have. */
        ARCHIVE_MISSING,
        /** The site sends events that do not continue its log as it is held here. It must be retired. */
        DIVERGED,
        /** The site is retired. Its log is closed once there is a cut-off index. */
        RETIRED,
        /** Another site holds events of the local site that the local site lacks. The local site must be retired. */
        LOCAL_SITE_ROLLED_BACK,
        /** The other sites have retired the local site. */
        LOCAL_SITE_RETIRED;

        /**
         * Returns false if the local site is rolled back or retired. It then logs nothing, and its view of others
         * counts for nothing.
         */
        public boolean isLocalLogValid() {
            return this != LOCAL_SITE_ROLLED_BACK && this != LOCAL_SITE_RETIRED;
        }
    }
}
