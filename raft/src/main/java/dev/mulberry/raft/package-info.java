/**
 * Raft for many small groups that share a thread, a network connection and a write-ahead log, on disks that may come
 * back old, empty or damaged.
 *
 * <p>{@link dev.mulberry.raft.RaftGroup} is the entry point, and {@link dev.mulberry.raft.RaftHost} is all that it
 * calls. {@code Role} lists the states of a replica and their transitions. The departure from textbook Raft is the
 * restart rule, which {@code RecoverySurvey} and {@code RestartFence} describe.
 */
package dev.mulberry.raft;
