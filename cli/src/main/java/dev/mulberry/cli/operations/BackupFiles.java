package dev.mulberry.cli.operations;

import dev.mulberry.node.backup.BackupDirectory;
import dev.mulberry.node.backup.Manifest;
import dev.mulberry.node.backup.ShardExecutor;
import dev.mulberry.storage.file.LocalFileSystem;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** What the commands that use a backup share. */
final class BackupFiles {
    static final String LOCK_FILE_NAME = "mulberry-backup.lock";

    private BackupFiles() {}

    static BackupDirectory openBackup(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            throw new IllegalArgumentException(directory + " is not a directory");
        }
        return new BackupDirectory(new LocalFileSystem(directory));
    }

    /**
     * Keeps other writers out until the result is closed. Readers need no lock, because a complete increment never
     * changes.
     */
    static Closeable lockBackup(Path directory) throws IOException {
        FileChannel channel = FileChannel.open(
                directory.resolve(LOCK_FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new IllegalStateException("another backup or restore is writing to " + directory);
        }
        return channel;
    }

    static String formatLastEventTime(Manifest manifest) {
        return Instant.EPOCH
                .plusNanos(manifest.findLastTimestamp())
                .truncatedTo(ChronoUnit.MILLIS)
                .toString();
    }

    /** Each thread holds one shard's engine, so memory limits their number too. */
    static ShardExecutor createReplayExecutor() {
        return createExecutor(Math.min(8, Runtime.getRuntime().availableProcessors()));
    }

    static ShardExecutor createExecutor(int threadCount) {
        return new ShardExecutor() {
            @Override
            public <T> List<T> runTasks(int shardCount, Task<T> task) throws IOException {
                try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
                    List<Future<T>> futures = IntStream.range(0, shardCount)
                            .mapToObj(shard -> threads.submit(() -> task.run(shard)))
                            .toList();
                    try {
                        List<T> results = new ArrayList<>();
                        for (Future<T> future : futures) {
                            results.add(future.get());
                        }
                        return results;
                    } catch (ExecutionException e) {
                        if (e.getCause() instanceof IOException failure) {
                            throw failure;
                        }
                        throw new CompletionException(e.getCause());
                    } catch (InterruptedException e) {
                        Thread.currentThread().interrupt();
                        throw new IOException("the command was interrupted", e);
                    } finally {
                        futures.forEach(future -> future.cancel(/* mayInterruptIfRunning= */ false));
                    }
                }
            }
        };
    }
}
