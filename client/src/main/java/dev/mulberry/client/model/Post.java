package dev.mulberry.client.model;

import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Side;
import java.time.Duration;
import java.util.Objects;

/** A dealer's firm offer or bid. Its {@code requestId} names the posting from then on. */
public record Post(
        long requestId,
        Instrument instrument,
        Side side,
        long price,
        long quantity,
        long minQuantity,
        int suspendAfterSilenceMillis)
        implements Request {
    public Post {
        Objects.requireNonNull(instrument, "instrument");
        Objects.requireNonNull(side, "side");
    }

    public static Post offer(long requestId, Instrument instrument, long price, long quantity) {
        return new Post(requestId, instrument, Side.SELL, price, quantity, 0, 0);
    }

    public static Post bid(long requestId, Instrument instrument, long price, long quantity) {
        return new Post(requestId, instrument, Side.BUY, price, quantity, 0, 0);
    }

    /** Sets the smallest quantity of one fill. */
    public Post withMinQuantity(long newMinQuantity) {
        return new Post(requestId, instrument, side, price, quantity, newMinQuantity, suspendAfterSilenceMillis);
    }

    /** Makes another site stop filling the posting once it has not heard from the home site for {@code silence}. */
    public Post withSuspendAfterSilence(Duration silence) {
        return new Post(requestId, instrument, side, price, quantity, minQuantity, Math.toIntExact(silence.toMillis()));
    }
}
