package dev.mulberry.client.model;

import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import org.jspecify.annotations.Nullable;

/**
 * Cancels all postings and orders of the account on {@code instrument}, or on every instrument if it is null.
 *
 * @param senderId see {@link #withSenderId}, or 0 if it is not stated
 */
public record MassCancel(long requestId, @Nullable Instrument instrument, long senderId) implements Request {
    public MassCancel {
        if (senderId < 0) {
            throw new IllegalArgumentException("senderId must not be negative: " + senderId);
        }
    }

    public MassCancel(long requestId, @Nullable Instrument instrument) {
        this(requestId, instrument, Protocol.NO_SENDER_ID);
    }

    public static MassCancel ofAllInstruments(long requestId) {
        return new MassCancel(requestId, null);
    }

    /**
     * States the {@code Session.getSenderId()} of the session that first sends this mass cancel, whose ids must rise.
     * Another session's repeat or resend then ends nothing at a site that has a later one of that sender and scope.
     */
    public MassCancel withSenderId(long firstSenderId) {
        return new MassCancel(requestId, instrument, firstSenderId);
    }

    @Override
    public boolean isSameRequest(@Nullable Request other) {
        return other instanceof MassCancel copy && equals(copy.withSenderId(senderId));
    }
}
