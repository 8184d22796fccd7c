package dev.mulberry.node.runtime;

/** The kinds of event loop in a node. */
public enum LoopRole {
    /** Owns shard replicas. */
    SHARD,
    /** Owns client sessions. */
    GATEWAY,
    /** Owns reference data, placement and clock probes. A node has exactly one. */
    CONTROL
}
