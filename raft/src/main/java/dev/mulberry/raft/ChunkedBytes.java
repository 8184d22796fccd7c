package dev.mulberry.raft;

import java.util.ArrayDeque;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A window of an endless byte stream, held in equal chunks. It grows without copying, and allocates nothing while bytes
 * are discarded at the rate at which they are appended.
 */
final class ChunkedBytes {
    private static final int MAX_FREE_CHUNK_COUNT = 4;

    private final int chunkBytes;
    private final int chunkShift;
    private final Long2ObjectHashMap<UnsafeBuffer> chunksByNumber = new Long2ObjectHashMap<>();
    private final ArrayDeque<UnsafeBuffer> freeChunks = new ArrayDeque<>(MAX_FREE_CHUNK_COUNT);
    private long firstChunkNumber;
    private long endPosition;

    // The chunk of the last append, which most reads need too.
    private UnsafeBuffer recentChunk = new UnsafeBuffer();
    private long recentChunkNumber = -1;

    ChunkedBytes(int chunkBytes) {
        this.chunkBytes = chunkBytes;
        chunkShift = Integer.numberOfTrailingZeros(chunkBytes);
    }

    long getEndPosition() {
        return endPosition;
    }

    void appendBytes(DirectBuffer source, int offset, int length) {
        for (int copied = 0; copied < length; ) {
            if (recentChunkNumber != endPosition >> chunkShift) {
                openChunk(endPosition >> chunkShift);
            }
            int count = Math.min(length - copied, countContiguousBytes(endPosition));
            recentChunk.putBytes(getChunkOffset(endPosition), source, offset + copied, count);
            copied += count;
            endPosition += count;
        }
    }

    void copyBytes(long position, int length, MutableDirectBuffer destination, int offset) {
        for (int copied = 0; copied < length; ) {
            long source = position + copied;
            int count = Math.min(length - copied, countContiguousBytes(source));
            destination.putBytes(offset + copied, getChunk(source), getChunkOffset(source), count);
            copied += count;
        }
    }

    DirectBuffer getChunk(long position) {
        long number = position >> chunkShift;
        return number == recentChunkNumber ? recentChunk : Objects.requireNonNull(chunksByNumber.get(number));
    }

    int getChunkOffset(long position) {
        return (int) (position & (chunkBytes - 1));
    }

    int countContiguousBytes(long position) {
        return chunkBytes - getChunkOffset(position);
    }

    /** Moves the end back. The chunks beyond it stay for the next appends. */
    void truncateAt(long position) {
        endPosition = position;
    }

    void discardBefore(long position) {
        while (firstChunkNumber < position >> chunkShift) {
            UnsafeBuffer chunk = chunksByNumber.remove(firstChunkNumber++);
            if (freeChunks.size() < MAX_FREE_CHUNK_COUNT) {
                freeChunks.push(chunk);
            }
        }
    }

    private void openChunk(long number) {
        UnsafeBuffer chunk = chunksByNumber.get(number);
        if (chunk == null) {
            chunk = freeChunks.isEmpty() ? new UnsafeBuffer(new byte[chunkBytes]) : freeChunks.pop();
            chunksByNumber.put(number, chunk);
        }
        recentChunk = chunk;
        recentChunkNumber = number;
    }
}
