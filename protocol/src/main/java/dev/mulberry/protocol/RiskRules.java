package dev.mulberry.protocol;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An instrument's protection against a mistyped price or quantity. A value of 0 is no rule.
 *
 * @param referencePrice the middle of the price band, without which there is none
 * @param priceBandPercent how far a price may be from {@code referencePrice}, in percent of it; scaled like a price
 * @param maxOrderValue the highest {@linkplain Values value} of one order or posting
 */
public record RiskRules(long referencePrice, long priceBandPercent, long maxOrderValue, PriceType priceType) {
    public static final RiskRules NONE = new RiskRules(0, 0, 0, PriceType.UNIT);

    public static final long MAX_PRICE_BAND_PERCENT = 10_000 * Prices.SCALE;

    public RiskRules withReferencePrice(long price) {
        return new RiskRules(price, priceBandPercent, maxOrderValue, priceType);
    }

    public boolean hasPriceBand() {
        return referencePrice != 0 && priceBandPercent != 0;
    }

    /** Returns the highest permitted difference between a price and the reference price, or {@link Long#MAX_VALUE}. */
    public long computeMaxDeviation() {
        if (!hasPriceBand()) {
            return Long.MAX_VALUE;
        }
        return BigDecimal.valueOf(referencePrice)
                .multiply(BigDecimal.valueOf(priceBandPercent, Prices.DECIMALS + 2))
                .setScale(0, RoundingMode.FLOOR)
                .min(BigDecimal.valueOf(Long.MAX_VALUE))
                .longValueExact();
    }

    /** A {@code price} or {@code quantity} of {@link Protocol#UNCHANGED} passes each rule that depends on it. */
    public InstrumentRules.@Nullable Violation findViolation(long price, long quantity) {
        long maxDeviation = computeMaxDeviation();
        if (isOutOfBand(price, referencePrice, maxDeviation)) {
            return new InstrumentRules.Violation(
                    Reason.PRICE_OUT_OF_BAND,
                    "price " + Prices.format(price) + " is outside the instrument's band of "
                            + Prices.format(Math.max(0, referencePrice - maxDeviation)) + " to "
                            + Prices.format(referencePrice + Math.min(maxDeviation, Long.MAX_VALUE - referencePrice))
                            + ", which is "
                            + Prices.format(priceBandPercent) + "% around the reference price "
                            + Prices.format(referencePrice));
        }
        if (exceedsMaxValue(price, quantity, maxOrderValue, priceType)) {
            return new InstrumentRules.Violation(
                    Reason.ORDER_VALUE_LIMIT,
                    "value " + Values.formatValue(price, quantity, priceType) + " (quantity " + quantity + " at "
                            + Prices.format(price) + (priceType == PriceType.PERCENT ? " percent" : " per unit")
                            + ") exceeds the instrument's maximum order value " + maxOrderValue);
        }
        return null;
    }

    public static boolean isOutOfBand(long price, long referencePrice, long maxDeviation) {
        return price != Protocol.UNCHANGED && Math.abs(price - referencePrice) > maxDeviation;
    }

    public static boolean exceedsMaxValue(long price, long quantity, long maxOrderValue, PriceType priceType) {
        return maxOrderValue != 0 && Values.computeValue(price, quantity, priceType) > maxOrderValue;
    }

    /** Parses {@code unit} or {@code percent}, in any letter case, or throws {@link IllegalArgumentException}. */
    public static PriceType parsePriceType(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "unit" -> PriceType.UNIT;
            case "percent" -> PriceType.PERCENT;
            default -> throw new IllegalArgumentException("price_type '" + text + "' is not unit or percent");
        };
    }

    public String formatPriceType() {
        return priceType.name().toLowerCase(Locale.ROOT);
    }

    @Override
    public String toString() {
        return (referencePrice == 0 ? "" : "reference_price " + Prices.format(referencePrice) + ", ")
                + "price_band_percent " + Prices.format(priceBandPercent) + ", max_order_value " + maxOrderValue
                + ", price_type "
                + formatPriceType();
    }
}
