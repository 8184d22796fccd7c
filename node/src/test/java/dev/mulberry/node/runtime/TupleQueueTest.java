package dev.mulberry.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIndexOutOfBoundsException;

import java.util.ArrayDeque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TupleQueueTest {
    @Test
    void matchesADequeWhileItGrowsAndDrains() {
        SplittableRandom random = new SplittableRandom(1);
        TupleQueue queue = new TupleQueue(2);
        ArrayDeque<Long> expected = new ArrayDeque<>();
        for (long step = 0; step < 5000; step++) {
            if (random.nextInt(10) < (step / 500 % 2 == 0 ? 6 : 3)) {
                queue.addTuple().setLast(0, step).setLast(1, -step);
                expected.add(step);
            } else if (random.nextInt(4) > 0) {
                queue.removeFirst();
                expected.pollFirst();
            } else {
                queue.removeLast();
                expected.pollLast();
            }
            assertThat(queue.isEmpty()).isEqualTo(expected.isEmpty());
            if (expected.isEmpty()) {
                assertThatIndexOutOfBoundsException().isThrownBy(() -> queue.getFirst(0));
            } else {
                assertThat(queue.getFirst(1)).isEqualTo(-expected.getFirst());
                assertThat(queue.getLast(0)).isEqualTo(expected.getLast());
            }
        }
    }
}
