package dev.mulberry.engine.block;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * What the claims of one {@link CentralMatch} take, summed by posting and by the claims' sites. The postings are
 * numbered from 0 in the order of their first claims. Valid during one step, so not part of the state.
 */
final class ClaimedQuantities {
    static final int NO_SITE = -1;

    private static final int ABSENT = -1;

    private final Int2IntHashMap indexesByPosting = new Int2IntHashMap(ABSENT);
    private final IntArrayList postings = new IntArrayList();
    private final LongArrayList quantities = new LongArrayList();

    /** For each posting, the sites that claim it, in the order of their first claims and followed by NO_SITE. */
    private final IntArrayList claimingSites = new IntArrayList();

    /** For each posting, the timestamp of its oldest claim that has a minimum, or {@code Long.MAX_VALUE}. */
    private final LongArrayList minimumClaimTimestamps = new LongArrayList();

    private final int[] sourceSites = new int[MAX_SITE_COUNT];

    void clear() {
        for (int index = 0; index < postings.size(); index++) {
            indexesByPosting.remove(postings.getInt(index));
        }
        postings.clear();
        quantities.clear();
        claimingSites.clear();
        minimumClaimTimestamps.clear();
    }

    void addFill(Claim claim, int posting, long quantity) {
        int index = indexesByPosting.get(posting);
        if (index == ABSENT) {
            index = postings.size();
            indexesByPosting.put(posting, index);
            postings.addInt(posting);
            minimumClaimTimestamps.addLong(Long.MAX_VALUE);
            for (int site = 0; site < MAX_SITE_COUNT; site++) {
                quantities.addLong(0);
                claimingSites.addInt(NO_SITE);
            }
        }
        int position = 0;
        while (getClaimingSite(index, position) != NO_SITE && getClaimingSite(index, position) != claim.site) {
            position++;
        }
        claimingSites.setInt(index * MAX_SITE_COUNT + position, claim.site);
        quantities.setLong(index * MAX_SITE_COUNT + claim.site, getQuantity(index, claim.site) + quantity);
        sourceSites[claim.site] = claim.sourceSites;
        if (claim.requiredQuantity > 1) {
            minimumClaimTimestamps.setLong(index, Math.min(getMinimumClaimTimestamp(index), claim.timestamp));
        }
    }

    long getMinimumClaimTimestamp(int index) {
        return minimumClaimTimestamps.getLong(index);
    }

    int getPostingCount() {
        return postings.size();
    }

    int getPosting(int index) {
        return postings.getInt(index);
    }

    long getQuantity(int index, int site) {
        return quantities.getLong(index * MAX_SITE_COUNT + site);
    }

    /** Returns what the claims of {@code site} take of {@code posting}, which may be 0. */
    long findQuantity(int posting, int site) {
        int index = indexesByPosting.get(posting);
        return index == ABSENT ? 0 : getQuantity(index, site);
    }

    int getClaimingSite(int index, int position) {
        return claimingSites.getInt(index * MAX_SITE_COUNT + position);
    }

    /** Returns the sites from which a claiming {@code site} can obtain quota. */
    int getSourceSites(int site) {
        return sourceSites[site];
    }
}
