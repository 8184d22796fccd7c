package dev.mulberry.node.shipping;

import java.util.concurrent.TimeUnit;

/**
 * Numbers one stream of messages with early cancels. The receiver acknowledges each one in order, so a gap or a timeout
 * shows a loss.
 */
final class CancelWindow {
    static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private long sentSequence;
    private long acknowledgedSequence;
    private long progressNanos;
    private boolean hasGap;

    /** The numbers start at the time, so that an acknowledgement for an earlier leadership matches none. */
    CancelWindow(long nowNanos) {
        sentSequence = nowNanos;
        acknowledgedSequence = nowNanos;
    }

    long getUnacknowledgedCount() {
        return sentSequence - acknowledgedSequence;
    }

    /** Returns the number of a message that is about to be sent. */
    long addMessage(long nowNanos) {
        if (getUnacknowledgedCount() == 0) {
            progressNanos = nowNanos;
        }
        return ++sentSequence;
    }

    void onAcknowledgement(long sequence, long nowNanos) {
        if (sequence > acknowledgedSequence && sequence <= sentSequence) {
            hasGap |= sequence > acknowledgedSequence + 1;
            acknowledgedSequence = sequence;
            progressNanos = nowNanos;
        }
    }

    /** Returns whether a message may have been lost since the last call. A timeout empties the window. */
    boolean takeLoss(long nowNanos) {
        boolean hasLoss = hasGap;
        if (getUnacknowledgedCount() > 0 && nowNanos - progressNanos >= TIMEOUT_NANOS) {
            hasLoss = true;
            clear();
        }
        hasGap = false;
        return hasLoss;
    }

    void clear() {
        acknowledgedSequence = sentSequence;
        hasGap = false;
    }
}
