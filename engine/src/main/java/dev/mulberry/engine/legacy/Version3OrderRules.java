package dev.mulberry.engine.legacy;

import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.Matcher;
import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.policy.Discount;
import dev.mulberry.engine.policy.QuotaMover;
import dev.mulberry.engine.policy.QuotaRequester;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.protocol.Reason;

/** Runs orders in entries of rules versions 1 to 3, which have no price protection and no work limit. */
public final class Version3OrderRules {
    /** The most waiting orders that one step fills, and the most that it passes over. */
    private static final int MAX_ORDERS_PER_STEP = 256;

    private static final long POLL_INTERVAL_NANOS = 250 * ShardClock.NANOS_PER_MILLI;
    private static final int FILL_LIMIT_RULES_VERSION = 3;

    private final ShardState state;
    private final EventLog log;
    private final WaitingOrders orders;
    private final Matcher matcher;
    private final QuotaRequester quotaRequester;
    private final QuotaMover mover;
    private final Order waitingOrder = new Order();

    public Version3OrderRules(
            ShardState state,
            EventLog log,
            WaitingOrders orders,
            Matcher matcher,
            QuotaRequester quotaRequester,
            QuotaMover mover) {
        this.state = state;
        this.log = log;
        this.orders = orders;
        this.matcher = matcher;
        this.quotaRequester = quotaRequester;
        this.mover = mover;
    }

    public void submitOrder(Order order) {
        matchOrder(order);
        if (order.getRemaining() == 0) {
            return;
        }
        if (exceedsFillLimit(order)) {
            order.logExpiry(log, Reason.QUANTITY_LIMIT);
        } else if (order.isDay()) {
            log.append(order.beginEvent(log, EventType.ORDER_RESTING));
            int row = orders.addOrder(order, state.clock().getLastTimestamp(), WaitingOrders.NEVER);
            gatherForRestingOrder(row, order, 0, Discount.DEMAND);
        } else if (order.getQuotaWaitNanos() > 0
                && quotaRequester.planRequest(
                        order,
                        orders.getQueuedQuantity(order.getBook()),
                        Discount.DEMAND,
                        /* awaitsBetterPrice= */ false)) {
            log.append(order.beginEvent(log, EventType.ORDER_QUEUED));
            long expiryNanos = state.clock().getShardTimeNanos() + order.getQuotaWaitNanos();
            sendRequest(orders.addOrder(order, state.clock().getLastTimestamp(), expiryNanos), order);
        } else {
            order.logExpiry(log, findShortageReason(order));
        }
    }

    public void reviewOrders(int book) {
        matchWaitingOrders(book);
        if (orders.hasRestingOrders(book)) {
            gatherForRestingOrders(book);
        }
    }

    private void matchWaitingOrders(int book) {
        int filledCount = 0;
        int skippedCount = 0;
        long unfillableQuantity = 0;
        int row = orders.findBest(book);
        long bestRank = state.postings().findBestRank(book, Postings.WEIGHT_TRADABLE);
        while (skippedCount < MAX_ORDERS_PER_STEP && orders.reachesRank(row, bestRank)) {
            if (filledCount == MAX_ORDERS_PER_STEP) {
                state.books().markReplenished(book);
                return;
            }
            int next = orders.findNextInBook(row);
            if (orders.getRemaining(row) <= unfillableQuantity || orders.isWithdrawn(row, state.withdrawals())) {
                skippedCount++;
                row = next;
                continue;
            }
            matchOrder(orders.loadOrder(row, waitingOrder));
            bestRank = state.postings().findBestRank(book, Postings.WEIGHT_TRADABLE);
            if (waitingOrder.getRemaining() == 0) {
                orders.removeOrder(row);
                filledCount++;
            } else if (exceedsFillLimit(waitingOrder)) {
                orders.removeOrder(row);
                waitingOrder.logExpiry(log, Reason.QUANTITY_LIMIT);
                skippedCount++;
            } else {
                orders.saveProgress(row, waitingOrder);
                unfillableQuantity = raiseUnfillableQuantity(unfillableQuantity, waitingOrder);
                skippedCount++;
            }
            row = next;
        }
    }

