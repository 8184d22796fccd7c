package dev.mulberry.storage.snapshot;

/**
 * A range of a snapshot file, for transfer to another replica.
 *
 * @param snapshotId identifies the file's contents; if it changes between chunks, the transfer starts again
 * @param totalBytes the size of the whole file
 */
@SuppressWarnings("ArrayRecordComponent")
public record SnapshotChunk(long snapshotId, long totalBytes, long offset, byte[] bytes) {}
