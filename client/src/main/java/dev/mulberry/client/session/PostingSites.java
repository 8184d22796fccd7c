package dev.mulberry.client.session;

import dev.mulberry.protocol.Protocol;
import org.agrona.collections.LongHashSet;

/** Tells, in bounded memory, which posting ids of an account this process may have sent to more than one site. Thread-safe. */
public final class PostingSites {
    private static final int MAX_OVERLAPPING_ID_COUNT = 65_536;

    private final long[] lowestIdsBySite = new long[Protocol.MAX_SITE_COUNT];
    private final long[] highestIdsBySite = new long[Protocol.MAX_SITE_COUNT];

    /** The ids that were in the range of another site when they were sent. Rising ids never are. A full set stands for every id. */
    private final LongHashSet overlappingIds = new LongHashSet();

    synchronized void recordPosting(long requestId, int site) {
        for (int otherSite = 0; otherSite < Protocol.MAX_SITE_COUNT; otherSite++) {
            if (otherSite != site
                    && requestId >= lowestIdsBySite[otherSite]
                    && requestId <= highestIdsBySite[otherSite]
                    && overlappingIds.size() < MAX_OVERLAPPING_ID_COUNT) {
                overlappingIds.add(requestId);
            }
        }
        lowestIdsBySite[site] = highestIdsBySite[site] == 0 ? requestId : Math.min(lowestIdsBySite[site], requestId);
        highestIdsBySite[site] = Math.max(highestIdsBySite[site], requestId);
    }

    synchronized boolean mayHaveSentToTwoSites(long requestId) {
        return overlappingIds.size() == MAX_OVERLAPPING_ID_COUNT || overlappingIds.contains(requestId);
    }
}
