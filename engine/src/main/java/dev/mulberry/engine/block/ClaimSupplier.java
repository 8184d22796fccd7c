package dev.mulberry.engine.block;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.ledger.Escrow;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.policy.Policies;
import dev.mulberry.engine.policy.QuotaMover;
import dev.mulberry.engine.site.Sites;
import java.util.Arrays;
import org.agrona.collections.LongArrayList;

/**
 * Moves this site's part of what the claims of a {@link CentralMatch} lack.
 *
 * <p>Each site plans from holdings that are half a round trip old, while all sites go on selling. So a site that is
 * short also gets a margin, and the two others give in a way that depends continuously on their holdings: they end with
 * equal surpluses if they can. A small difference between two sites' views then costs only a part of the margin. See
 * journal/decisions/contended-claims.md.
 */
final class ClaimSupplier {
    /** The margin is this fraction of what the claims leave of a posting. */
    private static final int SURPLUS_PER_MARGIN = 3;

    /** It is at least this fraction of what only later claims take, which then wait for the earlier ones' fills. */
    private static final int REMAINDER_PER_MIN_MARGIN = 16;

    /** A site sends nothing if the other's part brings all but this fraction of the margin. */
    private static final int MARGIN_PER_MIN_PART = 4;

    private final ShardState state;
    private final Escrow escrow;
    private final Policies policies;
    private final QuotaMover mover;
    private final CentralMatch match;
    private final ClaimedQuantities claimed;
    private final DeferredSupplies deferredSupplies;
    private final int localSite;

    /** By claimed posting and recipient, this site's part. These fields are valid during one step. */
    private final LongArrayList localParts = new LongArrayList();

    private final long[] holdings = new long[MAX_SITE_COUNT];

    /** What a site keeps for claims that precede the one being planned. */
    private final long[] keptQuantities = new long[MAX_SITE_COUNT];

    ClaimSupplier(
            ShardState state,
            Policies policies,
            QuotaMover mover,
            CentralMatch match,
            DeferredSupplies deferredSupplies) {
        this.state = state;
        escrow = state.escrow();
        this.policies = policies;
        this.mover = mover;
        this.match = match;
        claimed = match.getClaimedQuantities();
        this.deferredSupplies = deferredSupplies;
        localSite = state.getLocalSite();
    }

    /**
     * Supplies the last match of {@code book}. The rate limit has already delayed the transfers to {@code dueSites}.
     */
    void supplyClaims(int book, int dueSites) {
        localParts.clear();
        for (int index = 0; index < claimed.getPostingCount(); index++) {
            planPosting(index);
        }
        sendParts(book, Sites.getFirstPeer(localSite), dueSites);
        sendParts(book, Sites.getSecondPeer(localSite), dueSites);
        releaseReserves();
    }

