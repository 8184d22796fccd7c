package dev.mulberry.node.feed;

import dev.mulberry.node.runtime.FairScheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.collections.Int2IntCounterMap;

/**
 * Runs a limited number of one shard's query steps at a time. Accounts take turns.
 *
 * <p>Reads of history share a thread with replays, backlogs and the history's own writes. A gateway repeats a step
 * until it is answered, so without this queue a slow thread would be given ever more to read. A repeat only keeps its
 * step waiting.
 */
final class QueryQueue {

    /** A step that has not been repeated for this long has timed out at its gateway. */
    static final long EXPIRY_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    static final int MAX_STEP_COUNT_PER_ACCOUNT = 256;

    /** Beyond this many unanswered steps, only an account with none can add one. */
    private static final int MAX_STEP_COUNT = 1024;

    record StepKey(int gatewayAddress, long stepId) {}

    private final Map<StepKey, Long> expiryNanosByWaitingKey = new HashMap<>();
    private final Int2IntCounterMap stepCountsByAccountId = new Int2IntCounterMap(0);
    private final Map<StepKey, Integer> accountIdsByRunningKey = new HashMap<>();
    private final int maxRunningCount;
    private final BooleanSupplier mayStart;
    private FairScheduler waitingSteps = new FairScheduler();
    private long startNanos;

    QueryQueue(int maxRunningCount) {
        this(maxRunningCount, () -> true);
    }

    /** Creates a queue whose steps wait while {@code mayStart} returns false. */
    QueryQueue(int maxRunningCount, BooleanSupplier mayStart) {
        this.maxRunningCount = maxRunningCount;
        this.mayStart = mayStart;
    }

    /** Starts or queues a step, or drops it if the queue is full. */
    void addStep(StepKey key, int accountId, Runnable start, long nowNanos) {
        if (expiryNanosByWaitingKey.replace(key, nowNanos + EXPIRY_NANOS) == null
                && !accountIdsByRunningKey.containsKey(key)
                && hasRoom(accountId)) {
            expiryNanosByWaitingKey.put(key, nowNanos + EXPIRY_NANOS);
            stepCountsByAccountId.incrementAndGet(accountId);
            waitingSteps.addJob(accountId, () -> startUnlessExpired(key, accountId, start));
        }
        startSteps(nowNanos);
    }

    void onStepAnswered(StepKey key) {
        Integer accountId = accountIdsByRunningKey.remove(key);
        if (accountId != null) {
            stepCountsByAccountId.decrementAndGet(accountId);
        }
    }

    void startSteps(long nowNanos) {
        while (waitingSteps.hasJobs() && accountIdsByRunningKey.size() < maxRunningCount && mayStart.getAsBoolean()) {
            startNanos = nowNanos;
            waitingSteps.runNextJob();
        }
    }

    void clear() {
        expiryNanosByWaitingKey.clear();
        stepCountsByAccountId.clear();
        accountIdsByRunningKey.clear();
        waitingSteps = new FairScheduler();
    }

    private boolean hasRoom(int accountId) {
        int stepCount = expiryNanosByWaitingKey.size() + accountIdsByRunningKey.size();
        return stepCountsByAccountId.get(accountId) < (stepCount < MAX_STEP_COUNT ? MAX_STEP_COUNT_PER_ACCOUNT : 1);
    }

    private void startUnlessExpired(StepKey key, int accountId, Runnable start) {

        if (startNanos < Objects.requireNonNull(expiryNanosByWaitingKey.remove(key))) {
            accountIdsByRunningKey.put(key, accountId);
            start.run();
        } else {
            stepCountsByAccountId.decrementAndGet(accountId);
        }
    }
}
