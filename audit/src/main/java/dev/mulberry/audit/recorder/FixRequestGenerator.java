package dev.mulberry.audit.recorder;

import dev.mulberry.audit.record.FixLog.Fields;
import dev.mulberry.protocol.AccountRole;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import quickfix.field.ClOrdID;
import quickfix.field.MassCancelRequestType;
import quickfix.field.MsgType;
import quickfix.field.OfferPx;
import quickfix.field.OfferSize;
import quickfix.field.OrdType;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.Price;
import quickfix.field.QuoteID;
import quickfix.field.SecurityID;
import quickfix.field.Side;
import quickfix.field.Symbol;
import quickfix.field.TimeInForce;

/** Draws the requests of a FIX dealer, who sells, or a FIX trader, who buys. Cancels and replaces race with fills. */
final class FixRequestGenerator {
    private static final int RECENT_TARGET_COUNT = 8;

    private final boolean dealer;
    private final String symbol;
    private final RandomGenerator random;
    private final List<String> dayOrderIds = new ArrayList<>();
    private int lastClOrdId;

    FixRequestGenerator(AccountRole role, String symbol, RandomGenerator random) {
        dealer = role == AccountRole.DEALER;
        this.symbol = symbol;
        this.random = random;
    }

    Fields drawRequest() {
        if (dealer && random.nextInt(10) == 0) {
            return drawQuote();
        }

        int percent = dayOrderIds.isEmpty() ? 0 : random.nextInt(100);
        String type = percent < (dealer ? 40 : 80)
                ? MsgType.ORDER_SINGLE
                : percent < 88 ? MsgType.ORDER_CANCEL_REPLACE_REQUEST : MsgType.ORDER_CANCEL_REQUEST;
        Map<Integer, String> values = beginRequest(type);
        values.put(Symbol.FIELD, symbol);
        values.put(Side.FIELD, String.valueOf(dealer ? Side.SELL : Side.BUY));
        if (!type.equals(MsgType.ORDER_SINGLE)) {
            values.put(
                    OrigClOrdID.FIELD,
                    dayOrderIds.reversed().get(random.nextInt(Math.min(RECENT_TARGET_COUNT, dayOrderIds.size()))));
        }
        if (!type.equals(MsgType.ORDER_CANCEL_REQUEST)) {
            drawTerms(values, dealer || !type.equals(MsgType.ORDER_SINGLE) || random.nextInt(4) == 0);
        }
        if (random.nextInt(100) == 0) {
            values.put(SecurityID.FIELD, "OTHER");
        }
        if (type.equals(MsgType.ORDER_CANCEL_REQUEST) && random.nextInt(20) == 0) {
            values.put(Side.FIELD, String.valueOf(dealer ? Side.BUY : Side.SELL));
        }
        return new Fields(values);
    }

    Fields createMassCancel() {
        Map<Integer, String> values = beginRequest(MsgType.ORDER_MASS_CANCEL_REQUEST);
        values.put(MassCancelRequestType.FIELD, String.valueOf(MassCancelRequestType.CANCEL_ALL_ORDERS));
        return new Fields(values);
    }

    /** Its price is often the best, so that it trades before the next quote replaces it. */
    private Fields drawQuote() {
        return new Fields(Map.of(
                MsgType.FIELD,
                MsgType.QUOTE,
                QuoteID.FIELD,
                Integer.toString(++lastClOrdId),
                Symbol.FIELD,
                symbol,
                OfferPx.FIELD,
                Integer.toString(random.nextInt(97, 99)),
                OfferSize.FIELD,
                Integer.toString(random.nextInt(1, 50))));
    }

    private Map<Integer, String> beginRequest(String type) {
        return new TreeMap<>(Map.of(MsgType.FIELD, type, ClOrdID.FIELD, Integer.toString(++lastClOrdId)));
    }

    private void drawTerms(Map<Integer, String> values, boolean dayOrder) {
        values.put(OrdType.FIELD, String.valueOf(OrdType.LIMIT));
        values.put(Price.FIELD, Integer.toString(random.nextInt(98, 102)));
        values.put(OrderQty.FIELD, Integer.toString(random.nextInt(1, dealer ? 50 : 20)));
        if (dayOrder) {
            dayOrderIds.add(Integer.toString(lastClOrdId));
        } else {
            values.put(
                    TimeInForce.FIELD,
                    String.valueOf(random.nextBoolean() ? TimeInForce.FILL_OR_KILL : TimeInForce.IMMEDIATE_OR_CANCEL));
        }
    }
}
