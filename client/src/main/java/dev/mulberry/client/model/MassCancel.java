package dev.mulberry.client.model;

import dev.mulberry.protocol.Instrument;
import org.jspecify.annotations.Nullable;

/** Cancels all postings and orders of the account on {@code instrument}, or on every instrument if it is null. */
public record MassCancel(long requestId, @Nullable Instrument instrument) implements Request {
    public static MassCancel ofAllInstruments(long requestId) {
        return new MassCancel(requestId, null);
    }
}
