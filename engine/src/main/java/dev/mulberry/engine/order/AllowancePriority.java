package dev.mulberry.engine.order;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.allowance.exchange.AllowanceGate;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.AllowanceQueues;
import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.policy.QuotaRequester;

/**
 * Keeps the priority of an order while its firm's allowance is on its way. The attempts that it would have preceded are
 * postponed, unless the best share covers them all, and then run in the same order.
 */
final class AllowancePriority {
    private final ShardState state;
    private final WaitingOrders orders;
    private final AllowanceQueues queues;
    private final AllowanceGate gate;
    private final QuotaRequester requester;
    private final Order wholeQueue = new Order();

    AllowancePriority(ShardState state, WaitingOrders orders, AllowanceGate gate, QuotaRequester requester) {
        this.state = state;
        this.orders = orders;
        queues = orders.getAllowanceQueues();
        this.gate = gate;
        this.requester = requester;
    }

    /** Returns whether an order that needs no more allowance may match now. {@code row} is NO_ROW for a new one. */
    boolean tryAdmitOrder(Order order, int row) {
        int head = queues.findHead(order.getBook());
        if (head == NO_ROW) {
            return true;
        }
        if (!queues.containsOrder(row)) {
            return precedesOrder(row, head) || !competesWithQueue(order);
        }
        if (row != head && getNowNanos() < queues.getEndNanos(row)) {
            return false;
        }
        orders.leaveAllowanceQueue(row);
        // The timer does not stand for a request for quota.
        orders.setTimer(row, WaitingOrders.NEVER);
        return true;
    }

    /** Queues an order that {@link #tryAdmitOrder} has refused. It never waits beyond its own timeout. */
    void postponeOrder(Order order, int row) {
        if (!queues.containsOrder(row)) {
            addToQueue(order, row);
            prefetchQuota(order, row);
        }
        orders.setTimer(row, queues.getEndNanos(row));
    }

    /** The order's quota wait is running, so the site fetches meanwhile what the queue lacks at the best price. */
    private void prefetchQuota(Order order, int row) {
        orders.loadOrder(row, wholeQueue);
        long bestRank = state.postings().findBestRank(order.getBook(), Postings.WEIGHT_OFFERED);
        if (bestRank != Postings.NO_RANK && bestRank <= order.getLimitRank() && order.getQuotaWaitNanos() > 0) {
            wholeQueue.setLimitRank(bestRank);
            wholeQueue.setProgress(0, queues.getQuantity(order.getBook()), Event.FLAG_QUEUED);
            requester.prefetchQuota(wholeQueue);
        }
    }

    /** Follows each attempt that ends in a wait for allowance. */
    void recordWait(Order order, int row) {
        if (!gate.expectsAllowance(order, row)) {
            orders.leaveAllowanceQueue(row);
        } else if (!queues.containsOrder(row)) {
            addToQueue(order, row);
        }
    }

    private void addToQueue(Order order, int row) {
        long endNanos = getNowNanos() + gate.computeMaxDeliveryNanos();
        queues.addOrder(
                order.getBook(),
                row,
                order.getRemaining(),
                order.isDay() ? endNanos : Math.min(endNanos, gate.computeQueuedWaitEndNanos(order, row)));
    }

    private boolean precedesOrder(int row, int other) {
        return row != NO_ROW
                && (orders.getLimitRank(row) == orders.getLimitRank(other)
                        ? orders.getTimestamp(row) < orders.getTimestamp(other)
                        : orders.getLimitRank(row) > orders.getLimitRank(other));
    }

    private boolean competesWithQueue(Order order) {
        Postings postings = state.postings();
        int best = postings.getTrees().findFirstWeighted(order.getBook(), Postings.WEIGHT_OFFERED);
        if (best == NO_ROW || postings.getRank(best) > order.getLimitRank()) {
            return false;
        }
        long quantity = order.getRemaining();
        return state.isBlocked(order.getFirmId(), best)
                || state.withdrawals().coversPosting(best)
                || state.escrow()
                                .computeFillQuantity(
                                        best,
                                        Math.max(
                                                0,
                                                state.escrow().getSpendableShare(best)
                                                        - queues.getQuantity(order.getBook())),
                                        quantity,
                                        quantity)
                        < quantity;
    }

    private long getNowNanos() {
        return state.clock().getShardTimeNanos();
    }
}
