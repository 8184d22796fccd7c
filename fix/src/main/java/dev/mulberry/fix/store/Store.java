package dev.mulberry.fix.store;

import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.file.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.agrona.CloseHelper;

/**
 * The gateway's data directory, as the event loop sees it. A transaction is always open. The database lags behind the
 * {@link StoreWriter}, so a reader must look in its {@link RecentRows} first.
 */
public final class Store implements AutoCloseable {
    /** In bytes of redo log. The same rows take about four times as much heap. */
    private static final long LAGGING_BYTES =
            Math.min(24L << 20, Runtime.getRuntime().maxMemory() / 64);

    private static final int INTERACTIVE_LAG_FACTOR = 4;

    private static final int MAX_EVICTIONS_PER_COMMIT = 64;

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final Queue<RecentRows<?, ?>> tablesWithRows = new ArrayDeque<>();
    private final StoreWriter writer;
    private final Database reader;
    private Map<Object, Write> writesByRow = new LinkedHashMap<>();
    private long transactionNumber;
    private long appliedNumber;

    /** How many of {@link #tablesWithRows} have not been visited since the database last committed. */
    private int dueEvictionCount;

    public Store(Path directory) throws IOException {
        try {
            lockDirectory(DurableFiles.createPrivateDirectory(directory));
            Path file = directory.resolve("sessions.db");
            writer = addResource(new StoreWriter(directory, addResource(Database.openForWriting(file))));
            reader = addResource(Database.openForReading(file));
        } catch (IOException | RuntimeException e) {
            CloseHelper.quietCloseAll(resources);
            if (e.getCause() instanceof CorruptDataException damage) {
                throw damage;
            }
            throw e;
        }
        transactionNumber = writer.getAppliedNumber() + 1;
    }

    public Database getReader() {
        return reader;
    }

    public CompletableFuture<Throwable> getFailure() {
        return writer.getFailure();
    }

    /**
     * Returns whether work that writes must wait for the database. This bounds the rows in memory without blocking the
     * loop. Work that is {@code backlogged} stops first, which leaves room for the other sessions.
     */
    public boolean mustWait(boolean backlogged) {
        return writer.getUnappliedBytes() > (backlogged ? 1 : INTERACTIVE_LAG_FACTOR) * LAGGING_BYTES;
    }

    /** Fails the store if its disk hangs. Call once a second, on any thread. */
    public void checkDiskTimeout() {
        writer.checkDiskTimeout();
    }

    /** Returns the number of the open transaction. */
    public long getTransactionNumber() {
        return transactionNumber;
    }

    public void addWrite(RowKey rowKey, Statement statement, Object... parameters) {
        writesByRow.put(rowKey, new Write(rowKey, statement, Arrays.asList(parameters)));
    }

    /** Frees the space of {@code session}'s rows below {@code limit} in the background. */
    public void addCleanup(Statement statement, String session, long limit) {
        addWrite(new RowKey(statement, session, ""), statement, session, limit);
    }

    /** Returns the number of a transaction that the database holds. It lags by at most one commit. */
    long getAppliedNumber() {
        return appliedNumber;
    }

    /** Has the rows of {@code table} evicted even if its session writes nothing more. */
    void scheduleEviction(RecentRows<?, ?> table) {
        tablesWithRows.add(table);
    }

    /** Ends the open transaction without waiting. {@code durableAction} runs on another thread once it is synced. */
    public void commitTransaction(Runnable durableAction) {
        reader.requireNoFailure();
        writer.submitTransaction(
                new StoreWriter.Transaction(transactionNumber++, new ArrayList<>(writesByRow.values()), durableAction));
        writesByRow = new LinkedHashMap<>();
        evictAppliedRows();
    }

    /** Discards the open transaction. */
    @Override
    public void close() {
        CloseHelper.closeAll(resources);
    }

    private void evictAppliedRows() {
        if (appliedNumber != writer.getAppliedNumber()) {
            appliedNumber = writer.getAppliedNumber();
            dueEvictionCount = tablesWithRows.size();
        }
        for (int count = 0; count < MAX_EVICTIONS_PER_COMMIT && dueEvictionCount > 0; count++) {
            dueEvictionCount--;
            RecentRows<?, ?> table = tablesWithRows.remove();
            table.evictAppliedRows();
            if (!table.isEmpty()) {
                tablesWithRows.add(table);
            }
        }
    }

    private void lockDirectory(Path directory) throws IOException {
        FileChannel channel = addResource(
                FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE));
        String problem = directory + " is in use by another gateway";
        try {
            if (channel.tryLock() == null) {
                throw new IOException(problem);
            }
        } catch (OverlappingFileLockException e) {
            throw new IOException(problem, e);
        }
    }

    private <T extends AutoCloseable> T addResource(T resource) {
        resources.addFirst(resource);
        return resource;
    }
}
