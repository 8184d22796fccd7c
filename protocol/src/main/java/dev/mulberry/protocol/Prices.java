package dev.mulberry.protocol;

import java.math.BigDecimal;

/** Converts between decimal prices and the wire format, a {@code long} with eight implied decimals. Never rounds. */
public final class Prices {
    public static final int DECIMALS = 8;

    /** The scaled value of the price 1. */
    public static final long SCALE = 100_000_000L;

    private Prices() {}

    /**
     * Parses a decimal such as {@code 99.875}.
     *
     * @throws IllegalArgumentException if {@code text} is not a decimal or cannot be represented exactly
     */
    public static long parse(String text) {
        try {
            return fromDecimal(new BigDecimal(text.strip()));
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException("price '" + text + "' is not a decimal number such as 99.875", e);
        }
    }

    /**
     * Scales {@code price}.
     *
     * @throws IllegalArgumentException if {@code price} cannot be represented exactly
     */
    public static long fromDecimal(BigDecimal price) {
        try {
            return price.scaleByPowerOfTen(DECIMALS).longValueExact();
        } catch (ArithmeticException e) {
            throw new IllegalArgumentException(
                    "price " + price + " has more than " + DECIMALS + " decimals or exceeds " + format(Long.MAX_VALUE),
                    e);
        }
    }

    public static BigDecimal toDecimal(long scaledPrice) {
        return BigDecimal.valueOf(scaledPrice, DECIMALS).stripTrailingZeros();
    }

    /** Formats {@code scaledPrice} without trailing zeros or an exponent. */
    public static String format(long scaledPrice) {
        return toDecimal(scaledPrice).toPlainString();
    }
}
