package dev.mulberry.node.reference;

import dev.mulberry.protocol.PriceType;
import dev.mulberry.protocol.RiskRules;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Map;

/**
 * The immutable {@link RiskRules} of all instruments. They differ for each instrument, so they lie in arrays, where a
 * check costs one cache miss. Versions share their unchanged pages.
 */
public final class RiskRulesTable {
    static final RiskRulesTable EMPTY = new RiskRulesTable(new long[0][]);

    private static final int ROWS_PER_PAGE = 1024;

    private static final int REFERENCE_PRICE = 0;

    /** Holds the complement, so that 0 is no band. */
    private static final int MAX_DEVIATION = 1;

    private static final int MAX_ORDER_VALUE = 2;

    /** The price band, shifted left by one bit, and 1 for a price in percent. */
    private static final int BAND_AND_TYPE = 3;

    private static final int WIDTH = 4;
    private static final long[] EMPTY_PAGE = new long[ROWS_PER_PAGE * WIDTH];

    private final long[][] pages;

    private RiskRulesTable(long[][] pages) {
        this.pages = pages;
    }

    /** Returns {@link RiskRules#NONE} for an unknown id. */
    public RiskRules getRules(int instrumentId) {
        long[] page = getPage(instrumentId);
        int offset = getOffset(instrumentId);
        return new RiskRules(
                page[offset + REFERENCE_PRICE],
                page[offset + BAND_AND_TYPE] >> 1,
                page[offset + MAX_ORDER_VALUE],
                getPriceType(page, offset));
    }

    /** Returns whether {@link RiskRules#findViolation} would find one, without allocating. */
    public boolean violatesRules(int instrumentId, long price, long quantity) {
        if (pages.length == 0) {
            return false;
        }
        long[] page = getPage(instrumentId);
        int offset = getOffset(instrumentId);
        return RiskRules.isOutOfBand(
                        price, page[offset + REFERENCE_PRICE], Long.MAX_VALUE - page[offset + MAX_DEVIATION])
                || RiskRules.exceedsMaxValue(
                        price, quantity, page[offset + MAX_ORDER_VALUE], getPriceType(page, offset));
    }

    RiskRulesTable withRules(Map<Integer, RiskRules> rulesByInstrumentId) {
        if (rulesByInstrumentId.isEmpty()) {
            return this;
        }
        int pageCount = Math.max(pages.length, Collections.max(rulesByInstrumentId.keySet()) / ROWS_PER_PAGE + 1);
        long[][] newPages = Arrays.copyOf(pages, pageCount);
        Arrays.fill(newPages, pages.length, pageCount, EMPTY_PAGE);
        BitSet copiedPages = new BitSet();
        rulesByInstrumentId.forEach((instrumentId, rules) -> {
            int pageIndex = instrumentId / ROWS_PER_PAGE;
            if (!copiedPages.get(pageIndex)) {
                copiedPages.set(pageIndex);
                newPages[pageIndex] = newPages[pageIndex].clone();
            }
            long[] page = newPages[pageIndex];
            int offset = getOffset(instrumentId);
            page[offset + REFERENCE_PRICE] = rules.referencePrice();
            page[offset + MAX_DEVIATION] = Long.MAX_VALUE - rules.computeMaxDeviation();
            page[offset + MAX_ORDER_VALUE] = rules.maxOrderValue();
            page[offset + BAND_AND_TYPE] =
                    rules.priceBandPercent() << 1 | (rules.priceType() == PriceType.PERCENT ? 1 : 0);
        });
        return new RiskRulesTable(newPages);
    }

    private long[] getPage(int instrumentId) {
        return instrumentId >= 0 && instrumentId / ROWS_PER_PAGE < pages.length
                ? pages[instrumentId / ROWS_PER_PAGE]
                : EMPTY_PAGE;
    }

    private static int getOffset(int instrumentId) {
        return (instrumentId & (ROWS_PER_PAGE - 1)) * WIDTH;
    }

    private static PriceType getPriceType(long[] page, int offset) {
        return (page[offset + BAND_AND_TYPE] & 1) != 0 ? PriceType.PERCENT : PriceType.UNIT;
    }
}
