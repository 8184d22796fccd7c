package dev.mulberry.transport;

import static dev.mulberry.transport.TrafficKey.ALERT;
import static dev.mulberry.transport.TrafficKey.APPLICATION_DATA;
import static dev.mulberry.transport.TrafficKey.HANDSHAKE;
import static dev.mulberry.transport.TrafficKey.MAX_CONTENT_BYTES;

import javax.net.ssl.SSLException;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The record protocol of TLS 1.3 after the handshake (RFC 8446, sections 4.6, 5 and 6), on OpenSSL's AES-GCM. Its state
 * is two keys and two counters, where BoringSSL reads over 30 cache lines. Session tickets that arrive this late are
 * discarded. See journal/decisions/tls-records.md.
 */
final class CompactRecordLayer implements RecordLayer {
    /** Bounds the work that a peer can cause without sending data. */
    static final int MAX_RECORDS_WITHOUT_DATA = 32;

    // Alert descriptions.
    static final byte CLOSE_NOTIFY = 0;
    static final byte UNEXPECTED_MESSAGE = 10;
    static final byte BAD_RECORD_MAC = 20;
    static final byte RECORD_OVERFLOW = 22;
    static final byte ILLEGAL_PARAMETER = 47;
    static final byte DECODE_ERROR = 50;
    static final byte USER_CANCELED = 90;
    private static final byte NO_ALERT = -1;

    // Alert levels.
    private static final byte WARNING = 1;
    private static final byte FATAL = 2;

    // Handshake messages start with their type and three bytes of length.
    static final byte NEW_SESSION_TICKET = 4;
    static final byte KEY_UPDATE = 24;
    private static final int MESSAGE_HEADER_BYTES = 4;
    private static final int MESSAGE_LENGTH_MASK = 0xFFFFFF;

    private static final byte UPDATE_NOT_REQUESTED = 0;
    private static final byte UPDATE_REQUESTED = 1;
    private static final DirectBuffer KEY_UPDATE_ANSWER =
            new UnsafeBuffer(new byte[] {KEY_UPDATE, 0, 0, 1, UPDATE_NOT_REQUESTED});

    private final boolean isClient;
    private TrafficKey inboundKey;
    private TrafficKey outboundKey;
    private int recordsWithoutData;

    // The handshake message that is being received, which may span records.
    private int messageHeader;
    private int messageOffset;

    private boolean keyUpdateRequested;
    private boolean endOfInput;
    private byte finalAlert = CLOSE_NOTIFY;

    CompactRecordLayer(TrafficKey inboundKey, TrafficKey outboundKey, boolean isClient) {
        this.inboundKey = inboundKey;
        this.outboundKey = outboundKey;
        this.isClient = isClient;
    }

    @Override
    public int decryptRecords(RecordBuffers buffers, int offset, int ciphertextLength) throws SSLException {
        int inputLength = 0;
        for (int recordOffset = offset;
                recordOffset < offset + ciphertextLength && !endOfInput;
                recordOffset += TrafficKey.readRecordLength(buffers.getReceived(), recordOffset)) {
            inputLength += decryptRecord(buffers, recordOffset, offset + inputLength);
        }
        return inputLength;
    }

    @Override
    public boolean isEndOfInput() {
        return endOfInput;
    }

    @Override
    public int encryptRecords(RecordBuffers buffers, DirectBuffer source, int offset, int length) {
        int ciphertextLength = keyUpdateRequested ? encryptKeyUpdate(buffers) : 0;
        for (int consumedBytes = 0; consumedBytes < length; consumedBytes += MAX_CONTENT_BYTES) {
            int contentLength = Math.min(MAX_CONTENT_BYTES, length - consumedBytes);
            ciphertextLength = outboundKey.encryptRecord(
                    buffers, ciphertextLength, APPLICATION_DATA, source, offset + consumedBytes, contentLength);
        }
        return ciphertextLength;
    }

    @Override
    public void markRecordOverflow() {
        finalAlert = RECORD_OVERFLOW;
    }

    @Override
    public int encryptFinalAlert(RecordBuffers buffers) {
        byte[] alert = {finalAlert == CLOSE_NOTIFY ? WARNING : FATAL, finalAlert};
        return finalAlert == NO_ALERT
                ? 0
                : outboundKey.encryptRecord(buffers, 0, ALERT, new UnsafeBuffer(alert), 0, alert.length);
    }

