package dev.mulberry.storage.wal;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A wait-free queue of records from one loop to the writer, as a linked list of recycled chunks.
 *
 * <p>A fixed ring would have to refuse records, but a vote or a checkpoint cannot wait: a checkpoint is what frees
 * space. So the queue always accepts, and {@link WalAppender#getFreeBytes} bounds the records that can wait.
 */
final class RecordQueue {
    private static final int SPARE_CHUNK_COUNT = 4;

    private static final class Chunk {
        final byte[] bytes;
        final UnsafeBuffer buffer;
        volatile int limit;
        /** Set after the final update of {@link #limit}. */
        volatile @Nullable Chunk next;

        Chunk(int capacity) {
            bytes = new byte[capacity];
            buffer = new UnsafeBuffer(bytes);
        }
    }

    private final OneToOneConcurrentArrayQueue<Chunk> spareChunks =
            new OneToOneConcurrentArrayQueue<>(SPARE_CHUNK_COUNT);
    private final int chunkBytes;
    private Chunk producerChunk;
    private Chunk consumerChunk;
    private int consumerOffset;
    private long consumerPosition;

    RecordQueue(int chunkBytes) {
        this.chunkBytes = chunkBytes;
        producerChunk = new Chunk(chunkBytes);
        consumerChunk = producerChunk;
    }

    /** Called by the loop. */
    void add(int group, DirectBuffer source, int offset, int length) {
        int recordBytes = RecordHeader.SIZE_BYTES + length;
        if (producerChunk.limit + recordBytes > producerChunk.bytes.length) {
            Chunk spare = recordBytes <= chunkBytes ? spareChunks.poll() : null;
            Chunk next = spare == null ? new Chunk(Math.max(chunkBytes, recordBytes)) : spare;
            producerChunk.next = next;
            producerChunk = next;
        }
        int recordOffset = producerChunk.limit;
        RecordHeader.encode(producerChunk.buffer, recordOffset, group, length);
        source.getBytes(offset, producerChunk.bytes, recordOffset + RecordHeader.SIZE_BYTES, length);
        producerChunk.limit = recordOffset + recordBytes;
    }

    /**
     * Moves records to {@code batch} until it holds {@code maxPayloadBytes} or more, and stores the position of each
     * group's last record in {@code positionsByGroup}. Called by the writer.
     */
    void drainTo(BatchBuffer batch, int maxPayloadBytes, long[] positionsByGroup) {
        while (batch.getPayloadBytes() < maxPayloadBytes && hasRecords()) {
            int recordBytes = RecordHeader.SIZE_BYTES + RecordHeader.getLength(consumerChunk.buffer, consumerOffset);
            batch.addRecord(consumerChunk.bytes, consumerOffset, recordBytes);
            consumerPosition += recordBytes;
            positionsByGroup[RecordHeader.getGroup(consumerChunk.buffer, consumerOffset)] = consumerPosition;
            consumerOffset += recordBytes;
        }
    }

    /** Returns the position of the last drained record. Called by the writer. */
    long getDrainedPosition() {
        return consumerPosition;
    }

    /** Called by the writer. */
    boolean hasRecords() {
        for (Chunk next = consumerChunk.next; next != null && consumerOffset == consumerChunk.limit; next = next.next) {
            Chunk drained = consumerChunk;
            consumerChunk = next;
            consumerOffset = 0;
            drained.limit = 0;
            drained.next = null;
            spareChunks.offer(drained);
        }
        return consumerOffset < consumerChunk.limit;
    }
}
