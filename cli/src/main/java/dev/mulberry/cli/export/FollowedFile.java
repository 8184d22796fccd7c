package dev.mulberry.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.client.history.EventToken;
import dev.mulberry.client.history.HistoryBatch;
import dev.mulberry.client.model.EventId;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.storage.file.DurableFiles;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The output of {@code history export --follow}, which holds each event once however the command is stopped.
 *
 * <p>A checkpoint beside it holds a token and the length of the synced rows that the token covers. A restart also keeps
 * the complete rows after that length, so a program that reads the growing file never sees a row twice.
 */
public final class FollowedFile implements AutoCloseable {
    private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(1);
    private static final Pattern CHECKPOINT =
            Pattern.compile("1 (?<length>\\d{1,18}) (?<selection>\\S+) (?<token>[\\w-]+)\\s*");
    private static final Pattern ROW_START = Pattern.compile(
            "(\\d+,|\\{\"shard\":\\d+,\"event_id\":\")(?<site>[abc])(?<incarnation>\\d+)-(?<shard>\\d+)-(?<index>\\d+)");

    private final FileChannel channel;
    private final Path file;
    private final Path checkpointFile;
    private final String selection;
    private EventToken token;
    private long checkpointNanos;

    private FollowedFile(FileChannel channel, Path file, String selection, EventToken start) {
        this.channel = channel;
        this.file = file;
        this.selection = selection;
        checkpointFile = getCheckpointFile(file);
        token = start;
    }

    /**
     * Continues {@code file}, or creates it to follow {@code start}.
     *
     * @param selection one word that identifies the account and the filter, which a continuation must not change
     */
    public static FollowedFile open(Path file, String selection, EventToken start) throws IOException {
        String header = ExportFormat.ofFile(file).formatHeader();
        DurableFiles.createDirectories(
                Objects.requireNonNull(file.toAbsolutePath().getParent()));
        FileChannel channel =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        try {
            if (channel.tryLock() == null) {
                throw new IllegalStateException("another process is writing " + file);
            }
            FollowedFile followed = new FollowedFile(channel, file, selection, start);
            followed.recoverRows(header);
            return followed;
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    public static boolean hasCheckpoint(Path file) {
        return Files.exists(getCheckpointFile(file));
    }

    public EventToken getToken() {
        return token;
    }

    public void appendBatch(HistoryBatch batch, RowFormatter formatter) throws IOException {
        writeText(
                formatter.formatEvents(batch.events(), ExportFormat.ofFile(file).createWriter()));
        token = batch.token();
        if (System.nanoTime() - checkpointNanos >= CHECKPOINT_INTERVAL.toNanos()) {
            writeCheckpoint();
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void recoverRows(String header) throws IOException {
        if (Files.exists(checkpointFile)) {
            keepCompleteRows(readCheckpoint());
        } else if (channel.size() > 0) {
            throw new IllegalArgumentException(
                    file + " already exists, and " + checkpointFile + " does not; name a new file");
        }
        if (channel.size() == 0) {
            writeCheckpoint();
            writeText(header);
        }
        ByteBuffer actualHeader = ByteBuffer.allocate(header.length());
        channel.read(actualHeader, 0);
        if (!actualHeader.flip().equals(UTF_8.encode(header))) {
            throw new IllegalArgumentException(
                    file + " has other columns than this release writes; continue in a new file with --token " + token);
        }
        writeCheckpoint();
    }

    /** Adopts the checkpoint's token, and returns its length. */
    private long readCheckpoint() throws IOException {
        Matcher checkpoint = CHECKPOINT.matcher(Files.readString(checkpointFile));
        if (!checkpoint.matches()) {
            throw new IllegalArgumentException(checkpointFile + " is damaged, or is not a checkpoint of format 1");
        }
        if (!checkpoint.group("selection").equals(selection)) {
            throw new IllegalArgumentException(file + " was started with another --account or --internal-events");
        }
        token = EventToken.parse(checkpoint.group("token"));
        long length = Long.parseLong(checkpoint.group("length"));
        if (channel.size() < length) {
            throw new IllegalArgumentException(file + " has " + channel.size() + " bytes, but " + checkpointFile
                    + " covers " + length + "; restore it, or name a new file");
        }
        return length;
    }

    /** Advances the token over the rows after {@code syncedLength}. A crash can leave a partial row, and a power loss zeros. */
    private void keepCompleteRows(long syncedLength) throws IOException {
        InputStream input = new BufferedInputStream(Channels.newInputStream(channel.position(syncedLength)));
        long length = syncedLength;
        StringBuilder row = new StringBuilder();
        for (int value = input.read(); value > 0; value = input.read()) {
            row.append((char) value);
            if (value == '\n') {
                Matcher id = ROW_START.matcher(row);
                if (!id.lookingAt()) {
                    break;
                }
                long position =
                        LogPosition.pack(Integer.parseInt(id.group("incarnation")), Long.parseLong(id.group("index")));
                token = token.withEvent(new EventId(
                        Integer.parseInt(id.group("shard")), NodeId.parseSiteName(id.group("site")), position));
                length += row.length();
                row.setLength(0);
            }
        }
        channel.truncate(length).position(length);
    }

    private void writeText(String text) throws IOException {
        Channels.newOutputStream(channel).write(text.getBytes(UTF_8));
    }

    private void writeCheckpoint() throws IOException {
        channel.force(/* metaData= */ true);
        DurableFiles.replaceFile(checkpointFile, "1 " + channel.position() + " " + selection + " " + token + "\n");
        checkpointNanos = System.nanoTime();
    }

    private static Path getCheckpointFile(Path file) {
        return file.resolveSibling(file.getFileName() + ".token");
    }
}
