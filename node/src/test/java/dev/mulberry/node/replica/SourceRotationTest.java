package dev.mulberry.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.replica.SourceRotation.Attempt;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class SourceRotationTest {
    private static final List<Integer> SOURCE_IDS = List.of(1, 2);
    private static final HistoryRange FIRST = new HistoryRange(0, 50, 60);
    private static final HistoryRange SECOND = new HistoryRange(1, 1, 9);
    private static final HistoryRange THIRD = new HistoryRange(0, 1, 49);
    private static final List<HistoryRange> RANGES = List.of(FIRST, SECOND, THIRD);

    private final SourceRotation rotation = new SourceRotation();

    @Test
    void offersEachRangeToEverySourceBeforeALessUrgentOne() {
        assertThat(runRound(_ -> false))
                .containsExactly(
                        new Attempt(1, FIRST),
                        new Attempt(2, FIRST),
                        new Attempt(1, SECOND),
                        new Attempt(2, SECOND),
                        new Attempt(1, THIRD),
                        new Attempt(2, THIRD));
    }

    @Test
    void silentSourceCostsOneTimeoutPerRoundAndIsAskedForEveryRangeInTurn() {
        for (HistoryRange expectedRange : List.of(FIRST, SECOND, THIRD, FIRST, SECOND)) {
            List<Attempt> attempts = runRound(attempt -> attempt.sourceId() == 1);

            assertThat(attempts)
                    .hasSize(4)
                    .filteredOn(attempt -> attempt.sourceId() == 1)
                    .containsExactly(new Attempt(1, expectedRange));
        }
    }

    @Test
    void rangeThatTimedOutIsRequestedAgainAfterTheSourceHasRefusedTheOthers() {
        Attempt silentAttempt = new Attempt(1, SECOND);

        assertThat(runRound(silentAttempt::equals)).contains(silentAttempt).doesNotContain(new Attempt(1, THIRD));
        assertThat(runRound(silentAttempt::equals))
                .contains(new Attempt(1, THIRD))
                .doesNotContain(silentAttempt);
        assertThat(runRound(silentAttempt::equals)).contains(silentAttempt);
    }

    @Test
    void latePageReturnsItsSourceToTheRound() {
        rotation.recordTimeout(new Attempt(1, FIRST));
        rotation.recordPage(1);

        assertThat(rotation.findNextAttempt(SOURCE_IDS, RANGES)).contains(new Attempt(1, FIRST));
    }

    /**
     * Returns the attempts of one round in which every source refuses, unless {@code isUnanswered} selects the attempt.
     */
    private List<Attempt> runRound(Predicate<Attempt> isUnanswered) {
        rotation.startRound(RANGES);
        List<Attempt> attempts = new ArrayList<>();
        Optional<Attempt> attempt = rotation.findNextAttempt(SOURCE_IDS, RANGES);
        while (attempt.isPresent()) {
            attempts.add(attempt.get());
            if (isUnanswered.test(attempt.get())) {
                rotation.recordTimeout(attempt.get());
            } else {
                rotation.recordRefusal(attempt.get());
            }
            attempt = rotation.findNextAttempt(SOURCE_IDS, RANGES);
        }
        return attempts;
    }
}
