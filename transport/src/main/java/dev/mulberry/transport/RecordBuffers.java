package dev.mulberry.transport;

import io.netty.internal.tcnative.SSL;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLException;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The native buffers in which one thread has BoringSSL encrypt and decrypt for all its connections, so that they stay in
 * the cache. {@code ssl} is the address of a connection's BoringSSL state, and {@code bio} that of its I/O adapter.
 */
final class RecordBuffers {
    static final int MAX_PIECE_BYTES = 128 << 10;

    /** Covers the overhead of a piece's records, and the start of a record that an earlier read brought. */
    private static final int SLACK_BYTES = 20 << 10;

    private static final ThreadLocal<RecordBuffers> INSTANCES = ThreadLocal.withInitial(RecordBuffers::new);

    private final UnsafeBuffer ciphertext = allocateBuffer();
    private final UnsafeBuffer input = allocateBuffer();
    private final UnsafeBuffer output = allocateBuffer();
    private boolean endOfInput;

    private RecordBuffers() {}

    static RecordBuffers ofCurrentThread() {
        return INSTANCES.get();
    }

    UnsafeBuffer getCiphertext() {
        return ciphertext;
    }

    DirectBuffer getInput() {
        return input;
    }

    /** Returns whether the last call of {@link #decryptRecords} reached the peer's {@code close_notify}. */
    boolean isEndOfInput() {
        return endOfInput;
    }

    /** Consumes all of the ciphertext, of which BoringSSL keeps a partial record, and returns the input's length. */
    int decryptRecords(long ssl, long bio, int ciphertextLength) throws SSLException {
        SSL.bioSetByteBuffer(bio, ciphertext.addressOffset(), ciphertextLength, /* isSSLWriteSink= */ false);
        endOfInput = false;
        int length = 0;
        do {
            int result = SSL.readFromSSL(ssl, input.addressOffset() + length, input.capacity() - length);
            if (result <= 0) {
                int error = SSL.getError(ssl, result);
                endOfInput = error == SSL.SSL_ERROR_ZERO_RETURN;
                if (endOfInput || error == SSL.SSL_ERROR_WANT_READ) {
                    break;
                }
                throw takeError("cannot decrypt a record");
            }
            length += result;
        } while (SSL.bioLengthByteBuffer(bio) > 0);
        return length;
    }

    /** Encrypts at most {@link #MAX_PIECE_BYTES}, and returns the ciphertext's length. */
    int encryptRecords(long ssl, long bio, DirectBuffer source, int offset, int length) throws SSLException {
        output.putBytes(0, source, offset, length);
        SSL.bioSetByteBuffer(bio, ciphertext.addressOffset(), ciphertext.capacity(), /* isSSLWriteSink= */ true);
        int consumedBytes = 0;
        while (consumedBytes < length) {
            int result = SSL.writeToSSL(ssl, output.addressOffset() + consumedBytes, length - consumedBytes);
            if (result <= 0) {
                throw takeError("cannot encrypt " + length + " bytes");
            }
            consumedBytes += result;
        }
        return ciphertext.capacity() - SSL.bioLengthByteBuffer(bio);
    }

    /** Encrypts the {@code close_notify} alert, and returns the ciphertext's length. */
    int encryptCloseAlert(long ssl, long bio) {
        SSL.bioSetByteBuffer(bio, ciphertext.addressOffset(), ciphertext.capacity(), /* isSSLWriteSink= */ true);
        SSL.shutdownSSL(ssl);
        SSL.clearError();
        return ciphertext.capacity() - SSL.bioLengthByteBuffer(bio);
    }

    /** The error queue belongs to the thread, so an error left in it would be attributed to another connection. */
    private static SSLException takeError(String operation) {
        SSLException failure = new SSLException(operation + ": " + SSL.getLastError());
        SSL.clearError();
        return failure;
    }

    private static UnsafeBuffer allocateBuffer() {
        return new UnsafeBuffer(ByteBuffer.allocateDirect(MAX_PIECE_BYTES + SLACK_BYTES));
    }
}
