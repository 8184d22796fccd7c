package dev.mulberry.fix;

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
final class Store implements AutoCloseable {
    private record Eviction(long transactionNumber, Runnable action) {}

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final Queue<Eviction> evictions = new ArrayDeque<>();
    private final StoreWriter writer;
    private final Database reader;
    private Map<Object, Write> writesByRow = new LinkedHashMap<>();
    private long transactionNumber;

    Store(Path directory) throws IOException {
        try {
            lockDirectory(DurableFiles.createPrivateDirectory(directory));
            Path file = directory.resolve("sessions.db");
            writer = addResource(new StoreWriter(directory, addResource(Database.openForWriting(file))));
            reader = addResource(Database.openForReading(file));
        } catch (IOException | RuntimeException e) {
            CloseHelper.quietCloseAll(resources);
            throw e;
        }
        transactionNumber = writer.getAppliedNumber() + 1;
    }

    Database getReader() {
        return reader;
    }

    CompletableFuture<Throwable> getFailure() {
        return writer.getFailure();
    }

    /** Returns whether bulk work should wait, so that the event loop never blocks on the database. */
    boolean isDatabaseLagging() {
        return writer.isDatabaseLagging();
    }

    /** Returns the number of the open transaction. */
    long getTransactionNumber() {
        return transactionNumber;
    }

    void addWrite(Object rowKey, Write.Statement statement, Object... parameters) {
        writesByRow.put(rowKey, new Write(rowKey, statement, Arrays.asList(parameters)));
    }

    /** Runs {@code action} some time after the database holds the open transaction. */
    void scheduleEviction(Runnable action) {
        // Two for each new one, because all that one database commit releases would block the loop for milliseconds.
        for (int count = 0;
                count < 2
                        && !evictions.isEmpty()
                        && evictions.element().transactionNumber() <= writer.getAppliedNumber();
                count++) {
            evictions.remove().action().run();
        }
        evictions.add(new Eviction(transactionNumber, action));
    }

    /** Ends the open transaction without waiting. {@code durableAction} runs on another thread once it is synced. */
    void commitTransaction(Runnable durableAction) {
        reader.requireNoFailure();
        writer.submitTransaction(
                new StoreWriter.Transaction(transactionNumber++, new ArrayList<>(writesByRow.values()), durableAction));
        writesByRow = new LinkedHashMap<>();
    }

    /** Discards the open transaction. */
    @Override
    public void close() {
        CloseHelper.closeAll(resources);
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
