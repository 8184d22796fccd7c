package dev.mulberry.engine.ledger;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.site.Membership;
import dev.mulberry.engine.site.OriginLogs;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.Scalar;
import dev.mulberry.engine.state.StateStore;

/**
 * What the mass cancels of each scope, which is an account and one or all instruments, have covered.
 *
 * <p>A mass cancel covers what a site accepted before it learnt of that mass cancel, which is a prefix of that site's log. So any
 * number of them come down to one cut-off timestamp per site. A cut-off never passes the end of a log, and is raised again when
 * a covered posting is imported.
 */
public final class CancelScopes extends RequestRows {
    public static final long UNKNOWN_AGE = -1;

    /** Two clocks that may stamp differ by no more, so an event that is stamped later than this was accepted later. */
    private static final long MAX_CLOCK_DIFFERENCE_NANOS = 1000 * ShardClock.NANOS_PER_MILLI;

    private static final int RECENT_ID_COUNT = 8;

    private static final RowLayout LAYOUT = createLayout();

    /** The ids of the latest mass cancels, newest first, and the shard times at which this site applied them. */
    private static final int RECENT_IDS = LAYOUT.addLongs(RECENT_ID_COUNT);

    private static final int RECENT_NANOS = LAYOUT.addLongs(RECENT_ID_COUNT);

    /** By the site of a target: the exclusive cut-off, and the id of the mass cancel that set it. */
    private static final int CUTOFFS = LAYOUT.addLongs(MAX_SITE_COUNT);

    private static final int CUTOFF_IDS = LAYOUT.addLongs(MAX_SITE_COUNT);

    /** Likewise, counting only the mass cancels that this site accepted. */
    private static final int LOCAL_CUTOFFS = LAYOUT.addLongs(MAX_SITE_COUNT);

    /** By origin: its latest mass cancel, which covers all that its earlier ones do. */
    private static final int EVENT_INDEXES = LAYOUT.addLongs(MAX_SITE_COUNT);

    private static final int EVENT_IDS = LAYOUT.addLongs(MAX_SITE_COUNT);
    private static final int EVENT_LIMITS = LAYOUT.addLongs(MAX_SITE_COUNT);

    /** By origin, then by site: the index of the copy that the site logged when the client repeated that mass cancel there, or 0. */
    private static final int COPY_INDEXES = LAYOUT.addLongs(MAX_SITE_COUNT * MAX_SITE_COUNT);

    private final ShardClock clock;
    private final OriginLogs logs;
    private final Membership membership;
    private final int localSite;

    /** The highest of all {@link #EVENT_LIMITS}. */
    private final Scalar highestLimit;

    CancelScopes(StateStore store, ShardClock clock, OriginLogs logs, Membership membership, int localSite) {
        super(store, "cancelScopes", LAYOUT);
        this.clock = clock;
        this.logs = logs;
        this.membership = membership;
        this.localSite = localSite;
        highestLimit = store.createScalar("cancelScopes.highestLimit");
    }

    public int findScope(int accountId, int instrumentId) {
        return findFirst(accountId, 0, instrumentId);
    }

    /** Returns the shard time since this site applied the mass cancel {@code requestId}, or {@link #UNKNOWN_AGE}. */
    public long findAgeNanos(int scope, long requestId) {
        for (int index = 0; scope != NO_ROW && index < RECENT_ID_COUNT; index++) {
            if (table.get(scope, RECENT_IDS + index) == requestId) {
                return clock.getShardTimeNanos() - table.get(scope, RECENT_NANOS + index);
            }
        }
        return UNKNOWN_AGE;
    }

