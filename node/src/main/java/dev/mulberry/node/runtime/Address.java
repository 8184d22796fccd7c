package dev.mulberry.node.runtime;

import java.util.Locale;

/**
 * The source or destination of a message, packed into an {@code int}: the node id in the high 16 bits and the
 * <em>endpoint</em> (bulk flag, role and index) in the low 16.
 *
 * <p>The index is a shard id or a gateway loop's number. The runtime delivers to loop {@code index % loopCount} of the
 * role, so a sender need not know how many loops the destination runs.
 */
public final class Address {
    /** The index that reaches every loop of a role. */
    public static final int ALL = 0xFF;

    private static final int ROLE_SHIFT = 8;
    private static final int ROLE_MASK = 0x3;
    private static final int BULK_FLAG = 1 << 10;
    private static final int NODE_SHIFT = 16;
    private static final int ENDPOINT_MASK = 0xFFFF;
    private static final LoopRole[] ROLES = {LoopRole.SHARD, LoopRole.GATEWAY, LoopRole.CONTROL};

    private Address() {}

    public static int of(int nodeId, LoopRole role, int index) {
        int roleCode = switch (role) {
            case SHARD -> 0;
            case GATEWAY -> 1;
            case CONTROL -> 2;
        };
        return ofEndpoint(nodeId, roleCode << ROLE_SHIFT | index);
    }

    public static int ofShard(int nodeId, int shardId) {
        return of(nodeId, LoopRole.SHARD, shardId);
    }

    public static int ofGateway(int nodeId, int loopIndex) {
        return of(nodeId, LoopRole.GATEWAY, loopIndex);
    }

    public static int ofControl(int nodeId) {
        return of(nodeId, LoopRole.CONTROL, 0);
    }

    public static int ofEndpoint(int nodeId, int endpoint) {
        return nodeId << NODE_SHIFT | (endpoint & ENDPOINT_MASK);
    }

    /** Returns the same destination over a connection kept for large transfers, so that they delay nothing else. */
    public static int toBulk(int address) {
        return address | BULK_FLAG;
    }

    public static boolean isBulk(int address) {
        return (address & BULK_FLAG) != 0;
    }

    /** Returns whether an endpoint read from the wire names a role. */
    public static boolean isValidEndpoint(int endpoint) {
        return ((endpoint & ~BULK_FLAG) >>> ROLE_SHIFT) < ROLES.length;
    }

    public static int getNodeId(int address) {
        return address >>> NODE_SHIFT;
    }

    public static int getSite(int address) {
        return NodeId.getSite(getNodeId(address));
    }

    public static int getEndpoint(int address) {
        return address & ENDPOINT_MASK;
    }

    public static LoopRole getRole(int address) {
        return ROLES[(address >>> ROLE_SHIFT) & ROLE_MASK];
    }

    public static int getIndex(int address) {
        return address & ALL;
    }

    public static String formatAddress(int address) {
        return NodeId.formatName(getNodeId(address)) + "/"
                + getRole(address).name().toLowerCase(Locale.ROOT) + "-" + getIndex(address);
    }
}
