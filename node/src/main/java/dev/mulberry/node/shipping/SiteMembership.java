package dev.mulberry.node.shipping;

import static dev.mulberry.engine.ledger.PendingRequests.SETTLEMENT_RULES_VERSION;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.node.reference.ProvisionalRetirements;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SiteState;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.shard.Shard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries orders to retire and replace sites into a shard's command log.
 *
 * <p>Orders about another site come from reference data. This site takes its incarnation from its data directories, and
 * learns of its retirement from the other sites' heartbeats or, once it is replaced, from their refusal of its
 * connections.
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

    /**
     * Returns the newest incarnation of {@code site} that has been admitted, whether or not it has finished joining.
     */
    static int getAdmittedIncarnation(ShardEngine engine, int site) {
        int incarnation = engine.getIncarnation(site);
        while (engine.getShipping().isAdmitted(site, incarnation + 1)) {
            incarnation++;
        }
        return incarnation;
    }

    static boolean isJoining(ShardEngine engine, int site) {
        return engine.getShipping().isAdmitted(site, engine.getIncarnation(site) + 1);
    }

    /**
     * Returns whether the engine has this site's incarnation. Until then, a replacement would pass for its predecessor.
     */
    boolean isIncarnationLogged() {
        NodeContext node = shard.getNodeContext();
        return shard.getEngine()
                .getShipping()
                .isAdmitted(localSite, node.getSiteState().getSiteIncarnation());
    }

    /**
     * A replacement must not read its predecessor's requests, or run their repeats, under older rules than they ran
     * under.
     */
    boolean mayImport() {
        NodeContext node = shard.getNodeContext();
        return isIncarnationLogged()
                && (node.getSiteState().getSiteIncarnation() == 0
                        || (node.getSiteState().isRulesVersionKnown() && !awaitsReferenceData()));
    }

    /** An import ends the join, after which the shard trades. It must have the venue's halts and lot sizes by then. */
    private boolean awaitsReferenceData() {
        long version = shard.getNodeContext().getReferenceData().getVersion();
        return isJoining(shard.getEngine(), localSite)
                && shard.getEngine().getControls().getControlVersion() < Math.max(1, version);
    }

    void proposeIncarnation() {
        proposeCommand(commands.writeJoinSite(
                localSite, shard.getNodeContext().getSiteState().getSiteIncarnation()));
    }

    /**
     * Returns whether this site may exchange heartbeats with a leader that has {@code view} of it. A replacement stays
     * silent until it is admitted, so that its predecessor is fenced and retired like any other lost site.
     */
    boolean isAdmittedBy(SiteProgress view) {
        ShardEngine engine = shard.getEngine();
        return isIncarnationLogged()
                && !awaitsReferenceData()
                && (!isJoining(engine, localSite) || view.incarnation() >= getAdmittedIncarnation(engine, localSite));
    }

    /** Proposes the next step, if any, for this site, for {@code peer} or for {@code thirdSite}. */
    void proposeChanges(SiteLink peer, int thirdSite) {
        ShardEngine engine = shard.getEngine();
        int incarnation = getAdmittedIncarnation(engine, localSite);
        if (engine.getShipping().isRetired(localSite, incarnation)) {
            return;
        }
        boolean hasPeerAnswered = peer.hasAnswered() && !peer.isRetired(engine);
        SiteProgress view = peer.getView(localSite);
        if (shard.getNodeContext().getSiteState().isSiteReplaced()
                || (hasPeerAnswered && view.isRetired(incarnation))) {
            LOG.error(
                    "Shard {} stops filling: incarnation {} of this site has been retired",
                    shard.getShardId(),
                    incarnation);
            proposeCommand(commands.writeRetireSite(localSite, incarnation));
        } else if (hasPeerAnswered && isProxyJoinVoteDue(engine, peer, thirdSite)) {
            proposeCommand(commands.writeProxyJoinVote(peer.getSite()));
        } else if (!isJoining(engine, localSite)) {
            followOrder(engine, peer, thirdSite, hasPeerAnswered);
        } else if (hasPeerAnswered) {
            adoptRetirement(engine, thirdSite, peer.getView(thirdSite));
        }
    }

    /** A retirement needs a second site that answers. A join does not, since that site may have been lost too. */
    private void followOrder(ShardEngine engine, SiteLink peer, int site, boolean hasPeerAnswered) {
        ReferenceData data = shard.getNodeContext().getReferenceData();
        SiteState order = data.getSiteState(site);
        int incarnation = getAdmittedIncarnation(engine, site);
        boolean isReplaced = order.incarnation() > incarnation;
        if (!engine.getShipping().isRetired(site, incarnation)) {
            boolean isOrdered = (isReplaced || (order.incarnation() == incarnation && order.retired()))
                    && !ProvisionalRetirements.isProvisional(data, localSite, site);
            if (isOrdered && hasPeerAnswered) {
                proposeRetirement(engine, peer, site, incarnation);
            }
        } else if (isReplaced && engine.getCutoffIndex(site, incarnation) != ShardEngine.NO_CUTOFF) {
            proposeCommand(commands.writeJoinSite(site, incarnation + 1));
        }
    }

    /**
     * Earlier rules leave increases that the lost site may have sold out of the quantity in doubt. A shard votes as
     * soon as it imports its peer's vote, so both must have logged the version before either does. Only the survivors'
     * leaders need to support it, and so no silent node delays it.
     */
    private void proposeRetirement(ShardEngine engine, SiteLink peer, int site, int incarnation) {
        if (Math.min(engine.getRulesVersion(), peer.getRulesVersion()) >= SETTLEMENT_RULES_VERSION) {
            proposeCommand(commands.writeRetireSite(site, incarnation));
        } else if (peer.getRulesVersion() != 0) {
            shard.getNodeContext().getSiteState().raiseSiteRulesVersion(SETTLEMENT_RULES_VERSION);
        }
    }

    private void adoptRetirement(ShardEngine engine, int site, SiteProgress view) {
        if (view.retired() && !engine.getShipping().isRetired(site, view.incarnation())) {
            proposeCommand(commands.writeRetireSite(site, view.incarnation()));
        }
    }

    /**
     * The joining site may hold events of {@code lostSite} that this one lacks, its vote among them. Once both have
     * stopped importing from it, and this site has everything that the joining one has, that vote can never arrive.
     */
    private static boolean isProxyJoinVoteDue(ShardEngine engine, SiteLink joiningSite, int lostSite) {
        SiteProgress view = joiningSite.getView(lostSite);
        return engine.getShipping().canVoteByProxy(joiningSite.getSite())
                && view.isRetired(engine.getIncarnation(lostSite))
                && view.log().committedIndex() <= engine.getLastIndex(lostSite);
    }

    private void proposeCommand(int length) {
        shard.propose(commands.getBuffer(), 0, length);
    }
}
