package dev.mulberry.cli.export;

import dev.mulberry.client.model.HistoryDigest;
import java.nio.file.Path;

/**
 * Identifies the history that a file was written from: the digest of {@code shard} through a timestamp, which is 0
 * before its first event.
 */
public record ShardDigest(int shard, long throughTimestamp, long digest) {
    public static ShardDigest of(HistoryDigest answer) {
        return new ShardDigest(answer.shard(), answer.throughTimestamp(), answer.digest());
    }

    /** Throws unless the site behind {@code digests} has this history. */
    public void requireSameHistory(RangeSelector.DigestReader digests, Path file) {
        if (throughTimestamp != 0
                && digests.getDigest(shard, throughTimestamp).join().digest() != digest) {
            throw new IllegalArgumentException(
                    file + " does not match this site's history of shard " + shard + "; is it from another cluster?");
        }
    }
}
