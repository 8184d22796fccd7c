package dev.mulberry.engine.policy;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.ledger.Escrow;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.site.Sites;

/**
 * Keeps a quarter of each posting's remainder in every site's share, and parks the rest. See
 * journal/decisions/size-aware-parking.md.
 */
final class QuarterShares {
    private static final int QUARTERS = 4;

    /** A surplus below this part of the holding is not worth a park. */
    private static final int HOLDING_PER_MIN_SURPLUS = 8;

    private final ShardState state;
    private final Postings postings;
    private final Escrow escrow;
    private final QuotaMover mover;
    private final int localSite;

    QuarterShares(ShardState state, QuotaMover mover) {
        this.state = state;
        postings = state.postings();
        escrow = state.escrow();
        this.mover = mover;
        localSite = state.getLocalSite();
    }

    void supplyPeers(int book) {
        supplyPeer(book, Sites.getFirstPeer(localSite));
        supplyPeer(book, Sites.getSecondPeer(localSite));
    }

    /**
     * Parks and releases this site's quota. Returns whether the book needs another review.
     *
     * @param demand what stays in the shares at the best prices in any case
     * @param keptFraction the least part of a holding that stays in its share
     */
    boolean sizeShares(int book, long demand, double keptFraction) {
        boolean isUnsettled = demand > 0;
        long unmetDemand = demand;
        int posting = postings.getTrees().findFirstWeighted(book, localSite);
        for (int count = 0; posting != NO_ROW && count < Event.MAX_ITEM_COUNT; count++) {
            state.budget().spendRows(1);
            long holding = escrow.getHolding(posting, localSite);
            long kept = Math.max(Math.max(computeQuarter(posting), unmetDemand), (long) (holding * keptFraction));
            long surplus = escrow.getSpendableShare(posting) - kept;
            unmetDemand = Math.max(0, unmetDemand - holding);
            if (hasUndecidedLocalMove(posting)) {
                isUnsettled = true;
            } else if (surplus < 0) {
                mover.releaseReserve(posting, localSite, roundUpToLot(posting, -surplus));
            } else if (surplus > holding / HOLDING_PER_MIN_SURPLUS) {
                mover.parkShare(posting, surplus);
            }
            posting = postings.getTrees().findNextWeighted(posting, localSite);
        }
        mover.flush();
        return isUnsettled;
    }

    /** Gives a peer that lacks a quarter what this site holds beyond an equal part. The third site does the same. */
    private void supplyPeer(int book, int peer) {
        int sites = state.contacts().getAvailableSites();
        int posting = Sites.contains(sites, peer) ? postings.getTrees().findFirstWeighted(book, localSite) : NO_ROW;
        for (int count = 0; posting != NO_ROW && count < Event.MAX_ITEM_COUNT; count++) {
            state.budget().spendRows(1);
            long equalPart = escrow.getRemaining(posting) / Integer.bitCount(sites);
            long peerHolding = escrow.getHolding(posting, peer);
            // Reserve that is being released counts as this site's, whichever site receives it.
            long surplus = escrow.getSpendableShare(posting) + escrow.getReleasableReserve(posting) - equalPart;
            long quantity = Math.min(surplus, equalPart - peerHolding);
            if (peerHolding < computeQuarter(posting)
                    && equalPart >= postings.getMinQuantity(posting)
                    && quantity >= Math.max(1, escrow.getMinFillQuantity(posting))) {
                mover.moveQuota(posting, peer, quantity);
            }
            posting = postings.getTrees().findNextWeighted(posting, localSite);
        }
        mover.flush();
    }

    private boolean hasUndecidedLocalMove(int posting) {
        return escrow.getSpendableShare(posting) + escrow.getReleasableReserve(posting)
                < escrow.getHolding(posting, localSite);
    }

    /**
     * Returns the share from which any valid order of up to a quarter fills. It includes what such a fill must leave.
     */
    private long computeQuarter(int posting) {
        long quarter = Math.max(Math.ceilDiv(escrow.getRemaining(posting), QUARTERS), postings.getMinQuantity(posting));
        return quarter + escrow.getMinFillQuantity(posting);
    }

    private long roundUpToLot(int posting, long quantity) {
        return state.controls().getInstruments().roundUpToLot(postings.getInstrumentId(posting), quantity);
    }
}
