package dev.mulberry.node.placement;

/**
 * One node, as the planners see it.
 *
 * @param stable whether it has been healthy for long enough to be given more work
 */
record NodeView(
        int nodeId,
        NodeState state,
        Liveness liveness,
        boolean stable,
        boolean servingClients,
        boolean certificateExpired,
        int shardLoopCount) {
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
        return state == NodeState.ACTIVE && liveness == Liveness.RUNNING && stable;
    }

    boolean isDown() {
        return liveness == Liveness.DOWN || liveness == Liveness.LOST;
    }

    boolean needsEvacuation() {
        return state == NodeState.REMOVED || liveness == Liveness.LOST;
    }
}
