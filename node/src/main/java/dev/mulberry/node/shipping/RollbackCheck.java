package dev.mulberry.node.shipping;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.raft.RaftGroup;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a shard whose old disks were falsely attested from spending its quota a second time.
 *
 * <p>After all replicas have restarted, the leader logs no event until each other site that is not retired has answered
 * that it holds no more of this site's origin log than the leader does, and the site's other shards have the same
 * answer ({@code SiteRollbackCheck}). Each site relays the other's answer. An ordinary failover needs no other site.
 */
final class RollbackCheck {
    private static final Logger LOG = LoggerFactory.getLogger(RollbackCheck.class);

    private final Shard shard;
    private final SiteLinkPair links;
    private final InitialImportCheck initialImport;
    private final int localSite;
    private final LongAdder rollbackCounter;

    /** Each site's last answer. It stands while that site's new leader has yet to answer. */
    private final boolean[] conflictsBySite = new boolean[NodeId.MAX_SITE_COUNT];

    private boolean isRolledBack;
    private boolean hasPassed;

    RollbackCheck(Shard shard, SiteLinkPair links) {
        this.shard = shard;
        this.links = links;
        initialImport = new InitialImportCheck(shard, links);
        localSite = shard.getNodeContext().getSite();
        rollbackCounter = shard.getNodeContext().getCounters().getCounter("shipping_rollbacks_detected");
    }

    /** Returns whether another site holds events of this site that this leader does not have. */
    boolean isRolledBack() {
        return isRolledBack;
    }

    boolean hasPassed() {
        return hasPassed;
    }

    /** Compares the origin log with the other sites' latest answers, and allows or forbids new events. */
    void evaluateAnswers() {
        RaftGroup group = shard.getRaftGroup();
        boolean hasConflict = reportsConflict(links.first()) || reportsConflict(links.second());
        if (hasConflict && !isRolledBack) {
            rollbackCounter.increment();
            LOG.error(
                    "Shard {} fills nothing: its origin log ends at index {}, and another site holds events that it lacks",
                    shard.getShardId(),
                    shard.getEngine().getLastIndex(localSite));
        }
        isRolledBack = hasConflict;
        if (!hasConflict
                && (!group.isRollbackPossible() || (!isAwaited(links.first()) && !isAwaited(links.second())))) {
            recordIntactLog();
        }
        boolean isRejected = shard.getNodeContext().getSiteState().isSiteReplaced()
                || reportsRetirement(links.first())
                || reportsRetirement(links.second());
        hasPassed = !group.isRollbackPossible() && !hasConflict && !isRejected && initialImport.isComplete();
        shard.setOriginLogVerified(hasPassed);
    }

    /**
     * A joining shard has no events of its own that a rollback could have lost, so it waits for no other shard's
     * import.
     */
    private void recordIntactLog() {
        NodeContext node = shard.getNodeContext();
        node.getSiteState().addRollbackCheckedShards(1L << shard.getShardId());
        if (node.getSiteState().haveAllShardsPassedRollbackCheck()
                || SiteMembership.isJoining(shard.getEngine(), localSite)) {
            shard.getRaftGroup().confirmNoRollback();
        }
    }

    private boolean reportsRetirement(SiteLink link) {
        ShardEngine engine = shard.getEngine();
        return !link.isRetired(engine)
                && link.getView(localSite).isRetired(SiteMembership.getAdmittedIncarnation(engine, localSite));
    }

    /** A replacement site legitimately lacks its predecessor's events until it has imported them. */
    private boolean reportsConflict(SiteLink link) {
        ShardEngine engine = shard.getEngine();
        if (findAnswer(link) != null || link.isRetired(engine)) {
            SiteProgress view = findValidView(link);
            conflictsBySite[link.getSite()] = view != null
                    && (view.log().diverged()
                            || view.log().receivedIndex()
                                    > Math.max(engine.getLastIndex(localSite), view.predecessorCutoffIndex()));
        }
        return conflictsBySite[link.getSite()];
    }

    private boolean isAwaited(SiteLink link) {
        ShardEngine engine = shard.getEngine();
        SiteProgress view = findValidView(link);
        return view != null
                ? engine.getLastIndex(localSite) < view.predecessorCutoffIndex()
                : !engine.getShipping().isRetired(link.getSite(), engine.getIncarnation(link.getSite()));
    }

    /**
     * Returns the other site's view of this one, if it has answered this leadership and takes it for the active
     * incarnation.
     */
    @Nullable
    SiteProgress findValidView(SiteLink link) {
        ShardEngine engine = shard.getEngine();
        RollbackAnswer answer = findAnswer(link);
        return answer != null
                        && !engine.getShipping().isRetired(link.getSite(), answer.senderIncarnation())
                        && !answer.view().retired()
                        && answer.view().incarnation() == SiteMembership.getAdmittedIncarnation(engine, localSite)
                ? answer.view()
                : null;
    }

    private @Nullable RollbackAnswer findAnswer(SiteLink link) {
        return link.findAnswer(localSite, links.getThirdSiteLink(link.getSite()));
    }
}
