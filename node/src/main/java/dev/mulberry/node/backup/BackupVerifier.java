package dev.mulberry.node.backup;

import dev.mulberry.engine.HistoryReplayer;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.node.backup.Manifest.ShardPart;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.history.ArchiveSegmentReader;
import dev.mulberry.storage.history.IndexAndHash;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Checks every file of a backup, replays it through the engine, and compares the result with the site's digests. */
public final class BackupVerifier {
    /** What a restore would keep, and the postings that it would end. */
    public record Summary(long eventCount, long fillCount, long postingCount, int instrumentCount, int accountCount) {}

    private record ShardTotals(long fillCount, long postingCount) {}

    /** Follows a shard's replay, and passes each event on. */
    private static final class Observer implements EngineListener {
        private final long throughTimestamp;
        private final EngineListener delegate;
        private final long[] indexes;
        private final long[] hashes;

        Observer(ShardPart part, EngineListener delegate) {
            throughTimestamp = part.throughTimestamp();
            this.delegate = delegate;
            indexes = new long[part.logs().size()];
            hashes = new long[part.logs().size()];
        }

        @Override
        public void onEvent(int origin, long index, long runningHash, Event event) {
            if (event.getTimestamp() <= throughTimestamp) {
                indexes[origin] = index;
                hashes[origin] = runningHash;
            }
            delegate.onEvent(origin, index, runningHash, event);
        }

        long computeDigest() {
            return ShardPart.computeDigest(IntStream.range(0, indexes.length)
                    .mapToObj(origin -> new IndexAndHash(indexes[origin], hashes[origin]))
                    .toList());
        }
    }

    private BackupVerifier() {}

    /** Throws {@link CorruptDataException} at the first fault. */
    public static Summary verifyBackup(BackupDirectory directory, ShardExecutor executor) throws IOException {
        directory.requireComplete();
        Manifest manifest = directory.getLastManifest();
        ReferenceData data = directory.verifyChanges().computeData(manifest.siteCount());
        List<ShardTotals> totals = executor.runTasks(manifest.shards().size(), shard -> {
            long[] fillCount = {0};
            EngineListener counter = new EngineListener() {
                @Override
                public void onEvent(int origin, long index, long runningHash, Event event) {
                    fillCount[0] += event.getType() == EventType.FILL ? 1 : 0;
                }
            };
            try (HistoryReplayer replayer = replayShard(directory, shard, counter)) {
                return new ShardTotals(
                        fillCount[0], replayer.getEngine().getQueries().getPostingCount());
            }
        });
        return new Summary(
                manifest.countEvents(),
                totals.stream().mapToLong(ShardTotals::fillCount).sum(),
                totals.stream().mapToLong(ShardTotals::postingCount).sum(),
                data.getInstruments().size(),
                data.getAccounts().size());
    }

    /** Replays a shard into an engine that belongs to no site. */
    static HistoryReplayer replayShard(BackupDirectory directory, int shard, EngineListener listener)
            throws IOException {
        EngineSettings settings =
                EngineSettings.createDefault(0, directory.getLastManifest().siteCount());
        return replayShard(directory, shard, settings, HistoryReplayer.MAX_INCARNATION, listener);
    }

    /** Returns the verified state after the shard's last event. The caller closes it. */
    static HistoryReplayer replayShard(
            BackupDirectory directory, int shard, EngineSettings settings, int incarnation, EngineListener listener)
            throws IOException {
        ShardPart part = directory.getLastManifest().shards().get(shard);
        Observer observer = new Observer(part, listener);
        HistoryReplayer replayer = new HistoryReplayer(settings, incarnation, observer);
        List<ArchiveSegmentReader> readers = IntStream.range(0, settings.siteCount())
                .mapToObj(origin -> directory.openLog(shard, origin))
                .toList();
        try {
            List<HistoryReplayer.EventSource> sources = new ArrayList<>();
            readers.forEach(reader -> sources.add(reader::readEvent));
            replayer.replayLogs(sources);
            requireEnds(replayer.getEngine(), part);
            if (observer.computeDigest() != part.digest()) {
                throw new CorruptDataException("the events do not have the digest that the site reported");
            }
            return replayer;
        } catch (CorruptDataException e) {
            throw new CorruptDataException("shard " + shard + " of the backup is damaged: " + e.getMessage(), e);
        } finally {
            for (ArchiveSegmentReader reader : readers) {
                reader.close();
            }
        }
    }

    private static void requireEnds(ShardEngine engine, ShardPart part) throws CorruptDataException {
        for (int origin = 0; origin < part.logs().size(); origin++) {
            IndexAndHash end = new IndexAndHash(engine.getLastIndex(origin), engine.getRunningHash(origin));
            if (!end.equals(part.logs().get(origin).end())) {
                throw new CorruptDataException("origin " + origin + " ends at " + end + ", expected "
                        + part.logs().get(origin).end());
            }
        }
    }
}