    /** Returns the number of application bytes that the record adds to the input at {@code inputOffset}. */
    private int decryptRecord(RecordBuffers buffers, int recordOffset, int inputOffset) throws SSLException {
        if (buffers.getReceived().getByte(recordOffset) != APPLICATION_DATA) {
            throw createFailure(UNEXPECTED_MESSAGE, "a record is not encrypted");
        }
        UnsafeBuffer input = buffers.getInput();
        int paddedLength = inboundKey.decryptRecord(buffers, buffers.getReceived(), recordOffset, input, inputOffset);
        if (paddedLength == TrafficKey.NOT_AUTHENTIC) {
            throw createFailure(BAD_RECORD_MAC, "a record is not authentic");
        }
        if (paddedLength > MAX_CONTENT_BYTES + 1) {
            throw createFailure(RECORD_OVERFLOW, "a record has " + paddedLength + " bytes of plaintext");
        }
        int length = TrafficKey.findContentLength(input, inputOffset, paddedLength);
        byte contentType = input.getByte(inputOffset + length);
        if (contentType == APPLICATION_DATA && length > 0 && messageOffset == 0) {
            recordsWithoutData = 0;
            return length;
        }
        readControlRecord(contentType, new UnsafeBuffer(input, inputOffset, length));
        return 0;
    }

    private void readControlRecord(byte contentType, DirectBuffer content) throws SSLException {
        if (++recordsWithoutData > MAX_RECORDS_WITHOUT_DATA) {
            throw createFailure(UNEXPECTED_MESSAGE, recordsWithoutData + " consecutive records have no data");
        }
        if (contentType == HANDSHAKE && content.capacity() > 0) {
            for (int index = 0; index < content.capacity(); index++) {
                readHandshakeByte(content.getByte(index), index == content.capacity() - 1);
            }
        } else if (messageOffset > 0) {
            throw createFailure(UNEXPECTED_MESSAGE, "a record of type " + contentType + " splits a handshake message");
        } else if (contentType == ALERT) {
            readAlert(content);
        } else if (contentType != APPLICATION_DATA) {
            throw createFailure(
                    UNEXPECTED_MESSAGE, "a record has type " + contentType + " and " + content.capacity() + " bytes");
        }
    }

    private void readAlert(DirectBuffer content) throws SSLException {
        if (content.capacity() != 2) {
            throw createFailure(DECODE_ERROR, "an alert has " + content.capacity() + " bytes");
        }
        byte description = content.getByte(1);
        endOfInput = description != USER_CANCELED;
        if (endOfInput && description != CLOSE_NOTIFY) {
            finalAlert = NO_ALERT;
            throw new SSLException("the peer sent TLS alert " + Byte.toUnsignedInt(description));
        }
    }

    private void readHandshakeByte(byte value, boolean endsRecord) throws SSLException {
        if (++messageOffset <= MESSAGE_HEADER_BYTES) {
            messageHeader = messageHeader << Byte.SIZE | Byte.toUnsignedInt(value);
        }
        if (messageOffset < MESSAGE_HEADER_BYTES) {
            return;
        }
        int messageType = messageHeader >>> (Integer.SIZE - Byte.SIZE);
        int bodyLength = messageHeader & MESSAGE_LENGTH_MASK;
        if (messageType != KEY_UPDATE && !(isClient && messageType == NEW_SESSION_TICKET)) {
            throw createFailure(UNEXPECTED_MESSAGE, "a handshake message has type " + messageType);
        }
        if (messageType == KEY_UPDATE && bodyLength != 1) {
            throw createFailure(DECODE_ERROR, "a key update has " + bodyLength + " bytes");
        }
        if (messageOffset == MESSAGE_HEADER_BYTES + bodyLength) {
            messageOffset = 0;
            if (messageType == KEY_UPDATE) {
                updateInboundKey(value, endsRecord);
            }
        }
    }

    private void updateInboundKey(byte request, boolean endsRecord) throws SSLException {
        if (!endsRecord) {
            throw createFailure(UNEXPECTED_MESSAGE, "a key update does not end its record");
        }
        if (request != UPDATE_REQUESTED && request != UPDATE_NOT_REQUESTED) {
            throw createFailure(ILLEGAL_PARAMETER, "a key update has request_update " + request);
        }
        keyUpdateRequested |= request == UPDATE_REQUESTED;
        inboundKey = inboundKey.deriveNextKey();
    }

    private int encryptKeyUpdate(RecordBuffers buffers) {
        keyUpdateRequested = false;
        int length =
                outboundKey.encryptRecord(buffers, 0, HANDSHAKE, KEY_UPDATE_ANSWER, 0, KEY_UPDATE_ANSWER.capacity());
        outboundKey = outboundKey.deriveNextKey();
        return length;
    }

    private SSLException createFailure(byte alert, String message) {
        finalAlert = alert;
        return new SSLException("cannot decrypt the input: " + message);
    }
}
