package dev.mulberry.cli.reference;

import java.math.BigDecimal;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * Parses a decimal price, or one in the 32nds of the cash Treasury market: {@code 99-16} is 99 16/32, a third digit
 * counts eighths of a 32nd, and {@code +} is four eighths.
 */
public final class PriceConverter implements ITypeConverter<BigDecimal> {
    public static final String DESCRIPTION = "A decimal with up to 8 places, or 32nds such as 99-16, 99-16+ or 99-162.";

    private static final Pattern THIRTY_SECONDS = Pattern.compile("(\\d{1,10})-([0-2]\\d|3[01])([0-7+]?)");
    private static final BigDecimal EIGHTH_OF_THIRTY_SECOND = new BigDecimal("0.00390625");

    /** Returns the value of {@code text} if it is in 32nds. */
    public static Optional<BigDecimal> parseThirtySeconds(String text) {
        Matcher matcher = THIRTY_SECONDS.matcher(text);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        int eighthCount = 8 * Integer.parseInt(matcher.group(2)) + parseEighths(matcher.group(3));
        return Optional.of(new BigDecimal(matcher.group(1))
                .add(EIGHTH_OF_THIRTY_SECOND.multiply(BigDecimal.valueOf(eighthCount))));
    }

    @Override
    public BigDecimal convert(String text) {
        try {
            return parseThirtySeconds(text).orElseGet(() -> new BigDecimal(text));
        } catch (NumberFormatException _) {
            throw new TypeConversionException("'" + text + "' is not a price; write a decimal such as 99.5, or 32nds"
                    + " such as 99-05: two digits from 00 to 31, then optionally + or a digit from 0 to 7");
        }
    }

    private static int parseEighths(String suffix) {
        return switch (suffix) {
            case "" -> 0;
            case "+" -> 4;
            default -> Integer.parseInt(suffix);
        };
    }
}
