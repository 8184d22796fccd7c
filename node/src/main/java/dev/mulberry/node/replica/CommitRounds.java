package dev.mulberry.node.replica;

import dev.mulberry.node.runtime.LogSchedule;
import dev.mulberry.node.runtime.Loop;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Paces a shard loop by its log while that is continuously busy. See journal/decisions/commit-rounds.md.
 *
 * <p>A <em>round</em> starts when the log completes a write. The loop proposes, sends each peer one packet with the new
 * entries and the acknowledgements of that write, and starts the next write. Once it has answered the requests of the
 * previous round, it ignores its input until that write completes. Rounds decide only when work is done, and end at a
 * timeout.
 */
final class CommitRounds {
    /** Below this rate of log records the loop has time to spare, and proposes at once. */
    static final int MIN_BYTES_PER_MILLISECOND = 4096;

    /** The shortest time between the starts of two rounds, which bounds their cost on a fast disk. */
    static final long MIN_INTERVAL_NANOS = 400_000;

    /** With a longer mean time between writes, a proposal would wait too long for its round. */
    static final long MAX_MEAN_INTERVAL_NANOS = 1_500_000;

    /** A longer write ends the rounds, so that the followers commit without this node's disk. */
    static final long TIMEOUT_NANOS = 2_000_000;

    private static final long MAX_SAMPLE_NANOS = 2 * TIMEOUT_NANOS;
    private static final long NANOS_PER_MILLISECOND = 1_000_000;
    private static final int SMOOTHING = 32;

    private enum State {
        OFF,
        DUE,
        WRITING
    }

    private final Supplier<@Nullable LogSchedule> logSchedule;
    private final int minBytesPerMillisecond;
    private State state = State.OFF;
    private long nextRoundNanos;
    private long timeoutNanos;
    private long completionNanos;
    private long durablePosition;
    private double meanIntervalNanos = MAX_SAMPLE_NANOS;
    private double meanWriteBytes;

    // The proposal times of the last batch of entries, of the last one before this round, and of the last one that was
    // answered.
    private long proposedNanos;
    private long awaitedNanos;
    private long answeredNanos;

    /** @param logSchedule returns null if the loop does not control the log, and then runs no rounds */
    CommitRounds(Supplier<@Nullable LogSchedule> logSchedule, int minBytesPerMillisecond) {
        this.logSchedule = logSchedule;
        this.minBytesPerMillisecond = minBytesPerMillisecond;
    }

    void onWriteCompleted(long position, long nowNanos) {
        long intervalNanos = Math.min(nowNanos - completionNanos, MAX_SAMPLE_NANOS);
        meanIntervalNanos += ((double) intervalNanos - meanIntervalNanos) / SMOOTHING;
        meanWriteBytes += ((double) (position - durablePosition) - meanWriteBytes) / SMOOTHING;
        completionNanos = nowNanos;
        durablePosition = position;
        if (isLogBusy() && logSchedule.get() != null) {
            awaitedNanos = proposedNanos;
            enterState(State.DUE, nowNanos);
        } else if (state != State.OFF) {
            endRounds();
        }
    }

    void onEntriesProposed(long nowNanos) {
        proposedNanos = nowNanos;
    }

    void onEntryAnswered(long proposalNanos) {
        answeredNanos = Math.max(answeredNanos, proposalNanos);
    }

    boolean isRoundDue() {
        return state == State.DUE;
    }

    /** Returns the earliest time at which the loop may propose. */
    long getProposalNanos() {
        return switch (state) {
            case OFF -> 0;
            case DUE -> nextRoundNanos;
            case WRITING -> Loop.NO_DEADLINE;
        };
    }

    /**
     * Call in each iteration, between its replication and its flush. Returns whether a round has started.
     *
     * @param hasProposed whether the iteration ran the proposal stage
     * @param hasPendingRecords whether the log has records that are not durable
     */
    boolean advanceState(boolean hasProposed, boolean hasPendingRecords, long nowNanos) {
        boolean hasReachedRound = state == State.DUE && hasProposed;
        if (hasReachedRound && hasPendingRecords) {
            nextRoundNanos = nowNanos + MIN_INTERVAL_NANOS;
            enterState(State.WRITING, nowNanos);
            getLog().requestWrite();
            return true;
        }
        if (hasReachedRound || (state != State.OFF && nowNanos >= timeoutNanos)) {
            endRounds();
        }
        return false;
    }

    /** Call at the end of each iteration. Returns the time of the next one that the rounds need. */
    long prepareWait() {
        if (state == State.WRITING && answeredNanos >= awaitedNanos) {
            getLog().deferInput(timeoutNanos);
        }
        return state == State.OFF ? Loop.NO_DEADLINE : timeoutNanos;
    }

    private boolean isLogBusy() {
        return meanIntervalNanos <= MAX_MEAN_INTERVAL_NANOS
                && meanWriteBytes * NANOS_PER_MILLISECOND >= meanIntervalNanos * minBytesPerMillisecond;
    }

    private void enterState(State newState, long nowNanos) {
        state = newState;
        timeoutNanos = nowNanos + TIMEOUT_NANOS;
        getLog().holdWrites(timeoutNanos);
    }

    private void endRounds() {
        state = State.OFF;
        getLog().holdWrites(0);
    }

    private LogSchedule getLog() {
        return Objects.requireNonNull(logSchedule.get());
    }
}
