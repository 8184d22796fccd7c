package dev.mulberry.raft;

import dev.mulberry.raft.codec.MessageHeaderEncoder;
import dev.mulberry.raft.codec.MetadataDecoder;
import dev.mulberry.raft.codec.MetadataEncoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Describes a prefix of the log: the index and term of its last entry, and the configuration in effect there. */
public record SnapshotMetadata(long index, long term, Configuration configuration) {
    /** The prefix without entries, whose state is the state machine's empty state. */
    public static final SnapshotMetadata EMPTY = new SnapshotMetadata(0, 0, Configuration.EMPTY);

    public SnapshotMetadata {
        if (index < 0 || term < 0) {
            throw new IllegalArgumentException("index " + index + " and term " + term + " must not be negative");
        }
    }

    /** Decodes the result of {@link #toBytes}, and throws {@link IllegalArgumentException} for anything else. */
    public static SnapshotMetadata fromBytes(byte[] bytes) {
        SnapshotMetadata metadata = decodeOrNull(new UnsafeBuffer(bytes), 0, bytes.length);
        if (metadata == null) {
            throw new IllegalArgumentException("snapshot metadata of " + bytes.length + " bytes is malformed");
        }
        return metadata;
    }

    public byte[] toBytes() {
        List<Integer> members = configuration.getMembers();
        ByteBuffer nodeIds = ByteBuffer.allocate(members.size() * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        members.forEach(nodeIds::putInt);
        ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
        MetadataEncoder encoder = new MetadataEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .index(index)
                .term(term)
                .voterCount((short) configuration.voters().size())
                .putNodeIds(new UnsafeBuffer(nodeIds), 0, nodeIds.capacity());
        return Arrays.copyOf(buffer.byteArray(), encoder.limit());
    }

    static @Nullable SnapshotMetadata decodeOrNull(DirectBuffer buffer, int offset, int length) {
        MessageBounds frame = new MessageBounds();
        if (frame.readTemplateId(buffer, offset, length) != MetadataDecoder.TEMPLATE_ID) {
            return null;
        }
        MetadataDecoder decoder = new MetadataDecoder().wrapAndApplyHeader(buffer, offset, frame.header);
        DirectBuffer nodeIds = frame.getPayload();
        List<Integer> members = IntStream.range(0, nodeIds.capacity() / Integer.BYTES)
                .mapToObj(index -> nodeIds.getInt(index * Integer.BYTES, ByteOrder.LITTLE_ENDIAN))
                .toList();
        int voterCount = decoder.voterCount();
        if (voterCount > members.size()) {
            return null;
        }
        try {
            return new SnapshotMetadata(
                    decoder.index(),
                    decoder.term(),
                    new Configuration(members.subList(0, voterCount), members.subList(voterCount, members.size())));
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    EntryId getPosition() {
        return new EntryId(term, index);
    }
}
