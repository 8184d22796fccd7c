package dev.mulberry.node.runtime;

import dev.mulberry.engine.state.WorkBudget;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Shares one loop's {@link WorkBudget} among accounts, by start-time fair queueing. A job spends its rows from that
 * budget, and the next job is the oldest of the account that has spent least. An account with little work therefore
 * waits for one job at most, however many the others have queued. Callers bound the number of jobs and the rows of
 * each.
 */
public final class FairScheduler {
    private static final class AccountQueue {
        final ArrayDeque<Runnable> jobs = new ArrayDeque<>();
        int accountId;

        /**
         * The rows that the account has spent, counted from the scheduler's virtual time when its first job was added.
         */
        long virtualTime;

        long sequence;
    }

    private final Int2ObjectHashMap<AccountQueue> queuesByAccountId = new Int2ObjectHashMap<>();
    private final PriorityQueue<AccountQueue> waitingQueues =
            new PriorityQueue<>(Comparator.<AccountQueue>comparingLong(queue -> queue.virtualTime)
                    .thenComparingLong(queue -> queue.sequence));
    private final WorkBudget budget = new WorkBudget();
    private long virtualTime;
    private long nextSequence;

    /** Returns the budget, which the owner of this scheduler replenishes. */
    public WorkBudget getBudget() {
        return budget;
    }

    public boolean hasJobs() {
        return !waitingQueues.isEmpty();
    }

    public void addJob(int accountId, Runnable job) {
        AccountQueue queue = queuesByAccountId.get(accountId);
        if (queue == null) {
            queue = new AccountQueue();
            queue.accountId = accountId;
            queue.virtualTime = virtualTime;
            queuesByAccountId.put(accountId, queue);
            addWaitingQueue(queue);
        }
        queue.jobs.add(job);
    }

    /** Runs jobs until none is left or the budget is exhausted. */
    public void runJobs() {
        while (hasJobs() && !budget.isExhausted()) {
            runNextJob();
        }
    }

    /**
     * Runs one job, whatever is left of the budget. It costs {@link WorkBudget#ROWS_PER_STEP} besides the rows that it
     * spends.
     */
    public void runNextJob() {
        AccountQueue queue = waitingQueues.remove();
        virtualTime = queue.virtualTime;
        long startRowCount = budget.getSpentRowCount();
        budget.spendRows(WorkBudget.ROWS_PER_STEP);
        queue.jobs.remove().run();
        queue.virtualTime += budget.getSpentRowCount() - startRowCount;
        if (queue.jobs.isEmpty()) {
            queuesByAccountId.remove(queue.accountId);
        } else {
            addWaitingQueue(queue);
        }
    }

    private void addWaitingQueue(AccountQueue queue) {
        queue.sequence = nextSequence++;
        waitingQueues.add(queue);
    }
}
