package dev.mulberry.node.replica;

/** The copy that the node {@code peerId} has of the log of {@code origin}. */
record PeerLog(int peerId, int origin) {}
