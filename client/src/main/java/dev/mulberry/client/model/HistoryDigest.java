package dev.mulberry.client.model;

/**
 * The digest of a shard's stable history. Sites that answer for the same {@code throughTimestamp} agree on
 * {@code cursor} and {@code digest}.
 *
 * @param liveCursor the end of each origin log at the answering site
 */
public record HistoryDigest(int shard, long throughTimestamp, Cursor cursor, long digest, Cursor liveCursor) {}
