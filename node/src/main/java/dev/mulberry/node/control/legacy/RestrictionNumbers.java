package dev.mulberry.node.control.legacy;

import dev.mulberry.clock.ClockGuard;

/**
 * The numbers of one kind of close, or of one account's disables, and which of them this site must run.
 *
 * <p>A partitioned site that misses a resume stays closed, and so takes the next close for a repeat while the other
 * side gives it a new number. Everything that is live at that site is younger than that close, so it does not run the
 * close if that has ended too. Whether it runs or not, its {@link dev.mulberry.node.reference.OperatorWatermark} ends
 * what preceded it.
 */
public final class RestrictionNumbers {
    /** In place of the time of an end, lets no later restriction be skipped. */
    public static final long NOT_ENDED = Long.MIN_VALUE;

    private int highestNumber;
    private long highestNumberVersion;
    private int dueNumber;
    private long dueVersion;
    private boolean inForce;

    /** The time of the command that ended the restriction {@link #dueNumber} at this site. */
    private long endWallNanos = NOT_ENDED;

    private int addedCount;

    RestrictionNumbers() {}

    /** Returns how many restrictions of this kind this site knows, repeats included. */
    int getAddedCount() {
        return addedCount;
    }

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

    /**
     * A restriction without a positive {@code number} is never taken for a repeat.
     *
     * @param isOnBothSides whether this site knows one that the author had not seen
     */
    void onAdded(int number, long version, long wallNanos, boolean isOnBothSides) {
        addedCount++;
        if (number > 0 && number <= highestNumber) {
            return;
        }
        inForce = true;
        highestNumber = Math.max(number, highestNumber);
        highestNumberVersion = version;
        long marginNanos = isOnBothSides ? 0 : 2 * ClockGuard.MAX_OFFSET_NANOS;
        if (number <= 0 || endWallNanos == NOT_ENDED || wallNanos >= endWallNanos - marginNanos) {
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
