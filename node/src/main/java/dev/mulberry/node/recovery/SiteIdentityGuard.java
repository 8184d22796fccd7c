package dev.mulberry.node.recovery;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.storage.FileSystem;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which nodes of its own site this node exchanges messages with: only those with the same complete
 * {@link SiteIdentity}. A node on a foreign data directory is thus isolated, never completes Raft's recovery, and
 * serves nobody.
 *
 * <p>A node with an incomplete identity has no replicated data yet. It adopts, once and durably, the identity of the
 * newest incarnation among its peers, unless another site reports a later one. It adopts none while neither it nor a
 * peer has heard from another site since its start, because the peers may have started on retired disks. Thread-safe.
 */
public final class SiteIdentityGuard {
    private static final Logger LOGGER = LoggerFactory.getLogger(SiteIdentityGuard.class);

    /** How long an adoption waits for silent peers, so that the first to connect does not decide it. */
    private static final long SURVEY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final NodeContext node;
    private final FileSystem fileSystem;
    private final TimeSource timeSource;
    private final Map<Integer, SiteIdentity> identitiesByPeerId = new TreeMap<>();
    private volatile SiteIdentity identity;
    private volatile List<String> problems = List.of();
    private volatile int reportedIncarnation = PeerIdentity.UNKNOWN_INCARNATION;
    private boolean hasMetOtherSite;
    private boolean hasOtherSiteReported;
    private long surveyDeadlineNanos;

    /** Reads the data directory, which blocks. Call it before anything else writes there. */
    public SiteIdentityGuard(NodeContext node, FileSystem fileSystem, TimeSource timeSource) throws IOException {
        this.node = node;
        this.fileSystem = fileSystem;
        this.timeSource = timeSource;
        identity = SiteIdentityFile.loadIdentity(fileSystem);
        node.getSiteState().setSiteIncarnation(identity.incarnation());
    }

    public SiteIdentity getIdentity() {
        return identity;
    }

    /** Returns what an operator must know about refused peers. Never blocks. */
    public List<String> listProblems() {
        return problems;
    }

    /** Returns the highest incarnation of this site that another site has reported, directly or through a peer. */
    int getReportedIncarnation() {
        // A hello has no incarnation until its sender has reference data, but an answer to the rollback check does.
        return node.getSiteState().getRollbackCheckedShardMask() == 0
                ? reportedIncarnation
                : Math.max(reportedIncarnation, identity.incarnation());
    }

    /**
     * Returns whether {@code peerId} belongs to the same creation of this site. Blocks while an adopted identity is
     * written.
     */
    synchronized boolean admitPeer(int peerId, PeerIdentity peer) throws IOException {
        recordIncarnation(peer);
        if (NodeId.getSite(peerId) != node.getSite()) {
            hasMetOtherSite = true;
            hasOtherSiteReported |= peer.receiverIncarnation() != PeerIdentity.UNKNOWN_INCARNATION;
            return false;
        }
        SiteIdentity peerIdentity = peer.site();
        if (identitiesByPeerId.isEmpty()) {
            surveyDeadlineNanos = timeSource.getMonotonicNanos() + SURVEY_TIMEOUT_NANOS;
        }
        boolean isChanged = !peerIdentity.equals(identitiesByPeerId.put(peerId, peerIdentity));
        if (!identity.isComplete()) {
            adoptIdentityIfDue();
        } else if (isChanged) {
            publishProblems();
        }
        return identity.isComplete() && identity.equals(peerIdentity);
    }

    private void recordIncarnation(PeerIdentity peer) {
        if (peer.receiverIncarnation() > reportedIncarnation) {
            reportedIncarnation = peer.receiverIncarnation();
        }
        if (!node.getSiteState().isSiteReplaced()
                && identity.isReplacedBy(peer.receiverIncarnation(), peer.replacementSeen())) {
            node.getSiteState().markSiteReplaced();
            publishProblems();
        }
    }

    private void adoptIdentityIfDue() throws IOException {
        int peerCount = node.getTopology().getNodeIds(node.getSite()).size() - 1;
        boolean awaitsOtherSite =
                identity.equals(SiteIdentity.UNKNOWN) && node.getTopology().getSiteCount() > 1 && !hasOtherSiteReported;
        if ((identitiesByPeerId.size() < peerCount || awaitsOtherSite)
                && timeSource.getMonotonicNanos() < surveyDeadlineNanos) {
            return;
        }
        int incarnation = identity.equals(SiteIdentity.UNKNOWN)
                ? identitiesByPeerId.values().stream()
                        .mapToInt(SiteIdentity::incarnation)
                        .max()
                        .orElseThrow()
                : identity.incarnation();
        List<SiteIdentity> candidates = identitiesByPeerId.values().stream()
                .filter(candidate -> candidate.isComplete() && candidate.incarnation() == incarnation)
                .filter(candidate -> !candidate.isReplacedBy(reportedIncarnation, /* replacementSeen= */ false))
                .distinct()
                .toList();
        if (candidates.size() == 1 && !needsOtherSite()) {
            SiteIdentityFile.writeIdentity(fileSystem, candidates.getFirst());
            node.getSiteState().setSiteIncarnation(incarnation);
            identity = candidates.getFirst();
        }
        publishProblems();
        if (!identity.isComplete()) {
            // The next survey must not count a peer that has been stopped since.
            identitiesByPeerId.clear();
        }
    }

    private boolean needsOtherSite() {
        return identity.equals(SiteIdentity.UNKNOWN)
                && node.getTopology().getSiteCount() > 1
                && !hasMetOtherSite
                && reportedIncarnation == PeerIdentity.UNKNOWN_INCARNATION;
    }

    private List<String> findProblems() {
        if (needsOtherSite()) {
            return List.of(
                    "its data directory is empty, and it joins no group until another site shows that its peers' directories are not a retired site's. Restore a link to another site.");
        }
        if (node.getSiteState().isSiteReplaced()) {
            return List.of(identity.describeReplacement(reportedIncarnation));
        }
        return identity.isComplete()
                ? identitiesByPeerId.entrySet().stream()
                        .filter(peer -> isConflict(peer.getValue()))
                        .map(peer -> describeConflict(peer.getKey(), peer.getValue()))
                        .toList()
                : List.of(
                        "it joins no group until its peers agree on the site's identity. In a new site, bootstrap and start "
                                + NodeId.formatName(node.getTopology()
                                        .getNodeIds(node.getSite())
                                        .getFirst()) + ".");
    }

    private void publishProblems() {
        List<String> current = findProblems();
        current.stream()
                .filter(problem -> !problems.contains(problem))
                .forEach(problem -> LOGGER.warn("Node {}: {}", NodeId.formatName(node.getNodeId()), problem));
        problems = current;
    }

    /** A peer of an older incarnation reports the conflict itself. */
    private boolean isConflict(SiteIdentity peerIdentity) {
        return peerIdentity.incarnation() == identity.incarnation()
                ? peerIdentity.isComplete() && !peerIdentity.equals(identity)
                : peerIdentity.incarnation() > identity.incarnation();
    }

    private String describeConflict(int peerId, SiteIdentity peerIdentity) {
        long matchingCount = 1
                + identitiesByPeerId.values().stream().filter(identity::equals).count();
        String outdatedNode = 2 * matchingCount > node.getSiteNodeCount()
                ? ": that of " + NodeId.formatName(peerId) + " differs from most"
                : "";
        return "its data directory belongs to " + identity + " of the site, and that of " + NodeId.formatName(peerId)
                + " to " + peerIdentity + ", so they do not connect. Empty the outdated directory" + outdatedNode + ".";
    }
}
