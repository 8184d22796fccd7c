package dev.mulberry.fix.store;

import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.UnreplicatedFileSystem;
import dev.mulberry.storage.file.LocalFileSystem;
import dev.mulberry.storage.wal.WalAppender;
import dev.mulberry.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * The transactions that the database may not hold yet, in a {@link WriteAheadLog}. One thread appends and syncs.
 *
 * <p>A record is a transaction's number and one write: the statement's index and the parameters, each after a type
 * byte. A record with only the number ends the transaction, and one that lacks it is discarded.
 *
 * <p>The log always keeps a record of the database's last transaction. SQLite silently drops its own log from a damaged
 * frame on, so only that overlap shows that no transaction is missing between the two.
 */
final class RedoLog implements AutoCloseable {
    private static final long SIZE_BYTES = 64L << 20;
    private static final int GROUP = 0;
    private static final long FIRST_NUMBER = 1;
    private static final byte NUMBER = 0;
    private static final byte TEXT = 1;
    private static final List<Statement> STATEMENTS = List.of(Statement.values());

    private final ExpandableArrayBuffer record = new ExpandableArrayBuffer();
    private final WriteAheadLog log;
    private final WalAppender appender;
    private long lastReplayedNumber;

    /** The transactions of the first and the last record in the log, or 0 if it is empty. */
    private long firstLoggedNumber;

    private long lastLoggedNumber;
    private long lastEndedNumber;
    private boolean hasRepeatedEnd;

    /** Passes the writes of each complete transaction above {@code appliedNumber} to {@code handler}, in order. */
    RedoLog(Path directory, long appliedNumber, Consumer<Write> handler) throws IOException {
        lastReplayedNumber = appliedNumber;
        List<Write> writes = new ArrayList<>();
        FileSystem fileSystem = new UnreplicatedFileSystem(new LocalFileSystem(directory));
        log = WriteAheadLog.open(fileSystem, SIZE_BYTES, (_, buffer, offset, length) -> {
            long number = buffer.getLong(offset);
            firstLoggedNumber = firstLoggedNumber == 0 ? number : firstLoggedNumber;
            lastLoggedNumber = number;
            if (length == Long.BYTES) {
                hasRepeatedEnd |= number == lastEndedNumber;
                lastEndedNumber = number;
            }
            if (number <= appliedNumber) {
                return;
            }
            if (number != lastReplayedNumber) {
                lastReplayedNumber = number;
                writes.clear();
            }
            if (length == Long.BYTES) {
                writes.forEach(handler);
                writes.clear();
            } else {
                writes.add(decodeWrite(buffer, offset + Long.BYTES, offset + length));
            }
        });
        if (log.wasDamaged() || appliedNumber > lastLoggedNumber) {
            log.close();
            throw new CorruptDataException("the redo log in " + directory + " has lost synced records");
        }
        appender = log.createAppender(() -> {});
    }

    /** Returns the highest transaction number of earlier runs, complete or not. New ones must be above it. */
    long getLastReplayedNumber() {
        return lastReplayedNumber;
    }

    /** Returns whether the log has released a transaction above {@code appliedNumber}, or may have. */
    boolean startsAfter(long appliedNumber) {
        return firstLoggedNumber > Math.max(appliedNumber, FIRST_NUMBER);
    }

    /**
     * Returns false for a log of 0.5.0 or earlier, which need not overlap the database. Only a later {@link #sync}
     * repeats an end record.
     */
    boolean keepsOverlap() {
        return hasRepeatedEnd;
    }

    /** Returns the position to {@link #release} once the database holds the transaction. */
    long appendTransaction(long number, List<Write> writes) {
        lastLoggedNumber = number;
        record.putLong(0, number);
        for (Write write : writes) {
            appender.append(GROUP, record, 0, encodeWrite(write));
        }
        return appender.append(GROUP, record, 0, Long.BYTES);
    }

    /**
     * Damage to the log's last batch looks like a torn write, so a second batch that only repeats the last number
     * follows.
     */
    void sync() throws IOException {
        if (syncBatches()) {
            appendTransaction(lastLoggedNumber, List.of());
            syncBatches();
        }
    }

    long getAppendedPosition() {
        return appender.getAppendedPosition();
    }

    /** Releases the records before the one that ends at {@code position}. Thread-safe. */
    void release(long position) {
        log.release(GROUP, position - 1);
    }

    @Override
    public void close() throws IOException {
        log.close();
    }

    /** Returns whether there was a record to write. */
    private boolean syncBatches() throws IOException {
        boolean written = false;
        appender.flush();
        while (log.writeBatch()) {
            log.syncBatch();
            written = true;
        }
        return written;
    }

    private int encodeWrite(Write write) {
        int offset = Long.BYTES;
        record.putByte(offset++, (byte) STATEMENTS.indexOf(write.statement()));
        for (Object parameter : write.parameters()) {
            if (parameter instanceof Long number) {
                record.putByte(offset++, NUMBER);
                record.putLong(offset, number);
                offset += Long.BYTES;
            } else {
                record.putByte(offset++, TEXT);
                offset += record.putStringUtf8(offset, (String) parameter);
            }
        }
        return offset;
    }

    private static Write decodeWrite(DirectBuffer buffer, int startOffset, int endOffset) {
        List<Object> parameters = new ArrayList<>();
        for (int offset = startOffset + 1; offset < endOffset; ) {
            if (buffer.getByte(offset++) == NUMBER) {
                parameters.add(buffer.getLong(offset));
                offset += Long.BYTES;
            } else {
                parameters.add(buffer.getStringUtf8(offset));
                offset += Integer.BYTES + buffer.getInt(offset);
            }
        }
        return new Write(new Object(), STATEMENTS.get(buffer.getByte(startOffset)), parameters);
    }
}
