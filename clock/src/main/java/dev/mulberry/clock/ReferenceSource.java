package dev.mulberry.clock;

/** Where a node's reference time currently comes from. */
public enum ReferenceSource {
    /** The node has no reference time, and stamps nothing. */
    NONE,
    /** A majority of the configured NTP servers. */
    NTP,
    /** The median of all sites' median clocks. */
    ALL_SITES,
    /** Two sites whose median clocks agree, while the third cannot be sampled. */
    TWO_SITES,
    /** An earlier estimate, the node's own or its site's, whose uncertainty is growing. */
    HOLDOVER
}
