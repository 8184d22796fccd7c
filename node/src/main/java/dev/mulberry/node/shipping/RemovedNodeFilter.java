package dev.mulberry.node.shipping;

import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.NodeStateSetting;
import java.util.Arrays;

/**
 * Drops a removed node's heartbeats while a current node of its site leads. Former members can form a second group on old disks, whose
 * higher term would otherwise take over the link. A node that is being removed may be the only leader, and is then heard.
 */
final class RemovedNodeFilter {
    private static final long LEADER_TIMEOUT_NANOS = SiteLink.CONTACT_TIMEOUT_NANOS / 2;

    private final long[] leaderExpiryNanosBySite = new long[NodeId.MAX_SITE_COUNT];

    RemovedNodeFilter() {
        Arrays.fill(leaderExpiryNanosBySite, Long.MIN_VALUE);
    }

    boolean admitHeartbeat(NodeContext node, int senderId, long nowNanos) {
        int site = NodeId.getSite(senderId);
        if (NodeStateSetting.isRemoved(node, senderId)) {
            return nowNanos >= leaderExpiryNanosBySite[site];
        }
        leaderExpiryNanosBySite[site] = nowNanos + LEADER_TIMEOUT_NANOS;
        return true;
    }
}
