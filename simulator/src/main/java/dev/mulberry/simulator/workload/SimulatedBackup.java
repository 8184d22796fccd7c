package dev.mulberry.simulator.workload;

import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.HistoryDigest;
import dev.mulberry.client.session.LogQuery;
import dev.mulberry.client.session.Queries;
import dev.mulberry.client.session.Query;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.node.backup.BackupDirectory;
import dev.mulberry.node.backup.BackupWriter;
import dev.mulberry.node.backup.Manifest;
import dev.mulberry.node.backup.ShardExecutor;
import dev.mulberry.node.control.ChangeHistory;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.protocol.RawLogPage;
import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.SessionDriver;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A backup directory, and the command {@code backup --partial} that adds to it while simulated time passes. */
public final class SimulatedBackup {
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);

    private final MemoryFileSystem disk = new MemoryFileSystem();

    public MemoryFileSystem getDisk() {
        return disk;
    }

    public BackupDirectory openDirectory() {
        try {
            return new BackupDirectory(disk);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Throws {@link CompletionException} if the site refuses a query or does not answer. */
    public Manifest takeBackup(Cluster cluster, int site) {
        return takeBackup(cluster, site, /* throughTimestamp= */ 0);
    }

    /** Runs {@code backup --unstable}. */
    public Manifest takeUnstableBackup(Cluster cluster, int site) {
        return writeIncrement(cluster, site, /* throughTimestamp= */ 0, HistoryDigest::liveCursor);
    }

    /** Ends each shard at {@code throughTimestamp}, or at its frontier if that is 0. */
    public Manifest takeBackup(Cluster cluster, int site, long throughTimestamp) {
        return writeIncrement(cluster, site, throughTimestamp, HistoryDigest::cursor);
    }

    private Manifest writeIncrement(
            Cluster cluster, int site, long throughTimestamp, Function<HistoryDigest, Cursor> endSelector) {
        SessionDriver driver =
                new SessionDriver(cluster, site, ReferenceData.INITIAL_OPERATOR_NAME, SessionListener.NONE);
        BackupWriter.Source source = new BackupWriter.Source() {
            @Override
            public RawLogPage readLog(int shard, int origin, long fromIndex, long toIndex) {
                return runQuery(cluster, driver, new LogQuery(shard, origin, fromIndex, toIndex));
            }

            @Override
            public String exportChanges(String firstIndex) {
                return runQuery(
                        cluster,
                        driver,
                        Queries.runOperatorCommand(ChangeHistory.EXPORT_COMMAND, List.of(List.of(firstIndex))));
            }
        };
        try {
            source.requireSupport();
            List<BackupWriter.Cut> cuts = IntStream.range(
                            0, cluster.getSettings().shardCount())
                    .mapToObj(shard -> runQuery(cluster, driver, Queries.readDigest(shard, throughTimestamp)))
                    .map(end -> BackupWriter.Cut.ofPositions(
                            end.throughTimestamp(), end.digest(), endSelector.apply(end)::getPosition))
                    .toList();
            return new BackupWriter(
                            openDirectory(), source, cluster.getSettings().getSiteCount())
                    .writeIncrement(cuts, ShardExecutor.SEQUENTIAL);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            driver.close();
        }
    }

    private static <T> T runQuery(Cluster cluster, SessionDriver driver, Query<T> query) {
        CompletableFuture<T> result = driver.sendQuery(query);
        if (!cluster.getScheduler().runUntil(result::isDone, QUERY_TIMEOUT)) {
            throw new CompletionException(new TimeoutException("no answer within " + QUERY_TIMEOUT));
        }
        return result.join();
    }
}
