package dev.mulberry.raft;

import dev.mulberry.raft.codec.AcknowledgementDecoder;
import dev.mulberry.raft.codec.AppendDecoder;
import dev.mulberry.raft.codec.EntriesRecordDecoder;
import dev.mulberry.raft.codec.HardStateRecordDecoder;
import dev.mulberry.raft.codec.LossRecordDecoder;
import dev.mulberry.raft.codec.MessageHeaderDecoder;
import dev.mulberry.raft.codec.MetadataDecoder;
import dev.mulberry.raft.codec.RecoveryRequestDecoder;
import dev.mulberry.raft.codec.RecoveryResponseDecoder;
import dev.mulberry.raft.codec.RegistrationDecoder;
import dev.mulberry.raft.codec.RejectionDecoder;
import dev.mulberry.raft.codec.ShutdownDecoder;
import dev.mulberry.raft.codec.TimeoutNowDecoder;
import dev.mulberry.raft.codec.VoteRequestDecoder;
import dev.mulberry.raft.codec.VoteResponseDecoder;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Checks the bounds of a message or record, which the generated decoders do not. Each consists of a header, a block of
 * fixed fields and at most one variable-length payload.
 */
final class MessageBounds {
    static final int SCHEMA_ID = MessageHeaderDecoder.SCHEMA_ID;
    static final int MALFORMED = -1;

    final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final UnsafeBuffer payload = new UnsafeBuffer();

    /** Returns the template id if all of that template's fields are within {@code length}, or {@link #MALFORMED}. */
    int readTemplateId(DirectBuffer buffer, int offset, int length) {
        if (length < MessageHeaderDecoder.ENCODED_LENGTH) {
            return MALFORMED;
        }
        header.wrap(buffer, offset);
        if (header.schemaId() != SCHEMA_ID || header.blockLength() < getMinBlockLength(header.templateId())) {
            return MALFORMED;
        }
        int blockEnd = MessageHeaderDecoder.ENCODED_LENGTH + header.blockLength();
        int payloadLength = length - blockEnd - Integer.BYTES;
        if (length == blockEnd) {
            payload.wrap(buffer, offset, 0);
        } else if (payloadLength >= 0 && buffer.getInt(offset + blockEnd, ByteOrder.LITTLE_ENDIAN) == payloadLength) {
            payload.wrap(buffer, offset + blockEnd + Integer.BYTES, payloadLength);
        } else {
            return MALFORMED;
        }
        return header.templateId();
    }

    /** Returns the payload of the frame that was read last. */
    DirectBuffer getPayload() {
        return payload;
    }

    private static int getMinBlockLength(int templateId) {
        return switch (templateId) {
            case AppendDecoder.TEMPLATE_ID -> AppendDecoder.BLOCK_LENGTH;
            case AcknowledgementDecoder.TEMPLATE_ID -> AcknowledgementDecoder.BLOCK_LENGTH;
            case RejectionDecoder.TEMPLATE_ID -> RejectionDecoder.BLOCK_LENGTH;
            case VoteRequestDecoder.TEMPLATE_ID -> VoteRequestDecoder.BLOCK_LENGTH;
            case VoteResponseDecoder.TEMPLATE_ID -> VoteResponseDecoder.BLOCK_LENGTH;
            case TimeoutNowDecoder.TEMPLATE_ID -> TimeoutNowDecoder.BLOCK_LENGTH;
            case RecoveryRequestDecoder.TEMPLATE_ID -> RecoveryRequestDecoder.BLOCK_LENGTH;
            case RecoveryResponseDecoder.TEMPLATE_ID -> RecoveryResponseDecoder.BLOCK_LENGTH;
            case RegistrationDecoder.TEMPLATE_ID -> RegistrationDecoder.BLOCK_LENGTH;
            case ShutdownDecoder.TEMPLATE_ID -> ShutdownDecoder.BLOCK_LENGTH;
            case MetadataDecoder.TEMPLATE_ID -> MetadataDecoder.BLOCK_LENGTH;
            case HardStateRecordDecoder.TEMPLATE_ID -> HardStateRecordDecoder.BLOCK_LENGTH;
            case EntriesRecordDecoder.TEMPLATE_ID -> EntriesRecordDecoder.BLOCK_LENGTH;
            case LossRecordDecoder.TEMPLATE_ID -> LossRecordDecoder.BLOCK_LENGTH;
            default -> Integer.MAX_VALUE;
        };
    }
}
