package dev.mulberry.node.shipping;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.EntryWriter;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.node.reference.ProvisionalRetirements;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SiteState;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shard.Shard;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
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
    /** Every node adopts another's rules version within one survey. */
    private static final long RULES_ADOPTION_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** After that, a survivor still has an earlier release or a silent node. */
    private static final long MAX_RULES_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final Logger LOG = LoggerFactory.getLogger(SiteMembership.class);

    private final Shard shard;
    private final int localSite;
    private final CommandWriter commands = new CommandWriter();
    private final long[] maxDeadlinesBySite = LongStream.generate(() -> Loop.NO_DEADLINE)
            .limit(NodeId.MAX_SITE_COUNT)
            .toArray();
    private long rulesDeadlineNanos = Long.MIN_VALUE;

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
            followOrder(engine, thirdSite, hasPeerAnswered);
        } else if (hasPeerAnswered) {
            adoptRetirement(engine, thirdSite, peer.getView(thirdSite));
        }
    }

    /** A retirement needs a second site that answers. A join does not, since that site may have been lost too. */
    private void followOrder(ShardEngine engine, int site, boolean hasPeerAnswered) {
        ReferenceData data = shard.getNodeContext().getReferenceData();
        SiteState order = data.getSiteState(site);
        int incarnation = getAdmittedIncarnation(engine, site);
        boolean isReplaced = order.incarnation() > incarnation;
        if (!engine.getShipping().isRetired(site, incarnation)) {
            boolean isOrdered = (isReplaced || (order.incarnation() == incarnation && order.retired()))
                    && !ProvisionalRetirements.isProvisional(data, localSite, site);
            if (!awaitsNewestRules(site, isOrdered) && isOrdered && hasPeerAnswered) {
                proposeCommand(commands.writeRetireSite(site, incarnation));
            }
        } else if (isReplaced && engine.getCutoffIndex(site, incarnation) != ShardEngine.NO_CUTOFF) {
            proposeCommand(commands.writeJoinSite(site, incarnation + 1));
        }
    }

    /**
     * If the retired site was the last one with an earlier release, the order lets the newest rules begin. Both
     * survivors should have them when its log closes, because they put more of what it may have sold in doubt.
     */
    private boolean awaitsNewestRules(int site, boolean isOrdered) {
        long nowNanos = shard.getLoopContext().getTimeSource().getMonotonicNanos();
        if (shard.getNodeContext().getSiteState().getSiteRulesVersion() < EntryWriter.MAX_RULES_VERSION) {
            rulesDeadlineNanos = nowNanos + RULES_ADOPTION_NANOS;
        }
        maxDeadlinesBySite[site] =
                isOrdered ? Math.min(maxDeadlinesBySite[site], nowNanos + MAX_RULES_WAIT_NANOS) : Loop.NO_DEADLINE;
        return nowNanos < Math.min(rulesDeadlineNanos, maxDeadlinesBySite[site]);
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
