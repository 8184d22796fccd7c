package dev.mulberry.node.feed;

import dev.mulberry.node.feed.codec.MessageHeaderDecoder;
import dev.mulberry.protocol.MalformedFrameException;
import dev.mulberry.protocol.MessageBounds;
import java.nio.ByteOrder;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the messages that a {@link BatchWriter} concatenated. The caller reads each message to its end, because
 * that is where the next one starts. Every method throws {@link MalformedFrameException} for a message that does not
 * fit the transport message.
 */
public final class BatchReader {
    private final UnsafeBuffer buffer = new UnsafeBuffer();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private @Nullable MessageDecoderFlyweight lastDecoder;
    private int blockLength;
    private int schemaVersion;

    /** Returns a copy of bytes that are valid only during a call. */
    public static DirectBuffer copyBytes(DirectBuffer source, int offset, int length) {
        byte[] bytes = new byte[length];
        source.getBytes(offset, bytes);
        return new UnsafeBuffer(bytes);
    }

    /** Starts at the first message and returns its template id. */
    public int openBatch(DirectBuffer source, int offset, int length) {
        buffer.wrap(source, offset, length);
        lastDecoder = null;
        readHeader(0);
        return header.templateId();
    }

    /** Moves past the message that was last decoded, and returns whether another follows. */
    public boolean nextMessage() {
        int offset = Objects.requireNonNull(lastDecoder).offset() + lastDecoder.encodedLength();
        if (offset == buffer.capacity()) {
            return false;
        }
        readHeader(offset);
        return true;
    }

    public int getTemplateId() {
        return header.templateId();
    }

    /** Small enough for the compiler to inline, which makes the calls on {@code decoder} direct. */
    public <T extends MessageDecoderFlyweight> T decode(T decoder) {
        decoder.wrap(buffer, header.offset() + MessageHeaderDecoder.ENCODED_LENGTH, blockLength, schemaVersion);
        MessageBounds.checkLength(decoder);
        checkBlockLength(decoder.sbeSchemaVersion(), decoder.sbeBlockLength());
        lastDecoder = decoder;
        return decoder;
    }

    /** Returns a copy of the message that was last decoded, with its header. It must have been read to its end. */
    public DirectBuffer copyMessage() {
        return copyBytes(
                buffer, header.offset(), Objects.requireNonNull(lastDecoder).limit() - header.offset());
    }

    /** Points {@code view} at the next {@code Bytes} field of the message that was last decoded, and moves past it. */
    public void wrapNextBytes(DirectBuffer view) {
        MessageDecoderFlyweight decoder = Objects.requireNonNull(lastDecoder);
        int offset = decoder.limit() + Integer.BYTES;
        int length = buffer.getInt(decoder.limit(), ByteOrder.LITTLE_ENDIAN);
        view.wrap(
                buffer,
                offset,
                MessageBounds.checkField("the length of a field", length, 0, buffer.capacity() - offset));
        decoder.limit(offset + length);
    }

    private void readHeader(int offset) {
        MessageBounds.checkField(
                "the offset of a header", offset, 0, buffer.capacity() - MessageHeaderDecoder.ENCODED_LENGTH);
        header.wrap(buffer, offset);
        blockLength = header.blockLength();
        schemaVersion = header.version();
    }

    /** A message of an earlier schema version may lack fields at the end of its block, but not a whole block. */
    private void checkBlockLength(int currentSchemaVersion, int currentBlockLength) {
        int minBlockLength = schemaVersion < currentSchemaVersion ? 1 : currentBlockLength;
        MessageBounds.checkField("blockLength", blockLength, minBlockLength, Character.MAX_VALUE);
    }
}
