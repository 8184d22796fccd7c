package dev.mulberry.engine.site;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.SmallTable;
import dev.mulberry.engine.state.StateStore;

/**
 * The leader's logged observations of the links to the peers. They steer policy and suspend postings, and cannot
 * oversell.
 */
public final class Contacts {
    private static final long DEFAULT_ROUND_TRIP_NANOS = 70 * ShardClock.NANOS_PER_MILLI;
    private static final int AVAILABLE_PEERS_RULES_VERSION = 2;
    public static final long MAX_DURATION_NANOS = Integer.MAX_VALUE * ShardClock.NANOS_PER_MILLI;

    /** Shorter silences occur between heartbeats. Only a match acts on them, so that an idle shard logs nothing. */
    private static final long MIN_SCAN_SILENCE_NANOS = 500 * ShardClock.NANOS_PER_MILLI;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final int UNREACHABLE = LAYOUT.addLong();
    private static final int ROUND_TRIP_NANOS = LAYOUT.addLong();
    private static final int SILENT_SINCE_NANOS = LAYOUT.addLong();

    /** The elapsed time of the last contact plus {@link #MAX_DURATION_NANOS}, so that 0 precedes every timeout. */
    private static final int BIASED_CONTACT_NANOS = LAYOUT.addLong();

    /** The silence at which the site's postings need a scan, or 0 if no unsuspended one has a timeout. */
    private static final int SCAN_SILENCE_NANOS = LAYOUT.addLong();

    private final SmallTable sites;
    private final Membership membership;

    /** Derived from {@link #sites}, because nearly every event reads it. */
    private int reachableSites = Sites.ALL;

    public Contacts(StateStore store, Membership membership) {
        sites = store.createSmallTable("contacts.sites", MAX_SITE_COUNT, LAYOUT.getWidth());
        this.membership = membership;
        store.addRestoreListener(this::updateReachableSites);
    }

    public void updateContact(int site, boolean reachable, long roundTripNanos, long silenceNanos, long nowNanos) {
        sites.set(site, UNREACHABLE, reachable ? 0 : 1);
        updateReachableSites();
        sites.set(site, SILENT_SINCE_NANOS, nowNanos - Math.clamp(silenceNanos, 0, MAX_DURATION_NANOS));
        if (roundTripNanos > 0) {
            sites.set(site, ROUND_TRIP_NANOS, Math.min(roundTripNanos, MAX_DURATION_NANOS));
        }
    }

    /**
     * A new leader reports the longest silence until its first contact, which leaves its predecessor's observation in
     * force.
     */
    public void recordSilence(int site, int silenceMillis, long elapsedNanos) {
        long contactNanos = elapsedNanos - silenceMillis * ShardClock.NANOS_PER_MILLI;
        sites.set(site, BIASED_CONTACT_NANOS, Math.max(contactNanos, getLastContactNanos(site)) + MAX_DURATION_NANOS);
    }

    /** Returns the elapsed time at which this site last heard from {@code site} and had all of its events. */
    public long getLastContactNanos(int site) {
        return sites.get(site, BIASED_CONTACT_NANOS) - MAX_DURATION_NANOS;
    }

    /** Makes a scan due once {@code site} has been silent for {@code timeoutNanos}. */
    public void scheduleSuspensionScan(int site, long timeoutNanos) {
        long currentNanos = sites.get(site, SCAN_SILENCE_NANOS);
        if (currentNanos == 0 || timeoutNanos < currentNanos) {
            sites.set(site, SCAN_SILENCE_NANOS, Math.max(timeoutNanos, MIN_SCAN_SILENCE_NANOS));
        }
    }

    public void clearSuspensionScans() {
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            sites.set(site, SCAN_SILENCE_NANOS, 0);
        }
    }

    public boolean isSuspensionScanDue(int site, long silenceNanos) {
        long scanSilenceNanos = sites.get(site, SCAN_SILENCE_NANOS);
        return scanSilenceNanos != 0 && silenceNanos >= scanSilenceNanos;
    }

    public boolean isReachable(int site) {
        return Sites.contains(reachableSites, site);
    }

    /** Returns whether quota may be exchanged with the site. */
    public boolean isAvailable(int site) {
        return membership.isActive(site) && isReachable(site);
    }

    /** Returns the set of available sites, this one included. */
    public int getAvailableSites() {
        return membership.getActiveSites() & reachableSites;
    }

    public long getRoundTripNanos(int site) {
        long measuredNanos = sites.get(site, ROUND_TRIP_NANOS);
        return measuredNanos > 0 ? measuredNanos : DEFAULT_ROUND_TRIP_NANOS;
    }

    /** Returns the longest round trip from {@code localSite} to an available peer. That of a lost site is stale. */
    public long getMaxRoundTripNanos(int localSite, int rulesVersion) {
        long maxNanos = Math.max(
                getRoundTripIfAvailable(Sites.getFirstPeer(localSite), rulesVersion),
                getRoundTripIfAvailable(Sites.getSecondPeer(localSite), rulesVersion));
        return maxNanos > 0 ? maxNanos : DEFAULT_ROUND_TRIP_NANOS;
    }

    private void updateReachableSites() {
        reachableSites = Sites.EMPTY_SET;
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            reachableSites |= sites.get(site, UNREACHABLE) == 0 ? Sites.toSet(site) : Sites.EMPTY_SET;
        }
    }

    private long getRoundTripIfAvailable(int site, int rulesVersion) {
        return isAvailable(site) || rulesVersion < AVAILABLE_PEERS_RULES_VERSION ? getRoundTripNanos(site) : 0;
    }

    /** Returns the shard time at which an unreachable site was last heard. */
    public long getSilentSinceNanos(int site) {
        return sites.get(site, SILENT_SINCE_NANOS);
    }
}
