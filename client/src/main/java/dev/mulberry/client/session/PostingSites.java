package dev.mulberry.client.session;

import dev.mulberry.protocol.Protocol;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;

/**
 * Tells, in bounded memory, which posting ids of an account this process may have sent to more than one site.
 * Thread-safe.
 */
public final class PostingSites {
    /**
     * Holds the recent ids exactly, because the ids of concurrent sessions interleave, and only the range of the
     * evicted ones.
     */
    private static final class BoundedIdSet {
        private static final int GENERATION_SIZE = 65_536;

        private LongHashSet newerIds = new LongHashSet();
        private LongHashSet olderIds = new LongHashSet();
        private long lowestEvictedId = Long.MAX_VALUE;
        private long highestEvictedId;

        void addId(long requestId) {
            if (newerIds.size() == GENERATION_SIZE) {
                for (long evictedId : olderIds) {
                    lowestEvictedId = Math.min(lowestEvictedId, evictedId);
                    highestEvictedId = Math.max(highestEvictedId, evictedId);
                }
                olderIds = newerIds;
                newerIds = new LongHashSet();
            }
            newerIds.add(requestId);
        }

        boolean mayContainId(long requestId) {
            return (requestId >= lowestEvictedId && requestId <= highestEvictedId)
                    || newerIds.contains(requestId)
                    || olderIds.contains(requestId);
        }
    }

    private final List<BoundedIdSet> sentIdsBySite =
            Stream.generate(BoundedIdSet::new).limit(Protocol.MAX_SITE_COUNT).toList();

    private final BoundedIdSet overlappingIds = new BoundedIdSet();

    synchronized void recordPosting(long requestId, int site) {
        for (int otherSite = 0; otherSite < Protocol.MAX_SITE_COUNT; otherSite++) {
            if (otherSite != site && sentIdsBySite.get(otherSite).mayContainId(requestId)) {
                overlappingIds.addId(requestId);
            }
        }
        sentIdsBySite.get(site).addId(requestId);
    }

    synchronized boolean mayHaveSentToTwoSites(long requestId) {
        return overlappingIds.mayContainId(requestId);
    }
}
