package dev.mulberry.engine.block;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.ledger.Escrow;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.Matcher;
import dev.mulberry.engine.matching.SearchLimit;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.SumTrees;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * Matches claims, one after the other, against all sites' holdings of one book, without logging a fill. Valid during
 * one step, so not part of the state.
 */
final class CentralMatch {
    /** The postings that the claims of one match may examine together. */
    private static final int MAX_VISITED_POSTINGS = 1024;

    private static final int ABSENT = -1;

    private final ShardState state;
    private final Postings postings;
    private final SumTrees trees;
    private final Escrow escrow;
    private final Matcher matcher;
    private final SearchLimit search;

    /**
     * For each posting that a claim has taken from, the offset in {@link #remainingHoldings} of what each site has
     * left.
     */
    private final Int2IntHashMap holdingOffsets = new Int2IntHashMap(ABSENT);

    /** The keys of {@link #holdingOffsets}, whose own {@code clear} takes time in proportion to its capacity. */
    private final IntArrayList takenPostings = new IntArrayList();

    private final LongArrayList remainingHoldings = new LongArrayList();
    private final long[] holdings = new long[MAX_SITE_COUNT];

    private final IntArrayList fillPostings = new IntArrayList();
    private final LongArrayList fillQuantities = new LongArrayList();

    /** By fill and site, what that site must send to the claim's site. */
    private final LongArrayList contributions = new LongArrayList();

    private int book;
    private int visitedCount;
    private boolean truncated;

    CentralMatch(ShardState state, Matcher matcher, SearchLimit search) {
        this.state = state;
        postings = state.postings();
        trees = postings.getTrees();
        escrow = state.escrow();
        this.matcher = matcher;
        this.search = search;
    }

    void beginBook(int newBook) {
        book = newBook;
        visitedCount = 0;
        truncated = false;

        remainingHoldings.clear();
        for (int index = 0; index < takenPostings.size(); index++) {
            holdingOffsets.remove(takenPostings.getInt(index));
        }
        takenPostings.clear();
    }

    /**
     * Lists the fills of {@code claim} from what earlier claims have taken. There are none if they would be below its
     * minimum.
     */
    void matchClaim(Claim claim) {
        clearFills();
        long remaining = claim.quantity;
        int posting = trees.findFirstWeighted(book, Postings.WEIGHT_OFFERED);
        while (posting != NO_ROW && postings.getRank(posting) <= claim.limitRank) {
            if (visitedCount == MAX_VISITED_POSTINGS || !search.tryVisitRow(visitedCount++)) {
                truncated = true;
                break;
            }
            if (!state.isBlocked(claim.firmId, posting) && !matcher.stopIfUntradable(posting)) {
                matcher.creditReclaimedReserve(posting);
                remaining -= addFill(claim, posting, remaining);
            }
            posting = remaining > 0 ? trees.findNextEligible(posting, Postings.WEIGHT_OFFERED, remaining) : NO_ROW;
        }
        if (claim.quantity - remaining < claim.requiredQuantity) {
            clearFills();
        }
    }

    /** Withholds the fills of {@code claim}, which was matched last, from later claims. */
    void takeFills(Claim claim) {
        for (int fill = 0; fill < getFillCount(); fill++) {
            int posting = getPosting(fill);
            loadHoldings(posting);
            holdings[claim.site] -= getQuantity(fill);
            for (int site = 0; site < MAX_SITE_COUNT; site++) {
                holdings[site] -= getContribution(fill, site);
                holdings[claim.site] += getContribution(fill, site);
            }
            holdingOffsets.put(posting, remainingHoldings.size());
            takenPostings.addInt(posting);
            for (long holding : holdings) {
                remainingHoldings.addLong(holding);
            }
        }
    }

    /** Returns whether a walk ended at the limit of work, so that fills may be missing. */
    boolean isTruncated() {
        return truncated;
    }

    /**
     * Returns the best rank of the taken fills whose postings {@code clientFirmId} may trade, or
     * {@code Long.MAX_VALUE}.
     */
    long findBestTakenRank(int clientFirmId) {
        long bestRank = Long.MAX_VALUE;
        for (int index = 0; index < takenPostings.size(); index++) {
            int posting = takenPostings.getInt(index);
            if (!state.isBlocked(clientFirmId, posting)) {
                bestRank = Math.min(bestRank, postings.getRank(posting));
            }
        }
        return bestRank;
    }

    int getFillCount() {
        return fillPostings.size();
    }

    int getPosting(int fill) {
        return fillPostings.getInt(fill);
    }

    long getQuantity(int fill) {
        return fillQuantities.getLong(fill);
    }

    long getContribution(int fill, int site) {
        return contributions.getLong(fill * MAX_SITE_COUNT + site);
    }

    /** Returns the quantity of the fill, which may be 0. The peer that holds more contributes first. */
    private long addFill(Claim claim, int posting, long remaining) {
        loadHoldings(posting);
        long obtainable = 0;
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            holdings[site] = Sites.contains(claim.sourceSites, site) ? holdings[site] : 0;
            obtainable += holdings[site];
        }
        long quantity = escrow.computeFillQuantity(
                posting, obtainable, remaining, claim.requiredQuantity - (claim.quantity - remaining));
        if (quantity == 0) {
            return 0;
        }
        long held = holdings[claim.site];
        long missing = held == quantity
                ? 0
                : Math.max(0, Math.min(obtainable, quantity + escrow.getMinFillQuantity(posting)) - held);
        int firstPeer = Sites.getFirstPeer(claim.site);
        int secondPeer = Sites.getSecondPeer(claim.site);
        int largerPeer = holdings[firstPeer] >= holdings[secondPeer] ? firstPeer : secondPeer;
        long largerPart = Math.min(missing, holdings[largerPeer]);
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            contributions.addLong(site == claim.site ? 0 : site == largerPeer ? largerPart : missing - largerPart);
        }
        fillPostings.addInt(posting);
        fillQuantities.addLong(quantity);
        return quantity;
    }

    private void loadHoldings(int posting) {
        int offset = holdingOffsets.get(posting);
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            holdings[site] =
                    offset == ABSENT ? getUsableHolding(posting, site) : remainingHoldings.getLong(offset + site);
        }
    }

    private long getUsableHolding(int posting, int site) {
        if (site != state.getLocalSite()) {
            return escrow.getHolding(posting, site);
        }
        if (escrow.hasPredecessorBalances(posting)) {
            return 0;
        }
        return state.isReserveUsable() ? escrow.getHolding(posting, site) : escrow.getSpendableShare(posting);
    }

    private void clearFills() {
        fillPostings.clear();
        fillQuantities.clear();
        contributions.clear();
    }
}
