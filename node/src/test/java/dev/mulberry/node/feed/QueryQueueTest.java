package dev.mulberry.node.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.feed.QueryQueue.StepKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueryQueueTest {
    private final QueryQueue queue = new QueryQueue(2);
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

        answerSteps(QueryQueue.EXPIRY_NANOS, 1, 2);

        assertThat(startedIds).containsExactly(1, 2, 4);
    }

    @Test
    void anotherAccountsStepOvertakesAFullQueue() {
        addSteps(0, IntStream.rangeClosed(1, 2000).toArray());
        queue.addStep(new StepKey(1, 0), 2, () -> startedIds.add(0), 0);
        answerSteps(0, IntStream.rangeClosed(1, 2000).toArray());

        assertThat(startedIds).startsWith(1, 2, 3, 0).hasSize(QueryQueue.MAX_STEP_COUNT_PER_ACCOUNT + 1);
    }

    private void addSteps(long nowNanos, int... stepIds) {
        for (int stepId : stepIds) {
            queue.addStep(new StepKey(0, stepId), 1, () -> startedIds.add(stepId), nowNanos);
        }
    }

    private void answerSteps(long nowNanos, int... stepIds) {
        for (int stepId : stepIds) {
            queue.onStepAnswered(new StepKey(0, stepId));
            queue.startSteps(nowNanos);
        }
    }
}
