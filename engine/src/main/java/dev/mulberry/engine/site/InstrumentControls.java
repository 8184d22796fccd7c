package dev.mulberry.engine.site;

import dev.mulberry.engine.state.CacheLineLoader;
import dev.mulberry.engine.state.IntMap;
import dev.mulberry.engine.state.KeyedRows;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.Table;
import dev.mulberry.protocol.PriceType;
import dev.mulberry.protocol.Values;

/**
 * The lot sizes, minimum fill quantities, value rules and delistings of a shard's instruments. Gateways check requests
 * against them; a halt stops the fills.
 */
public final class InstrumentControls {
    public static final int FIRST_RULES_VERSION = 4;
    public static final int MIN_FILL_RULES_VERSION = 6;

    private static final RowLayout VALUE_LAYOUT = KeyedRows.createLayout();
    private static final int MAX_ORDER_VALUE = VALUE_LAYOUT.addLong();

    private static final RowLayout BAND_LAYOUT = KeyedRows.createLayout();
    private static final int REFERENCE_PRICE = BAND_LAYOUT.addLong();
    private static final int MAX_DEVIATION = BAND_LAYOUT.addLong();

    private final IntMap lotSizes;
    private final IntMap minFillQuantities;
    private final IntMap delistedInstruments;
    private final KeyedRows maxOrderValues;
    private final KeyedRows priceBands;

    /** One bit for each instrument id, which keeps it in the cache for the orders of limited firms. */
    private final Table percentPrices;

    InstrumentControls(StateStore store) {
        lotSizes = new IntMap(store, "instrumentControls.lotSizes");
        minFillQuantities = new IntMap(store, "instrumentControls.minFillQuantities");
        delistedInstruments = new IntMap(store, "instrumentControls.delistedInstruments");
        maxOrderValues = new KeyedRows(store, "instrumentControls.maxOrderValues", VALUE_LAYOUT);
        priceBands = new KeyedRows(store, "instrumentControls.priceBands", BAND_LAYOUT);
        percentPrices = store.createTable("instrumentControls.percentPrices", 1);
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

    public void setValueRules(int instrumentId, long maxOrderValue, PriceType priceType) {
        int row = maxOrderValues.findRow(instrumentId, 0);
        if (row != Table.NO_ROW) {
            maxOrderValues.deleteRow(row);
        }
        if (maxOrderValue > 0) {
            maxOrderValues.getTable().set(maxOrderValues.insertRow(instrumentId, 0), MAX_ORDER_VALUE, maxOrderValue);
        }
        percentPrices.setBits(
                instrumentId / Long.SIZE,
                instrumentId / Integer.SIZE % 2,
                1 << instrumentId,
                priceType == PriceType.PERCENT);
    }

    public void setPriceBand(int instrumentId, PriceBand band) {
        int row = priceBands.findRow(instrumentId, 0);
        if (row != Table.NO_ROW) {
            priceBands.deleteRow(row);
        }
        if (band.referencePrice() > 0) {
            row = priceBands.insertRow(instrumentId, 0);
            priceBands.getTable().set(row, REFERENCE_PRICE, band.referencePrice());
            priceBands.getTable().set(row, MAX_DEVIATION, band.maxDeviation());
        }
    }

    public PriceBand getPriceBand(int instrumentId) {
        int row = priceBands.findRow(instrumentId, 0);
        Table table = priceBands.getTable();
        return row == Table.NO_ROW
                ? PriceBand.NONE
                : new PriceBand(table.get(row, REFERENCE_PRICE), table.get(row, MAX_DEVIATION));
    }

    public boolean hasMaxOrderValues() {
        return maxOrderValues.getCount() > 0;
    }

    /** Returns 0 for an instrument without one. */
    public long getMaxOrderValue(int instrumentId) {
        int row = maxOrderValues.findRow(instrumentId, 0);
        return row == Table.NO_ROW ? 0 : maxOrderValues.getTable().get(row, MAX_ORDER_VALUE);
    }

    public PriceType getPriceType(int instrumentId) {
        int bits = percentPrices.getInt(instrumentId / Long.SIZE, instrumentId / Integer.SIZE % 2);
        return (bits & (1 << instrumentId)) != 0 ? PriceType.PERCENT : PriceType.UNIT;
    }

    public void prefetchPriceType(int instrumentId, CacheLineLoader loader) {
        loader.addLine(percentPrices.getAddress(instrumentId / Long.SIZE));
    }

    /** See {@link Values#computeValue}. */
    public long computeValue(int instrumentId, long price, long quantity) {
        return Values.computeValue(price, quantity, getPriceType(instrumentId));
    }
}
