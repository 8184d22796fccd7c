package dev.mulberry.testbed.cluster;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Deque;

/** The bytes in flight in one direction of a relayed connection. The end of the stream is delayed like its data. */
final class DelayedStream {
    /** Reading stops above this, as a TCP window would stop the sender: about 240 MB/s at a delay of 35 ms. */
    private static final int MAX_QUEUED_BYTES = 8 << 20;

    private record Chunk(long dueNanos, ByteBuffer bytes) {}

    private final Deque<Chunk> chunks = new ArrayDeque<>();
    private int queuedBytes;
    private long endDueNanos = Long.MAX_VALUE;

    boolean isEnded() {
        return endDueNanos != Long.MAX_VALUE;
    }

    boolean canRead() {
        return !isEnded() && queuedBytes < MAX_QUEUED_BYTES;
    }

    /** Returns when the next chunk or the end is due, or {@link Long#MAX_VALUE} if nothing is in flight. */
    long getDueNanos() {
        return chunks.isEmpty() ? endDueNanos : chunks.getFirst().dueNanos();
    }

    void endStream(long dueNanos) {
        endDueNanos = Math.min(endDueNanos, dueNanos);
    }

    int readChunk(SocketChannel source, ByteBuffer readBuffer, long dueNanos) {
        int length;
        try {
            length = source.read(readBuffer.clear());
        } catch (IOException _) {
            length = -1;
        }
        if (length < 0) {
            endStream(dueNanos);
        } else if (length > 0) {
            chunks.add(new Chunk(
                    dueNanos, ByteBuffer.allocate(length).put(readBuffer.flip()).flip()));
            queuedBytes += length;
        }
        return Math.max(length, 0);
    }

    /** Writes the chunks that are due, as far as {@code destination} accepts them. Returns whether the end is due. */
    boolean writeDueChunks(SocketChannel destination, long nowNanos) throws IOException {
        while (!chunks.isEmpty() && chunks.getFirst().dueNanos() <= nowNanos) {
            ByteBuffer bytes = chunks.getFirst().bytes();
            queuedBytes -= destination.write(bytes);
            if (bytes.hasRemaining()) {
                return false;
            }
            chunks.removeFirst();
        }
        return chunks.isEmpty() && endDueNanos <= nowNanos;
    }

    void discardChunks() {
        chunks.clear();
        queuedBytes = 0;
    }
}
