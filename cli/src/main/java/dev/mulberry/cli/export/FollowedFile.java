package dev.mulberry.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.client.history.EventToken;
import dev.mulberry.client.history.HistoryBatch;
import dev.mulberry.client.model.EventId;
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
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The output of {@code history export --follow} or {@code trades export --follow}, which holds each row once however
 * the command is stopped.
 *
 * <p>A checkpoint beside it holds a token and the length of the synced rows that the token covers. A restart also keeps
 * the complete rows after that length, so a program that reads the growing file never sees a row twice.
 */
public final class FollowedFile implements AutoCloseable {
    private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(1);
    private static final int CHECKSUM_BYTES = 64 * 1024;
    private static final Pattern ROW_START = Pattern.compile(
            "((?<historyPrefix>\\d+,|\\{\"shard\":\\d+,\"event_id\":\")|\\{\"fill_id\":\")?(?<id>[abc]\\d+-\\d+-\\d+)");

    /** The last column of a trade's row. If it has a value, that event and not the fill caused the row. */
    private static final Pattern BUST_ID = Pattern.compile("[,\"](?<id>[abc]\\d+-\\d+-\\d+)(\r|\"})\n$");

    private final SortedMap<Integer, ShardDigest> digestsByShard = new TreeMap<>();
    private final FileChannel channel;
    private final Path file;
    private final @Nullable Object fileKey;
    private final Path checkpointFile;
    private final String selection;
    private List<String> historyColumns = CsvRowWriter.HISTORY_COLUMNS;
    private EventToken token;
    private EventToken checkpointToken;
    private long checkpointNanos;
    private boolean hasUnsavedDigest;

    private FollowedFile(FileChannel channel, Path file, String selection, EventToken start) throws IOException {
        this.channel = channel;
        this.file = file;
        fileKey = Files.readAttributes(file, BasicFileAttributes.class).fileKey();
        this.selection = selection;
        checkpointFile = getCheckpointFile(file);
        token = start;
        checkpointToken = start;
    }

    /**
     * Continues {@code file}, or creates it to follow {@code start}.
     *
     * @param selection one word that identifies the account and the filter, which a continuation must not change
     */
    public static FollowedFile open(Path file, String selection, EventToken start) throws IOException {
        return open(file, selection, start, ExportFormat.ofFile(file).formatHistoryHeader());
    }

