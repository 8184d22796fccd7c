package dev.mulberry.engine.site;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.SmallTable;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.Table;

/**
 * The incarnations of the sites. An incarnation's log closes when both survivors have logged SITE_RETIRED, and the next
 * one begins when both have logged SITE_JOINED. Imports are causal, so whoever has both SITE_RETIRED events has the
 * retired log up to the larger of the two survivors' indexes: that is the cut-off, and no event needs to name it.
 */
public final class Membership {
    private static final RowLayout LAYOUT = new RowLayout();
    private static final int INCARNATION = LAYOUT.addLong();
    private static final int RETIRED_INCARNATION_COUNT = LAYOUT.addLong();
    private static final int ADMITTED_INCARNATION = LAYOUT.addLong();
    private static final int RETIRE_VOTERS = LAYOUT.addLong();
    private static final int JOIN_VOTERS = LAYOUT.addLong();
    private static final int JOIN_TIMESTAMP = LAYOUT.addLong();

    private final SmallTable sites;
    private final Table cutoffsByIncarnation;
    private int localIncarnation;
    private final OriginLogs logs;
    private final int localSite;
    private final int siteCount;

    // Derived by updateStatus, because nearly every event reads them.
    private int activeSites;
    private int closedSites;
    private boolean joining;
    private boolean localSiteRetired;

    public Membership(StateStore store, OriginLogs logs, int localSite, int siteCount) {
        sites = store.createSmallTable("membership.sites", MAX_SITE_COUNT, LAYOUT.getWidth());
        cutoffsByIncarnation = store.createTable("membership.cutoffsByIncarnation", MAX_SITE_COUNT);
        store.addScalar("membership.localIncarnation", () -> localIncarnation, value -> localIncarnation = (int) value);
        this.logs = logs;
        this.localSite = localSite;
        this.siteCount = siteCount;
        store.addRestoreListener(this::updateStatus);
        updateStatus();
    }

    public int getIncarnation(int site) {
        return sites.getInt(site, INCARNATION);
    }

    public boolean isRetired(int site, int incarnation) {
        return incarnation < sites.getInt(site, RETIRED_INCARNATION_COUNT);
    }

    public boolean isAdmitted(int site, int incarnation) {
        return incarnation <= sites.getInt(site, ADMITTED_INCARNATION);
    }

    /** Returns whether the site exists and may be given quota. */
    public boolean isActive(int site) {
        return site < siteCount && Sites.contains(activeSites, site);
    }

    public int getActiveSites() {
        return activeSites;
    }

    /** Returns whether the site's log is closed and no replacement has joined. */
    public boolean isClosed(int site) {
        return Sites.contains(closedSites, site);
    }

