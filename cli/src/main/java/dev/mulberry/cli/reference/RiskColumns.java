package dev.mulberry.cli.reference;

import dev.mulberry.client.model.RiskDefinition;
import dev.mulberry.csv.CsvRow;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.RiskRules;
import dev.mulberry.protocol.Values;
import java.math.BigDecimal;
import java.math.RoundingMode;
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
                        ? scaleDecimal(row, REFERENCE_PRICE, parsePrice(row), Long.MAX_VALUE)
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

    private static BigDecimal parsePrice(CsvRow row) {
        return PriceConverter.parseThirtySeconds(row.getText(REFERENCE_PRICE))
                .orElseGet(() -> row.getDecimal(REFERENCE_PRICE));
    }

    /** Rounds {@code value}, because neither the middle nor the width of a band needs to be exact. */
    private static Long scaleDecimal(CsvRow row, String column, BigDecimal value, long maxValue) {
        if (value.signum() < 0 || value.compareTo(Prices.toDecimal(maxValue)) > 0) {
            throw new IllegalArgumentException(
                    column + " must be 0 (none) to " + Prices.format(maxValue) + ": " + row.getText(column));
        }
        if (value.signum() > 0 && value.compareTo(Prices.toDecimal(1)) < 0) {
            throw new IllegalArgumentException(
                    column + " is 0 when it is rounded to " + Prices.DECIMALS + " decimals: " + row.getText(column));
        }
        return Prices.fromDecimal(value.stripTrailingZeros().setScale(Prices.DECIMALS, RoundingMode.HALF_EVEN));
    }
}
