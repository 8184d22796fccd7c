package dev.mulberry.client.model;

import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Side;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A dealer's firm offer or bid. Its {@code requestId} names the posting from then on.
 *
 * @param replacedRequestId a posting whose cancel was sent just before, or 0. If this one repeats its open terms, it
 *     keeps its time priority
 * @param clientReference recorded with the posting. It is no argument of the request, so a resend may have another
 */
public record Post(
        long requestId,
        Instrument instrument,
        Side side,
        long price,
        long quantity,
        long minQuantity,
        int suspendAfterSilenceMillis,
        long replacedRequestId,
        ClientReference clientReference)
        implements Request {
    public Post {
        Objects.requireNonNull(instrument, "instrument");
        Objects.requireNonNull(side, "side");
        Objects.requireNonNull(clientReference, "clientReference");
    }

    /** Creates a posting without a client reference. */
    public Post(
            long requestId,
            Instrument instrument,
            Side side,
            long price,
            long quantity,
            long minQuantity,
            int suspendAfterSilenceMillis,
            long replacedRequestId) {
        this(
                requestId,
                instrument,
                side,
                price,
                quantity,
                minQuantity,
                suspendAfterSilenceMillis,
                replacedRequestId,
                ClientReference.NONE);
    }

    /** Creates a posting that replaces none. */
    public Post(
            long requestId,
            Instrument instrument,
            Side side,
            long price,
            long quantity,
            long minQuantity,
            int suspendAfterSilenceMillis) {
        this(
                requestId,
                instrument,
                side,
                price,
                quantity,
                minQuantity,
                suspendAfterSilenceMillis,
                /* replacedRequestId= */ 0);
    }

    public static Post offer(long requestId, Instrument instrument, long price, long quantity) {
        return new Post(requestId, instrument, Side.SELL, price, quantity, 0, 0);
    }

    public static Post bid(long requestId, Instrument instrument, long price, long quantity) {
        return new Post(requestId, instrument, Side.BUY, price, quantity, 0, 0);
    }

    /** Sets the smallest quantity of one fill. */
    public Post withMinQuantity(long newMinQuantity) {
        return new Post(
                requestId,
                instrument,
                side,
                price,
                quantity,
                newMinQuantity,
                suspendAfterSilenceMillis,
                replacedRequestId,
                clientReference);
    }

    /** Makes another site stop filling the posting once it has not heard from the home site for {@code silence}. */
    public Post withSuspendAfterSilence(Duration silence) {
        return new Post(
                requestId,
                instrument,
                side,
                price,
                quantity,
                minQuantity,
                Math.toIntExact(silence.toMillis()),
                replacedRequestId,
                clientReference);
    }

    public Post withClientReference(ClientReference newClientReference) {
        return new Post(
                requestId,
                instrument,
                side,
                price,
                quantity,
                minQuantity,
                suspendAfterSilenceMillis,
                replacedRequestId,
                newClientReference);
    }

    @Override
    public boolean isSameRequest(@Nullable Request other) {
        return other instanceof Post copy && equals(copy.withClientReference(clientReference));
    }
}
