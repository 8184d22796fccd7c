package dev.mulberry.node.shipping;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.node.control.ReferenceData;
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

    /** Proposes the next step, if any, for the site at the other end of {@code link} and for this site. */
    void proposeChanges(SiteLink link) {
        ShardEngine engine = shard.getEngine();
        if (engine.isRetired(localSite, getAdmittedIncarnation(engine, localSite))) {
            return;
        }
        if (link.hasAnswered() && !link.isRetired(engine)) {
            followPeerView(engine, link.getView(localSite));
        }
        ReferenceData referenceData = shard.getNodeContext().getReferenceData();
        // A replacement learns of earlier retirements from the logs, at the positions where the others applied them.
        if (engine.getIncarnation(localSite)
                == referenceData.getSiteState(localSite).incarnation()) {
            followOrder(engine, link.getSite(), referenceData.getSiteState(link.getSite()));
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

    private void followPeerView(ShardEngine engine, SiteView view) {
        int incarnation = getAdmittedIncarnation(engine, localSite);
        if (!view.isRetired(incarnation)) {
            return;
        }
        boolean isNew = shard.getRaftGroup().isRollbackPossible()
                && !shard.getNodeContext().getReferenceData().isOwnInstallationRetired()
                && IntStream.range(0, NodeId.MAX_SITE_COUNT).allMatch(origin -> engine.getLastIndex(origin) == 0);
        if (!isNew) {
            LOG.error(
                    "Shard {} stops filling: incarnation {} of this site has been retired",
                    shard.getShardId(),
                    incarnation);
            proposeCommand(commands.writeRetireSite(localSite, incarnation));
        } else if (!view.retired()) {
            proposeCommand(commands.writeJoinSite(localSite, view.incarnation()));
        }
    }

    private void proposeCommand(int length) {
        shard.propose(commands.getBuffer(), 0, length);
    }
}
