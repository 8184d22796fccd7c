package dev.mulberry.engine.site;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.SmallTable;
import dev.mulberry.engine.state.StateStore;

/** The end of each origin log at this site, and how much of each log every site has acknowledged. */
public final class OriginLogs {
    private static final RowLayout LAYOUT = new RowLayout();
    private static final int LAST_INDEX = LAYOUT.addLong();
    private static final int RUNNING_HASH = LAYOUT.addLong();
    private static final int LAST_TIMESTAMP = LAYOUT.addLong();
    private static final int IMPORTED_INDEXES = LAYOUT.addLongs(MAX_SITE_COUNT);

    private final SmallTable table;
    private final int localSite;

    /** From the peers' heartbeats. No event acknowledges the last IMPORTED events of an idle venue. */
    private long reportedConfirmedIndex;

    public OriginLogs(StateStore store, int localSite) {
        table = store.createSmallTable("originLogs.table", MAX_SITE_COUNT, LAYOUT.getWidth());
        store.addScalar(
                "originLogs.reportedConfirmedIndex",
                () -> reportedConfirmedIndex,
                value -> reportedConfirmedIndex = value);
        this.localSite = localSite;
    }

    public long getLastIndex(int origin) {
        return table.get(origin, LAST_INDEX);
    }

    public long getRunningHash(int origin) {
        return table.get(origin, RUNNING_HASH);
    }

    public long getLastTimestamp(int origin) {
        return table.get(origin, LAST_TIMESTAMP);
    }

    public long getImportedIndex(int site, int origin) {
        return site == origin ? getLastIndex(origin) : table.get(site, IMPORTED_INDEXES + origin);
    }

    public long getConfirmedIndex(int origin) {
        if (origin != localSite) {
            return getLastIndex(origin);
        }
        long acknowledgedIndex = Math.max(
                getImportedIndex(Sites.getFirstPeer(origin), origin),
                getImportedIndex(Sites.getSecondPeer(origin), origin));
        return Math.max(acknowledgedIndex, reportedConfirmedIndex);
    }

    public void raiseConfirmedIndex(long index) {
        reportedConfirmedIndex = Math.clamp(index, reportedConfirmedIndex, getLastIndex(localSite));
    }

    /** Returns the set of sites that are known to have applied an event, this one included. */
    public int getAcknowledgingSites(int origin, long index) {
        int sites = Sites.toSet(localSite);
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            if (getImportedIndex(site, origin) >= index) {
                sites |= Sites.toSet(site);
            }
        }
        return sites;
    }

    /** Returns whether this site has every event that an IMPORTED event names. */
    public boolean hasDependencies(Event imported) {
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            if (imported.get(EventField.getIndexField(site)) > getLastIndex(site)) {
                return false;
            }
        }
        return true;
    }

    /** Extends a log by an encoded event, which {@code runningHash} includes, and returns the event's index. */
    public long append(int origin, Event event, long runningHash) {
        table.set(origin, RUNNING_HASH, runningHash);
        table.set(origin, LAST_TIMESTAMP, event.getTimestamp());
        if (event.getType() == EventType.IMPORTED) {
            for (int site = 0; site < MAX_SITE_COUNT; site++) {
                table.set(origin, IMPORTED_INDEXES + site, event.get(EventField.getIndexField(site)));
            }
        }
        return table.add(origin, LAST_INDEX, 1);
    }
}
