package dev.mulberry.cli.reference;

import dev.mulberry.client.model.RiskDefinition;
import dev.mulberry.csv.CsvRow;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.RiskRules;
import dev.mulberry.protocol.Values;
import java.math.BigDecimal;
import java.util.List;

/** The columns of an instruments file or list that hold the {@link RiskRules}. */
public final class RiskColumns {
    private static final String REFERENCE_PRICE = "reference_price";
    private static final String PRICE_BAND_PERCENT = "price_band_percent";
    private static final String MAX_ORDER_VALUE = "max_order_value";
    private static final String PRICE_TYPE = "price_type";

    static final List<String> NAMES = List.of(REFERENCE_PRICE, PRICE_BAND_PERCENT, MAX_ORDER_VALUE, PRICE_TYPE);

    private RiskColumns() {}

    static RiskDefinition parseRules(CsvRow row) {
        return new RiskDefinition(
                row.hasValue(REFERENCE_PRICE)
                        ? scaleDecimal(row, REFERENCE_PRICE, row.getDecimal(REFERENCE_PRICE), Long.MAX_VALUE)
                        : null,
                row.hasValue(PRICE_BAND_PERCENT)
                        ? scaleDecimal(
                                row,
                                PRICE_BAND_PERCENT,
                                row.getPercentage(PRICE_BAND_PERCENT),
                                RiskRules.MAX_PRICE_BAND_PERCENT)
                        : null,
                ReferenceFiles.parseLimit(row, MAX_ORDER_VALUE, Values.MAX_LIMIT),
                row.hasValue(PRICE_TYPE) ? RiskRules.parsePriceType(row.getText(PRICE_TYPE)) : null);
    }

    /** Returns the cells of {@link #NAMES}. */
    public static List<Object> formatRules(RiskRules rules) {
        return List.of(
                Prices.toDecimal(rules.referencePrice()),
                Prices.toDecimal(rules.priceBandPercent()),
                rules.maxOrderValue(),
                rules.formatPriceType());
    }

    private static Long scaleDecimal(CsvRow row, String column, BigDecimal value, long maxValue) {
        if (value.signum() < 0
                || value.compareTo(Prices.toDecimal(maxValue)) > 0
                || value.stripTrailingZeros().scale() > Prices.DECIMALS) {
            throw new IllegalArgumentException(column + " must be 0 (none) to " + Prices.format(maxValue)
                    + ", with at most " + Prices.DECIMALS + " decimals: " + row.getText(column));
        }
        return Prices.fromDecimal(value);
    }
}
