package dev.mulberry.fix.session;

import dev.mulberry.fix.store.SessionProperties;

/**
 * Counts the refusals that a session's client may have taken for messages of the session. Some engines, such as
 * QuickFIX C++, count every Logout as the next message whatever its MsgSeqNum, and so skip one number for each refused
 * Logon.
 */
public final class RefusedLogons {
    private static final String COUNT = "refused_logon_count";
    private static final String LAST_SEQUENCE = "last_refused_logon_sequence";

    private final SessionProperties properties;

    RefusedLogons(SessionProperties properties) {
        this.properties = properties;
    }

    public void recordRefusal(LogonRequest logon) {
        properties.writeNumber(COUNT, properties.readNumber(COUNT, 0) + 1);
        properties.writeNumber(LAST_SEQUENCE, logon.getSequence());
    }

    /**
     * Returns the most numbers that a client has skipped. Each refusal has used a number of its gap, so those of others
     * do not count.
     */
    int countSkippedSequences(int inboundGapLength) {
        return (int) Math.min(inboundGapLength, properties.readNumber(COUNT, 0));
    }

    /** An engine that counts a refusal also answers it with a Logout, which takes the number after its Logon's. */
    boolean mayHaveBeenCounted(LogonRequest logon) {
        return logon.getSequence() != properties.readNumber(LAST_SEQUENCE, 0) + 1;
    }

    void clear() {
        if (properties.readNumber(COUNT, 0) != 0) {
            properties.writeNumber(COUNT, 0);
        }
    }
}
