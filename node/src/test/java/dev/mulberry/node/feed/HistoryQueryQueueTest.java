package dev.mulberry.node.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.feed.HistoryQueryQueue.StepKey;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryQueryQueueTest {
    private final HistoryQueryQueue queue = new HistoryQueryQueue();
    private final List<Integer> startedIds = new ArrayList<>();

    @Test
    void repeatedStepsStartOnceAndOnlyAsEarlierOnesAreAnswered() {
        addSteps(0, 1, 2, 3, 4);
        addSteps(0, 4, 3, 2, 1);
        assertThat(startedIds).containsExactly(1, 2);

        answerSteps(0, 1, 2, 3, 4);

        assertThat(startedIds).containsExactly(1, 2, 3, 4);
    }

    @Test
    void stepThatIsNoLongerRepeatedNeverStarts() {
        addSteps(0, 1, 2, 3, 4);
        addSteps(1, 4);

        answerSteps(HistoryQueryQueue.EXPIRY_NANOS, 1, 2);

        assertThat(startedIds).containsExactly(1, 2, 4);
    }

    private void addSteps(long nowNanos, int... stepIds) {
        for (int stepId : stepIds) {
            queue.addStep(new StepKey(0, stepId), () -> startedIds.add(stepId), nowNanos);
        }
    }

    private void answerSteps(long nowNanos, int... stepIds) {
        for (int stepId : stepIds) {
            queue.onStepAnswered(new StepKey(0, stepId));
            queue.startSteps(nowNanos);
        }
    }
}
