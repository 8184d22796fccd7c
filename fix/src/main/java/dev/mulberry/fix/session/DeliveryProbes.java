package dev.mulberry.fix.session;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds out which stored messages one connection's client has received. FIX has no acknowledgement, but an engine
 * answers a TestRequest only after the messages before it. A completed write proves nothing, because socket buffers and
 * proxies hold megabytes.
 */
final class DeliveryProbes {
    /** Bounds the reports that a reset repeats to a client that keeps up. */
    private static final int INTERVAL_SECONDS = 5;

    /** A TestReqID holds the key of its TestRequest in the {@link MessageStore}. */
    private static final String ID_PREFIX = "DELIVERY-";

    private static final Pattern ID_PATTERN = Pattern.compile(ID_PREFIX + "(\\d{1,18})");
    private static final long NO_PROBE = 0;

    private final MessageStore messages;
    private final SessionOutput output;
    private long firstProbeKey = NO_PROBE;
    private long lastProbeKey = NO_PROBE;
    private int unprobedSeconds;

    DeliveryProbes(MessageStore messages, SessionOutput output) {
        this.messages = messages;
        this.output = output;
    }

    /** Call once a second. */
    void runTimer() {
        if (hasUnprobedMessages() && ++unprobedSeconds >= INTERVAL_SECONDS) {
            sendProbe();
        }
    }

    void sendProbeIfNeeded() {
        if (hasUnprobedMessages()) {
            sendProbe();
        }
    }

    void recordHeartbeat(String testRequestId) {
        Matcher id = ID_PATTERN.matcher(testRequestId);
        if (!id.matches()) {
            return;
        }
        long key = Long.parseLong(id.group(1));
        if (firstProbeKey != NO_PROBE && key >= firstProbeKey && key <= lastProbeKey) {
            messages.acknowledgeMessagesBefore(key);
        }
    }

    /** Call when the client has a gap or resets. It may then discard a TestRequest, or answer it out of sequence. */
    void invalidateProbes() {
        firstProbeKey = NO_PROBE;
        lastProbeKey = NO_PROBE;
        unprobedSeconds = 0;
    }

    private boolean hasUnprobedMessages() {
        return messages.hasUnacknowledgedMessageAfter(lastProbeKey);
    }

    private void sendProbe() {
        lastProbeKey = messages.getNextKey();
        if (firstProbeKey == NO_PROBE) {
            firstProbeKey = lastProbeKey;
        }
        unprobedSeconds = 0;
        output.sendTestRequest(ID_PREFIX + lastProbeKey);
    }
}
