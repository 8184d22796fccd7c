package dev.mulberry.fix.session;

import dev.mulberry.fix.message.InboundMessage;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.OptionalLong;
import quickfix.field.TestReqID;

/**
 * Measures how long ago a client sent a message, whatever the offset of its clock. The fastest message of the
 * connection gives that offset.
 */
final class ClientClock {
    private static final Duration MAX_UNVERIFIED_DELAY = Duration.ofSeconds(10);
    private static final long PROBE_TIMEOUT_MILLIS = 10_000;
    private static final long NO_PROBE = 0;

    /** The gateway's time minus the client's. */
    private long offsetMillis = Long.MAX_VALUE;

    /** When the unanswered TestRequest was sent, which is also its TestReqID. */
    private long probeMillis = NO_PROBE;

    void recordMessage(InboundMessage message, Instant now) {
        if (message.getSendingTime() == null) {
            return;
        }
        long sendingMillis = getSendingMillis(message);
        if (probeMillis != NO_PROBE && message.getText(TestReqID.FIELD).equals(Long.toString(probeMillis))) {
            offsetMillis = Math.max(offsetMillis, probeMillis - sendingMillis);
            probeMillis = NO_PROBE;
        }
        offsetMillis = Math.min(offsetMillis, now.toEpochMilli() - sendingMillis);
    }

    Duration measureDelay(InboundMessage message, Instant now) {
        return Duration.ofMillis(now.toEpochMilli() - getSendingMillis(message) - offsetMillis);
    }

    /**
     * Returns the id of a TestRequest to send. A step of either clock looks like a delay, but no answer precedes its
     * request.
     */
    OptionalLong beginProbeIfDelayed(InboundMessage message, Instant now) {
        // A TestRequest that the client has discarded during a gap of its own is never resent.
        boolean awaitsAnswer =
                probeMillis != NO_PROBE && Math.abs(now.toEpochMilli() - probeMillis) <= PROBE_TIMEOUT_MILLIS;
        if (awaitsAnswer
                || message.getSendingTime() == null
                || measureDelay(message, now).compareTo(MAX_UNVERIFIED_DELAY) <= 0) {
            return OptionalLong.empty();
        }
        probeMillis = now.toEpochMilli();
        return OptionalLong.of(probeMillis);
    }

    private static long getSendingMillis(InboundMessage message) {
        return Objects.requireNonNull(message.getSendingTime()).toEpochMilli();
    }
}