    /** Like the other overload, for rows that start with a fill id below {@code header}. */
    public static FollowedFile open(Path file, String selection, EventToken start, String header) throws IOException {
        if (isOrdinaryExport(file)) {
            throw new IllegalArgumentException(
                    file + " is an export that was written without --follow; name a new file");
        }
        DurableFiles.createDirectories(
                Objects.requireNonNull(file.toAbsolutePath().getParent()));
        FileChannel channel =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        try {
            lockFile(channel, file, /* shared= */ false);
            FollowedFile followed = new FollowedFile(channel, file, selection, start);
            followed.recoverRows(header);
            return followed;
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    /** Opens {@code file} only to find where it ends. Neither it nor its checkpoint changes. */
    public static FollowedFile openForReading(Path file, String selection, EventToken start) throws IOException {
        FileChannel channel = FileChannel.open(file);
        try {
            lockFile(channel, file, /* shared= */ true);
            FollowedFile followed = new FollowedFile(channel, file, selection, start);
            followed.readCompleteRows(followed.readCheckpoint());
            // The next file will start after these rows, so a power loss must not remove them.
            channel.force(/* metaData= */ true);
            return followed;
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    /** Ignores a checkpoint that was left behind when an ordinary export took the name of a followed file. */
    public static boolean hasCheckpoint(Path file) throws IOException {
        return Files.exists(getCheckpointFile(file)) && !isOrdinaryExport(file);
    }

    /** A follower that is started again could take an export of trades for its own rows. */
    static void requireNoCheckpoint(Path file) {
        if (Files.exists(getCheckpointFile(file))) {
            throw new IllegalArgumentException(getCheckpointFile(file)
                    + " belongs to an export with --follow; move it with the file of that export, or name a new file");
        }
    }

    /** Returns digests of the history that the rows came from. */
    public List<ShardDigest> getDigests() {
        return List.copyOf(digestsByShard.values());
    }

    /** Returns the shards whose current digest the caller must put before it advances to {@code nextToken}. */
    public List<Integer> listShardsDueForDigest(EventToken nextToken) {
        boolean checkpointDue = System.nanoTime() - checkpointNanos >= CHECKPOINT_INTERVAL.toNanos();
        List<Integer> changedShards = IntStream.range(0, token.cursors().size())
                .filter(shard -> !nextToken
                        .cursors()
                        .get(shard)
                        .equals(checkpointToken.cursors().get(shard)))
                .boxed()
                .toList();
        return checkpointDue || !digestsByShard.keySet().containsAll(changedShards) ? changedShards : List.of();
    }

    public void putDigest(ShardDigest digest) {
        if (digest.throughTimestamp() != 0) {
            digestsByShard.put(digest.shard(), digest);
            hasUnsavedDigest = true;
        }
    }

    public EventToken getToken() {
        return token;
    }

    public void appendBatch(HistoryBatch batch, RowFormatter formatter) throws IOException {
        appendText(
                formatter.formatEvents(batch.events(), ExportFormat.ofFile(file).createWriter(historyColumns)));
        advanceToken(batch.token());
    }

    /** Records that {@code nextToken} covers all rows that have been appended. */
    public void advanceToken(EventToken nextToken) throws IOException {
        token = nextToken;
        if (hasUnsavedDigest) {
            writeCheckpoint();
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private static void lockFile(FileChannel channel, Path file, boolean shared) throws IOException {
        if (channel.tryLock(0, Long.MAX_VALUE, shared) == null) {
            throw new IllegalStateException("another process is writing " + file);
        }
    }

    private static boolean isOrdinaryExport(Path file) throws IOException {
        try {
            return !ShardRange.readRanges(file).isEmpty();
        } catch (IllegalArgumentException e) {
            return false;
        }
    }

    private void recoverRows(String header) throws IOException {
        if (Files.exists(checkpointFile)) {
            long length = readCompleteRows(readCheckpoint());
            channel.truncate(length).position(length);
        } else if (channel.size() > 0) {
            throw new IllegalArgumentException(
                    file + " already exists, and " + checkpointFile + " does not; name a new file");
        }
        if (channel.size() == 0) {
            writeCheckpoint();
            appendText(header);
        }
        boolean isHistory = header.equals(ExportFormat.CSV.formatHistoryHeader());
        if (isHistory && hasHeader(ExportFormat.CSV.formatHeader(CsvRowWriter.EARLIER_HISTORY_COLUMNS))) {
            historyColumns = CsvRowWriter.EARLIER_HISTORY_COLUMNS;
        } else if (!hasHeader(header)) {
            throw new IllegalArgumentException(file + " has other columns than this release writes; "
                    + (isHistory ? "continue in a new file with --token " + token : "name a new file"));
        }
        writeCheckpoint();
    }

    private boolean hasHeader(String header) throws IOException {
        return readBytes(0, header.length()).equals(UTF_8.encode(header));
    }

    private ByteBuffer readBytes(long position, int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        channel.read(bytes, position);
        return bytes.flip();
    }

    private int computeChecksum(long length) throws IOException {
        int checkedLength = (int) Math.min(length, CHECKSUM_BYTES);
        CRC32C checksum = new CRC32C();
        checksum.update(readBytes(length - checkedLength, checkedLength));
        return (int) checksum.getValue();
    }

    private boolean isRowBoundary(long position) throws IOException {
        return position == 0 || readBytes(position - 1, 1).equals(UTF_8.encode("\n"));
    }

    private IllegalArgumentException describeOtherFile() {
        return new IllegalArgumentException(
                file + " is not the file that " + checkpointFile + " was written for; restore it, or name a new file");
    }

    /** Adopts the checkpoint's token, and returns its length. */
    private long readCheckpoint() throws IOException {
        Checkpoint checkpoint = Checkpoint.readFile(checkpointFile);
        if (!checkpoint.selection().equals(selection)) {
            throw new IllegalArgumentException(
                    file + " was started with another --account, or with options that select other rows");
        }
        token = checkpoint.token();
        checkpoint.digests().forEach(this::putDigest);
        long length = checkpoint.length();
        if (channel.size() < length) {
            throw new IllegalArgumentException(file + " has " + channel.size() + " bytes, but " + checkpointFile
                    + " covers " + length + "; restore it, or name a new file");
        }
        int checksum = computeChecksum(length);
        if (!isRowBoundary(length) || checkpoint.checksum().orElse(checksum) != checksum) {
            throw describeOtherFile();
        }
        return length;
    }

    /**
     * Advances the token over the rows after {@code syncedLength}, and returns where they end. A crash can leave a
     * partial row or only the header, and a power loss zeros. Any other line is not this program's to remove.
     */
    private long readCompleteRows(long syncedLength) throws IOException {
        InputStream input = new BufferedInputStream(Channels.newInputStream(channel.position(syncedLength)));
        long length = syncedLength;
        StringBuilder row = new StringBuilder();
        for (int value = input.read(); value > 0; value = input.read()) {
            row.append((char) value);
            if (value == '\n') {
                Matcher id = ROW_START.matcher(row);
                if (!id.lookingAt()) {
                    boolean isOnlyHeader =
                            ExportFormat.ofFile(file) == ExportFormat.CSV && row.length() == channel.size();
                    if (!isOnlyHeader) {
                        throw describeOtherFile();
                    }
                    break;
                }
                Matcher bustId = BUST_ID.matcher(row);
                boolean isBustRow = id.group("historyPrefix") == null && bustId.find();
                token = token.withEvent(EventId.parse((isBustRow ? bustId : id).group("id")));
                length += row.length();
                row.setLength(0);
            }
        }
        return length;
    }

    public void appendText(String text) throws IOException {
        long position = channel.position();
        requireUnchangedFile(position);
        Channels.newOutputStream(channel).write(text.getBytes(UTF_8));
        requireUnchangedFile(position);
    }

    /** A truncation just before the write at {@code rowPosition} shows only as zeros ahead of it. */
    private void requireUnchangedFile(long rowPosition) throws IOException {
        boolean hasSameName = Files.exists(file)
                && Objects.equals(
                        fileKey,
                        Files.readAttributes(file, BasicFileAttributes.class).fileKey());
        if (!hasSameName || channel.size() != channel.position() || !isRowBoundary(rowPosition)) {
            throw new IllegalStateException("another program has moved, replaced or changed " + file
                    + "; the same command continues it if it still has its rows");
        }
    }

    public void writeCheckpoint() throws IOException {
        channel.force(/* metaData= */ true);
        long length = channel.position();
        int checksum = computeChecksum(length);
        requireUnchangedFile(length);
        new Checkpoint(length, OptionalInt.of(checksum), selection, token, getDigests()).writeFile(checkpointFile);
        checkpointToken = token;
        hasUnsavedDigest = false;
        checkpointNanos = System.nanoTime();
    }

    private static Path getCheckpointFile(Path file) {
        return file.resolveSibling(file.getFileName() + ".token");
    }
}
