package dev.mulberry.node.feed;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Runs a few of one shard's history queries at a time, in order of arrival.
 *
 * <p>Their reads share a thread with replays, backlogs and the history's own writes. A gateway repeats a step until it is
 * answered, so without this queue a slow thread would be given ever more to read. A repeat only keeps its step waiting.
 */
final class HistoryQueryQueue {
    static final int MAX_RUNNING_COUNT = 2;

    /** A step that has not been repeated for this long has timed out at its gateway. */
    static final long EXPIRY_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    private static final int MAX_WAITING_COUNT = 1024;

    record StepKey(int gatewayAddress, long stepId) {}

    private record WaitingStep(Runnable start, long expiryNanos) {}

    private final SequencedMap<StepKey, WaitingStep> waitingSteps = new LinkedHashMap<>();
    private final Set<StepKey> runningKeys = new HashSet<>();

    /** Starts or queues a step, or drops it if the queue is full. */
    void addStep(StepKey key, Runnable start, long nowNanos) {
        if (!runningKeys.contains(key) && (waitingSteps.size() < MAX_WAITING_COUNT || waitingSteps.containsKey(key))) {
            waitingSteps.put(key, new WaitingStep(start, nowNanos + EXPIRY_NANOS));
        }
        startSteps(nowNanos);
    }

    void onStepAnswered(StepKey key) {
        runningKeys.remove(key);
    }

    void startSteps(long nowNanos) {
        while (runningKeys.size() < MAX_RUNNING_COUNT && !waitingSteps.isEmpty()) {
            Map.Entry<StepKey, WaitingStep> next = waitingSteps.pollFirstEntry();
            if (nowNanos < next.getValue().expiryNanos()) {
                runningKeys.add(next.getKey());
                next.getValue().start().run();
            }
        }
    }

    void clear() {
        waitingSteps.clear();
        runningKeys.clear();
    }
}