    private void planPosting(int index) {
        int posting = claimed.getPosting(index);
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            holdings[site] = match.getUsableHolding(posting, site);
            localParts.addLong(0);
        }
        Arrays.fill(keptQuantities, 0);
        long surplus = match.computeSurplus(index);
        long remainder = surplus;
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            remainder += claimed.getQuantity(index, site);
        }
        for (int position = 0; position < MAX_SITE_COUNT; position++) {
            int recipient = claimed.getClaimingSite(index, position);
            if (recipient == ClaimedQuantities.NO_SITE) {
                return;
            }
            long quantity = claimed.getQuantity(index, recipient);
            remainder -= quantity;
            long margin = Math.max(surplus / SURPLUS_PER_MARGIN, remainder / REMAINDER_PER_MIN_MARGIN);
            // A fill leaves the minimum fill quantity or nothing, and no other order can take less than a minimum.
            margin = margin < state.postings().getMinQuantity(posting) ? escrow.getMinFillQuantity(posting) : margin;
            if (!match.coversQuantity(posting, holdings[recipient], quantity)) {
                planMoves(index, recipient, margin);
            }
            keptQuantities[recipient] = Math.min(holdings[recipient], quantity + margin);
        }
    }

    private void planMoves(int index, int recipient, long margin) {
        int firstPeer = Sites.getFirstPeer(recipient);
        int secondPeer = Sites.getSecondPeer(recipient);
        long firstLimit = computeMovableQuantity(index, firstPeer, recipient);
        long secondLimit = computeMovableQuantity(index, secondPeer, recipient);
        long missing = Math.min(margin - getSurplus(index, recipient), firstLimit + secondLimit);
        long firstPart = Math.clamp(
                computePreferredPart(index, firstPeer, secondPeer, missing),
                Math.max(0, missing - secondLimit),
                Math.min(missing, firstLimit));
        long spareQuantity =
                getSurplus(index, recipient) + missing - escrow.getMinFillQuantity(claimed.getPosting(index));
        long minPart = Math.min(Math.min(margin, missing) / MARGIN_PER_MIN_PART, spareQuantity);
        planMove(index, firstPeer, recipient, firstPart < minPart ? 0 : firstPart);
        planMove(index, secondPeer, recipient, missing - firstPart < minPart ? 0 : missing - firstPart);
    }

    /**
     * Returns what {@code firstPeer} should give of {@code missing}. The home gives first of a posting that changed
     * after a claim with a minimum: the other peer's part comes a one-way delay later, when the posting may have been
     * replaced.
     */
    private long computePreferredPart(int index, int firstPeer, int secondPeer, long missing) {
        int posting = claimed.getPosting(index);
        int home = state.postings().getHome(posting);
        if ((home == firstPeer || home == secondPeer)
                && state.postings().getChangeTimestamp(posting) > claimed.getMinimumClaimTimestamp(index)) {
            return home == firstPeer ? missing : 0;
        }
        return (missing + getSurplus(index, firstPeer) - getSurplus(index, secondPeer)) / 2;
    }

    private long getSurplus(int index, int site) {
        return holdings[site] - claimed.getQuantity(index, site);
    }

    private long computeMovableQuantity(int index, int source, int recipient) {
        long quantity = holdings[source] - keptQuantities[source];
        return Sites.contains(claimed.getSourceSites(recipient), source)
                        && quantity >= escrow.getMinFillQuantity(claimed.getPosting(index))
                ? quantity
                : 0;
    }

    private void planMove(int index, int source, int recipient, long part) {
        if (part == 0) {
            return;
        }
        int posting = claimed.getPosting(index);
        long minFillQuantity = escrow.getMinFillQuantity(posting);
        long quantity = part;
        if (minFillQuantity > 0) {
            // An odd share would leave an odd remainder, at which greedy matching fails all-or-none orders.
            long multiple = Math.ceilDiv(part, minFillQuantity) * minFillQuantity;
            quantity = Math.max(minFillQuantity, Math.min(multiple, computeMovableQuantity(index, source, recipient)));
        }
        quantity =
                state.controls().getInstruments().roundUpToLot(state.postings().getInstrumentId(posting), quantity);
        quantity = holdings[source] - quantity < minFillQuantity ? holdings[source] : quantity;
        holdings[source] -= quantity;
        holdings[recipient] += quantity;
        if (source == localSite) {
            localParts.setLong(index * MAX_SITE_COUNT + recipient, quantity);
        }
    }

    /** Sends the parts of all postings together, or defers them to the next time that the rate limit allows. */
    private void sendParts(int book, int recipient, int dueSites) {
        long nowNanos = state.clock().getShardTimeNanos();
        long grantNanos = Sites.contains(dueSites, recipient)
                ? nowNanos
                : policies.getCurrent().computeGrantNanos(book, recipient, nowNanos);
        long sentQuantity = 0;
        for (int index = 0; index < claimed.getPostingCount(); index++) {
            long part = localParts.getLong(index * MAX_SITE_COUNT + recipient);
            if (part > 0 && grantNanos > nowNanos) {
                deferredSupplies.addSupply(book, recipient, grantNanos);
                return;
            }
            if (part > 0) {
                sentQuantity += mover.moveQuota(claimed.getPosting(index), recipient, part);
                localParts.setLong(index * MAX_SITE_COUNT + recipient, 0);
            }
        }
        if (sentQuantity > 0) {
            mover.flush();
            policies.getCurrent().onGrant(book, recipient);
        }
    }

    /** Releases the reserve of each posting whose share is short of this site's claims, except for deferred parts. */
    private void releaseReserves() {
        for (int index = 0; index < claimed.getPostingCount(); index++) {
            int posting = claimed.getPosting(index);
            if (!match.coversQuantity(
                    posting, escrow.getSpendableShare(posting), claimed.getQuantity(index, localSite))) {
                long quantity = escrow.getReleasableReserve(posting);
                for (int site = 0; site < MAX_SITE_COUNT; site++) {
                    quantity -= localParts.getLong(index * MAX_SITE_COUNT + site);
                }
                mover.releaseReserve(posting, localSite, quantity);
            }
        }
        mover.flush();
    }
}
