package dev.mulberry.client.model;

import dev.mulberry.protocol.Instrument;
import java.util.Objects;

/** Cancels the account's posting or order named by {@code targetRequestId}, at any site. */
public record Cancel(long requestId, Instrument instrument, long targetRequestId) implements Request {
    public Cancel {
        Objects.requireNonNull(instrument, "instrument");
    }

    public static Cancel of(long requestId, Post posting) {
        return new Cancel(requestId, posting.instrument(), posting.requestId());
    }

    public static Cancel of(long requestId, Order order) {
        return new Cancel(requestId, order.instrument(), order.requestId());
    }
}