    private void gatherForRestingOrders(int book) {
        long quantityAhead = 0;
        long unfillableQuantity = 0;
        long bestRank = state.postings().findBestRank(book, Postings.WEIGHT_OFFERED);
        int row = orders.findBest(book);
        for (int count = 0; count < MAX_ORDERS_PER_STEP && orders.reachesRank(row, bestRank); count++) {
            if (!orders.hasTimer(row) && orders.getRemaining(row) > unfillableQuantity) {
                gatherForRestingOrder(row, orders.loadOrder(row, waitingOrder), quantityAhead, Discount.DEMAND);
                if (!orders.hasTimer(row)) {
                    unfillableQuantity = raiseUnfillableQuantity(unfillableQuantity, waitingOrder);
                }
            }
            quantityAhead += orders.hasTimer(row) ? orders.getRemaining(row) : 0;
            row = orders.findNextInBook(row);
        }
    }

    /** If an order without a minimum found nothing, no later order, whose limit is no better, finds more with less. */
    private static long raiseUnfillableQuantity(long unfillableQuantity, Order unfilledOrder) {
        return unfilledOrder.getRequiredQuantity() == 1
                ? Math.max(unfillableQuantity, unfilledOrder.getRemaining())
                : unfillableQuantity;
    }

    public void fireTimer(int row) {
        Order order = orders.loadOrder(row, waitingOrder);
        orders.setTimer(row, WaitingOrders.NEVER);
        if (order.isDay()) {
            gatherForRestingOrder(row, order, 0, Discount.NONE);
        } else if (state.clock().getShardTimeNanos() >= orders.getExpiryNanos(row)
                || !gatherIfObtainable(row, order, 0, Discount.DEMAND)) {
            orders.removeOrder(row);
            order.logExpiry(log, findShortageReason(order));
            if (orders.hasRestingOrders(order.getBook())) {
                state.books().markReplenished(order.getBook());
            }
        }
    }

    /** Whatever keeps a resting order from quota that exists can end without any change to its book, so it polls. */
    private void gatherForRestingOrder(int row, Order order, long quantityAhead, Discount discount) {
        if (quotaRequester.isFillableVenueWide(order) && !gatherIfObtainable(row, order, quantityAhead, discount)) {
            orders.setTimer(row, state.clock().computeNextTick(POLL_INTERVAL_NANOS));
        }
    }

    private boolean gatherIfObtainable(int row, Order order, long quantityAhead, Discount discount) {
        boolean obtainable = !state.controls().isHalted(order.getInstrumentId())
                && quotaRequester.planRequest(order, quantityAhead, discount, /* awaitsBetterPrice= */ false);
        if (obtainable) {
            sendRequest(row, order);
        }
        return obtainable;
    }

    private void sendRequest(int row, Order order) {
        orders.setTimer(row, Math.min(orders.getExpiryNanos(row), quotaRequester.sendRequest(row, order)));
    }

    /** While a site is retired, a release takes effect at once, so the refill after a fill can let the order go on. */
    private void matchOrder(Order order) {
        long filledBefore;
        do {
            filledBefore = order.getFilled();
            if (order.getRequiredQuantity() == 1
                    || (matcher.isFillable(order, Integer.MAX_VALUE) && !exceedsFillLimit(order))) {
                matcher.fillWithoutLimit(order);
            }
            mover.flush();
        } while (order.getRemaining() > 0
                && order.getFilled() > filledBefore
                && state.membership().hasClosedPeer(state.getLocalSite()));
    }

    private Reason findShortageReason(Order order) {
        if (state.controls().isHalted(order.getInstrumentId())) {
            return Reason.HALTED;
        }
        return quotaRequester.isFillableVenueWide(order) ? Reason.NO_LOCAL_QUOTA : Reason.SOLD_OUT;
    }

    /** Returns whether the shares hold the order's required quantity, but only in too many fills. */
    private boolean exceedsFillLimit(Order order) {
        return order.getRequiredQuantity() > Matcher.MAX_FILLS_TO_MINIMUM
                && state.postings().getTrees().getTotal(order.getBook(), Postings.WEIGHT_OFFERED)
                        > Matcher.MAX_FILLS_TO_MINIMUM
                && state.controls().getRulesVersion() >= FILL_LIMIT_RULES_VERSION
                && matcher.isFillable(order, Integer.MAX_VALUE)
                && !matcher.isFillable(order, Matcher.MAX_FILLS_TO_MINIMUM);
    }
}