    /** Applies the mass cancel that is the last event of {@code origin}. */
    public void addMassCancel(int scope, int origin, long requestId) {
        for (int index = RECENT_ID_COUNT - 1; index > 0; index--) {
            table.set(scope, RECENT_IDS + index, table.get(scope, RECENT_IDS + index - 1));
            table.set(scope, RECENT_NANOS + index, table.get(scope, RECENT_NANOS + index - 1));
        }
        table.set(scope, RECENT_IDS, requestId);
        table.set(scope, RECENT_NANOS, clock.getShardTimeNanos());
        long limit = logs.getLastTimestamp(origin) + MAX_CLOCK_DIFFERENCE_NANOS;
        table.set(scope, EVENT_INDEXES + origin, logs.getLastIndex(origin));
        table.set(scope, EVENT_IDS + origin, requestId);
        table.set(scope, EVENT_LIMITS + origin, limit);
        highestLimit.set(Math.max(highestLimit.get(), limit));
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            table.set(scope, getCopyColumn(origin, site), 0);
            raiseCutoff(scope, site, Math.min(limit, logs.getLastTimestamp(site)), origin, requestId);
        }
    }

    /** Applies the last event of {@code origin}, with which that site learnt of a mass cancel that this site already knows. */
    public void addCopy(int scope, int origin, long requestId) {
        raiseCutoff(scope, origin, logs.getLastTimestamp(origin), origin, requestId);
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            if (table.get(scope, EVENT_IDS + site) == requestId) {
                table.set(scope, getCopyColumn(/* origin= */ site, /* copySite= */ origin), logs.getLastIndex(origin));
            }
        }
    }

    /** Covers all that this site knows, for a mass cancel that no client sent. */
    public void addUnsolicitedCancel(int scope) {
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            raiseCutoff(scope, site, logs.getLastTimestamp(site), localSite, 0);
        }
    }

    /** Returns false if no mass cancel of any scope covers a posting with {@code timestamp}. */
    public boolean mayCoverTimestamp(long timestamp) {
        return timestamp <= highestLimit.get();
    }

    /** Raises the cut-off of {@code site} if a mass cancel covers its last event, and returns whether one does. */
    public boolean coverLastEvent(int scope, int site) {
        long timestamp = logs.getLastTimestamp(site);
        boolean covered = false;
        for (int origin = 0; scope != NO_ROW && origin < MAX_SITE_COUNT; origin++) {
            if (timestamp <= table.get(scope, EVENT_LIMITS + origin)
                    && !hasImported(scope, site, origin)
                    && !hasImportedCopy(scope, site, origin)) {
                raiseCutoff(scope, site, timestamp, origin, table.get(scope, EVENT_IDS + origin));
                covered = true;
            }
        }
        return covered;
    }

    /** Returns whether the log of {@code site} acknowledges every mass cancel of {@code scope} that this site knows. */
    public boolean hasImportedAll(int scope, int site) {
        return hasImported(scope, site, Sites.getFirstPeer(site))
                && hasImported(scope, site, Sites.getSecondPeer(site));
    }

    public long getCutoffId(int scope, int site) {
        return table.get(scope, CUTOFF_IDS + site);
    }

    int insertScope(int accountId, int instrumentId) {
        return insertRequest(accountId, 0, instrumentId);
    }

    boolean coversEvent(int scope, int site, long timestamp, boolean onlyIfAcceptedHere) {
        return scope != NO_ROW && timestamp < table.get(scope, (onlyIfAcceptedHere ? LOCAL_CUTOFFS : CUTOFFS) + site);
    }

    /** Returns whether a posting that {@code scope} covers may yet be imported. */
    boolean awaitsAcknowledgement(int scope) {
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            if (site != localSite
                    && Sites.contains(membership.getLoggingSites(), site)
                    && !hasImportedAll(scope, site)) {
                return true;
            }
        }
        return false;
    }

    private boolean hasImported(int scope, int site, int origin) {
        return logs.getImportedIndex(site, origin) >= table.get(scope, EVENT_INDEXES + origin);
    }

    private boolean hasImportedCopy(int scope, int site, int origin) {
        for (int copySite = 0; copySite < MAX_SITE_COUNT; copySite++) {
            long copyIndex = table.get(scope, getCopyColumn(origin, copySite));
            if (copyIndex > 0 && logs.getImportedIndex(site, copySite) >= copyIndex) {
                return true;
            }
        }
        return false;
    }

    private static int getCopyColumn(int origin, int copySite) {
        return COPY_INDEXES + origin * MAX_SITE_COUNT + copySite;
    }

    private void raiseCutoff(int scope, int site, long throughTimestamp, int origin, long requestId) {
        long cutoff = throughTimestamp + 1;
        if (cutoff > table.get(scope, CUTOFFS + site)) {
            table.set(scope, CUTOFFS + site, cutoff);
            table.set(scope, CUTOFF_IDS + site, requestId);
        }
        if (origin == localSite && cutoff > table.get(scope, LOCAL_CUTOFFS + site)) {
            table.set(scope, LOCAL_CUTOFFS + site, cutoff);
        }
    }
}
