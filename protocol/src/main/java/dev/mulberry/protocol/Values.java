package dev.mulberry.protocol;

import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * The value of a quantity at a price, in units of the currency: their product, divided by 100 for a price in percent.
 */
public final class Values {
    /** The highest limit on a value. Sums of many limits still fit a long. */
    public static final long MAX_LIMIT = 1_000_000_000_000_000L;

    /** Every value is a whole number of fractions, of which a unit has this many. */
    public static final long FRACTIONS_PER_UNIT = 100 * Prices.SCALE;

    private static final BigDecimal MAX_VALUE = BigDecimal.valueOf(Long.MAX_VALUE);

    private Values() {}

    public static BigDecimal computeExactValue(long price, long quantity, PriceType priceType) {
        BigDecimal product = Prices.toDecimal(price).multiply(BigDecimal.valueOf(quantity));
        return priceType == PriceType.PERCENT ? product.movePointLeft(2) : product;
    }

    /**
     * Returns the value of a non-negative {@code price} and {@code quantity}, rounded up, or {@link Long#MAX_VALUE} if
     * it is higher. It allocates only if the price times the quantity exceeds 92 billion.
     */
    public static long computeValue(long price, long quantity, PriceType priceType) {
        long product = price * quantity;
        if (Math.multiplyHigh(price, quantity) != 0 || product < 0) {
            return computeExactValue(price, quantity, priceType)
                    .setScale(0, RoundingMode.CEILING)
                    .min(MAX_VALUE)
                    .longValueExact();
        }
        return priceType == PriceType.PERCENT
                ? -Math.floorDiv(-product, FRACTIONS_PER_UNIT)
                : -Math.floorDiv(-product, Prices.SCALE);
    }

    /**
     * Returns the fractions that {@link #computeValue} adds by rounding up. Its result must be below
     * {@link Long#MAX_VALUE}.
     */
    public static long computeRoundingFractions(long price, long quantity, PriceType priceType) {
        // Both terms may overflow, but their difference is below FRACTIONS_PER_UNIT, and so exact modulo 2^64.
        return computeValue(price, quantity, priceType) * FRACTIONS_PER_UNIT
                - price * quantity * (priceType == PriceType.PERCENT ? 1 : 100);
    }

    public static String formatValue(long price, long quantity, PriceType priceType) {
        return computeExactValue(price, quantity, priceType)
                .stripTrailingZeros()
                .toPlainString();
    }
}
