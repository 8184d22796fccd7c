package dev.mulberry.node.control;

import dev.mulberry.clock.ClockGuard;

/**
 * The numbers of one kind of close, or of one account's disables, and which of them this site must run.
 *
 * <p>A cut-off site that misses a resume stays closed, and so takes the next close for a repeat while the other side gives it a new
 * number. Everything that is live at that site is younger than that close, so it does not run the close if that has ended too.
 * Whether it runs or not, its {@link dev.mulberry.node.reference.OperatorCutoff} ends what preceded it.
 */
final class RestrictionNumbers {
    /** In place of the time of an end, lets no later restriction be skipped. */
    static final long NOT_ENDED = Long.MIN_VALUE;

    private int highestNumber;
    private long highestNumberVersion;
    private int dueNumber;
    private long dueVersion;
    private boolean inForce;

    /** The time of the command that ended the restriction {@link #dueNumber} at this site. */
    private long endWallNanos = NOT_ENDED;

    /** Whether {@link #dueNumber} was given again while it was in force, as by an operator who gives the next one on both sides. */
    private boolean repeated;

    int getHighestNumber() {
        return highestNumber;
    }

    int getDueNumber() {
        return inForce ? highestNumber : dueNumber;
    }

    /** Returns the version of the reference data that added {@link #getDueNumber}. */
    long getDueVersion() {
        return inForce ? highestNumberVersion : dueVersion;
    }

    /** A restriction without a positive {@code number} is never taken for a repeat. */
    void onAdded(int number, long version, long wallNanos) {
        if (number > 0 && number <= highestNumber) {
            repeated |= number == dueNumber && endWallNanos == NOT_ENDED;
            return;
        }
        inForce = true;
        highestNumber = Math.max(number, highestNumber);
        highestNumberVersion = version;
        long marginNanos = repeated ? 0 : 2 * ClockGuard.MAX_OFFSET_NANOS;
        if (number <= 0 || endWallNanos == NOT_ENDED || wallNanos >= endWallNanos - marginNanos) {
            repeated = false;
            dueNumber = highestNumber;
            dueVersion = version;
            endWallNanos = NOT_ENDED;
        }
    }

    /** Records that a command of time {@code wallNanos} has left no restriction of this kind. */
    void onEnded(long wallNanos) {
        inForce = false;
        if (endWallNanos == NOT_ENDED && dueNumber > 0) {
            endWallNanos = wallNanos;
        }
    }
}
