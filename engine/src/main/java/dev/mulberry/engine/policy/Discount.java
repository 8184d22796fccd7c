package dev.mulberry.engine.policy;

/** What is subtracted from a peer's holding in a busy book, as likely to be sold before a request reaches that peer. */
public enum Discount {
    NONE,
    /** What its recent orders asked for. It errs towards not queueing, because those orders may be unfillable. */
    DEMAND,
    /** What it has recently filled. It falls to 0 for quota that the peer does not sell. */
    FILLS,
    /** For a request that no order waits for, which is not worth a transfer if the peer soon sells the quota itself. */
    DOUBLE_FILLS
}
