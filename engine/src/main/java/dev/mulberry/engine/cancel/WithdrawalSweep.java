package dev.mulberry.engine.cancel;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.state.CircularLists;
import dev.mulberry.engine.state.RowQueue;
import dev.mulberry.engine.state.RowScan;
import dev.mulberry.engine.state.Scalar;
import dev.mulberry.engine.state.Table;
import java.util.concurrent.TimeUnit;

/**
 * Finds the rows that {@link Withdrawals} covers, one row per step. An account has one sweep however many mass cancels
 * it sends, and the accounts take turns.
 */
public final class WithdrawalSweep {
    private static final int UNVISITED_POSTINGS = 0;
    private static final int UNVISITED_ORDERS = 1;

    /** With two round trips, the time in which the other sites' logs usually show a close. */
    private static final long CLOSE_DELAY_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ShardState state;
    private final Withdrawals withdrawals;
    private final Postings postings;
    private final WaitingOrders orders;
    private final WithdrawnRows rows;
    private final RowQueue accountQueue;
    private final Table unvisitedCounts;
    private final RowScan closePostingScan;
    private final RowScan closeOrderScan;

    /** The shard time before which {@link #closePostingScan} does not advance. */
    private final Scalar postingScanStartNanos;

    /** 1 while the sweep of the whole shard waits for that time, outside {@link #accountQueue}. */
    private final Scalar isShardSweepWaiting;

    public WithdrawalSweep(ShardState state, WaitingOrders orders, WithdrawnRows rows) {
        this.state = state;
        withdrawals = state.withdrawals();
        postings = state.postings();
        this.orders = orders;
        this.rows = rows;
        accountQueue = new RowQueue(state.store(), "withdrawalSweep.accountQueue", 1);
        unvisitedCounts = state.store().createTable("withdrawalSweep.unvisitedCounts", 1);
        closePostingScan = new RowScan(state.store(), "withdrawalSweep.closePostingScan", postings);
        closeOrderScan = new RowScan(state.store(), "withdrawalSweep.closeOrderScan", orders);
        postingScanStartNanos = state.store().createScalar("withdrawalSweep.postingScanStartNanos");
        isShardSweepWaiting = state.store().createScalar("withdrawalSweep.isShardSweepWaiting");
    }

    /**
     * Gives the other sites time to apply a close, so that its postings need no pending cancels. They do not fill
     * meanwhile.
     */
    void postponePostingScan() {
        if (state.settings().siteCount() > 1
                && postingScanStartNanos.get() <= state.clock().getShardTimeNanos()) {
            postingScanStartNanos.set(
                    state.clock().getShardTimeNanos() + 2 * state.getMaxRoundTripNanos() + CLOSE_DELAY_MARGIN_NANOS);
        }
    }

    /** Has every row of {@code accountId}, which may be {@link Withdrawals#ALL_ACCOUNTS}, visited once more. */
    public void startSweep(int accountId) {
        if (accountId == Withdrawals.ALL_ACCOUNTS) {
            closePostingScan.restart();
            closeOrderScan.restart();
            resumeShardSweep();
        } else {
            int postingCount = postings.getAccountLists().getSize(accountId);
            int orderCount = orders.getAccountLists().getSize(accountId);
            if (postingCount + orderCount == 0) {
                return;
            }
            unvisitedCounts.setInt(accountId, UNVISITED_POSTINGS, postingCount);
            unvisitedCounts.setInt(accountId, UNVISITED_ORDERS, orderCount);
        }
        if (!withdrawals.isUnswept(accountId)) {
            withdrawals.setUnswept(accountId, true);
            accountQueue.append(accountId);
        }
    }

    /** Returns the shard time from which {@link #runStep} has work. */
    public long getNextStepNanos() {
        if (!accountQueue.isEmpty() || rows.getHeldPostings().hasScopeToReview()) {
            return 0;
        }
        return Math.min(
                rows.getNextTimeoutNanos(),
                isShardSweepWaiting.get() == 0 ? Long.MAX_VALUE : postingScanStartNanos.get());
    }

    public void runStep() {
        if (rows.cancelOverduePosting()) {
            return;
        }
        int decidedScope = rows.getHeldPostings().decideNextScope();
        if (decidedScope != NO_ROW) {
            startSweep(withdrawals.getScopes().getAccountId(decidedScope));
            return;
        }
        boolean mayScanPostings = postingScanStartNanos.get() <= state.clock().getShardTimeNanos();
        if (mayScanPostings) {
            resumeShardSweep();
        }
        if (accountQueue.isEmpty()) {
            return;
        }
        int accountId = (int) accountQueue.removeHead();
        if (accountId == Withdrawals.ALL_ACCOUNTS && !mayScanPostings && !closeOrderScan.isActive()) {
            isShardSweepWaiting.set(1);
        } else if (accountId == Withdrawals.ALL_ACCOUNTS ? visitRowOfShard() : visitRowOfAccount(accountId)) {
            accountQueue.append(accountId);
        } else {
            withdrawals.setUnswept(accountId, false);
        }
    }

    private void resumeShardSweep() {
        if (isShardSweepWaiting.get() != 0) {
            isShardSweepWaiting.set(0);
            accountQueue.append(Withdrawals.ALL_ACCOUNTS);
        }
    }

    /** Returns false if no row was left to visit. */
    private boolean visitRowOfShard() {
        if (closeOrderScan.isActive()) {
            rows.reviewOrder(closeOrderScan.takeNextRow());
        } else if (closePostingScan.isActive()) {
            rows.reviewPosting(closePostingScan.takeNextRow());
        } else {
            return false;
        }
        return true;
    }

    /** Returns false if no row was left to visit. */
    private boolean visitRowOfAccount(int accountId) {
        int posting = takeUnvisitedRow(accountId, postings.getAccountLists(), UNVISITED_POSTINGS);
        if (posting != NO_ROW) {
            rows.reviewPosting(posting);
            return true;
        }
        int order = takeUnvisitedRow(accountId, orders.getAccountLists(), UNVISITED_ORDERS);
        rows.reviewOrder(order);
        return order != NO_ROW;
    }

    private int takeUnvisitedRow(int accountId, CircularLists lists, int column) {
        int unvisitedCount = Math.min(unvisitedCounts.getInt(accountId, column), lists.getSize(accountId));
        unvisitedCounts.setInt(accountId, column, Math.max(0, unvisitedCount - 1));
        return unvisitedCount == 0 ? NO_ROW : lists.rotate(accountId);
    }
}
