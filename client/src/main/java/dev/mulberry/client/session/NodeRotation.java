package dev.mulberry.client.session;

import java.util.random.RandomGenerator;

/**
 * The order in which one session tries the nodes of its site: its home, and then the others from a random one on. If
 * all sessions continued with the next address, a failed node's whole load would move to one other node.
 */
final class NodeRotation {
    private final int nodeCount;
    private final int homeIndex;
    private final int firstAlternative;
    private int position;

    NodeRotation(int nodeCount, int homeIndex, RandomGenerator random) {
        this.nodeCount = nodeCount;
        this.homeIndex = homeIndex;
        this.firstAlternative = nodeCount > 2 ? random.nextInt(nodeCount - 1) : 0;
    }

    int getHomeIndex() {
        return homeIndex;
    }

    /** Returns every node's index once before it repeats any. */
    int takeNextIndex() {
        int distance = position == 0 ? 0 : 1 + (firstAlternative + position - 1) % (nodeCount - 1);
        position = (position + 1) % nodeCount;
        return (homeIndex + distance) % nodeCount;
    }
}
