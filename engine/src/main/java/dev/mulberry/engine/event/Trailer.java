package dev.mulberry.engine.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.MalformedFrameException;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What an event records for its readers only. It is the bytes after the event's fields, which no importing replica
 * decodes. See journal/decisions/order-record.md.
 *
 * <pre>
 * uint8    1 plus an order's time in force (low 2 bits), and one flag for each section that follows
 * decimal  BEST_PRICE; in a fill, a uint8 with the {@link PassOverCause} follows
 * uint8, decimal, decimal    REJECTED_TERMS: side, price and quantity
 * decimal  LIMIT_DISTANCE: between a fill's price and its order's limit
 * decimal, decimal, decimal  OPTIONS: minimum quantity, quota wait and price protection
 * bytes    CLIENT_REFERENCE, as the protocol encodes it, or a NOTE in UTF-8
 * </pre>
 *
 * A decimal is an unsigned LEB128 number whose low 3 bits are a power of ten, by which the other bits are multiplied.
 *
 * @param terms in the first event of an order, and in the rejection of a posting or an amend
 * @param bestPrice the best price in the order's book, or 0. A fill has one only if it is better than the fill's own
 * @param note the operator's text, or empty
 */
public record Trailer(
        @Nullable Terms terms,
        long bestPrice,
        @Nullable PassOverCause passOverCause,
        ClientReference clientReference,
        String note) {
    public static final Trailer EMPTY = new Trailer(null, 0, null, ClientReference.NONE, "");

    static final int TIME_IN_FORCE_MASK = 3;
    static final int BEST_PRICE = 1 << 2;
    static final int REJECTED_TERMS = 1 << 3;
    static final int LIMIT_DISTANCE = 1 << 4;
    static final int OPTIONS = 1 << 5;
    static final int CLIENT_REFERENCE = 1 << 6;
    static final int NOTE = 1 << 7;

    /**
     * The options of an order without that section. They are part of the format, so they must not follow the protocol's
     * defaults.
     */
    static final int IMPLIED_QUOTA_WAIT_MILLIS = 250;

    static final int IMPLIED_PRICE_PROTECTION_BPS = 5;

    static final int EXPONENT_BITS = 3;
    static final int MAX_EXPONENT = (1 << EXPONENT_BITS) - 1;

    /**
     * The arguments of a request.
     *
     * @param side {@code NULL_VAL} for an amend
     * @param options null unless the request is an order
     */
    public record Terms(
            Side side, long price, long quantity, @Nullable OrderOptions options) {}

    /** The arguments that only an order has. */
    public record OrderOptions(
            TimeInForce timeInForce, long minQuantity, long quotaWaitMillis, long priceProtectionBps) {}

    /**
     * Decodes the trailer of {@code event}, whose buffer must still be valid.
     *
     * @throws MalformedFrameException if the trailer is truncated or has an unknown cause
     */
    public static Trailer decode(Event event) {
        try {
            return event.getTrailerLength() == 0 ? EMPTY : readSections(ByteBuffer.wrap(event.copyTrailer()), event);
        } catch (BufferUnderflowException | IndexOutOfBoundsException _) {
            throw new MalformedFrameException(
                    "malformed trailer of " + event.getTrailerLength() + " bytes in " + event.getType());
        }
    }

    private static Trailer readSections(ByteBuffer input, Event event) {
        int flags = input.get();
        boolean hasBestPrice = (flags & BEST_PRICE) != 0;
        long bestPrice = hasBestPrice ? readDecimal(input) : 0;
        PassOverCause cause =
                hasBestPrice && event.getType() == EventType.FILL ? PassOverCause.ofCode(input.get()) : null;
        Terms terms = (flags & (REJECTED_TERMS | TIME_IN_FORCE_MASK)) == 0 ? null : readTerms(input, flags, event);
        return new Trailer(
                terms,
                bestPrice,
                cause,
                (flags & CLIENT_REFERENCE) == 0 ? ClientReference.NONE : ClientReference.decode(input),
                (flags & NOTE) == 0 ? "" : UTF_8.decode(input).toString());
    }

    private static Terms readTerms(ByteBuffer input, int flags, Event event) {
        Side side = event.getSide();
        long price = event.get(EventField.PRICE);
        long quantity = event.get(EventField.FILLED_QUANTITY) + event.get(EventField.REMAINING_QUANTITY);
        if ((flags & REJECTED_TERMS) != 0) {
            side = Side.get((short) Byte.toUnsignedInt(input.get()));
            price = readDecimal(input);
            quantity = readDecimal(input);
        }
        if ((flags & LIMIT_DISTANCE) != 0) {
            price += side == Side.BUY ? readDecimal(input) : -readDecimal(input);
        }
        return new Terms(side, price, quantity, (flags & TIME_IN_FORCE_MASK) == 0 ? null : readOptions(input, flags));
    }

    private static OrderOptions readOptions(ByteBuffer input, int flags) {
        TimeInForce timeInForce = TimeInForce.get((short) ((flags & TIME_IN_FORCE_MASK) - 1));
        return (flags & OPTIONS) == 0
                ? new OrderOptions(timeInForce, 0, IMPLIED_QUOTA_WAIT_MILLIS, IMPLIED_PRICE_PROTECTION_BPS)
                : new OrderOptions(timeInForce, readDecimal(input), readDecimal(input), readDecimal(input));
    }

    private static long readDecimal(ByteBuffer input) {
        byte next = input.get();
        int exponent = next & MAX_EXPONENT;
        long mantissa = (next & 0x7FL) >>> EXPONENT_BITS;
        for (int shift = 7 - EXPONENT_BITS; next < 0; shift += 7) {
            next = input.get();
            mantissa |= (next & 0x7FL) << shift;
        }
        return mantissa * Math.powExact(10L, exponent);
    }
}
