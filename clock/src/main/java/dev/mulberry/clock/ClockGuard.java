package dev.mulberry.clock;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which times may enter a node's hybrid clocks: its own wall readings, and other sites' timestamps.
 *
 * <p>Thread-safe. One thread publishes reference time, and every shard loop checks against it without locking or
 * allocating. Until the first publication every check fails.
 */
public final class ClockGuard {
    /** A node stamps only while {@code |wall - reference| + uncertainty} is at most this. */
    public static final long MAX_OFFSET_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /**
     * A legal timestamp leads its own site's reference time by 500 ms at most; the rest is for that site's estimate.
     */
    private static final long MAX_REMOTE_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

    private record Reference(TimeEstimate estimate, ReferenceSource source) {}

    private final TimeSource timeSource;
    private volatile @Nullable Reference reference;

    public ClockGuard(TimeSource timeSource) {
        this.timeSource = timeSource;
    }

    public void publishReference(TimeEstimate estimate, ReferenceSource source) {
        reference = new Reference(estimate, source);
    }

    public boolean hasReference() {
        return reference != null;
    }

    /** Returns the last published estimate of reference time, or null before the first. */
    public @Nullable TimeEstimate getReferenceEstimate() {
        Reference current = reference;
        return current == null ? null : current.estimate;
    }

    /**
     * Returns reference time, or {@link HybridTimestamp#UNSTAMPED} unless it is known within {@link #MAX_OFFSET_NANOS}.
     */
    public long readReferenceNanos() {
        Reference current = reference;
        long nowNanos = timeSource.getRawMonotonicNanos();
        return current == null || current.estimate.getUncertaintyAt(nowNanos) > MAX_OFFSET_NANOS
                ? HybridTimestamp.UNSTAMPED
                : current.estimate.getTimeAt(nowNanos);
    }

    /**
     * Like {@link #readReferenceNanos}, but no later than a wall clock that fails the check, because either may be the
     * wrong one. For decisions that cannot be undone.
     */
    public long readReachedNanos() {
        long referenceNanos = readReferenceNanos();
        return referenceNanos == HybridTimestamp.UNSTAMPED || mayStamp()
                ? referenceNanos
                : Math.min(referenceNanos, timeSource.getWallNanos());
    }

    /** Returns wall time, moved into the range in which reference time lies, however wide, if there is an estimate. */
    public long readClampedWallNanos() {
        TimeEstimate estimate = getReferenceEstimate();
        if (estimate == null) {
            return timeSource.getWallNanos();
        }
        TimeEstimate now = estimate.advanceTo(timeSource.getRawMonotonicNanos());
        return Math.clamp(
                timeSource.getWallNanos(),
                now.timeNanos() - now.uncertaintyNanos(),
                now.timeNanos() + now.uncertaintyNanos());
    }

    /** Returns a wall reading that passed the clock check, or {@link HybridTimestamp#UNSTAMPED}. Call it per batch. */
    public long readCheckedWallNanos() {
        long wallNanos = tryReadWallNanos();
        // A pause between the two clock reads looks like a step. Unlike a step, it does not repeat.
        return wallNanos != HybridTimestamp.UNSTAMPED ? wallNanos : tryReadWallNanos();
    }

    public boolean mayStamp() {
        return readCheckedWallNanos() != HybridTimestamp.UNSTAMPED;
    }

    /**
     * Returns the largest remote timestamp that may be imported now; a larger one must wait. The limit follows
     * reference time alone. It holds on a node whose wall clock is wrong, and leads cannot add up from site to site as
     * they would if it followed the hybrid clock.
     */
    public long getMaxImportTimestamp() {
        Reference current = reference;
        if (current == null) {
            return HybridTimestamp.UNSTAMPED;
        }
        long nowNanos = timeSource.getRawMonotonicNanos();
        long uncertaintyNanos = Math.min(current.estimate.getUncertaintyAt(nowNanos), MAX_OFFSET_NANOS);
        return current.estimate.getTimeAt(nowNanos) + uncertaintyNanos + MAX_REMOTE_LEAD_NANOS;
    }

    public ClockStatus getStatus() {
        Reference current = reference;
        if (current == null) {
            return new ClockStatus(ReferenceSource.NONE, 0, 0, false);
        }
        long wallNanos = timeSource.getWallNanos();
        TimeEstimate estimate = current.estimate.advanceTo(timeSource.getRawMonotonicNanos());
        return new ClockStatus(
                current.source, wallNanos - estimate.timeNanos(), estimate.uncertaintyNanos(), mayStamp());
    }

    private long tryReadWallNanos() {
        Reference current = reference;
        if (current == null) {
            return HybridTimestamp.UNSTAMPED;
        }
        // Wall time is read first: a reading that passes after a pause is then within the limit when it is used.
        long wallNanos = timeSource.getWallNanos();
        long nowNanos = timeSource.getRawMonotonicNanos();
        long referenceNanos = current.estimate.getTimeAt(nowNanos);
        long marginNanos = MAX_OFFSET_NANOS - current.estimate.getUncertaintyAt(nowNanos);
        boolean isWithinLimit = wallNanos >= referenceNanos - marginNanos && wallNanos <= referenceNanos + marginNanos;
        return isWithinLimit ? wallNanos : HybridTimestamp.UNSTAMPED;
    }
}
