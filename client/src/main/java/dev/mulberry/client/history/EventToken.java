package dev.mulberry.client.history;

import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.HistoryDigest;
import dev.mulberry.protocol.Protocol;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;

/**
 * Where an {@link EventSubscription} continues: one cursor for each shard. It is valid at every node of every site.
 * Store {@link #toString} together with the effects of the events that it covers.
 */
public record EventToken(List<Cursor> cursors) {
    private static final byte FORMAT_VERSION = 1;
    private static final String INVALID_TOKEN_MESSAGE =
            "the text is damaged, or is not an event token of format " + FORMAT_VERSION;
    private static final int CURSOR_BYTES = Protocol.MAX_SITE_COUNT * Long.BYTES;
    private static final int OVERHEAD_BYTES = 1 + Integer.BYTES;

    public EventToken {
        cursors = List.copyOf(cursors);
    }

    /** Returns the token that precedes the venue's first event. */
    public static EventToken ofBeginning(int shardCount) {
        return new EventToken(Collections.nCopies(shardCount, Cursor.START));
    }

    /** Returns a future for the token that follows the stable history of {@code digests}, which are in shard order. */
    public static CompletableFuture<EventToken> fromDigests(List<CompletableFuture<HistoryDigest>> digests) {
        return CompletableFuture.allOf(digests.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> new EventToken(
                        digests.stream().map(digest -> digest.join().cursor()).toList()));
    }

    /** Reverses {@link #toString}, and throws {@link IllegalArgumentException} for any other text. */
    public static EventToken parse(String text) {
        ByteBuffer bytes;
        try {
            bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text.strip()));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(INVALID_TOKEN_MESSAGE, e);
        }
        if (bytes.limit() % CURSOR_BYTES != OVERHEAD_BYTES
                || bytes.get() != FORMAT_VERSION
                || bytes.getInt(bytes.limit() - Integer.BYTES) != computeChecksum(bytes)) {
            throw new IllegalArgumentException(INVALID_TOKEN_MESSAGE);
        }
        List<Cursor> cursors = new ArrayList<>();
        while (bytes.remaining() >= CURSOR_BYTES) {
            cursors.add(new Cursor(bytes.getLong(), bytes.getLong(), bytes.getLong()));
        }
        return new EventToken(cursors);
    }

    /** Returns a token that also covers the next delivered event, for an application that commits within a batch. */
    public EventToken withEvent(EventId event) {
        return withCursor(event.shard(), cursors.get(event.shard()).withPosition(event.origin(), event.position()));
    }

    EventToken withCursor(int shard, Cursor cursor) {
        List<Cursor> newCursors = new ArrayList<>(cursors);
        newCursors.set(shard, cursor);
        return new EventToken(newCursors);
    }

    @Override
    public String toString() {
        byte[] encoding = new byte[OVERHEAD_BYTES + cursors.size() * CURSOR_BYTES];
        ByteBuffer bytes = ByteBuffer.wrap(encoding).put(FORMAT_VERSION);
        cursors.forEach(cursor -> bytes.putLong(cursor.a()).putLong(cursor.b()).putLong(cursor.c()));
        bytes.putInt(computeChecksum(bytes));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(encoding);
    }

    private static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.slice(0, bytes.limit() - Integer.BYTES));
        return (int) checksum.getValue();
    }
}
