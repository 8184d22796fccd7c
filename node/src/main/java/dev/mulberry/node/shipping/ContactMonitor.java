package dev.mulberry.node.shipping;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.node.shard.Shard;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Tells the engine whether one other site can be reached, and votes to fence it when neither this site nor the third is
 * in contact with it. Both are policy: a wrong judgement moves quota needlessly, and cannot oversell.
 */
final class ContactMonitor {
    /** Long enough to outlast a failover or a short outage, and short enough to reclaim a reserve within 5 s. */
    private static final long FENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long MIN_ROUND_TRIP_CHANGE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final Shard shard;
    private final int site;
    private final SiteLink direct;
    private final SiteLink thirdSite;
    private final CommandWriter commands = new CommandWriter();
    private final LongAdder fenceVoteCounter;
    private long routedNanos;

    ContactMonitor(Shard shard, SiteLinks links, int site, long nowNanos) {
        this.shard = shard;
        this.site = site;
        direct = links.getLink(site);
        thirdSite = links.getThirdSiteLink(site);
        fenceVoteCounter = shard.getNodeContext().getCounters().getCounter("shipping_fence_votes");
        routedNanos = nowNanos;
    }

    SiteLinkStatus.Route getRoute(long nowNanos) {
        ShardEngine engine = shard.getEngine();
        if (direct.isConnected(engine, nowNanos)) {
            return SiteLinkStatus.Route.DIRECT;
        }
        return thirdSite.isConnected(engine, nowNanos)
                        && thirdSite.getView(site).connected()
                ? SiteLinkStatus.Route.RELAYED
                : SiteLinkStatus.Route.NONE;
    }

    boolean isSilent(long nowNanos) {
        return direct.getSilenceNanos(nowNanos) >= FENCE_TIMEOUT_NANOS;
    }

    void proposeChanges(long nowNanos) {
        switch (getRoute(nowNanos)) {
            case DIRECT -> reportRoute(direct, direct.getRoundTripNanos(), nowNanos);
            case RELAYED -> reportRoute(thirdSite, 2 * thirdSite.getRoundTripNanos(), nowNanos);
            case NONE -> reportSilence(nowNanos);
        }
    }

    /** A site that returns is reachable only once the backlogs are gone, since a quota request would wait behind them. */
    private void reportRoute(SiteLink firstHop, long roundTripNanos, long nowNanos) {
        routedNanos = nowNanos;
        ShardEngine engine = shard.getEngine();
        boolean hasChanged;
        if (engine.isReachable(site)) {
            long changeNanos = Math.abs(roundTripNanos - engine.getRoundTripNanos(site));
            hasChanged = changeNanos > Math.max(roundTripNanos / 4, MIN_ROUND_TRIP_CHANGE_NANOS);
        } else {
            hasChanged = !firstHop.isBehind(engine, shard.getNodeContext().getSite())
                    && !LogProgress.isBacklog(
                            engine.getLastTimestamp(site),
                            firstHop.getView(site).log().committedTimestamp());
        }
        if (hasChanged) {
            proposeCommand(commands.writeSiteContact(site, true, roundTripNanos, 0));
        }
    }

    private void reportSilence(long nowNanos) {
        ShardEngine engine = shard.getEngine();
        long silenceNanos =
                Math.min(direct.getSilenceNanos(nowNanos), nowNanos - routedNanos + SiteLink.CONTACT_TIMEOUT_NANOS);
        if (engine.isReachable(site) && direct.isTimedOut(nowNanos)) {
            proposeCommand(commands.writeSiteContact(site, false, 0, silenceNanos));
        }
        if (isSilent(nowNanos)
                && thirdSite.isConnected(engine, nowNanos)
                && thirdSite.getView(site).silent()
                && engine.canVoteToFence(site)) {
            fenceVoteCounter.increment();
            proposeCommand(commands.writeFenceVote(site));
        }
    }

    private void proposeCommand(int length) {
        shard.propose(commands.getBuffer(), 0, length);
    }
}
