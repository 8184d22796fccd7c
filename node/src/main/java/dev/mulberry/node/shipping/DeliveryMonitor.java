package dev.mulberry.node.shipping;

/**
 * Detects that the events of one stream queue on their link. The round trip cannot show that, because heartbeats
 * overtake them.
 */
final class DeliveryMonitor {
    private ImportLag lag = new ImportLag();
    private long sentIndex;
    private boolean isDelayed;

    /** A resend leaves the sample running, because the first copy may still be queued. */
    void recordSend(long lastIndex) {
        sentIndex = Math.max(sentIndex, lastIndex);
    }

    /**
     * A delay stays reported while {@code isReceiverBehind}, even if the receiver has moved the log to its other link.
     */
    void recordRequest(LogProgress request, boolean isNewSession, boolean isReceiverBehind, long nowNanos) {
        if (sentIndex > 0 && (isNewSession || request.limitIndex() == 0)) {
            sentIndex = 0;
            lag = new ImportLag();
        }
        isDelayed = lag.checkOverdue(request.receivedIndex(), sentIndex, nowNanos) || (isDelayed && isReceiverBehind);
    }

    boolean isDelayed() {
        return isDelayed;
    }
}
