package dev.mulberry.engine.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.protocol.ClientReference;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Builds the {@link Trailer} of one event at a time, without allocating. The sections must be added in the order of
 * this class's methods. They omit what the event states and what has its default, so most orders take 2 or 3 bytes.
 */
public final class TrailerWriter {
    /** The longest encoded {@link ClientReference}: each text has a one-byte length. */
    public static final int MAX_CLIENT_REFERENCE_BYTES = ClientReference.EMPTY_ENCODED_LENGTH * (1 << Byte.SIZE);

    private static final int MAX_NUMBER_BYTES = 128;

    private final byte[] bytes = new byte[MAX_NUMBER_BYTES + MAX_CLIENT_REFERENCE_BYTES];
    private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
    private int length;

    /** Adds the best price of the book that a queued, resting or expired order faced. */
    public void addBestPrice(Event event, long bestPrice) {
        beginSection(event, Trailer.BEST_PRICE);
        writeDecimal(bestPrice);
        endSection(event);
    }

    /** Adds the best price that {@code fill} passed over. */
    public void addPassedPrice(Event fill, long bestPrice, PassOverCause cause) {
        addBestPrice(fill, bestPrice);
        bytes[length++] = cause.getCode();
        endSection(fill);
    }

    /** Adds the arguments that a REJECTED event lacks. {@code side} is the value of the protocol's {@code Side}. */
    public void addRejectedTerms(Event rejected, int side, long price, long quantity) {
        beginSection(rejected, Trailer.REJECTED_TERMS);
        bytes[length++] = (byte) side;
        writeDecimal(price);
        writeDecimal(quantity);
        endSection(rejected);
    }

    /**
     * Adds the terms of an order to its first event. {@code timeInForce} is the value of the protocol's
     * {@code TimeInForce}.
     */
    public void addOrderTerms(Event event, int timeInForce, long limitPrice) {
        long limitDistance = event.getType() == EventType.FILL ? Math.abs(limitPrice - event.get(EventField.PRICE)) : 0;
        beginSection(
                event,
                ((timeInForce + 1) & Trailer.TIME_IN_FORCE_MASK) | (limitDistance == 0 ? 0 : Trailer.LIMIT_DISTANCE));
        if (limitDistance != 0) {
            writeDecimal(limitDistance);
        }
        endSection(event);
    }

    /** Follows {@link #addOrderTerms}. */
    public void addOrderOptions(Event event, long minQuantity, int quotaWaitMillis, int priceProtectionBps) {
        if (minQuantity != 0
                || quotaWaitMillis != Trailer.IMPLIED_QUOTA_WAIT_MILLIS
                || priceProtectionBps != Trailer.IMPLIED_PRICE_PROTECTION_BPS) {
            beginSection(event, Trailer.OPTIONS);
            writeDecimal(minQuantity);
            writeDecimal(quotaWaitMillis);
            writeDecimal(priceProtectionBps);
            endSection(event);
        }
    }

    /** Adds an encoded {@link ClientReference} of up to {@link #MAX_CLIENT_REFERENCE_BYTES}. */
    public void addClientReference(Event event, DirectBuffer source, int offset, int byteCount) {
        beginSection(event, Trailer.CLIENT_REFERENCE);
        source.getBytes(offset, bytes, length, byteCount);
        length += byteCount;
        endSection(event);
    }

    /** Adds an operator's text of up to {@link ClientReference#MAX_TEXT_BYTES}. */
    public void addNote(Event event, String note) {
        beginSection(event, Trailer.NOTE);
        byte[] text = note.getBytes(UTF_8);
        buffer.putBytes(length, text);
        length += text.length;
        endSection(event);
    }

    private void beginSection(Event event, int flags) {
        if (event.getTrailerLength() == 0) {
            bytes[0] = 0;
            length = 1;
        }
        bytes[0] = (byte) (bytes[0] | flags);
    }

    private void endSection(Event event) {
        event.setTrailer(buffer, 0, length);
    }

    /** Prices have 8 decimals and quantities are round, so most of their digits are trailing zeros. */
    private void writeDecimal(long value) {
        long mantissa = value;
        int exponent = 0;
        for (; exponent < Trailer.MAX_EXPONENT && mantissa > 0 && mantissa % 10 == 0; exponent++) {
            mantissa /= 10;
        }
        int payload = exponent | (int) ((mantissa << Trailer.EXPONENT_BITS) & 0x7F);
        for (long rest = mantissa >>> (7 - Trailer.EXPONENT_BITS); rest != 0; rest >>>= 7) {
            bytes[length++] = (byte) (payload | 0x80);
            payload = (int) (rest & 0x7F);
        }
        bytes[length++] = (byte) payload;
    }
}
