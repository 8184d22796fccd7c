package dev.mulberry.client.model;

import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import java.util.Objects;

/**
 * Changes the posting named by {@code targetRequestId}.
 *
 * @param price the new price, or {@link Protocol#UNCHANGED}
 * @param quantity the new lifetime total, which includes fills, or {@link Protocol#UNCHANGED}
 */
public record Amend(long requestId, Instrument instrument, long targetRequestId, long price, long quantity)
        implements Request {
    public Amend {
        Objects.requireNonNull(instrument, "instrument");
    }

    public static Amend ofPrice(long requestId, Post posting, long price) {
        return new Amend(requestId, posting.instrument(), posting.requestId(), price, Protocol.UNCHANGED);
    }

    public static Amend ofQuantity(long requestId, Post posting, long quantity) {
        return new Amend(requestId, posting.instrument(), posting.requestId(), Protocol.UNCHANGED, quantity);
    }
}