    /** Returns how many logs of any site and incarnation are closed. */
    public int countClosures() {
        int closureCount = 0;
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            closureCount += getIncarnation(site) + (isClosed(site) ? 1 : 0);
        }
        return closureCount;
    }

    /** Returns whether the site can log an event that this one does not have yet. */
    public boolean mayLogEvents(int site) {
        return site < siteCount && (!isClosed(site) || sites.getInt(site, JOIN_VOTERS) != Sites.EMPTY_SET);
    }

    /** Returns the set of sites that {@link #mayLogEvents}. */
    public int getLoggingSites() {
        int loggingSites = Sites.EMPTY_SET;
        for (int site = 0; site < siteCount; site++) {
            loggingSites |= mayLogEvents(site) ? Sites.toSet(site) : Sites.EMPTY_SET;
        }
        return loggingSites;
    }

    /** Returns whether a peer of {@code site} is closed, and {@code site} has not logged its replacement. */
    public boolean hasClosedPeer(int site) {
        return awaitsJoinVote(Sites.getFirstPeer(site), site) || awaitsJoinVote(Sites.getSecondPeer(site), site);
    }

    /** Returns whether this engine is a replacement that is still importing the history before its start. */
    public boolean isJoining() {
        return joining;
    }

    public boolean isLocalSiteRetired() {
        return localSiteRetired;
    }

    /** Returns the timestamp of the last event that admitted an incarnation of the site, or 0. */
    public long getJoinTimestamp(int site) {
        return sites.get(site, JOIN_TIMESTAMP);
    }

    public long getCutoffIndex(int site, int incarnation) {
        int closedCount = getIncarnation(site) + (isClosed(site) ? 1 : 0);
        return incarnation < closedCount ? cutoffsByIncarnation.get(incarnation, site) : Long.MAX_VALUE;
    }

    public int getIncarnationAt(int origin, long index) {
        // From the newest, which has nearly every event that is asked for.
        int incarnation = getIncarnation(origin) + (isClosed(origin) ? 1 : 0);
        while (incarnation > 0 && cutoffsByIncarnation.get(incarnation - 1, origin) >= index) {
            incarnation--;
        }
        return incarnation;
    }

    /** A closed log does not hold the frontier. Its replacement stamps above the SITE_JOINED events. */
    public long computeFrontier() {
        long frontier = Long.MAX_VALUE;
        for (int site = 0; site < siteCount; site++) {
            if (mayLogEvents(site)) {
                frontier = Math.min(frontier, Math.max(logs.getLastTimestamp(site), sites.get(site, JOIN_TIMESTAMP)));
            }
        }
        return frontier;
    }

    public void orderRetirement(int site, int incarnation) {
        raiseValue(site, RETIRED_INCARNATION_COUNT, incarnation + 1);
    }

    public void orderJoin(int site, int incarnation) {
        raiseValue(site, RETIRED_INCARNATION_COUNT, incarnation);
        raiseValue(site, ADMITTED_INCARNATION, incarnation);
        if (site == localSite && logs.getLastIndex(localSite) == 0 && incarnation > localIncarnation) {
            localIncarnation = incarnation;
            updateStatus();
        }
    }

    /** Reserves stay safe only while two sites survive, so a second retirement waits for the first's replacement. */
    public boolean isRetireVoteDue(int peer) {
        return !isActive(peer)
                && !hasVoted(peer, RETIRE_VOTERS, localSite)
                && !hasVoted(Sites.getThirdSite(localSite, peer), RETIRE_VOTERS, localSite);
    }

    public boolean isJoinVoteDue(int peer) {
        return awaitsJoinVote(peer, localSite) && isAdmitted(peer, getIncarnation(peer) + 1);
    }

    /** Returns whether the join of {@code peer} lacks only the vote of a site that has been retired since. */
    public boolean canVoteByProxy(int peer) {
        return peer != localSite
                && hasVoted(peer, JOIN_VOTERS, localSite)
                && !isActive(Sites.getThirdSite(localSite, peer));
    }

    /** Applies a SITE_RETIRED event and returns whether it closed the log. */
    public boolean applyRetireVote(int voter, int site) {
        if (isActive(voter)) {
            orderRetirement(site, getIncarnation(site));
        }
        if (!addVote(site, RETIRE_VOTERS, voter)) {
            return false;
        }
        orderRetirement(site, getIncarnation(site));
        cutoffsByIncarnation.set(getIncarnation(site), site, logs.getLastIndex(site));
        // Only the closed site can have voted to retire a survivor, and its replacement must not inherit that vote.
        setValue(Sites.getFirstPeer(site), RETIRE_VOTERS, Sites.EMPTY_SET);
        setValue(Sites.getSecondPeer(site), RETIRE_VOTERS, Sites.EMPTY_SET);
        return true;
    }

    /** Applies a SITE_JOINED event. The second one starts the new incarnation. */
    public void applyJoinVote(int voter, int site, long timestamp) {
        raiseValue(site, ADMITTED_INCARNATION, getIncarnation(site) + 1);
        setValue(site, JOIN_TIMESTAMP, Math.max(sites.get(site, JOIN_TIMESTAMP), timestamp));
        if (addVote(site, JOIN_VOTERS, voter)) {
            setValue(site, INCARNATION, sites.get(site, INCARNATION) + 1);
            setValue(site, RETIRE_VOTERS, Sites.EMPTY_SET);
            setValue(site, JOIN_VOTERS, Sites.EMPTY_SET);
        }
    }

    /** Applies a VENUE_RESTORED event to {@code site}: every earlier incarnation ends at {@code cutoffIndex}. */
    public void applyRestore(int site, long cutoffIndex, int incarnation, long timestamp) {
        for (int ended = getIncarnation(site); ended < incarnation; ended++) {
            cutoffsByIncarnation.set(ended, site, cutoffIndex);
        }
        raiseValue(site, RETIRED_INCARNATION_COUNT, incarnation);
        raiseValue(site, ADMITTED_INCARNATION, incarnation);
        setValue(site, JOIN_TIMESTAMP, timestamp);
        setValue(site, INCARNATION, incarnation);
        setValue(site, RETIRE_VOTERS, Sites.EMPTY_SET);
        setValue(site, JOIN_VOTERS, Sites.EMPTY_SET);
    }

    private boolean awaitsJoinVote(int site, int voter) {
        return isClosed(site) && !hasVoted(site, JOIN_VOTERS, voter);
    }

    private boolean hasVoted(int site, int votersColumn, int voter) {
        return Sites.contains(sites.getInt(site, votersColumn), voter);
    }

    /** Returns whether both peers of {@code site} have now voted. */
    private boolean addVote(int site, int votersColumn, int voter) {
        int voters = sites.getInt(site, votersColumn) | Sites.toSet(voter);
        setValue(site, votersColumn, voters);
        return voters == Sites.getPeerSet(site);
    }

    private void setValue(int site, int column, long value) {
        sites.set(site, column, value);
        updateStatus();
    }

    private void updateStatus() {
        activeSites = Sites.EMPTY_SET;
        closedSites = Sites.EMPTY_SET;
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            activeSites |=
                    site < siteCount && !isRetired(site, getIncarnation(site)) ? Sites.toSet(site) : Sites.EMPTY_SET;
            closedSites |=
                    sites.getInt(site, RETIRE_VOTERS) == Sites.getPeerSet(site) ? Sites.toSet(site) : Sites.EMPTY_SET;
        }
        joining = getIncarnation(localSite) < localIncarnation;
        localSiteRetired = isRetired(localSite, localIncarnation);
    }

    private void raiseValue(int site, int column, int minimum) {
        setValue(site, column, Math.max(sites.getInt(site, column), minimum));
    }
}
