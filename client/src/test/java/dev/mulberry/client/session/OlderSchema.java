package dev.mulberry.client.session;

import static dev.mulberry.protocol.Protocol.LENGTH_PREFIX_BYTES;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.HeartbeatDecoder;
import dev.mulberry.protocol.LogonAcceptedDecoder;
import dev.mulberry.protocol.MassCancelAcceptedDecoder;
import dev.mulberry.protocol.MessageHeaderDecoder;
import dev.mulberry.protocol.MessageHeaderEncoder;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The messages of a node of an earlier release. */
final class OlderSchema {
    /** Those of release 0.6.0, for the messages that have grown since. */
    private static final Map<Integer, Integer> BLOCK_LENGTHS_BY_TEMPLATE_ID = Map.of(
            LogonAcceptedDecoder.TEMPLATE_ID, 12,
            HeartbeatDecoder.TEMPLATE_ID, 8,
            ExecutionReportDecoder.TEMPLATE_ID, 90,
            MassCancelAcceptedDecoder.TEMPLATE_ID, 8);

    private static final int BLOCK_OFFSET = LENGTH_PREFIX_BYTES + MessageHeaderDecoder.ENCODED_LENGTH;

    private OlderSchema() {}

    /** Returns {@code frames} with {@code version} in their headers, and without the fields of schema version 5. */
    static FrameWriter convertFrames(FrameWriter frames, int version) {
        FrameWriter converted = new FrameWriter();
        DirectBuffer source = frames.getBuffer();
        for (int offset = 0; offset < frames.getLength(); ) {
            int frameLength = LENGTH_PREFIX_BYTES + source.getInt(offset, LITTLE_ENDIAN);
            DirectBuffer frame = convertFrame(new UnsafeBuffer(source, offset, frameLength), version);
            converted.appendFrames(frame, 0, frame.capacity());
            offset += frameLength;
        }
        return converted;
    }

    private static DirectBuffer convertFrame(DirectBuffer source, int version) {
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
                .version(version);
        return frame;
    }
}
