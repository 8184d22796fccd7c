package dev.mulberry.fix.order;

import dev.mulberry.client.InstrumentDirectory;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quickfix.field.MinQty;
import quickfix.field.OrderQty;
import quickfix.field.Price;
import quickfix.field.TargetStrategyParameters;

/** Reads the terms of a NewOrderSingle or an OrderCancelReplaceRequest. */
final class TermsParser {
    private static final Pattern PRICE_PROTECTION = Pattern.compile("PriceProtectionBps=(\\d{1,4}|10000)");

    private TermsParser() {}

    /**
     * @param postedMinQuantity the minimum of the posting that is replaced, which may exceed the new OrderQty; else 0
     */
    static Terms parseTerms(
            InboundMessage message, InstrumentDirectory directory, FieldRules fieldRules, long postedMinQuantity)
            throws RequestRefusal {
        message.requireAnsweredLookup();
        message.requireFresh(VenueRequests.MAX_REQUEST_AGE);
        fieldRules.requireSupportedOrder(message);
        long quantity = message.parseQuantity(OrderQty.FIELD, "OrderQty");
        long minQuantity = message.hasField(MinQty.FIELD) ? message.parseQuantity(MinQty.FIELD, "MinQty") : 0;
        if (quantity <= 0 || minQuantity < 0 || minQuantity > Math.max(quantity, postedMinQuantity)) {
            throw new RequestRefusal(
                    Reason.INVALID_QUANTITY, "OrderQty must be positive, and MinQty from 0 to OrderQty");
        }
        return new Terms(
                message.parseInstrument(directory),
                parseSide(message),
                message.parsePrice(Price.FIELD, "Price"),
                quantity,
                minQuantity,
                parseTimeInForce(message),
                parsePriceProtectionBps(message));
    }

    static Side parseSide(InboundMessage message) throws RequestRefusal {
        return switch (message.getText(quickfix.field.Side.FIELD)) {
            case "1" -> Side.BUY;
            case "2" -> Side.SELL;
            default -> throw new RequestRefusal(Reason.INVALID_ARGUMENT, "Side must be 1 (buy) or 2 (sell)");
        };
    }

    private static @Nullable Integer parsePriceProtectionBps(InboundMessage message) throws RequestRefusal {
        if (!message.hasField(TargetStrategyParameters.FIELD)) {
            return null;
        }
        Matcher matcher = PRICE_PROTECTION.matcher(message.getText(TargetStrategyParameters.FIELD));
        if (!matcher.matches()) {
            throw new RequestRefusal(
                    Reason.INVALID_ARGUMENT,
                    "TargetStrategyParameters must be PriceProtectionBps=N, with N from 0 to 10000");
        }
        return Integer.valueOf(matcher.group(1));
    }

    private static TimeInForce parseTimeInForce(InboundMessage message) throws RequestRefusal {
        return switch (message.getText(quickfix.field.TimeInForce.FIELD)) {
            case "", "0" -> TimeInForce.DAY;
            case "3" -> TimeInForce.IOC;
            case "4" -> TimeInForce.FOK;
            default ->
                throw new RequestRefusal(Reason.INVALID_ARGUMENT, "TimeInForce must be 0 (day), 3 (IOC) or 4 (FOK)");
        };
    }
}
