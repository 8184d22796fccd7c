package dev.mulberry.client.session;

import static dev.mulberry.protocol.Protocol.LENGTH_PREFIX_BYTES;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.LogonAcceptedDecoder;
import dev.mulberry.protocol.MessageHeaderDecoder;
import dev.mulberry.protocol.MessageHeaderEncoder;
import dev.mulberry.protocol.NewRequestIdDecoder;
import dev.mulberry.protocol.RequestIdQueryDecoder;
import dev.mulberry.protocol.RequestRejectedDecoder;
import dev.mulberry.protocol.RequestStatusDecoder;
import java.util.Map;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The client protocol of a node of release 0.5.0. */
final class SchemaVersion3 {
    /** The messages of a client that such a node ignores. */
    static final Set<Integer> UNKNOWN_TEMPLATE_IDS =
            Set.of(NewRequestIdDecoder.TEMPLATE_ID, RequestIdQueryDecoder.TEMPLATE_ID);

    private static final Map<Integer, Integer> BLOCK_LENGTHS_BY_TEMPLATE_ID = Map.of(
            LogonAcceptedDecoder.TEMPLATE_ID,
            11,
            RequestStatusDecoder.TEMPLATE_ID,
            33,
            RequestRejectedDecoder.TEMPLATE_ID,
            9);

    private static final int BLOCK_OFFSET = LENGTH_PREFIX_BYTES + MessageHeaderDecoder.ENCODED_LENGTH;

    private SchemaVersion3() {}

    /** Returns {@code frames} with version 3 in their headers, and without the fields that were appended since. */
    static FrameWriter convertFrames(FrameWriter frames) {
        FrameWriter converted = new FrameWriter();
        DirectBuffer source = frames.getBuffer();
        for (int offset = 0; offset < frames.getLength(); ) {
            int frameLength = LENGTH_PREFIX_BYTES + source.getInt(offset, LITTLE_ENDIAN);
            DirectBuffer frame = convertFrame(new UnsafeBuffer(source, offset, frameLength));
            converted.appendFrames(frame, 0, frame.capacity());
            offset += frameLength;
        }
        return converted;
    }

    private static DirectBuffer convertFrame(DirectBuffer source) {
        MessageHeaderDecoder header = new MessageHeaderDecoder().wrap(source, LENGTH_PREFIX_BYTES);
        int blockLength = BLOCK_LENGTHS_BY_TEMPLATE_ID.getOrDefault(header.templateId(), header.blockLength());
        int tailLength = source.capacity() - BLOCK_OFFSET - header.blockLength();
        UnsafeBuffer frame = new UnsafeBuffer(new byte[BLOCK_OFFSET + blockLength + tailLength]);
        frame.putBytes(0, source, 0, BLOCK_OFFSET + blockLength);
        frame.putBytes(BLOCK_OFFSET + blockLength, source, BLOCK_OFFSET + header.blockLength(), tailLength);
        frame.putInt(0, frame.capacity() - LENGTH_PREFIX_BYTES, LITTLE_ENDIAN);
        new MessageHeaderEncoder()
                .wrap(frame, LENGTH_PREFIX_BYTES)
                .blockLength(blockLength)
                .version(3);
        return frame;
    }
}
