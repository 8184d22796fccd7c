package dev.mulberry.node.backup;

import dev.mulberry.storage.history.IndexAndHash;
import java.util.Collections;
import java.util.List;

/**
 * Describes one increment of a backup. Positions count from the venue's first event.
 *
 * @param restore set if {@code mulberry restore} wrote the increment
 */
public record Manifest(int formatVersion, int siteCount, List<ShardPart> shards, int changeCount, Restore restore) {
    static final int FORMAT_VERSION = 1;

    /**
     * One shard.
     *
     * @param throughTimestamp the backup holds every event of the shard up to this time
     * @param digest that of {@code mulberry history digest} at that time
     */
    public record ShardPart(long throughTimestamp, long digest, List<LogPart> logs) {
        static ShardPart createEmpty(int siteCount) {
            return new ShardPart(0, 0, Collections.nCopies(siteCount, new LogPart(IndexAndHash.START, 0, List.of())));
        }
    }

    /** One origin log. {@code fileNames} are the segments that this increment adds. */
    public record LogPart(IndexAndHash end, long lastTimestamp, List<String> fileNames) {}

    /**
     * The parameters of a restore.
     *
     * @param incarnation 0 for an ordinary backup
     * @param seed random. Every node derives its site's identity from it
     * @param earlierChangeCount the control changes that precede those of the restore
     */
    public record Restore(int incarnation, long seed, int earlierChangeCount) {
        static final Restore NONE = new Restore(0, 0, 0);
    }

    public long countEvents() {
        return shards.stream()
                .flatMap(shard -> shard.logs().stream())
                .mapToLong(log -> log.end().index())
                .sum();
    }

    public long findLastTimestamp() {
        return shards.stream()
                .flatMap(shard -> shard.logs().stream())
                .mapToLong(LogPart::lastTimestamp)
                .max()
                .orElse(0);
    }
}
