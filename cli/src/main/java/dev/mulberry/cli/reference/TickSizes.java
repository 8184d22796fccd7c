package dev.mulberry.cli.reference;

import dev.mulberry.csv.CsvRow;
import dev.mulberry.protocol.Prices;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads a tick size, as a decimal or a fraction. A rounded one, such as 0.003906 for 1/256, would refuse most prices.
 */
final class TickSizes {
    private static final Pattern FRACTION = Pattern.compile("(\\d{1,9}) ?/ ?([1-9]\\d{0,8})");

    private TickSizes() {}

    /** Returns the value of {@code column}, scaled like a price. */
    static long parseTickSize(CsvRow row, String column) {
        String text = row.getText(column);
        Matcher fraction = FRACTION.matcher(text);
        boolean isFraction = fraction.matches();
        BigDecimal tickSize = isFraction
                ? new BigDecimal(fraction.group(1)).divide(new BigDecimal(fraction.group(2)), MathContext.DECIMAL128)
                : row.getDecimal(column);
        if (tickSize.signum() < 0 || tickSize.stripTrailingZeros().scale() > Prices.DECIMALS) {
            throw new IllegalArgumentException(
                    column + " must be 0 (none) or positive, with at most " + Prices.DECIMALS + " decimals: " + text);
        }
        long scaledTickSize = Prices.fromDecimal(tickSize);
        if (!isFraction && scaledTickSize > 0 && scaledTickSize < Prices.SCALE && Prices.SCALE % scaledTickSize != 0) {
            throw new IllegalArgumentException(
                    column + " " + text
                            + " does not divide 1, and is probably rounded; write all of its digits, or a fraction such as 1/256");
        }
        return scaledTickSize;
    }
}
