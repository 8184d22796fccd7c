/**
 * Binds Raft groups to a node's disk and network: the shared write-ahead log, checkpoints, and the repair of snapshots
 * and history from peers. It knows nothing about orders; shards and the control group both run on it.
 */
package dev.mulberry.node.replica;
