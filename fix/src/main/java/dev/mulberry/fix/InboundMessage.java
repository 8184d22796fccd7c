package dev.mulberry.fix;

import dev.mulberry.client.InstrumentDirectory;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import quickfix.FieldException;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.MessageUtils;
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
import quickfix.field.MsgType;
import quickfix.field.NoStipulations;
import quickfix.field.OrdType;
import quickfix.field.OrderPercent;
import quickfix.field.OrderQty;
import quickfix.field.OrderQty2;
import quickfix.field.OrigSendingTime;
import quickfix.field.PegOffsetValue;
import quickfix.field.PossDupFlag;
import quickfix.field.PossResend;
import quickfix.field.Price;
import quickfix.field.PriceType;
import quickfix.field.QtyType;
import quickfix.field.SendingTime;
import quickfix.field.Spread;
import quickfix.field.StopPx;
import quickfix.field.Symbol;
import quickfix.field.SymbolSfx;
import quickfix.field.TargetStrategy;
import quickfix.field.Yield;

/** A client's application message, which has passed the FIX 4.4 dictionary, read in the venue's terms. */
record InboundMessage(Message message, InstrumentDirectory directory) {
    /** Returns the value of {@code tag} in an unparsed message, or the empty string. */
    static String readField(String text, int tag) {
        return Objects.requireNonNullElse(MessageUtils.getStringField(text, tag), "");
    }

    String getType() {
        return message.getHeader().getOptionalString(MsgType.FIELD).orElse("");
    }

    /** Returns the value of {@code tag}, or the empty string, which is never a valid value. */
    String getText(int tag) {
        return message.getOptionalString(tag).orElse("");
    }

    boolean isPossibleRepeat() {
        return Stream.of(PossDupFlag.FIELD, PossResend.FIELD)
                .anyMatch(tag ->
                        message.getHeader().getOptionalString(tag).orElse("").equals("Y"));
    }

    Instrument parseInstrument() throws RequestRefusal {
        Instrument instrument = directory.findBySymbol(getText(Symbol.FIELD));
        if (instrument == null) {
            throw new RequestRefusal(Reason.UNKNOWN_INSTRUMENT, "Symbol '" + getText(Symbol.FIELD) + "' was not found");
        }
        return instrument;
    }

    Terms parseTerms() throws RequestRefusal {
        requireFresh();
        requireValue(OrdType.FIELD, "OrdType must be 2 (limit)", "2");
        requireValue(PriceType.FIELD, "PriceType must be 1 (percent of par) or 2 (per unit)", "", "1", "2");
        requireValue(QtyType.FIELD, "QtyType must be 0 (units)", "", "0");
        // Ignoring one of these would execute something other than what the client asked for.
        for (int tag : List.of(
                ExecInst.FIELD,
                StopPx.FIELD,
                MaxFloor.FIELD,
                ExpireTime.FIELD,
                ExpireDate.FIELD,
                EffectiveTime.FIELD,
                SymbolSfx.FIELD,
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
                Spread.FIELD)) {
            requireValue(tag, "tag " + tag + " is not supported", "");
        }
        long quantity = parseQuantity(OrderQty.FIELD, "OrderQty");
        long minQuantity = getText(MinQty.FIELD).isEmpty() ? 0 : parseQuantity(MinQty.FIELD, "MinQty");
        if (quantity <= 0 || minQuantity < 0 || minQuantity > quantity) {
            throw new RequestRefusal(
                    Reason.INVALID_QUANTITY, "OrderQty must be positive, and MinQty from 0 to OrderQty");
        }
        return new Terms(parseInstrument(), parseSide(), parsePrice(), quantity, minQuantity, parseTimeInForce());
    }

    void requireValue(int tag, String rule, String... allowedValues) throws RequestRefusal {
        if (!List.of(allowedValues).contains(getText(tag))) {
            throw new RequestRefusal(Reason.INVALID_ARGUMENT, rule);
        }
    }

    /** Refuses a price that the client resends long after it chose it. Both times come from the client's clock. */
    private void requireFresh() throws RequestRefusal {
        Duration age;
        try {
            age = Duration.between(
                    message.getHeader()
                            .getUtcTimeStamp(
                                    message.getHeader().isSetField(OrigSendingTime.FIELD)
                                            ? OrigSendingTime.FIELD
                                            : SendingTime.FIELD),
                    message.getHeader().getUtcTimeStamp(SendingTime.FIELD));
        } catch (FieldNotFound | FieldException e) {
            throw new RequestRefusal(Reason.INVALID_ARGUMENT, "SendingTime or OrigSendingTime is invalid");
        }
        if (age.compareTo(VenueRequests.MAX_RESEND_AGE) > 0) {
            throw new RequestRefusal(
                    Reason.INVALID_ARGUMENT,
                    "OrigSendingTime is " + age.toSeconds() + " s old, so the price may be stale");
        }
    }

    private Side parseSide() throws RequestRefusal {
        return switch (getText(quickfix.field.Side.FIELD)) {
            case "1" -> Side.BUY;
            case "2" -> Side.SELL;
            default -> throw new RequestRefusal(Reason.INVALID_ARGUMENT, "Side must be 1 (buy) or 2 (sell)");
        };
    }

    private TimeInForce parseTimeInForce() throws RequestRefusal {
        return switch (getText(quickfix.field.TimeInForce.FIELD)) {
            case "", "0" -> TimeInForce.DAY;
            case "3" -> TimeInForce.IOC;
            case "4" -> TimeInForce.FOK;
            default ->
                throw new RequestRefusal(Reason.INVALID_ARGUMENT, "TimeInForce must be 0 (day), 3 (IOC) or 4 (FOK)");
        };
    }

    private long parsePrice() throws RequestRefusal {
        try {
            long price = Prices.parse(getText(Price.FIELD));
            if (price <= 0) {
                throw new RequestRefusal(Reason.INVALID_PRICE, "Price must be positive");
            }
            return price;
        } catch (IllegalArgumentException e) {
            throw new RequestRefusal(Reason.INVALID_PRICE, String.valueOf(e.getMessage()));
        }
    }

    private long parseQuantity(int tag, String name) throws RequestRefusal {
        try {
            return new BigDecimal(getText(tag)).longValueExact();
        } catch (NumberFormatException | ArithmeticException e) {
            throw new RequestRefusal(Reason.INVALID_QUANTITY, name + " '" + getText(tag) + "' is not a 64-bit integer");
        }
    }
}
