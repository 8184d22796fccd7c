package dev.mulberry.transport;

import java.nio.ByteBuffer;
import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The native buffers and the cipher context with which one thread serves all its connections, so that they stay in the
 * cache.
 */
final class RecordBuffers {
    static final int MAX_PIECE_BYTES = 128 << 10;

    /** Covers the overhead of a piece's records, and the start of a record that an earlier read brought. */
    private static final int SLACK_BYTES = 20 << 10;

    /** A read starts at most this far into {@link #getReceived}, behind those of other streams. */
    static final int MAX_READ_OFFSET = 16 << 10;

    private static final ThreadLocal<RecordBuffers> INSTANCES = ThreadLocal.withInitial(RecordBuffers::new);

    private final UnsafeBuffer received = allocateBuffer();
    private final UnsafeBuffer ciphertext = allocateBuffer();
    private final UnsafeBuffer input = allocateBuffer();
    private final UnsafeBuffer scratch = allocateBuffer();
    private final @Nullable RecordCipher cipher = CipherFunctions.INSTANCE == null ? null : new RecordCipher();

    private RecordBuffers() {}

    static RecordBuffers ofCurrentThread() {
        return INSTANCES.get();
    }

    /** Returns the buffer of the records that the streams of an {@link InputBatch} have read. */
    UnsafeBuffer getReceived() {
        return received;
    }

    /** Returns the buffer of the records that are about to be written. */
    UnsafeBuffer getCiphertext() {
        return ciphertext;
    }

    /**
     * Returns the buffer of the decrypted input, in which each stream has the same offset as in {@link #getReceived}.
     */
    UnsafeBuffer getInput() {
        return input;
    }

    /** Returns a buffer whose content is needed only within one method. */
    UnsafeBuffer getScratch() {
        return scratch;
    }

    RecordCipher getCipher() {
        return Objects.requireNonNull(cipher);
    }

    private static UnsafeBuffer allocateBuffer() {
        return new UnsafeBuffer(ByteBuffer.allocateDirect(MAX_READ_OFFSET + MAX_PIECE_BYTES + SLACK_BYTES));
    }
}
