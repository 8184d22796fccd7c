package dev.mulberry.engine.ledger;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.state.IntMap;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.Table;

/**
 * The lot size and the minimum fill quantity under which each posting was accepted. Sites learn an instrument's rules
 * at different moments, so a change that every ledger makes without an event may use only the values in the log of the
 * posting's site.
 */
public final class PostingLots {
    /** By instrument and origin. Entries are never removed, so a venue without lots is one in which this is empty. */
    private final IntMap loggedLotSizes;

    private final Table lotSizesByPosting;
    private final IntMap loggedMinFillQuantities;
    private final Table minFillQuantitiesByPosting;

    PostingLots(StateStore store) {
        loggedLotSizes = new IntMap(store, "postingLots.loggedLotSizes");
        lotSizesByPosting = store.createTable("postingLots.lotSizesByPosting", 1);
        loggedMinFillQuantities = new IntMap(store, "postingLots.loggedMinFillQuantities");
        minFillQuantitiesByPosting = store.createTable("postingLots.minFillQuantitiesByPosting", 1);
    }

    public int getLoggedLotSize(int origin, int instrumentId) {
        return Math.max(1, loggedLotSizes.get(instrumentId * MAX_SITE_COUNT + origin));
    }

    void setLoggedLotSize(int origin, int instrumentId, int lotSize) {
        loggedLotSizes.put(instrumentId * MAX_SITE_COUNT + origin, lotSize);
    }

    /** Returns 0 for an instrument without one. */
    public long getLoggedMinFillQuantity(int origin, int instrumentId) {
        // Rounding up to whole lots can exceed the range of a signed int.
        return Integer.toUnsignedLong(loggedMinFillQuantities.get(instrumentId * MAX_SITE_COUNT + origin));
    }

    void setLoggedMinFillQuantity(int origin, int instrumentId, int quantity) {
        loggedMinFillQuantities.put(instrumentId * MAX_SITE_COUNT + origin, quantity);
    }

    /** Valid only for a posting with a minimum, so that no other posting touches the table. */
    long getMinFillQuantity(int posting) {
        return minFillQuantitiesByPosting.get(posting, 0);
    }

    void recordPosting(int posting, int origin, int instrumentId, boolean hasMinimum) {
        if (hasMinimum && getMinFillQuantity(posting) != getLoggedMinFillQuantity(origin, instrumentId)) {
            minFillQuantitiesByPosting.set(posting, 0, getLoggedMinFillQuantity(origin, instrumentId));
        }
        if (!loggedLotSizes.isEmpty()) {
            lotSizesByPosting.set(posting, 0, getLoggedLotSize(origin, instrumentId));
        }
    }

    long roundDownToLot(int posting, long quantity) {
        return quantity - quantity % Math.max(1, lotSizesByPosting.get(posting, 0));
    }
}
