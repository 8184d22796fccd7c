package dev.mulberry.transport;

import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.internal.tcnative.SSL;
import javax.net.ssl.SSLException;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Has BoringSSL, which ran the handshake, protect the records, until a {@link CompactRecordLayer} can take over.
 *
 * <p>BoringSSL reveals the traffic secrets but not the sequence numbers, which tickets and early messages have
 * advanced. So this class also decrypts each record that BoringSSL has accepted or produced. Only one sequence number
 * authenticates a record, and a wrong secret or an earlier key update authenticates none, in which case BoringSSL keeps
 * the connection.
 */
final class BoringSslRecordLayer implements RecordLayer {
    /** Room for an alert that BoringSSL writes while it reads. It answers a key update with the next write. */
    private static final int ALERT_BUFFER_BYTES = 64;

    /** More than the records that a connection has had when its stream opens. */
    private static final int MAX_FIRST_SEQUENCE_NUMBER = 16;

    private final ReferenceCountedOpenSslEngine engine;
    private final long ssl;
    private final long bio;

    // Both are null if no compact layer can take over.
    private @Nullable TrafficKey inboundKey;
    private @Nullable TrafficKey outboundKey;

    private boolean lastInputWasData;
    private boolean hasWritten;
    private boolean endOfInput;

    /**
     * Takes one reference to {@code engine}, which nothing else may call, and which has consumed only whole records.
     */
    BoringSslRecordLayer(
            ReferenceCountedOpenSslEngine engine,
            @Nullable TrafficSecret inboundSecret,
            @Nullable TrafficSecret outboundSecret) {
        this.engine = engine;
        inboundKey = inboundSecret == null ? null : new TrafficKey(inboundSecret);
        outboundKey = outboundSecret == null ? null : new TrafficKey(outboundSecret);
        ssl = engine.sslPointer();
        bio = SSL.bioNewByteBuffer(ssl, ALERT_BUFFER_BYTES);
    }

    /**
     * Returns the keys at their next sequence numbers, or null while those are unknown or BoringSSL has other state.
     */
    @Nullable
    CompactRecordLayer findSuccessor() {
        // Data under the first key rules out a key update and a partial handshake message. A write has flushed the
        // tickets.
        return inboundKey != null && outboundKey != null && lastInputWasData && hasWritten && !endOfInput
                ? new CompactRecordLayer(inboundKey, outboundKey, engine.getUseClientMode())
                : null;
    }

    @Override
    public int decryptRecords(RecordBuffers buffers, int offset, int ciphertextLength) throws SSLException {
        UnsafeBuffer input = buffers.getInput();
        SSL.bioSetByteBuffer(
                bio, buffers.getReceived().addressOffset() + offset, ciphertextLength, /* isSSLWriteSink= */ false);
        int length = 0;
        do {
            int result = SSL.readFromSSL(ssl, input.addressOffset() + offset + length, ciphertextLength - length);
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
        lastInputWasData = inboundKey != null
                && followRecords(
                        buffers, inboundKey, new UnsafeBuffer(buffers.getReceived(), offset, ciphertextLength));
        return length;
    }

    @Override
    public boolean isEndOfInput() {
        return endOfInput;
    }

    @Override
    public int encryptRecords(RecordBuffers buffers, DirectBuffer source, int offset, int length) throws SSLException {
        UnsafeBuffer output = buffers.getScratch();
        UnsafeBuffer ciphertext = buffers.getCiphertext();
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
        int ciphertextLength = ciphertext.capacity() - SSL.bioLengthByteBuffer(bio);
        hasWritten = outboundKey != null
                && followRecords(buffers, outboundKey, new UnsafeBuffer(ciphertext, 0, ciphertextLength));
        return ciphertextLength;
    }

    /** Netty's binding cannot make BoringSSL send an error alert, so the connection ends without one. */
    @Override
    public void markRecordOverflow() {
        SSL.setShutdown(ssl, SSL.SSL_SENT_SHUTDOWN | SSL.SSL_RECEIVED_SHUTDOWN);
    }

    @Override
    public int encryptFinalAlert(RecordBuffers buffers) {
        UnsafeBuffer ciphertext = buffers.getCiphertext();
        SSL.bioSetByteBuffer(bio, ciphertext.addressOffset(), ciphertext.capacity(), /* isSSLWriteSink= */ true);
        SSL.shutdownSSL(ssl);
        SSL.clearError();
        return ciphertext.capacity() - SSL.bioLengthByteBuffer(bio);
    }

    @Override
    public void release() {
        engine.release();
    }

    /** Advances {@code key} past {@code records}, and returns whether the last is application data. */
    private boolean followRecords(RecordBuffers buffers, TrafficKey key, UnsafeBuffer records) {
        UnsafeBuffer plaintext = buffers.getScratch();
        int length = 0;
        for (int offset = 0; offset < records.capacity(); ) {
            length = key.decryptRecord(buffers, records, offset, plaintext, 0);
            if (length != TrafficKey.NOT_AUTHENTIC) {
                offset += TrafficKey.readRecordLength(records, offset);
            } else if (key.getSequenceNumber() < MAX_FIRST_SEQUENCE_NUMBER) {
                key.skipRecord();
            } else {
                inboundKey = null;
                outboundKey = null;
                return false;
            }
        }
        return length > 0
                && plaintext.getByte(TrafficKey.findContentLength(plaintext, 0, length)) == TrafficKey.APPLICATION_DATA;
    }

    /** The error queue belongs to the thread, so an error left in it would be attributed to another connection. */
    private static SSLException takeError(String operation) {
        SSLException failure = new SSLException(operation + ": " + SSL.getLastError());
        SSL.clearError();
        return failure;
    }
}
