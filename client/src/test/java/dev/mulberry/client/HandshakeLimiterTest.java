package dev.mulberry.client;

import static dev.mulberry.client.HandshakeLimiter.MAX_RUNNING_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandshakeLimiterTest {
    private final HandshakeLimiter limiter = new HandshakeLimiter(Runnable::run);
    private final List<Integer> startedIndexes = new ArrayList<>();
    private final List<Runnable> attempts = IntStream.range(0, MAX_RUNNING_COUNT + 3)
            .<Runnable>mapToObj(index -> () -> startedIndexes.add(index))
            .toList();

    @Test
    void eachEndedAttemptStartsTheNewestOneThatStillWaits() {
        attempts.forEach(limiter::addAttempt);
        assertThat(startedIndexes).hasSize(MAX_RUNNING_COUNT);
        startedIndexes.clear();

        limiter.removeAttempt(attempts.get(MAX_RUNNING_COUNT + 2));
        limiter.removeAttempt(attempts.get(0));

        assertThat(startedIndexes).containsExactly(MAX_RUNNING_COUNT + 1);
    }
}
