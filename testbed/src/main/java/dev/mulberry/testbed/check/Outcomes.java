package dev.mulberry.testbed.check;

import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.testbed.record.Response;
import java.util.Arrays;

/**
 * What happened to each request, as the connection that sent it saw it. Indexed like the request table. Threads that
 * check different shards write disjoint elements.
 */
public final class Outcomes {
    /** The time of something that did not happen. */
    public static final long NEVER = Long.MAX_VALUE;

    private static final int QUEUED = 1;
    private static final int RESTED_UNFILLED = 2;
    private static final int REJECTED = 4;
    private static final int UNLOGGED = 8;
    private static final int CLOSED = 16;

    private final long[] firstResponseNanos;
    private final long[] firstFillNanos;
    private final long[] confirmedNanos;
    private final long[] finalNanos;
    private final long[] filledQuantities;
    private final int[] fillCounts;
    private final double[] notionals;
    private final byte[] flags;
    private final byte[] reasons;

    Outcomes(int requestCount) {
        firstResponseNanos = new long[requestCount];
        Arrays.fill(firstResponseNanos, NEVER);
        firstFillNanos = firstResponseNanos.clone();
        confirmedNanos = firstResponseNanos.clone();
        finalNanos = firstResponseNanos.clone();
        filledQuantities = new long[requestCount];
        fillCounts = new int[requestCount];
        notionals = new double[requestCount];
        flags = new byte[requestCount];
        reasons = new byte[requestCount];
    }

    public long getFirstResponseNanos(int index) {
        return firstResponseNanos[index];
    }

    public long getFirstFillNanos(int index) {
        return firstFillNanos[index];
    }

    /** Returns when the order's first fill was confirmed. */
    public long getConfirmedNanos(int index) {
        return confirmedNanos[index];
    }

    /** Returns when the outcome was known. A live posting and a resting order count as final outcomes. */
    public long getFinalNanos(int index) {
        return finalNanos[index];
    }

    public long getFilledQuantity(int index) {
        return filledQuantities[index];
    }

    public int getFillCount(int index) {
        return fillCounts[index];
    }

    /** Returns the sum of scaled price times quantity over the order's fills. */
    public double getNotional(int index) {
        return notionals[index];
    }

    public Reason getReason(int index) {
        return Reason.get(reasons[index]);
    }

    public boolean isQueued(int index) {
        return hasFlag(index, QUEUED);
    }

    /** Returns whether a DAY order rested before its first fill, which therefore waited for a dealer. */
    public boolean isRestedUnfilled(int index) {
        return hasFlag(index, RESTED_UNFILLED);
    }

    public boolean isRejected(int index) {
        return hasFlag(index, REJECTED);
    }

    /** Returns whether the request was refused before it reached a shard's log. */
    public boolean isUnlogged(int index) {
        return hasFlag(index, UNLOGGED);
    }

    /** Returns whether the report stream has delivered the request's terminal report. */
    boolean isClosed(int index) {
        return hasFlag(index, CLOSED);
    }

    void recordResponse(int index, Response response) {
        long nanos = response.receivedNanos;
        boolean isUnlogged = response.kind == Response.Kind.REJECTION;
        ReportType type = isUnlogged ? ReportType.REJECTED : response.type;
        firstResponseNanos[index] = Math.min(firstResponseNanos[index], nanos);
        setFlag(index, QUEUED, !isUnlogged && (type == ReportType.QUEUED || response.queued));
        setFlag(index, CLOSED, !isUnlogged && response.terminal);
        if (finalNanos[index] != NEVER) {
            return;
        }
        reasons[index] = (byte) response.reason.value();
        // In a CANCELLED report this reason describes the target's past. The cancel itself is final.
        boolean isUncertain = response.reason == Reason.OUTCOME_UNKNOWN && type != ReportType.CANCELLED;
        if (!isUncertain && response.isOutcome()) {
            finalNanos[index] = nanos;
            setFlag(index, REJECTED, type == ReportType.REJECTED);
            setFlag(index, UNLOGGED, isUnlogged);
            setFlag(index, RESTED_UNFILLED, type == ReportType.RESTING && filledQuantities[index] == 0);
        }
    }

    void recordFill(Fill fill) {
        int index = fill.orderIndex;
        firstFillNanos[index] = Math.min(firstFillNanos[index], fill.acceptedNanos);
        filledQuantities[index] += fill.quantity;
        fillCounts[index]++;
        notionals[index] += (double) fill.price * fill.quantity;
    }

    void recordConfirmation(Fill fill) {
        confirmedNanos[fill.orderIndex] = Math.min(confirmedNanos[fill.orderIndex], fill.confirmedNanos);
    }

    private boolean hasFlag(int index, int flag) {
        return (flags[index] & flag) != 0;
    }

    private void setFlag(int index, int flag, boolean condition) {
        if (condition) {
            flags[index] = (byte) (flags[index] | flag);
        }
    }
}
