package dev.mulberry.testbed.market;

import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;

/**
 * What a request asks for. A field that the action does not use is 0 or {@code NULL_VAL}; an amend keeps a price or
 * quantity that is 0.
 */
public record Terms(
        Action action, Side side, TimeInForce timeInForce, long price, long quantity, long minQuantity, long targetId) {

    public static Terms createPost(Side side, long price, long quantity, long minQuantity) {
        return new Terms(Action.POST, side, TimeInForce.NULL_VAL, price, quantity, minQuantity, 0);
    }

    public static Terms createAmend(long targetId, long price, long quantity) {
        return new Terms(Action.AMEND, Side.NULL_VAL, TimeInForce.NULL_VAL, price, quantity, 0, targetId);
    }

    public static Terms createOrder(Side side, TimeInForce timeInForce, long price, long quantity, long minQuantity) {
        return new Terms(Action.ORDER, side, timeInForce, price, quantity, minQuantity, 0);
    }

    public static Terms createCancel(long targetId) {
        return new Terms(Action.CANCEL, Side.NULL_VAL, TimeInForce.NULL_VAL, 0, 0, 0, targetId);
    }

    /** Returns whether an order with these terms may trade at {@code fillPrice}. */
    public boolean acceptsPrice(long fillPrice) {
        return side == Side.BUY ? fillPrice <= price : fillPrice >= price;
    }

    /** Returns the smallest positive total that an order with these terms may fill. */
    public long getRequiredQuantity() {
        return timeInForce == TimeInForce.FOK ? quantity : Math.max(1, minQuantity);
    }
}
