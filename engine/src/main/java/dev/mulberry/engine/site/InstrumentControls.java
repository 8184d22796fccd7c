package dev.mulberry.engine.site;

import dev.mulberry.engine.state.IntMap;
import dev.mulberry.engine.state.StateStore;

/** The lot sizes, minimum fill quantities and delistings of a shard's instruments. Gateways check requests against them; a halt stops the fills. */
public final class InstrumentControls {
    public static final int FIRST_RULES_VERSION = 4;
    public static final int MIN_FILL_RULES_VERSION = 6;

    private final IntMap lotSizes;
    private final IntMap minFillQuantities;
    private final IntMap delistedInstruments;

    InstrumentControls(StateStore store) {
        lotSizes = new IntMap(store, "instrumentControls.lotSizes");
        minFillQuantities = new IntMap(store, "instrumentControls.minFillQuantities");
        delistedInstruments = new IntMap(store, "instrumentControls.delistedInstruments");
    }

    /** Returns 0 for an instrument without one. */
    public int getLotSize(int instrumentId) {
        return lotSizes.get(instrumentId);
    }

    public void setLotSize(int instrumentId, int lotSize) {
        lotSizes.put(instrumentId, Math.max(0, lotSize));
    }

    /** Returns 0 for an instrument without one. */
    public int getMinFillQuantity(int instrumentId) {
        return minFillQuantities.get(instrumentId);
    }

    public void setMinFillQuantity(int instrumentId, int quantity) {
        minFillQuantities.put(instrumentId, Math.max(0, quantity));
    }

    /** Returns the minimum fill quantity in whole lots, or 0 if every fill meets it anyway. */
    public long computeEffectiveMinFillQuantity(int instrumentId) {
        int quantity = getMinFillQuantity(instrumentId);
        return quantity <= 1 ? 0 : roundUpToLot(instrumentId, quantity);
    }

    public long roundDownToLot(int instrumentId, long quantity) {
        int lotSize = getLotSize(instrumentId);
        return lotSize == 0 ? quantity : quantity - quantity % lotSize;
    }

    public long roundUpToLot(int instrumentId, long quantity) {
        long roundedDown = roundDownToLot(instrumentId, quantity);
        // The maximum guards against an overflow.
        return roundedDown == quantity ? quantity : Math.max(quantity, roundedDown + getLotSize(instrumentId));
    }

    public boolean isDelisted(int instrumentId) {
        return delistedInstruments.get(instrumentId) != 0;
    }

    public void delistInstrument(int instrumentId) {
        delistedInstruments.put(instrumentId, 1);
    }
}
