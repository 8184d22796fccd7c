package dev.mulberry.storage.history;

import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.FileSystem.OpenMode;
import java.io.Closeable;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a log after {@code start} through files of {@link ArchiveSegmentWriter}, and verifies every byte. It changes
 * none.
 */
public final class ArchiveSegmentReader implements Closeable {
    private final FileSystem fileSystem;
    private final Iterator<String> paths;
    private final EventPacker packer;
    private final HistoryEvent event = new HistoryEvent();
    private EventBatch block = new EventBatch();
    private int row;
    private IndexAndHash blockEnd;
    private @Nullable BlockCursor cursor;
    private String path = "";
    private long lastIndexOfFile;

    public ArchiveSegmentReader(FileSystem fileSystem, List<String> paths, EventPacker packer, IndexAndHash start) {
        blockEnd = start;
        this.fileSystem = fileSystem;
        this.paths = paths.iterator();
        this.packer = packer;
    }

    /**
     * Returns the next event, which is valid until the next call, or null at the end.
     *
     * @throws CorruptDataException with the path of a file that is missing, damaged or out of sequence
     */
    public @Nullable HistoryEvent readEvent() throws IOException {
        if (row == block.getEventCount()) {
            if (blockEnd.index() >= lastIndexOfFile && !paths.hasNext()) {
                return null;
            }
            try {
                readBlock();
            } catch (CorruptDataException e) {
                throw new CorruptDataException(path + ": " + e.getMessage(), e);
            }
        }
        return block.getEvent(row++, event);
    }

    /** Returns the position of the last event. */
    public IndexAndHash verifyRemainingEvents() throws IOException {
        while (readEvent() != null) {
            row = block.getEventCount();
        }
        return blockEnd;
    }

    @Override
    public void close() throws IOException {
        if (cursor != null) {
            cursor.close();
            cursor = null;
        }
    }

    private void readBlock() throws IOException {
        if (cursor == null || blockEnd.index() >= lastIndexOfFile) {
            close();
            path = paths.next();
            ArchivedSegment name = ArchivedSegment.parseFileName(path.substring(path.lastIndexOf('/') + 1));
            if (name == null || !name.segment().previous().equals(blockEnd)) {
                throw new CorruptDataException("the file does not continue the log at " + blockEnd);
            }
            if (!fileSystem.exists(path)) {
                throw new CorruptDataException("the file is missing");
            }
            lastIndexOfFile = name.lastIndex();
            cursor = new BlockCursor(fileSystem.open(path, OpenMode.READ), name.segment());
        }
        BlockHeader header = cursor.readHeader();
        cursor.readFilter(header);
        block = cursor.readEvents(header, packer);
        cursor.advance(header);
        blockEnd = header.last();
        row = 0;
    }
}
