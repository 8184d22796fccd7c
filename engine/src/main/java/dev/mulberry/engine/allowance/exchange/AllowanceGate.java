package dev.mulberry.engine.allowance.exchange;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.allowance.Allowances;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.Table;

/** Lets an order of a limited firm match only while this shard's allowance covers all that the order has left. */
public final class AllowanceGate {
    /** What an attempt may do. */
    public enum Decision {
        MATCH,
        WAIT,
        EXPIRE
    }

    static final long MAX_RETRY_NANOS = 16 * ShardClock.NANOS_PER_MILLI;

    private static final long MIN_RETRY_NANOS = ShardClock.NANOS_PER_MILLI;

    /** Lets an order without a quota wait obtain allowance within its own site. */
    private static final long MIN_WAIT_NANOS = 50 * ShardClock.NANOS_PER_MILLI;

    /** Lets a resting order outlast a failover of the pool. */
    private static final long MIN_DAY_WAIT_NANOS = 2000 * ShardClock.NANOS_PER_MILLI;

    /** After a wait of this length has failed, orders of at least that value expire at once for as long. */
    private static final long REFUSAL_NANOS = 200 * ShardClock.NANOS_PER_MILLI;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final int REFUSED_VALUE = LAYOUT.addLong();
    private static final int REFUSAL_END_NANOS = LAYOUT.addLong();

    /** A refusal holds only under this limit and on this day. */
    private static final int REFUSAL_MAX_VALUE = LAYOUT.addLong();

    private static final int REFUSAL_DAY = LAYOUT.addInt();

    private final ShardState state;
    private final Allowances allowances;
    private final WaitingOrders orders;
    private final AllowanceExchange exchange;
    private final Table refusals;

    public AllowanceGate(ShardState state, WaitingOrders orders, AllowanceExchange exchange) {
        this.state = state;
        allowances = state.allowances();
        this.orders = orders;
        this.exchange = exchange;
        refusals = state.store().createTable("allowanceGate.refusals", LAYOUT.getWidth());
    }

    /** Precedes each attempt of an order. {@code row} is {@code NO_ROW} for a new one. */
    public Decision checkOrder(Order order, int row) {
        int firmId = order.getFirmId();
        Decision decision = allowances.isLimited(firmId) ? checkLimit(order, row, firmId) : Decision.MATCH;
        if (decision == Decision.MATCH && row != NO_ROW && orders.getAllowanceWaitNanos(row) != WaitingOrders.NEVER) {
            // The wait's timer does not stand for a request for quota.
            orders.setAllowanceWaitNanos(row, WaitingOrders.NEVER);
            orders.setTimer(row, WaitingOrders.NEVER);
        }
        return decision;
    }

    private Decision checkLimit(Order order, int row, int firmId) {
        allowances.advanceDay(firmId);
        long bestRank = state.postings().findBestRank(order.getBook(), Postings.WEIGHT_OFFERED);
        boolean canFill = bestRank != Postings.NO_RANK && bestRank <= order.getLimitRank();
        // A sell fills above its limit price. Only the ranks of bids are negative.
        long highestPrice = canFill ? Math.max(order.getPrice(), -bestRank) : order.getPrice();
        long value = state.controls()
                .getInstruments()
                .computeValue(order.getInstrumentId(), highestPrice, order.getRemaining());
        if (value > allowances.getMaxValue(firmId) - allowances.getUsed(firmId)) {
            return Decision.EXPIRE;
        }
        if (canFill && value > allowances.getAvailable(firmId)) {
            return awaitAllowance(order, row, value);
        }
        if (canFill) {
            exchange.refillIfLow(firmId, value);
        }
        return Decision.MATCH;
    }

    /** Starts or continues the wait of the order in {@code row}, and returns the shard time of its next attempt. */
    public long continueWait(int row) {
        long nowNanos = state.clock().getShardTimeNanos();
        if (orders.getAllowanceWaitNanos(row) == WaitingOrders.NEVER) {
            orders.setAllowanceWaitNanos(row, nowNanos);
        }
        return nowNanos
                + Math.clamp((nowNanos - orders.getAllowanceWaitNanos(row)) / 2, MIN_RETRY_NANOS, MAX_RETRY_NANOS);
    }

    private Decision awaitAllowance(Order order, int row, long value) {
        int firmId = order.getFirmId();
        long nowNanos = state.clock().getShardTimeNanos();
        long startNanos = row == NO_ROW ? WaitingOrders.NEVER : orders.getAllowanceWaitNanos(row);
        boolean beginsWait = startNanos == WaitingOrders.NEVER;
        if (row == NO_ROW && !order.isDay() && isRefused(firmId, value)) {
            return Decision.EXPIRE;
        }
        if (!beginsWait && nowNanos >= computeWaitEndNanos(order, row, startNanos)) {
            if (nowNanos - startNanos >= REFUSAL_NANOS) {
                refusals.set(firmId, REFUSED_VALUE, value);
                refusals.set(firmId, REFUSAL_END_NANOS, nowNanos + REFUSAL_NANOS);
                refusals.set(firmId, REFUSAL_MAX_VALUE, allowances.getMaxValue(firmId));
                refusals.setInt(firmId, REFUSAL_DAY, allowances.getDayId(firmId));
            }
            return Decision.EXPIRE;
        }
        exchange.requestForOrder(firmId, value, beginsWait);
        return Decision.WAIT;
    }

    private long computeWaitEndNanos(Order order, int row, long startNanos) {
        if (order.isDay()) {
            return startNanos + Math.max(order.getQuotaWaitNanos(), MIN_DAY_WAIT_NANOS);
        }
        return orders.getExpiryNanos(row) + Math.max(0, MIN_WAIT_NANOS - order.getQuotaWaitNanos());
    }

    /** Keeps the orders of a firm that has reached its limit out of the queues, where they would compete for quota. */
    private boolean isRefused(int firmId, long value) {
        return state.clock().getShardTimeNanos() < refusals.get(firmId, REFUSAL_END_NANOS)
                && value >= refusals.get(firmId, REFUSED_VALUE)
                && refusals.get(firmId, REFUSAL_MAX_VALUE) == allowances.getMaxValue(firmId)
                && refusals.getInt(firmId, REFUSAL_DAY) == allowances.getDayId(firmId);
    }
}
