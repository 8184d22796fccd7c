package dev.mulberry.engine.allowance;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.site.Membership;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.StateStore;
import java.util.concurrent.TimeUnit;

/**
 * The days of the daily limits, and the sites that share each. A day is the date of an event's timestamp in the venue's
 * time zone.
 */
public final class LimitDays {
    private static final long NANOS_PER_DAY = TimeUnit.DAYS.toNanos(1);

    /**
     * A share changes hands only on a day that starts this long after a retirement or a join, when all shards have
     * logged it.
     */
    private static final long HANDOVER_MARGIN_NANOS = TimeUnit.HOURS.toNanos(1);

    private final ShardClock clock;
    private final Membership membership;
    private final int localSite;
    private final int siteCount;

    private int utcOffsetSeconds;
    private int zoneChangeCount;

    /** The time of the restore that created this site, or 0. Its event is stamped at the end of the backup instead. */
    private long restoreNanos;

    /** The timestamp of the event that last closed a site's log. */
    private long closureTimestamp;

    LimitDays(StateStore store, ShardClock clock, Membership membership, int localSite, int siteCount) {
        this.clock = clock;
        this.membership = membership;
        this.localSite = localSite;
        this.siteCount = siteCount;
        store.addScalar("limitDays.utcOffsetSeconds", () -> utcOffsetSeconds, value -> utcOffsetSeconds = (int) value);
        store.addScalar("limitDays.zoneChangeCount", () -> zoneChangeCount, value -> zoneChangeCount = (int) value);
        store.addScalar("limitDays.restoreNanos", () -> restoreNanos, value -> restoreNanos = value);
        store.addScalar("limitDays.closureTimestamp", () -> closureTimestamp, value -> closureTimestamp = value);
    }

    public int getUtcOffsetSeconds() {
        return utcOffsetSeconds;
    }

    public void setUtcOffsetSeconds(int seconds) {
        utcOffsetSeconds = seconds;
    }

    /** Returns how often the operator has changed the time zone under rules version 7 or later. */
    public int getZoneChangeCount() {
        return zoneChangeCount;
    }

    public void setZoneChangeCount(int count) {
        zoneChangeCount = count;
    }

    public void recordRestore(long wallNanos) {
        restoreNanos = wallNanos;
    }

    /**
     * A site that was closed under earlier rules has used no allowance, and the snapshots of those rules lack the time.
     */
    public void recordClosure(long timestamp, int rulesVersion) {
        closureTimestamp = rulesVersion >= DailyLimit.FIRST_RULES_VERSION ? timestamp : 0;
    }

    /** Returns the day of the next event that the current entry logs. The entry must be stamped. */
    int computeCurrentDay() {
        return toDay(computeNextTimestamp());
    }

    /**
     * Keeps a later leader, whose clock may be behind, from stamping a fill of the current day with the previous date.
     */
    void commitCurrentDay() {
        // The clock of the restore was not checked.
        restoreNanos = Math.min(restoreNanos, clock.getWallNanos());
        clock.mergeTimestamp(computeNextTimestamp());
    }

    /** Returns the day of an event that would be logged at {@code wallNanos}, in days since 1970. */
    public int computeDayAt(long wallNanos) {
        return toDay(HybridTimestamp.computeNext(clock.getLastTimestamp(), wallNanos));
    }

    /**
     * Returns whether this site is a replacement, or restored, and its predecessor may have used allowance of
     * {@code day}.
     */
    public boolean isReplacementDay(int day) {
        return isReplacementDay(localSite, day);
    }

    /**
     * Returns whether {@code site} is a replacement whose predecessor was closed too early to have a share of
     * {@code day}. A site that joined that late itself may not have seen the closure.
     */
    public boolean hasPredecessorWithoutShare(int site, int day) {
        return isReplacementDay(site, day)
                && !isReplacementDay(day)
                && day > toDay(closureTimestamp + HANDOVER_MARGIN_NANOS);
    }

    private boolean isReplacementDay(int site, int day) {
        return membership.getIncarnation(site) > 0
                && day <= toDay(Math.max(membership.getJoinTimestamp(site), restoreNanos) + HANDOVER_MARGIN_NANOS);
    }

    /**
     * Returns the sites among which this one takes a limit to be divided on {@code day}. A replacement is left out
     * until its predecessor and the survivors can have used no part of that day's share.
     */
    int findSharingSites(int day) {
        int sites = (1 << siteCount) - 1;
        if (isReplacementDay(day)) {
            return sites & ~Sites.toSet(localSite);
        }
        if (membership.hasClosedPeer(localSite) && day > toDay(closureTimestamp + HANDOVER_MARGIN_NANOS)) {
            int firstPeer = Sites.getFirstPeer(localSite);
            return sites & ~Sites.toSet(membership.isClosed(firstPeer) ? firstPeer : Sites.getSecondPeer(localSite));
        }
        return sites;
    }

    /** Returns whether a retired site may have filled orders on {@code day}. */
    boolean hasLostSite(int day) {
        for (int site = 0; site < siteCount; site++) {
            if (!membership.isActive(site) && !membership.isClosed(site)) {
                return true;
            }
        }
        return closureTimestamp != 0 && day <= toDay(closureTimestamp + HANDOVER_MARGIN_NANOS);
    }

    /** Returns the timestamp of the next event that the current entry logs. The entry must be stamped. */
    long computeNextTimestamp() {
        return HybridTimestamp.computeNext(clock.getLastTimestamp(), clock.getWallNanos());
    }

    int toDay(long timestamp) {
        return (int) ((timestamp + TimeUnit.SECONDS.toNanos(utcOffsetSeconds)) / NANOS_PER_DAY);
    }
}
