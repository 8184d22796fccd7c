package dev.mulberry.storage.snapshot;

import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.StorageFile;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot files of one group that peers are reading. A transfer keeps its file open, so that it can finish after a
 * checkpoint has replaced that file. All methods block, and must run on one thread at a time.
 */
public final class OutgoingSnapshots {
    /** A replaced file stays open only while the disk has space for this many more of its size. */
    private static final int MIN_FREE_SNAPSHOT_COUNT = 4;

    private static final class Transfer {
        final StorageFile file;
        boolean wasReadSinceLastWrite;

        Transfer(StorageFile file) {
            this.file = file;
        }
    }

    private final Map<Integer, Transfer> transfersByPeerId = new TreeMap<>();
    private final SnapshotStore store;
    private final int group;

    public OutgoingSnapshots(SnapshotStore store, int group) {
        this.store = store;
        this.group = group;
    }

    /**
     * Returns up to {@code maxLength} bytes of a snapshot file, none if {@code offset} is past its end, or null if the
     * group has no snapshot. Offset 0 starts a transfer of the current file. The receiver verifies the contents.
     *
     * @throws CorruptDataException if the chunk is unreadable or the file's trailer is damaged
     */
    public @Nullable SnapshotChunk readChunk(int peerId, long offset, int maxLength) throws IOException {
        if (offset == 0) {
            closeTransfer(peerId);
        }
        Transfer transfer = transfersByPeerId.get(peerId);
        if (transfer == null) {
            StorageFile file = store.openCurrent(group);
            if (file == null) {
                return null;
            }
            transfer = new Transfer(file);
            transfersByPeerId.put(peerId, transfer);
        }
        transfer.wasReadSinceLastWrite = true;
        boolean hasMoreChunks = false;
        try {
            SnapshotChunk chunk = readChunk(transfer.file, offset, maxLength);
            hasMoreChunks = offset + chunk.bytes().length < chunk.totalBytes();
            return chunk;
        } finally {
            if (!hasMoreChunks) {
                closeTransfer(peerId);
            }
        }
    }

    /** Durably replaces the group's snapshot. Ends each transfer that has read nothing since the previous call. */
    public void writeSnapshot(SnapshotStore.ContentWriter writer) throws IOException {
        for (Map.Entry<Integer, Transfer> entry : new TreeMap<>(transfersByPeerId).entrySet()) {
            Transfer transfer = entry.getValue();
            if (transfer.wasReadSinceLastWrite
                    && store.getUsableBytes() >= MIN_FREE_SNAPSHOT_COUNT * transfer.file.getSizeBytes()) {
                transfer.wasReadSinceLastWrite = false;
            } else {
                closeTransfer(entry.getKey());
            }
        }
        store.write(group, writer, /* recyclesReplacedFile= */ transfersByPeerId.isEmpty());
    }

    public void closeTransfers() throws IOException {
        for (int peerId : List.copyOf(transfersByPeerId.keySet())) {
            closeTransfer(peerId);
        }
    }

    private void closeTransfer(int peerId) throws IOException {
        Transfer transfer = transfersByPeerId.remove(peerId);
        if (transfer != null) {
            transfer.file.close();
        }
    }

    private static SnapshotChunk readChunk(StorageFile file, long offset, int maxLength) throws IOException {
        long totalBytes = file.getSizeBytes();
        byte[] bytes = file.readExactly(offset, Math.clamp(totalBytes - offset, 0, maxLength));
        return new SnapshotChunk(SnapshotTrailer.readFrom(file).getSnapshotId(), totalBytes, offset, bytes);
    }
}
