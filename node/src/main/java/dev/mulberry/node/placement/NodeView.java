package dev.mulberry.node.placement;

/**
 * One node, as the planners see it.
 *
 * @param stable whether it has been healthy for long enough to be given more work
 * @param stableAsFollower like {@code stable}, but ignoring its links to other sites, which a follower does not need
 * @param spareBytes the disk space that it has for the history of new replicas; negative if it fetches none
 */
record NodeView(
        int nodeId,
        NodeState state,
        Liveness liveness,
        boolean stable,
        boolean stableAsFollower,
        boolean servingClients,
        boolean certificateExpired,
        boolean diskNearlyFull,
        int shardLoopCount,
        long spareBytes) {
    /** How long a node has not answered. */
    enum Liveness {
        RUNNING,
        /** Missed the last survey. Moves toward it continue. */
        SUSPECTED,
        /** Moves toward it are abandoned. It keeps its replicas, because a restart is cheaper than copying them. */
        DOWN,
        /** Its replicas are rebuilt on other nodes, if the site has enough. */
        LOST
    }

    boolean acceptsWork() {
        return acceptsRepair() && stable;
    }

    /** Returns whether it can take a replica that a group lacks or must evacuate. */
    boolean acceptsRepair() {
        return state == NodeState.ACTIVE && liveness == Liveness.RUNNING && stableAsFollower;
    }

    /** Returns whether the history of {@code group} fits beside {@code incomingBytes} of other groups. */
    boolean hasSpaceFor(GroupView group, long incomingBytes) {
        return !group.isShard() || group.historyBytes() + incomingBytes <= spareBytes;
    }

    boolean isDown() {
        return liveness == Liveness.DOWN || liveness == Liveness.LOST;
    }

    boolean needsEvacuation() {
        return state == NodeState.REMOVED || liveness == Liveness.LOST;
    }
}
