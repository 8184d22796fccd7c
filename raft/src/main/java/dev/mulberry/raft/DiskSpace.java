package dev.mulberry.raft;

/**
 * How much disk space a replica has left, in descending order. Followers report it, and the leader's host acts on it.
 */
public enum DiskSpace {
    SUFFICIENT,
    LOW,
    CRITICAL
}
