package dev.mulberry.fix.order;

import dev.mulberry.client.InstrumentDirectory;
import dev.mulberry.fix.message.InboundFields;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quickfix.field.CashOrderQty;
import quickfix.field.DiscretionInst;
import quickfix.field.DiscretionOffsetValue;
import quickfix.field.EffectiveTime;
import quickfix.field.ExecInst;
import quickfix.field.ExpireDate;
import quickfix.field.ExpireTime;
import quickfix.field.MaxFloor;
import quickfix.field.MaxShow;
import quickfix.field.MinQty;
import quickfix.field.NoStipulations;
import quickfix.field.OrdType;
import quickfix.field.OrderPercent;
import quickfix.field.OrderQty;
import quickfix.field.OrderQty2;
import quickfix.field.PegOffsetValue;
import quickfix.field.Price;
import quickfix.field.PriceType;
import quickfix.field.QtyType;
import quickfix.field.Spread;
import quickfix.field.StopPx;
import quickfix.field.TargetStrategy;
import quickfix.field.TargetStrategyParameters;
import quickfix.field.Yield;

/** Reads the terms of a NewOrderSingle or an OrderCancelReplaceRequest. */
final class TermsParser {
    /** Ignoring one of these would execute something other than what the client asked for. */
    private static final int[] UNSUPPORTED_TAGS = {
        ExecInst.FIELD,
        StopPx.FIELD,
        MaxFloor.FIELD,
        ExpireTime.FIELD,
        ExpireDate.FIELD,
        EffectiveTime.FIELD,
        CashOrderQty.FIELD,
        PegOffsetValue.FIELD,
        DiscretionInst.FIELD,
        DiscretionOffsetValue.FIELD,
        OrderPercent.FIELD,
        OrderQty2.FIELD,
        NoStipulations.FIELD,
        TargetStrategy.FIELD,
        MaxShow.FIELD,
        Yield.FIELD,
        Spread.FIELD
    };

    private static final Pattern PRICE_PROTECTION = Pattern.compile("PriceProtectionBps=(\\d{1,4}|10000)");

    private TermsParser() {}

    /** @param postedMinQuantity the minimum of the posting that is replaced, which may exceed the new OrderQty; else 0 */
    static Terms parseTerms(InboundMessage message, InstrumentDirectory directory, long postedMinQuantity)
            throws RequestRefusal {
        message.requireAnsweredLookup();
        message.requireFresh(VenueRequests.MAX_REQUEST_AGE);
        message.requireValue(OrdType.FIELD, "OrdType must be 2 (limit)", "2");
        requireSupportedPriceType(message);
        message.requireValue(QtyType.FIELD, "QtyType must be 0 (units)", "", "0");
        message.requireAbsent(UNSUPPORTED_TAGS);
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

    static void requireSupportedPriceType(InboundFields fields) throws RequestRefusal {
        fields.requireValue(PriceType.FIELD, "PriceType must be 1 (percent of par) or 2 (per unit)", "", "1", "2");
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
