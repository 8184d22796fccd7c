package dev.mulberry.node.feed;

import dev.mulberry.node.feed.codec.MessageHeaderDecoder;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the messages that a {@link BatchWriter} concatenated. The caller reads each message to its end, because
 * that is where the next one starts. Decoders cannot read beyond the transport message.
 */
public final class BatchReader {
    private final UnsafeBuffer buffer = new UnsafeBuffer();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private @Nullable MessageDecoderFlyweight lastDecoder;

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
        return header.wrap(buffer, 0).templateId();
    }

    /** Moves past the message that was last decoded, and returns whether another follows. */
    public boolean nextMessage() {
        int offset = Objects.requireNonNull(lastDecoder).offset() + lastDecoder.encodedLength();
        header.wrap(buffer, offset);
        return offset < buffer.capacity();
    }

    public int getTemplateId() {
        return header.templateId();
    }

    public <T extends MessageDecoderFlyweight> T decode(T decoder) {
        int bodyOffset = header.offset() + MessageHeaderDecoder.ENCODED_LENGTH;
        decoder.wrap(buffer, bodyOffset, header.blockLength(), header.version());
        lastDecoder = decoder;
        return decoder;
    }
}
