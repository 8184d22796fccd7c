package dev.mulberry.storage.history;

import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.FileSystem.OpenMode;
import dev.mulberry.storage.StorageFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * Writes consecutive events of one log as files that a node's archive can hold. Each is written once, whole. Blocks.
 */
public final class ArchiveSegmentWriter {
    private final FileSystem fileSystem;
    private final String directory;
    private final HistorySettings settings;
    private final EventBatch block = new EventBatch();
    private final ByteArrayOutputStream contents = new ByteArrayOutputStream();
    private final List<String> fileNames = new ArrayList<>();
    private Segment segment;
    private IndexAndHash encodedPosition;
    private long lastTimestamp;

    /** The first event must follow {@code previous}, whose event has {@code previousTimestamp}. */
    public ArchiveSegmentWriter(
            FileSystem fileSystem,
            String directory,
            HistorySettings settings,
            IndexAndHash previous,
            long previousTimestamp) {
        this.fileSystem = fileSystem;
        this.directory = directory;
        this.settings = settings;
        segment = new Segment(previous, previousTimestamp);
        encodedPosition = previous;
    }

    public void appendEvent(HistoryEvent event) throws IOException {
        block.add(event);
        lastTimestamp = event.getTimestamp();
        if (block.getSizeBytes() >= settings.blockBytes()) {
            encodeBlock();
            if (contents.size() >= settings.segmentBytes()) {
                writeFile();
            }
        }
    }

    /** Makes every event durable, and returns the names of the files in log order. */
    public List<String> finishFiles() throws IOException {
        if (block.getEventCount() > 0) {
            encodeBlock();
        }
        if (contents.size() > 0) {
            writeFile();
        }
        return List.copyOf(fileNames);
    }

    private void encodeBlock() {
        DirectBuffer bytes = BlockCodec.encodeBlock(encodedPosition, block, settings);
        contents.write(bytes.byteArray(), 0, bytes.capacity());
        encodedPosition = block.getLastPosition();
        block.clear();
    }

    private void writeFile() throws IOException {
        String fileName = ArchivedSegment.formatFileName(segment, encodedPosition.index());
        try (StorageFile file = fileSystem.open(directory + "/" + fileName, OpenMode.PACED)) {
            file.truncate(0);
            file.write(0, contents.toByteArray(), 0, contents.size());
            file.sync();
        }
        fileNames.add(fileName);
        contents.reset();
        segment = new Segment(encodedPosition, lastTimestamp);
    }
}
