package dev.mulberry.node.replica;

import dev.mulberry.raft.SnapshotMetadata;
import dev.mulberry.storage.history.IndexAndHash;
import dev.mulberry.storage.snapshot.SnapshotStore;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * A snapshot that has been read and not yet installed, and the layout of a snapshot's contents.
 *
 * @param historyPositions the end of each origin log at the snapshot's index
 */
record SnapshotImage(
        SnapshotMetadata metadata, List<IndexAndHash> historyPositions, ReplicatedStateMachine.LoadedState state) {
    record Header(SnapshotMetadata metadata, List<IndexAndHash> historyPositions) {}

    private static final int FORMAT_VERSION = 1;

    /** Returns the writer that serializes a captured state in the background. */
    static SnapshotStore.ContentWriter createWriter(
            SnapshotMetadata metadata, List<IndexAndHash> positions, ReplicatedStateMachine.Snapshot state) {
        return output -> {
            DataOutputStream header = new DataOutputStream(output);
            byte[] metadataBytes = metadata.toBytes();
            header.writeShort(FORMAT_VERSION);
            header.writeShort(metadataBytes.length);
            header.write(metadataBytes);
            header.writeByte(positions.size());
            for (IndexAndHash position : positions) {
                header.writeLong(position.index());
                header.writeLong(position.runningHash());
            }
            state.writeTo(output);
        };
    }

    static SnapshotImage readFrom(InputStream input, ReplicatedStateMachine stateMachine) throws IOException {
        Header header = readHeader(input);
        return new SnapshotImage(header.metadata(), header.historyPositions(), stateMachine.readSnapshot(input));
    }

    /** Reads up to the state machine's part. */
    static Header readHeader(InputStream input) throws IOException {
        DataInputStream header = new DataInputStream(input);
        int version = header.readUnsignedShort();
        if (version != FORMAT_VERSION) {
            throw new IOException("snapshot has format version " + version + "; this release reads " + FORMAT_VERSION);
        }
        SnapshotMetadata metadata = SnapshotMetadata.fromBytes(header.readNBytes(header.readUnsignedShort()));
        List<IndexAndHash> positions = new ArrayList<>();
        for (int remaining = header.readUnsignedByte(); remaining > 0; remaining--) {
            positions.add(new IndexAndHash(header.readLong(), header.readLong()));
        }
        return new Header(metadata, positions);
    }
}
