package dev.mulberry.transport;

import static dev.mulberry.transport.RecordCipher.HEADER_BYTES;
import static dev.mulberry.transport.RecordCipher.TAG_BYTES;

import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** All state of one direction of a connection, in 48 bytes, and the record format of RFC 8446, section 5.2. */
final class TrafficKey {
    static final int MAX_CONTENT_BYTES = 1 << 14;

    // Content types.
    static final byte ALERT = 21;
    static final byte HANDSHAKE = 22;
    static final byte APPLICATION_DATA = 23;

    static final int NOT_AUTHENTIC = -1;

    private static final short LEGACY_VERSION = 0x0303;
    private static final int LENGTH_OFFSET = 3;

    private final TrafficSecret secret;
    private final long keyHigh;
    private final long keyLow;
    private final int vectorHigh;
    private final long vectorLow;
    private long sequenceNumber;

    TrafficKey(TrafficSecret secret) {
        this.secret = secret;
        keyHigh = secret.getKey().getLong(0);
        keyLow = secret.getKey().getLong(Long.BYTES);
        vectorHigh = secret.getInitializationVector().getInt(0);
        vectorLow = secret.getInitializationVector().getLong(Integer.BYTES);
    }

    /** Returns the length of the record at {@code offset}, with its header. */
    static int readRecordLength(DirectBuffer records, int offset) {
        return HEADER_BYTES + Short.toUnsignedInt(records.getShort(offset + LENGTH_OFFSET, ByteOrder.BIG_ENDIAN));
    }

    /** Returns the length of the content of a decrypted record, which its type and then zeros follow. */
    static int findContentLength(DirectBuffer plaintext, int offset, int paddedLength) {
        int length = paddedLength - 1;
        while (length > 0 && plaintext.getByte(offset + length) == 0) {
            length--;
        }
        return length;
    }

    TrafficKey deriveNextKey() {
        return new TrafficKey(secret.deriveNextSecret());
    }

    long getSequenceNumber() {
        return sequenceNumber;
    }

    void skipRecord() {
        sequenceNumber++;
    }

    /**
     * Writes a record at {@code recordOffset} of the ciphertext of {@code buffers}, and returns the offset of its end.
     */
    int encryptRecord(
            RecordBuffers buffers, int recordOffset, byte contentType, DirectBuffer content, int offset, int length) {
        UnsafeBuffer records = buffers.getCiphertext();
        int bodyLength = length + 1 + TAG_BYTES;
        records.boundsCheck(recordOffset, HEADER_BYTES + bodyLength);
        records.putByte(recordOffset, APPLICATION_DATA);
        records.putShort(recordOffset + 1, LEGACY_VERSION);
        records.putShort(recordOffset + LENGTH_OFFSET, (short) bodyLength, ByteOrder.BIG_ENDIAN);
        records.putBytes(recordOffset + HEADER_BYTES, content, offset, length);
        records.putByte(recordOffset + HEADER_BYTES + length, contentType);
        RecordCipher cipher = prepareCipher(buffers);
        sequenceNumber++;
        cipher.encryptRecord(records.addressOffset() + recordOffset, length + 1);
        return recordOffset + HEADER_BYTES + bodyLength;
    }

    /**
     * Decrypts the whole record at {@code recordOffset}, and returns the length of its content, its type and its
     * padding, which is at least 1, or else {@link #NOT_AUTHENTIC}.
     */
    int decryptRecord(
            RecordBuffers buffers, UnsafeBuffer records, int recordOffset, UnsafeBuffer output, int outputOffset) {
        int recordLength = readRecordLength(records, recordOffset);
        int length = recordLength - HEADER_BYTES - TAG_BYTES;
        if (length <= 0) {
            return NOT_AUTHENTIC;
        }
        records.boundsCheck(recordOffset, recordLength);
        output.boundsCheck(outputOffset, length);
        if (!prepareCipher(buffers)
                .decryptRecord(records.addressOffset() + recordOffset, length, output.addressOffset() + outputOffset)) {
            return NOT_AUTHENTIC;
        }
        sequenceNumber++;
        return length;
    }

    private RecordCipher prepareCipher(RecordBuffers buffers) {
        RecordCipher cipher = buffers.getCipher();
        cipher.setKey(keyHigh, keyLow, vectorHigh, vectorLow ^ sequenceNumber);
        return cipher;
    }
}
