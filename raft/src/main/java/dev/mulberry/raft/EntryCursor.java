package dev.mulberry.raft;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over consecutive log entries. An entry is its payload length (int32), its term (int64), a type byte and the
 * payload. The format is the same in memory, on the wire and on disk, so a batch moves as one copy.
 */
final class EntryCursor {
    static final byte COMMAND = 0;

    /** The payload is a {@link SnapshotMetadata} of the entry itself. Every term starts with such an entry. */
    static final byte CONFIGURATION = 1;

    private static final int TERM_OFFSET = Integer.BYTES;
    private static final int TYPE_OFFSET = TERM_OFFSET + Long.BYTES;
    static final int HEADER_BYTES = TYPE_OFFSET + 1;

    private final UnsafeBuffer header = new UnsafeBuffer(new byte[HEADER_BYTES]);
    private DirectBuffer buffer = new UnsafeBuffer();
    private int offset;

    /** Returns a buffer with the header of an entry, which is valid until the next call. */
    DirectBuffer encodeHeader(long term, byte type, int payloadLength) {
        header.putInt(0, payloadLength, LITTLE_ENDIAN);
        header.putLong(TERM_OFFSET, term, LITTLE_ENDIAN);
        header.putByte(TYPE_OFFSET, type);
        return header;
    }

    /** Returns whether {@code entries} holds only whole, decodable entries whose terms ascend up to {@code maxTerm}. */
    boolean isWellFormed(long previousIndex, long previousTerm, DirectBuffer entries, long maxTerm) {
        long index = previousIndex;
        long term = previousTerm;
        for (wrap(entries, 0); hasEntry(); advance()) {
            int maxPayloadLength = entries.capacity() - getPayloadOffset();
            if (maxPayloadLength < 0
                    || Integer.compareUnsigned(getPayloadLength(), maxPayloadLength) > 0
                    || getTerm() < term) {
                return false;
            }
            index++;
            term = getTerm();
            if (!isCommand()) {
                SnapshotMetadata metadata = decodeConfiguration();
                if (metadata == null || metadata.index() != index) {
                    return false;
                }
            }
        }
        return previousIndex >= 0 && previousTerm >= 0 && term <= maxTerm;
    }

    void wrap(DirectBuffer entries, int entryOffset) {
        buffer = entries;
        offset = entryOffset;
    }

    boolean hasEntry() {
        return offset < buffer.capacity();
    }

    void advance() {
        offset = getPayloadOffset() + getPayloadLength();
    }

    long getTerm() {
        return buffer.getLong(offset + TERM_OFFSET, LITTLE_ENDIAN);
    }

    boolean isCommand() {
        return buffer.getByte(offset + TYPE_OFFSET) == COMMAND;
    }

    @Nullable
    SnapshotMetadata decodeConfiguration() {
        return buffer.getByte(offset + TYPE_OFFSET) == CONFIGURATION
                ? SnapshotMetadata.decodeOrNull(buffer, getPayloadOffset(), getPayloadLength())
                : null;
    }

    DirectBuffer getBuffer() {
        return buffer;
    }

    int getPayloadOffset() {
        return offset + HEADER_BYTES;
    }

    int getPayloadLength() {
        return buffer.getInt(offset, LITTLE_ENDIAN);
    }
}
