package dev.mulberry.protocol;

import static dev.mulberry.protocol.Protocol.LENGTH_PREFIX_BYTES;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * Accumulates frames for one write. The buffer grows on demand; its owner bounds it through {@link #getLength()}. Not
 * thread-safe.
 *
 * <pre>{@code
 * writer.endFrame(writer.beginFrame(heartbeatEncoder).sequence(7));
 * }</pre>
 */
public final class FrameWriter {
    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();

    private int length;

    /** Points {@code encoder} at a new frame and returns it. The frame counts only after {@link #endFrame}. */
    public <T extends MessageEncoderFlyweight> T beginFrame(T encoder) {

        writeHeader(
                encoder.sbeBlockLength(), encoder.sbeTemplateId(), encoder.sbeSchemaId(), encoder.sbeSchemaVersion());
        int bodyOffset = length + LENGTH_PREFIX_BYTES + MessageHeaderEncoder.ENCODED_LENGTH;
        // A field that the caller does not set must not expose the bytes of an earlier frame.
        buffer.setMemory(bodyOffset, encoder.sbeBlockLength(), (byte) 0);
        encoder.wrap(buffer, bodyOffset);
        return encoder;
    }

    /** Completes the frame that {@code encoder} has written. */
    public void endFrame(MessageEncoderFlyweight encoder) {
        int messageLength = MessageHeaderEncoder.ENCODED_LENGTH + encoder.encodedLength();
        if (messageLength > Protocol.MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException(
                    "message length " + messageLength + " exceeds " + Protocol.MAX_MESSAGE_BYTES);
        }
        buffer.putInt(length, messageLength, LITTLE_ENDIAN);
        length += LENGTH_PREFIX_BYTES + messageLength;
    }

    /**
     * Appends a frame with {@code variableLength} bytes after its block, and returns the offset of its body in the
     * array of {@link #getBuffer}. The caller must write every byte of the body, which may hold those of an earlier
     * frame.
     */
    public int reserveFrame(int templateId, int blockLength, int variableLength) {
        int bodyOffset = length + LENGTH_PREFIX_BYTES + MessageHeaderEncoder.ENCODED_LENGTH;
        buffer.checkLimit(bodyOffset + blockLength + variableLength);
        buffer.putInt(length, MessageHeaderEncoder.ENCODED_LENGTH + blockLength + variableLength, LITTLE_ENDIAN);
        writeHeader(blockLength, templateId, MessageHeaderEncoder.SCHEMA_ID, MessageHeaderEncoder.SCHEMA_VERSION);
        length = bodyOffset + blockLength + variableLength;
        return bodyOffset;
    }

    /** Appends frames that are already encoded, length prefixes included. */
    public void appendFrames(DirectBuffer frames, int offset, int byteCount) {
        buffer.putBytes(length, frames, offset, byteCount);
        length += byteCount;
    }

    /** Returns the buffer whose first {@link #getLength()} bytes are the completed frames. */
    public DirectBuffer getBuffer() {
        return buffer;
    }

    public int getLength() {
        return length;
    }

    public void clear() {
        length = 0;
    }

    /** One store instead of a header encoder, which would be one more object for each writer to load. */
    private void writeHeader(long blockLength, long templateId, long schemaId, long version) {
        long header = (blockLength << (Byte.SIZE * MessageHeaderEncoder.blockLengthEncodingOffset()))
                | (templateId << (Byte.SIZE * MessageHeaderEncoder.templateIdEncodingOffset()))
                | (schemaId << (Byte.SIZE * MessageHeaderEncoder.schemaIdEncodingOffset()))
                | (version << (Byte.SIZE * MessageHeaderEncoder.versionEncodingOffset()));
        buffer.putLong(length + LENGTH_PREFIX_BYTES, header, LITTLE_ENDIAN);
    }
}
