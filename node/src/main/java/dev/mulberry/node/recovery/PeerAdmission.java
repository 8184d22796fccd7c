package dev.mulberry.node.recovery;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.node.reference.ProvisionalRetirements;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Decides from a {@link PeerIdentity} whether this node exchanges messages with a peer. Within the site the
 * {@link SiteIdentityGuard}, the replica count and the {@link ProcessFence} decide. Between sites, an incarnation that
 * has been replaced is refused, because its connections would displace those of its replacement. A refused peer learns
 * the reason from this node's own {@link PeerIdentity}. Thread-safe.
 */
public final class PeerAdmission {
    private final NodeContext node;
    private final SiteIdentityGuard identityGuard;
    private final ProcessFence fence;
    private final RefusedPeers refusedPeers;

    /** The sites of which a node has presented a recorded identity of a replacement. */
    private final Set<Integer> sitesWithReplacement = ConcurrentHashMap.newKeySet();

    public PeerAdmission(NodeContext node, SiteIdentityGuard identityGuard, TimeSource timeSource) {
        this.node = node;
        this.identityGuard = identityGuard;
        fence = new ProcessFence(node.getNodeId(), timeSource);
        refusedPeers = new RefusedPeers(timeSource, node.getCounters());
    }

    public ProcessFence getFence() {
        return fence;
    }

    public RefusedPeers getRefusedPeers() {
        return refusedPeers;
    }

    /** Returns what this node presents to {@code peerId}. */
    public PeerIdentity createIdentity(int peerId) {
        int peerSite = NodeId.getSite(peerId);
        boolean sameSite = peerSite == node.getSite();
        return new PeerIdentity(
                identityGuard.getIdentity(),
                node.getTopology().getReplicaCount(),
                sameSite ? identityGuard.getReportedIncarnation() : getCurrentIncarnation(peerSite),
                sameSite ? node.getSiteState().isSiteReplaced() : sitesWithReplacement.contains(peerSite),
                sameSite ? fence.getTable() : GenerationTable.EMPTY);
    }

    /** Returns whether messages may pass to and from the process that presented {@code peer}. May block. */
    public boolean admitPeer(int peerId, PeerIdentity peer) throws IOException {
        boolean hasSameIdentity = identityGuard.admitPeer(peerId, peer);
        if (NodeId.getSite(peerId) != node.getSite()) {
            return admitIncarnation(peerId, peer.site())
                    && !node.getSiteState().isSiteReplaced()
                    && !fence.isLocalProcessSuperseded();
        }
        if (!hasSameIdentity || !admitReplicaCount(peerId, peer.replicaCount())) {
            return false;
        }
        fence.mergeTable(peer.generations());
        return fence.admitsProcess(peerId, peer.generations().getGeneration(peerId));
    }

    /**
     * Returns whether {@code identity} of another site has a successor. An open connection asks for each message,
     * because the node can learn of the successor after {@link #admitPeer}.
     */
    public boolean isReplaced(int site, SiteIdentity identity) {
        int incarnation = node.getSiteState().getAdmittedIncarnation(site);
        return identity.incarnation() < incarnation
                && identity.isReplacedBy(incarnation, sitesWithReplacement.contains(site));
    }

    /** Returns whether {@code identity} of another site has the incarnation that was admitted last. */
    public boolean isAdmitted(int site, SiteIdentity identity) {
        return identity.incarnation() == node.getSiteState().getAdmittedIncarnation(site);
    }

    private int getCurrentIncarnation(int site) {
        ReferenceData data = node.getReferenceData();
        return data.isLoaded() && !ProvisionalRetirements.isProvisional(data, node.getSite(), site)
                ? data.getSiteState(site).incarnation()
                : PeerIdentity.UNKNOWN_INCARNATION;
    }

    private boolean admitIncarnation(int peerId, SiteIdentity identity) {
        int site = NodeId.getSite(peerId);
        int incarnation = node.getSiteState().getAdmittedIncarnation(site);
        if (incarnation > 0 && identity.incarnation() == incarnation && identity.isComplete()) {
            sitesWithReplacement.add(site);
        }
        if (!isReplaced(site, identity)) {
            return true;
        }
        refusedPeers.recordRefusal(
                "it refuses a process named " + NodeId.formatName(peerId) + ", because "
                        + identity.describeReplacement(incarnation),
                RefusedPeers.RECONNECT_PERIOD);
        return false;
    }

    private boolean admitReplicaCount(int peerId, int peerReplicaCount) {
        int replicaCount = node.getTopology().getReplicaCount();
        if (peerReplicaCount == replicaCount) {
            return true;
        }
        refusedPeers.recordRefusal(
                "it has replica_count " + replicaCount + " and " + NodeId.formatName(peerId) + " has "
                        + peerReplicaCount
                        + ", so they do not connect. Restore the value with which the cluster was created.",
                RefusedPeers.RECONNECT_PERIOD);
        return false;
    }
}
