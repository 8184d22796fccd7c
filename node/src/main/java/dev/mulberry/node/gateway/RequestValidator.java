package dev.mulberry.node.gateway;

import static dev.mulberry.node.gateway.Rejection.checkRange;
import static dev.mulberry.node.gateway.Rejection.selectFirst;

import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.node.feed.Cursor;
import dev.mulberry.node.reference.Account;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.AmendDecoder;
import dev.mulberry.protocol.OrderDecoder;
import dev.mulberry.protocol.PostDecoder;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import org.jspecify.annotations.Nullable;

/**
 * Checks the arguments of trading requests, so that bad input is refused with the field's name and never enters a log.
 * Each method returns null, without allocating, for a valid request.
 */
final class RequestValidator {
    private static final int MAX_QUOTA_WAIT_MILLIS = 60_000;
    private static final Rejection NOT_A_DEALER =
            new Rejection(Reason.NOT_PERMITTED, "only a dealer can post or amend");
    private static final Rejection NOT_A_TRADER = new Rejection(Reason.NOT_PERMITTED, "only a trader can place orders");
    private static final Rejection INVALID_SIDE = new Rejection(Reason.INVALID_ARGUMENT, "side must be BUY or SELL");
    private static final Rejection INVALID_TIME_IN_FORCE =
            new Rejection(Reason.INVALID_ARGUMENT, "timeInForce must be IOC, FOK or DAY");
    private static final Rejection EMPTY_AMEND =
            new Rejection(Reason.INVALID_ARGUMENT, "an amend must set price, quantity or both");

    private RequestValidator() {}

    static @Nullable Rejection checkPost(Account account, PostDecoder post) {
        Rejection rejection = account.role() == AccountRole.DEALER ? null : NOT_A_DEALER;
        rejection = selectFirst(rejection, checkSide(post.sideRaw()));
        rejection = selectFirst(rejection, checkPrice(post.price()));
        rejection = selectFirst(rejection, checkQuantities(post.quantity(), post.minQuantity()));
        return selectFirst(
                rejection,
                checkMillis("suspendAfterSilenceMillis", post.suspendAfterSilenceMillis(), Integer.MAX_VALUE));
    }

    static @Nullable Rejection checkAmend(Account account, AmendDecoder amend) {
        Rejection rejection = account.role() == AccountRole.DEALER ? null : NOT_A_DEALER;
        rejection = selectFirst(rejection, checkRequestId("targetRequestId", amend.targetRequestId()));
        if (amend.price() != Protocol.UNCHANGED) {
            rejection = selectFirst(rejection, checkPrice(amend.price()));
        }
        if (amend.quantity() != Protocol.UNCHANGED) {
            return selectFirst(rejection, checkQuantities(amend.quantity(), 0));
        }
        return selectFirst(rejection, amend.price() == Protocol.UNCHANGED ? EMPTY_AMEND : null);
    }

    static @Nullable Rejection checkOrder(Account account, OrderDecoder order) {
        Rejection rejection = account.role() == AccountRole.TRADER ? null : NOT_A_TRADER;
        rejection = selectFirst(rejection, checkSide(order.sideRaw()));
        rejection =
                selectFirst(rejection, order.timeInForceRaw() > TimeInForce.DAY.value() ? INVALID_TIME_IN_FORCE : null);
        rejection = selectFirst(rejection, checkPrice(order.price()));
        rejection = selectFirst(rejection, checkQuantities(order.quantity(), order.minQuantity()));
        rejection =
                selectFirst(rejection, checkMillis("quotaWaitMillis", order.quotaWaitMillis(), MAX_QUOTA_WAIT_MILLIS));
        return selectFirst(
                rejection,
                checkRange(
                        Reason.INVALID_ARGUMENT,
                        "priceProtectionBps",
                        getPriceProtectionBps(order),
                        0,
                        Protocol.NO_PRICE_PROTECTION_BPS));
    }

    /** Returns the order's bound, or the default if its schema version has no such field. */
    static int getPriceProtectionBps(OrderDecoder order) {
        return order.actingVersion() < OrderDecoder.priceProtectionBpsSinceVersion()
                ? Protocol.DEFAULT_PRICE_PROTECTION_BPS
                : order.priceProtectionBps();
    }

    /** The largest id is reserved for cancel-on-disconnect. */
    static @Nullable Rejection checkRequestId(String fieldName, long requestId) {
        return checkRange(Reason.INVALID_ARGUMENT, fieldName, requestId, 1, Long.MAX_VALUE - 1);
    }

    static @Nullable Rejection checkCursor(Cursor cursor) {
        return cursor.hasNegativePosition()
                ? new Rejection(Reason.INVALID_ARGUMENT, "cursor " + cursor + " has a negative position")
                : null;
    }

    private static @Nullable Rejection checkSide(short side) {
        return side > Side.SELL.value() ? INVALID_SIDE : null;
    }

    private static @Nullable Rejection checkPrice(long price) {
        return price > 0
                ? null
                : new Rejection(Reason.INVALID_PRICE, "price must be positive, not " + Prices.format(price));
    }

    private static @Nullable Rejection checkQuantities(long quantity, long minQuantity) {
        Rejection rejection = checkRange(Reason.INVALID_QUANTITY, "quantity", quantity, 1, EngineSettings.MAX_QUANTITY);
        return selectFirst(rejection, checkRange(Reason.INVALID_QUANTITY, "minQuantity", minQuantity, 0, quantity));
    }

    static @Nullable Rejection checkQuantityLimit(Account account, long quantity) {
        if (account.maxQuantity() != Account.UNLIMITED && quantity > account.maxQuantity()) {
            return new Rejection(
                    Reason.QUANTITY_LIMIT,
                    "quantity " + quantity + " exceeds the account's limit of " + account.maxQuantity());
        }
        return null;
    }

    private static @Nullable Rejection checkMillis(String fieldName, int millis, int maxMillis) {
        return checkRange(Reason.INVALID_ARGUMENT, fieldName, millis, 0, maxMillis);
    }
}
