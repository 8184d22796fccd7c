package dev.mulberry.node.backup;

import dev.mulberry.storage.RunningHash;
import dev.mulberry.storage.history.IndexAndHash;
import java.util.Collections;
import java.util.List;

/**
 * Describes one increment of a backup. Positions count from the venue's first event.
 *
 * @param inheritedChangeCount how many of the changes are the previous increment's: all of those, or 0
 * @param changesChecksum the CRC-32C of the contents of the file of changes, or 0 without one
 * @param fileFingerprint identifies the sizes and modification times with which the files of all increments so far were
 *     last read back
 * @param restore set if {@code mulberry restore} wrote the increment
 */
public record Manifest(
        int formatVersion,
        int siteCount,
        List<ShardPart> shards,
        int changeCount,
        int inheritedChangeCount,
        long changesChecksum,
        long fileFingerprint,
        Restore restore) {
    /** Version 1 lacks the three components after {@code changeCount}, which are then read as 0. */
    static final int FORMAT_VERSION = 2;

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

        /** Returns the digest of a shard whose origin logs end at {@code ends}. */
        static long computeDigest(List<IndexAndHash> ends) {
            long digest = RunningHash.INITIAL;
            for (IndexAndHash end : ends) {
                digest = end.extendDigest(digest);
            }
            return digest;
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

    boolean hasChangesFile() {
        return inheritedChangeCount == 0 || changeCount > inheritedChangeCount;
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
