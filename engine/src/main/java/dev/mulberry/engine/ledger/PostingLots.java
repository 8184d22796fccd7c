package dev.mulberry.engine.ledger;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.state.IntMap;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.Table;

/**
 * The lot size under which each posting was accepted. Sites learn an instrument's rules at different moments, so a change that every
 * ledger makes without an event may use only the lot size in the log of the posting's site.
 */
public final class PostingLots {
    /** By instrument and origin. Entries are never removed, so a venue without lots is one in which this is empty. */
    private final IntMap loggedLotSizes;

    private final Table lotSizesByPosting;

    PostingLots(StateStore store) {
        loggedLotSizes = new IntMap(store, "postingLots.loggedLotSizes");
        lotSizesByPosting = store.createTable("postingLots.lotSizesByPosting", 1);
    }

    public int getLoggedLotSize(int origin, int instrumentId) {
        return Math.max(1, loggedLotSizes.get(instrumentId * MAX_SITE_COUNT + origin));
    }

    void setLoggedLotSize(int origin, int instrumentId, int lotSize) {
        loggedLotSizes.put(instrumentId * MAX_SITE_COUNT + origin, lotSize);
    }

    void recordPosting(int posting, int origin, int instrumentId) {
        if (!loggedLotSizes.isEmpty()) {
            lotSizesByPosting.set(posting, 0, getLoggedLotSize(origin, instrumentId));
        }
    }

    long roundDownToLot(int posting, long quantity) {
        return quantity - quantity % Math.max(1, lotSizesByPosting.get(posting, 0));
    }
}
