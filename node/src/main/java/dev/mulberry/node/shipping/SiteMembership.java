package dev.mulberry.node.shipping;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.node.control.SiteState;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shard.Shard;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries orders to retire and replace sites into a shard's command log.
 *
 * <p>Orders about another site come from reference data. Orders about this site come from the other sites' heartbeats,
 * which are the one thing that a retired site still receives: a shard with any state learns that it is retired, and a
 * new one learns which incarnation it is.
 */
final class SiteMembership {
    private static final Logger LOG = LoggerFactory.getLogger(SiteMembership.class);

    private final Shard shard;
    private final int localSite;
    private final CommandWriter commands = new CommandWriter();

    SiteMembership(Shard shard) {
        this.shard = shard;
        this.localSite = shard.getNodeContext().getSite();
    }

    /** Returns the newest incarnation of {@code site} that has been admitted, whether or not it has finished joining. */
    static int getAdmittedIncarnation(ShardEngine engine, int site) {
        int incarnation = engine.getIncarnation(site);
        while (engine.isAdmitted(site, incarnation + 1)) {
            incarnation++;
        }
        return incarnation;
    }

    static boolean isJoining(ShardEngine engine, int site) {
        return engine.isAdmitted(site, engine.getIncarnation(site) + 1);
    }

    /** Returns whether the shard may belong to a replacement site that has yet to learn its incarnation. */
    boolean isIncarnationUnknown() {
        ShardEngine engine = shard.getEngine();
        return shard.getRaftGroup().isRollbackPossible()
                && !engine.isAdmitted(localSite, 1)
                && IntStream.range(0, NodeId.MAX_SITE_COUNT).allMatch(origin -> engine.getLastIndex(origin) == 0);
    }

    /** Proposes the next step, if any, for this site or for {@code thirdSite}. Either needs an answer from {@code peer}. */
    void proposeChanges(SiteLink peer, int thirdSite) {
        ShardEngine engine = shard.getEngine();
        int incarnation = getAdmittedIncarnation(engine, localSite);
        if (engine.isRetired(localSite, incarnation) || !peer.hasAnswered() || peer.isRetired(engine)) {
            return;
        }
        SiteView view = peer.getView(localSite);
        if (view.isRetired(incarnation)) {
            leaveIncarnation(incarnation, view);
        } else if (!isJoining(engine, localSite)) {
            followOrder(
                    engine, thirdSite, shard.getNodeContext().getReferenceData().getSiteState(thirdSite));
        }
    }

    private void followOrder(ShardEngine engine, int site, SiteState order) {
        int incarnation = getAdmittedIncarnation(engine, site);
        boolean isReplaced = order.incarnation() > incarnation;
        if (!engine.isRetired(site, incarnation)) {
            if (isReplaced || (order.incarnation() == incarnation && order.retired())) {
                proposeCommand(commands.writeRetireSite(site, incarnation));
            }
        } else if (isReplaced && engine.getCutoffIndex(site, incarnation) != ShardEngine.NO_CUTOFF) {
            proposeCommand(commands.writeJoinSite(site, incarnation + 1));
        }
    }

    private void leaveIncarnation(int incarnation, SiteView view) {
        if (!isIncarnationUnknown() || shard.getNodeContext().getReferenceData().isOwnInstallationRetired()) {
            LOG.error(
                    "Shard {} stops filling: incarnation {} of this site has been retired",
                    shard.getShardId(),
                    incarnation);
            proposeCommand(commands.writeRetireSite(localSite, incarnation));
        } else if (!view.retired() && view.log().committedIndex() <= view.predecessorCutoffIndex()) {
            // An incarnation that has logged events is a lost one whose retirement the peer has yet to apply.
            proposeCommand(commands.writeJoinSite(localSite, view.incarnation()));
        }
    }

    private void proposeCommand(int length) {
        shard.propose(commands.getBuffer(), 0, length);
    }
}
