package dev.mulberry.node.shipping;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.node.shard.Shard;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Tells the engine whether one other site can be reached, and votes to fence it when neither this site nor the third is
 * in contact with it. A site that answers but cannot log events counts as out of contact, since quota is as stranded
 * there. Both are policy: a wrong judgement moves quota needlessly, and cannot oversell.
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
    private long activeNanos;
    private long importableNanos;

    /** Until then, what the site lacks is too new to be a backlog, however long this log was idle before it. */
    private long caughtUpExpiryNanos;

    ContactMonitor(Shard shard, SiteLinkPair links, int site, long nowNanos) {
        this.shard = shard;
        this.site = site;
        direct = links.getLink(site);
        thirdSite = links.getThirdSiteLink(site);
        fenceVoteCounter = shard.getNodeContext().getCounters().getCounter("shipping_fence_votes");
        activeNanos = nowNanos;
        importableNanos = nowNanos;
        caughtUpExpiryNanos = nowNanos;
        shard.setSilenceSource(site, this::measureSilenceNanos);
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
        return nowNanos - activeNanos >= FENCE_TIMEOUT_NANOS;
    }

    /** @param canImport whether this site's disks and clock let it import the other's next event */
    void proposeChanges(boolean canImport, long nowNanos) {
        importableNanos = canImport ? nowNanos : importableNanos;
        proposeSuspensionScan(nowNanos);
        SiteLinkStatus.Route route = getRoute(nowNanos);
        SiteLink firstHop = route == SiteLinkStatus.Route.DIRECT ? direct : thirdSite;
        if (route != SiteLinkStatus.Route.NONE
                && !firstHop.isBehind(shard.getEngine(), shard.getNodeContext().getSite())) {
            caughtUpExpiryNanos = nowNanos + LogProgress.BACKLOG_AGE_NANOS / 2;
        }
        if (route == SiteLinkStatus.Route.DIRECT && !direct.getView(site).silent()) {
            activeNanos = nowNanos - direct.getSilenceNanos(nowNanos);
            reportRoute(direct, direct.getRelayPreference().getRouteRoundTripNanos(), nowNanos);
        } else if (route == SiteLinkStatus.Route.RELAYED
                && !thirdSite.getView(site).silent()) {
            // The third site vouches only for a contact within its timeout.
            activeNanos = Math.max(activeNanos, nowNanos - SiteLink.CONTACT_TIMEOUT_NANOS);
            reportRoute(thirdSite, 2 * thirdSite.getRoundTripNanos(), nowNanos);
        } else {
            reportSilence(nowNanos);
        }
    }

    /** Any entry carries the silence, so on an idle shard a command that changes nothing has the postings suspended. */
    private void proposeSuspensionScan(long nowNanos) {
        ShardEngine engine = shard.getEngine();
        if (engine.getShipping().isSuspensionScanDue(site, measureSilenceNanos(nowNanos)) && shard.canStamp()) {
            proposeCommand(commands.writeConfirmation(0));
        }
    }

    private long measureSilenceNanos(long nowNanos) {
        ContactTime contactTime = direct.getContactTime();
        contactTime.advanceToIndex(shard.getEngine().getLastIndex(site));
        return contactTime.getSilenceNanos(nowNanos);
    }

    /**
     * A site that returns is reachable only once the backlogs are gone, since a quota request would wait behind them.
     */
    private void reportRoute(SiteLink firstHop, long roundTripNanos, long nowNanos) {

        ShardEngine engine = shard.getEngine();
        // Readers take a reachable site's events for present. The site is not silent, so nobody votes to fence it.
        if (nowNanos - importableNanos >= SiteLink.CONTACT_TIMEOUT_NANOS) {
            if (engine.getShipping().isReachable(site)) {
                proposeCommand(commands.writeSiteContact(site, false, 0, nowNanos - importableNanos));
            }
            return;
        }
        boolean hasChanged;
        if (engine.getShipping().isReachable(site)) {
            long changeNanos = Math.abs(roundTripNanos - engine.getShipping().getRoundTripNanos(site));
            hasChanged = changeNanos > Math.max(roundTripNanos / 4, MIN_ROUND_TRIP_CHANGE_NANOS);
        } else {
            hasChanged = firstHop.getView(site).reachable()
                    && nowNanos < caughtUpExpiryNanos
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
        long silenceNanos = nowNanos - activeNanos;
        if (engine.getShipping().isReachable(site) && silenceNanos >= SiteLink.CONTACT_TIMEOUT_NANOS) {
            proposeCommand(commands.writeSiteContact(site, false, 0, silenceNanos));
        }
        if (isSilent(nowNanos)
                && thirdSite.isConnected(engine, nowNanos)
                && thirdSite.getView(site).silent()
                && engine.getShipping().canVoteToFence(site)) {
            fenceVoteCounter.increment();
            proposeCommand(commands.writeFenceVote(site));
        }
    }

    private void proposeCommand(int length) {
        shard.propose(commands.getBuffer(), 0, length);
    }
}
