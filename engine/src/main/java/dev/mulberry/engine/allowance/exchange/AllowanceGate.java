package dev.mulberry.engine.allowance.exchange;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.allowance.Allowances;
import dev.mulberry.engine.allowance.DailyLimit;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.matching.SearchLimit;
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
        EXPIRE,
        /** The best posting that the order may trade lies beyond a short search. */
        SUSPEND
    }

    static final long MAX_RETRY_NANOS = 16 * ShardClock.NANOS_PER_MILLI;

    private static final long MIN_RETRY_NANOS = ShardClock.NANOS_PER_MILLI;

    /** Lets an order without a quota wait obtain allowance within its own site. */
    private static final long MIN_WAIT_NANOS = 50 * ShardClock.NANOS_PER_MILLI;

    /** Lets a resting order outlast a failover of the pool. */
    private static final long MIN_DAY_WAIT_NANOS = 2000 * ShardClock.NANOS_PER_MILLI;

    /** After a wait of this length has failed, orders of at least that value expire at once for as long. */
    private static final long REFUSAL_NANOS = 200 * ShardClock.NANOS_PER_MILLI;

    /** What the commits and retries add to the two round trips in which allowance arrives. */
    private static final long DELIVERY_MARGIN_NANOS = 100 * ShardClock.NANOS_PER_MILLI;

    private static final long MAX_DELIVERY_NANOS = 250 * ShardClock.NANOS_PER_MILLI;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final int REFUSED_VALUE = LAYOUT.addLong();
    private static final int REFUSAL_END_NANOS = LAYOUT.addLong();

    /** A refusal holds only under this limit and on this day. */
    private static final int REFUSAL_MAX_VALUE = LAYOUT.addLong();

    private static final int REFUSAL_DAY = LAYOUT.addInt();

    /**
     * The day, the limit and the shard time of the firm's first wait since allowance last arrived in time. The day is 0
     * if there is none.
     */
    private static final int WAIT_DAY = LAYOUT.addInt();

    private static final int WAIT_MAX_VALUE = LAYOUT.addLong();
    private static final int WAIT_START_NANOS = LAYOUT.addLong();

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
    public Decision checkOrder(Order order, int row, SearchLimit search) {
        int firmId = order.getFirmId();
        Decision decision = allowances.isLimited(firmId) ? checkLimit(order, row, search) : Decision.MATCH;
        if (decision == Decision.MATCH && row != NO_ROW && orders.getAllowanceWaitNanos(row) != WaitingOrders.NEVER) {
            // The wait's timer does not stand for a request for quota.
            orders.setAllowanceWaitNanos(row, WaitingOrders.NEVER);
            orders.setTimer(row, WaitingOrders.NEVER);
            orders.setLacksAllowance(row, false);
        }
        return decision;
    }

    /**
     * Returns whether the waiting order keeps its priority. The time for that counts from the firm's first unserved
     * wait, however that ended, so a firm that has reached its limit delays others only once.
     */
    public boolean expectsAllowance(Order order, int row) {
        if (!hasNeutralRules()) {
            return false;
        }
        int firmId = order.getFirmId();
        if (refusals.getInt(firmId, WAIT_DAY) != allowances.getDay(firmId)
                || refusals.get(firmId, WAIT_MAX_VALUE) != allowances.getMaxValue(firmId)) {
            refusals.setInt(firmId, WAIT_DAY, allowances.getDay(firmId));
            refusals.set(firmId, WAIT_MAX_VALUE, allowances.getMaxValue(firmId));
            refusals.set(firmId, WAIT_START_NANOS, orders.getAllowanceWaitNanos(row));
        }
        boolean isExpected =
                !isOverdue(refusals.get(firmId, WAIT_START_NANOS)) && !isOverdue(orders.getAllowanceWaitNanos(row));
        orders.setLacksAllowance(row, !isExpected);
        return isExpected;
    }

    /** Returns how long the allowance of a firm that has room can take, while the sites are connected. */
    public long computeMaxDeliveryNanos() {
        return Math.min(MAX_DELIVERY_NANOS, 2 * state.getMaxRoundTripNanos() + DELIVERY_MARGIN_NANOS);
    }

    /** Returns the shard time until which the IOC or FOK order in {@code row} may wait for allowance. */
    public long computeQueuedWaitEndNanos(Order order, int row) {
        return orders.getExpiryNanos(row) + Math.max(0, MIN_WAIT_NANOS - order.getQuotaWaitNanos());
    }

    private Decision checkLimit(Order order, int row, SearchLimit search) {
        int firmId = order.getFirmId();
        allowances.advanceDay(firmId);
        long bestRank = state.postings().findBestRank(order.getBook(), Postings.WEIGHT_OFFERED);
        long value = computeValue(order, bestRank);
        long maxValue = allowances.getMaxValue(firmId) - allowances.getUsed(firmId);
        // The whole book's best price gives the highest value, and most orders have room for that.
        if (value > Math.min(maxValue, allowances.getAvailable(firmId)) && hasNeutralRules()) {
            bestRank = findBestPermittedRank(order, search);
            if (search.needsLongSearch()) {
                return Decision.SUSPEND;
            }
            if (row != NO_ROW && !canFill(order, bestRank)) {
                return Decision.MATCH;
            }
            value = computeValue(order, bestRank);
        }
        if (value > maxValue) {
            return Decision.EXPIRE;
        }
        if (!canFill(order, bestRank)) {
            return Decision.MATCH;
        }
        if (value > allowances.getAvailable(firmId)) {
            return awaitAllowance(order, row, value);
        }
        if (row != NO_ROW
                && orders.getAllowanceWaitNanos(row) != WaitingOrders.NEVER
                && !isOverdue(orders.getAllowanceWaitNanos(row))) {
            refusals.setInt(firmId, WAIT_DAY, 0);
        }
        exchange.refillIfLow(firmId, value);
        return Decision.MATCH;
    }

    /**
     * Skips only postings that no match of {@code order} would take. At the search limit it returns the rank that it
     * has reached, which no fill can beat.
     */
    private long findBestPermittedRank(Order order, SearchLimit search) {
        Postings postings = state.postings();
        long remaining = order.getRemaining();
        int posting = postings.getTrees().findFirstWeighted(order.getBook(), Postings.WEIGHT_OFFERED);
        for (int visitedCount = 0;
                posting != NO_ROW
                        && postings.getRank(posting) <= order.getLimitRank()
                        && (state.isBlocked(order.getFirmId(), posting)
                                || state.withdrawals().coversPosting(posting)
                                || Math.min(
                                                postings.getMinQuantity(posting),
                                                state.escrow().getRemaining(posting))
                                        > remaining)
                        && search.tryVisitRow(visitedCount);
                visitedCount++) {
            posting = postings.getTrees().findNextEligible(posting, Postings.WEIGHT_OFFERED, remaining);
        }
        return posting == NO_ROW ? Postings.NO_RANK : postings.getRank(posting);
    }

    private static boolean canFill(Order order, long bestRank) {
        return bestRank != Postings.NO_RANK && bestRank <= order.getLimitRank();
    }

    /** A sell fills above its limit price. Only the ranks of bids are negative. */
    private long computeValue(Order order, long bestRank) {
        long highestPrice = canFill(order, bestRank) ? Math.max(order.getPrice(), -bestRank) : order.getPrice();
        return state.controls()
                .getInstruments()
                .computeValue(order.getInstrumentId(), highestPrice, order.getRemaining());
    }

    private boolean isOverdue(long waitStartNanos) {
        return state.clock().getShardTimeNanos() - waitStartNanos >= computeMaxDeliveryNanos();
    }

    private boolean hasNeutralRules() {
        return state.controls().getRulesVersion() >= DailyLimit.NEUTRAL_RULES_VERSION;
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
        return computeQueuedWaitEndNanos(order, row);
    }

    /** Keeps the orders of a firm that has reached its limit out of the queues, where they would compete for quota. */
    private boolean isRefused(int firmId, long value) {
        return state.clock().getShardTimeNanos() < refusals.get(firmId, REFUSAL_END_NANOS)
                && value >= refusals.get(firmId, REFUSED_VALUE)
                && refusals.get(firmId, REFUSAL_MAX_VALUE) == allowances.getMaxValue(firmId)
                && refusals.getInt(firmId, REFUSAL_DAY) == allowances.getDayId(firmId);
    }
}
