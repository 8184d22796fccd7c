package dev.mulberry.transport;

import javax.net.ssl.SSLException;
import org.agrona.DirectBuffer;

/** Converts between one connection's bytes and TLS records, in the {@link RecordBuffers} of its thread. */
sealed interface RecordLayer permits BoringSslRecordLayer, CompactRecordLayer {
    /**
     * Decrypts the whole records that were received at {@code offset}, and returns the length of the input, at the same
     * offset.
     */
    int decryptRecords(RecordBuffers buffers, int offset, int ciphertextLength) throws SSLException;

    /** Returns whether {@link #decryptRecords} has reached the peer's {@code close_notify}. */
    boolean isEndOfInput();

    /** Encrypts at most {@link RecordBuffers#MAX_PIECE_BYTES}, and returns the ciphertext's length. */
    int encryptRecords(RecordBuffers buffers, DirectBuffer source, int offset, int length) throws SSLException;

    /**
     * Records that the peer has announced a record over the length limit, so that the final alert is no
     * {@code close_notify}.
     */
    void markRecordOverflow();

    /**
     * Encrypts {@code close_notify}, or the alert for a failure of {@link #decryptRecords}, and returns the
     * ciphertext's length.
     */
    int encryptFinalAlert(RecordBuffers buffers);

    /** Frees native memory. No method may be called afterwards. */
    default void release() {}
}
