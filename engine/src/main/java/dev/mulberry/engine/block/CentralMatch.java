package dev.mulberry.engine.block;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.ledger.Escrow;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.Matcher;
import dev.mulberry.engine.matching.SearchLimit;
import dev.mulberry.engine.policy.Policies;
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
    private final PendingReductions reductions;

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

    private final ClaimedQuantities claimed = new ClaimedQuantities();

    private int book;
    private boolean hasContentionRules;

    /** The visited postings that were the first of their claims, which the number of claims bounds. */
    private int firstVisitCount;

    private int visitedCount;
    private boolean truncated;
    private boolean awaitsReduction;

    /** What the postings that the last claim has examined offer to it. */
    private long offeredQuantity;

    /** The best rank of which the last claim has left quota because the posting changed too late for it. */
    private long bestSkippedRank;

    CentralMatch(ShardState state, Matcher matcher, SearchLimit search) {
        this.state = state;
        postings = state.postings();
        trees = postings.getTrees();
        escrow = state.escrow();
        this.matcher = matcher;
        this.search = search;
        reductions = new PendingReductions(state);
    }

    void beginBook(int newBook) {
        book = newBook;
        hasContentionRules = state.controls().getRulesVersion() >= Policies.CONTENTION_RULES_VERSION;
        visitedCount = 0;
        firstVisitCount = 0;
        claimed.clear();
        truncated = false;
        awaitsReduction = false;

        remainingHoldings.clear();
        for (int index = 0; index < takenPostings.size(); index++) {
            holdingOffsets.remove(takenPostings.getInt(index));
        }
        takenPostings.clear();
    }

    /** Begins a match of {@code newBook}, and takes the fills of all claims of {@code queue}. */
    void takeClaims(int newBook, ClaimQueue queue) {
        beginBook(newBook);
        for (int index = 0; index < queue.getCount(); index++) {
            Claim claim = queue.getClaim(index);
            matchClaim(claim);
            if (getFillCount() == 0 && bestSkippedRank != Long.MAX_VALUE) {
                // Its site will renew it without a maxChangeTimestamp.
                claim.maxChangeTimestamp = Long.MAX_VALUE;
                matchClaim(claim);
            }
            takeFills(claim);
            awaitsReduction |= hasContentionRules
                    && getFillCount() == 0
                    && claim.requiredQuantity > 1
                    && mayFillAfterReductions(claim);
        }
    }

    private boolean mayFillAfterReductions(Claim claim) {
        long frozenQuantity = reductions.sumFrozenQuantity(book, claim, Long.MAX_VALUE);
        return frozenQuantity > 0 && (truncated || offeredQuantity + frozenQuantity >= claim.requiredQuantity);
    }

    /**
     * Lists the fills of {@code claim} from what earlier claims have taken. There are none if they would be below its
     * minimum.
     */
    void matchClaim(Claim claim) {
        clearFills();
        offeredQuantity = 0;
        bestSkippedRank = Long.MAX_VALUE;
        long remaining = claim.quantity;
        int posting = trees.findFirstWeighted(book, Postings.WEIGHT_OFFERED);
        firstVisitCount += hasContentionRules ? 1 : 0;
        while (posting != NO_ROW && postings.getRank(posting) <= claim.limitRank) {
            if (visitedCount == MAX_VISITED_POSTINGS || !search.tryVisitRow(visitedCount++ - firstVisitCount)) {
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

    /** Returns the best rank of which the last claim has left quota at other sites, or {@code Long.MAX_VALUE}. */
    long getBestSkippedRank() {
        return bestSkippedRank;
    }

    /** Removes the last claim's fills above {@code maxRank}, or all if the others are below its minimum. */
    void removeFillsAbove(Claim claim, long maxRank) {
        long quantity = 0;
        int count = 0;
        while (count < getFillCount() && postings.getRank(getPosting(count)) <= maxRank) {
            quantity += getQuantity(count++);
        }
        if (quantity < claim.requiredQuantity) {
            clearFills();
            return;
        }
        while (getFillCount() > count) {
            fillPostings.removeAt(getFillCount() - 1);
        }
    }

    /**
     * Returns the latest change of a posting that {@code claim}, which was matched last, fills or will after a
     * reduction.
     */
    long findLatestChangeTimestamp(Claim claim) {
        long timestamp = reductions.findLatestTimestamp(book, claim);
        for (int fill = 0; fill < getFillCount(); fill++) {
            timestamp = Math.max(timestamp, postings.getChangeTimestamp(getPosting(fill)));
        }
        return timestamp;
    }

    /** Withholds the fills of {@code claim}, which was matched last, from later claims. */
    void takeFills(Claim claim) {
        for (int fill = 0; fill < getFillCount(); fill++) {
            int posting = getPosting(fill);
            claimed.addFill(claim, posting, getQuantity(fill));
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

    /** Returns whether a claim took nothing that may reach its minimum, with any postings, once a reduction ends. */
    boolean awaitsReduction() {
        return awaitsReduction;
    }

    ClaimedQuantities getClaimedQuantities() {
        return claimed;
    }

    /** Returns what the available sites hold of the claimed posting {@code index} beyond the taken fills. */
    long computeSurplus(int index) {
        long surplus = 0;
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            if (Sites.contains(state.contacts().getAvailableSites(), site)) {
                surplus += getUsableHolding(claimed.getPosting(index), site) - claimed.getQuantity(index, site);
            }
        }
        return surplus;
    }

    /** Returns whether a site can fill {@code quantity} from {@code holding}, and leave a valid remainder. */
    boolean coversQuantity(int posting, long holding, long quantity) {
        return holding == quantity || holding >= quantity + escrow.getMinFillQuantity(posting);
    }

    /** Returns whether each site holds all fills that its claims have taken. */
    boolean isSupplied() {
        for (int index = 0; index < claimed.getPostingCount(); index++) {
            int posting = claimed.getPosting(index);
            for (int site = 0; site < MAX_SITE_COUNT; site++) {
                if (!coversQuantity(posting, getUsableHolding(posting, site), claimed.getQuantity(index, site))) {
                    return false;
                }
            }
        }
        return true;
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
        offeredQuantity += obtainable;
        if (claim.maxChangeTimestamp != Long.MAX_VALUE
                && postings.getChangeTimestamp(posting) > claim.maxChangeTimestamp) {
            long share = Math.min(
                    holdings[claim.site],
                    claim.site == state.getLocalSite()
                            ? escrow.getSpendableShare(posting)
                            : escrow.getShare(posting, claim.site));
            if (share < obtainable && !coversQuantity(posting, share, remaining)) {
                bestSkippedRank = Math.min(bestSkippedRank, postings.getRank(posting));
            }
            obtainable = share;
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

    long getUsableHolding(int posting, int site) {
        if (site != state.getLocalSite()) {
            return escrow.getHolding(posting, site) + getOutgoingRelease(posting, site);
        }
        if (escrow.hasPredecessorBalances(posting)) {
            return 0;
        }
        if (!state.isReserveUsable()) {
            return escrow.getSpendableShare(posting);
        }
        return escrow.getHolding(posting, site)
                - getOutgoingRelease(posting, Sites.getFirstPeer(site))
                - getOutgoingRelease(posting, Sites.getSecondPeer(site));
    }

    private long getOutgoingRelease(int posting, int peer) {
        return hasContentionRules && escrow.hasUndecidedMove(posting)
                ? state.reserves().getOutgoingRelease(posting, peer)
                : 0;
    }

    private void clearFills() {
        fillPostings.clear();
        fillQuantities.clear();
        contributions.clear();
    }
}
