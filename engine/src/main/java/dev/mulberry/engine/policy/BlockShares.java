package dev.mulberry.engine.policy;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.ledger.Escrow;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;

/**
 * Arranges a book whose orders exceed an equal share. Such an order is local only if its site has the best posting, so
 * that one is kept whole at one site, and the others are parked. See journal/decisions/size-aware-parking.md.
 */
final class BlockShares {
    private final ShardState state;
    private final Postings postings;
    private final Escrow escrow;
    private final QuotaMover mover;
    private final int localSite;

    BlockShares(ShardState state, QuotaMover mover) {
        this.state = state;
        postings = state.postings();
        escrow = state.escrow();
        this.mover = mover;
        localSite = state.getLocalSite();
    }

    /** Parks all but {@code keptFraction} of each holding after the best posting. */
    void arrangeBook(int book, double keptFraction, boolean mayTransfer) {
        int best = postings.getTrees().findFirstWeighted(book, Postings.WEIGHT_OFFERED);
        int posting = postings.getTrees().findFirstWeighted(book, localSite);
        for (int count = 0; posting != NO_ROW && count < Event.MAX_ITEM_COUNT; count++) {
            state.budget().spendRows(1);
            long holding = escrow.getHolding(posting, localSite);
            if (posting == best) {
                mover.moveQuota(posting, mayTransfer ? findHolder(posting) : localSite, holding);
            } else if (escrow.getSpendableShare(posting) == holding) {
                long kept = (long) (holding * keptFraction);
                mover.parkShare(posting, kept < postings.getMinQuantity(posting) ? holding : holding - kept);
            }
            posting = postings.getTrees().findNextWeighted(posting, localSite);
        }
        mover.flush();
    }

    /**
     * Returns the site that holds most of the posting, or otherwise its home; or this site if that one is unavailable.
     */
    private int findHolder(int posting) {
        int holder = postings.getHome(posting);
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            holder = escrow.getHolding(posting, site) > escrow.getRemaining(posting) / 2 ? site : holder;
        }
        return state.contacts().isAvailable(holder) ? holder : localSite;
    }
}
