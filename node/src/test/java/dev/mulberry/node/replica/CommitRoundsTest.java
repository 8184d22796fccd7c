package dev.mulberry.node.replica;

import static dev.mulberry.node.replica.CommitRounds.MAX_MEAN_INTERVAL_NANOS;
import static dev.mulberry.node.replica.CommitRounds.MIN_BYTES_PER_MILLISECOND;
import static dev.mulberry.node.replica.CommitRounds.MIN_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.LogSchedule;
import dev.mulberry.node.runtime.Loop;
import org.junit.jupiter.api.Test;

class CommitRoundsTest {
    private static final long WRITE_NANOS = 500_000;
    private static final int LARGE_WRITE_BYTES = 4 * MIN_BYTES_PER_MILLISECOND;

    private final RecordingSchedule log = new RecordingSchedule();
    private final CommitRounds rounds = new CommitRounds(() -> log, MIN_BYTES_PER_MILLISECOND);
    private long nowNanos = 1;
    private long position;

    @Test
    void smallWritesRunNoRounds() {
        runWrites(WRITE_NANOS, MIN_BYTES_PER_MILLISECOND / 4);

        assertThat(log.requestCount).isZero();
    }

    @Test
    void slowDiskRunsNoRounds() {
        runWrites(MAX_MEAN_INTERVAL_NANOS + 100_000, LARGE_WRITE_BYTES);

        assertThat(log.requestCount).isZero();
    }

    @Test
    void proposalsWaitForTheWriteAndTheNextWriteForThem() {
        runWrites(WRITE_NANOS, LARGE_WRITE_BYTES);
        assertThat(rounds.getProposalNanos()).isEqualTo(Loop.NO_DEADLINE);
        log.requestCount = 0;

        completeWrite(WRITE_NANOS, LARGE_WRITE_BYTES);
        rounds.advanceState(false, true, nowNanos);
        assertThat(rounds.getProposalNanos()).isLessThanOrEqualTo(nowNanos);
        assertThat(log.holdEndNanos).isGreaterThan(nowNanos);
        assertThat(log.requestCount).isZero();

        assertThat(rounds.advanceState(true, true, nowNanos)).isTrue();
        assertThat(log.requestCount).isOne();
    }

    @Test
    void fastDiskKeepsTheMinimumInterval() {
        runWrites(WRITE_NANOS, LARGE_WRITE_BYTES);
        long expectedNanos = nowNanos + MIN_INTERVAL_NANOS;

        completeWrite(50_000, LARGE_WRITE_BYTES);

        assertThat(rounds.getProposalNanos()).isEqualTo(expectedNanos);
    }

    @Test
    void inputIsDeferredOnlyOnceThePreviousRoundIsAnswered() {
        runWrites(WRITE_NANOS, LARGE_WRITE_BYTES);
        rounds.prepareWait();
        assertThat(log.inputDeferralEndNanos).isZero();

        rounds.onEntryAnswered(nowNanos - WRITE_NANOS);

        assertThat(rounds.prepareWait()).isEqualTo(log.inputDeferralEndNanos);
    }

    @Test
    void slowWriteEndsTheRounds() {
        runWrites(WRITE_NANOS, LARGE_WRITE_BYTES);

        rounds.advanceState(false, true, rounds.prepareWait());

        assertRoundsHaveEnded();
    }

    @Test
    void roundWithoutRecordsEndsTheRounds() {
        runWrites(WRITE_NANOS, LARGE_WRITE_BYTES);
        completeWrite(WRITE_NANOS, LARGE_WRITE_BYTES);

        rounds.advanceState(true, false, nowNanos);

        assertRoundsHaveEnded();
    }

    private void assertRoundsHaveEnded() {
        assertThat(rounds.getProposalNanos()).isZero();
        assertThat(rounds.prepareWait()).isEqualTo(Loop.NO_DEADLINE);
        assertThat(log.holdEndNanos).isZero();
    }

    private void runWrites(long durationNanos, int byteCount) {
        for (int count = 0; count < 200; count++) {
            completeWrite(durationNanos, byteCount);
            rounds.onEntriesProposed(nowNanos);
            rounds.advanceState(true, true, nowNanos);
        }
    }

    private void completeWrite(long durationNanos, int byteCount) {
        nowNanos += durationNanos;
        position += byteCount;
        rounds.onWriteCompleted(position, nowNanos);
    }

    private static final class RecordingSchedule implements LogSchedule {
        long holdEndNanos;
        long inputDeferralEndNanos;
        int requestCount;

        @Override
        public void holdWrites(long untilNanos) {
            holdEndNanos = untilNanos;
        }

        @Override
        public void requestWrite() {
            requestCount++;
        }

        @Override
        public void deferInput(long untilNanos) {
            inputDeferralEndNanos = untilNanos;
        }
    }
}
