package dev.mulberry.node.replica;

/**
 * A current fault of a node's storage.
 *
 * @param description a sentence that says what is wrong and what to do
 */
public record StorageFault(Kind kind, String description) {
    /**
     * What has failed. A slow disk and an archive's failure leave the node ready, and so does a gap that the other
     * members share.
     */
    public enum Kind {
        DISK_STALLED,
        HISTORY_DAMAGED,
        HISTORY_MISSING,
        HISTORY_INCOMPLETE,
        DISK_SLOW,
        ARCHIVE_FAILED
    }
}
