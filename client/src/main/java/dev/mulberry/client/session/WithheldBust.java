package dev.mulberry.client.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.FillBust;
import dev.mulberry.protocol.Side;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Base64;

/**
 * A second site's bust of a fill. The cursors have passed it, so a token must keep it for as long as the bust that the
 * listener was told of can be lost with its site.
 *
 * @param reportedId the event of the reported bust or, once that is lost, of {@code bust} itself
 */
record WithheldBust(EventId reportedId, FillBust bust) {
    private static final int MAX_FIXED_BYTES = 128;

    boolean isDue() {
        return reportedId.equals(bust.eventId());
    }

    /** Reads the result of {@link #encodeText}. */
    static WithheldBust parseText(String text) {
        ByteBuffer bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
        try {
            return new WithheldBust(
                    readEventId(bytes),
                    new FillBust(
                            readEventId(bytes),
                            bytes.getLong(),
                            readEventId(bytes),
                            bytes.getLong(),
                            bytes.get() != 0,
                            bytes.getInt(),
                            bytes.getInt(),
                            bytes.getLong(),
                            bytes.get() != 0 ? Side.BUY : Side.SELL,
                            bytes.getLong(),
                            bytes.getLong(),
                            bytes.getInt(),
                            bytes.getLong(),
                            readReason(bytes)));
        } catch (BufferUnderflowException e) {
            throw new IllegalArgumentException("resume token ends inside a bust", e);
        }
    }

    String encodeText() {
        byte[] reason = bust.reason().getBytes(UTF_8);
        ByteBuffer bytes = ByteBuffer.allocate(MAX_FIXED_BYTES + reason.length);
        writeEventId(bytes, reportedId);
        writeEventId(bytes, bust.eventId()).putLong(bust.timestamp());
        writeEventId(bytes, bust.fillId())
                .putLong(bust.fillTimestamp())
                .put((byte) (bust.maker() ? 1 : 0))
                .putInt(bust.accountId())
                .putInt(bust.instrumentId())
                .putLong(bust.requestId())
                .put((byte) (bust.side() == Side.BUY ? 1 : 0))
                .putLong(bust.price())
                .putLong(bust.quantity())
                .putInt(bust.counterpartyAccountId())
                .putLong(bust.counterpartyRequestId())
                .putChar((char) reason.length)
                .put(reason);
        return UTF_8.decode(Base64.getUrlEncoder().encode(bytes.flip())).toString();
    }

    static EventId readEventId(ByteBuffer bytes) {
        return new EventId(bytes.get(), bytes.get(), bytes.getLong());
    }

    static ByteBuffer writeEventId(ByteBuffer bytes, EventId eventId) {
        return bytes.put((byte) eventId.shard()).put((byte) eventId.origin()).putLong(eventId.position());
    }

    private static String readReason(ByteBuffer bytes) {
        byte[] reason = new byte[bytes.getChar()];
        bytes.get(reason);
        return new String(reason, UTF_8);
    }
}
