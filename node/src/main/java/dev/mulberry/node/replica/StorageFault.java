package dev.mulberry.node.replica;

/**
 * A current fault of a node's storage.
 *
 * @param description a sentence that says what is wrong and what to do
 */
public record StorageFault(Kind kind, String description) {
    /** What has failed. Only an archive's failure leaves the node ready. */
    public enum Kind {
        DISK_STALLED,
        HISTORY_DAMAGED,
        ARCHIVE_FAILED
    }
}
