package dev.mulberry.engine.legacy;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.site.Membership;
import dev.mulberry.engine.site.OriginLogs;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.KeyedRows;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.RowQueue;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.Table;

/**
 * The mass cancels that {@link Rules5CancelScopes} has merged while some site may lack them. A merged slot cannot tell
 * that a site has applied each of its mass cancels through another copy, and would then cover that site's next
 * postings. A row lasts until every site has acknowledged a copy, which follows any copy of its own, so that no
 * imported copy is taken for a new mass cancel.
 *
 * <p>The rows of a scope form a list. A mass cancel that has ceased to cover a site's log never covers it again, so
 * each site has a cursor that only advances.
 */
final class MergedMassCancels {
    /** The number of long columns that this class uses in the row of a scope. */
    static final int SCOPE_COLUMN_COUNT = 1 + 2 * MAX_SITE_COUNT;

    private static final int MAX_ROW_COUNT = 1 << 15;
    private static final int EVICTIONS_PER_INSERT = 4;

    private static final RowLayout LAYOUT = KeyedRows.createLayout();
    private static final int LIMIT = LAYOUT.addLong();
    private static final int NEXT_IN_SCOPE = LAYOUT.addLong();
    private static final int COPY_INDEXES = LAYOUT.addLongs(MAX_SITE_COUNT);

    private final KeyedRows scopes;
    private final Table scopeTable;
    private final OriginLogs logs;
    private final Membership membership;
    private final int capacity;
    private final KeyedRows rows;
    private final Table table;
    private final RowQueue evictionQueue;

    /** The last row of a scope's list. */
    private final int tailColumn;

    /** By site: the first row that may cover its log. */
    private final int cursorColumns;

    /**
     * By site: the highest limit of a merged mass cancel without a row that the site may lack. 0 before the first
     * {@link #addMassCancel}.
     */
    private final int untrackedLimitColumns;

    MergedMassCancels(
            StateStore store,
            KeyedRows scopes,
            int firstScopeColumn,
            OriginLogs logs,
            Membership membership,
            int maxLiveRows) {
        this.scopes = scopes;
        scopeTable = scopes.getTable();
        this.logs = logs;
        this.membership = membership;
        capacity = Math.min(MAX_ROW_COUNT, maxLiveRows);
        rows = new KeyedRows(store, "mergedMassCancels", LAYOUT);
        table = rows.getTable();
        evictionQueue = new RowQueue(store, "mergedMassCancels.evictionQueue", 1);
        tailColumn = firstScopeColumn;
        cursorColumns = tailColumn + 1;
        untrackedLimitColumns = cursorColumns + MAX_SITE_COUNT;
    }

    /**
     * Precedes the merge of a mass cancel. {@code mergedLimit} is the highest limit of those that are merged already.
     */
    void addMassCancel(int scope, long requestId, long limit, long[] copyIndexes, long mergedLimit) {
        int row = rows.insertRow(scopes.getFirstKey(scope), requestId);
        table.set(row, LIMIT, limit);
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            table.set(row, COPY_INDEXES + site, copyIndexes[site]);
            if (scopeTable.get(scope, untrackedLimitColumns + site) == 0) {
                scopeTable.set(scope, untrackedLimitColumns + site, Math.max(1, mergedLimit));
            }
        }
        if (awaitsAcknowledgement(row)) {
            linkRow(scope, row);
        } else {
            deleteRow(row);
        }
        for (int count = 0; count < EVICTIONS_PER_INSERT && isOldestEvictable(); count++) {
            deleteRow((int) evictionQueue.removeHead());
        }
    }

    boolean containsId(int scope, long requestId) {
        return rows.findRow(scopes.getFirstKey(scope), requestId) != NO_ROW;
    }

    /** Records that the last event of {@code origin} is a copy of the mass cancel {@code requestId}. */
    void recordCopy(int scope, int origin, long requestId) {
        int row = rows.findRow(scopes.getFirstKey(scope), requestId);
        if (row != NO_ROW) {
            table.set(row, COPY_INDEXES + origin, logs.getLastIndex(origin));
        }
    }

    /**
     * Returns whether {@code site} has applied each merged mass cancel whose limit includes its last event. It advances
     * the site's cursor.
     */
    boolean checkAppliedAll(int scope, int site) {
        long untrackedLimit = scopeTable.get(scope, untrackedLimitColumns + site);
        if (untrackedLimit == 0 || logs.getLastTimestamp(site) <= untrackedLimit) {
            return false;
        }
        int row = (int) scopeTable.get(scope, cursorColumns + site);
        while (row != NO_ROW && !mayCoverSite(row, site)) {
            row = (int) table.get(row, NEXT_IN_SCOPE);
        }
        scopeTable.set(scope, cursorColumns + site, row);
        return row == NO_ROW;
    }

    private void linkRow(int scope, int row) {
        int tail = (int) scopeTable.get(scope, tailColumn);
        if (tail != NO_ROW) {
            table.set(tail, NEXT_IN_SCOPE, row);
        }
        scopeTable.set(scope, tailColumn, row);
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            replaceReference(scope, cursorColumns + site, NO_ROW, row);
        }
        evictionQueue.append(row);
    }

    /** {@code row} is the first of its list, or in none. Its scope may have been evicted. */
    private void deleteRow(int row) {
        int scope = scopes.findRow(rows.getFirstKey(row), 0);
        if (scope != NO_ROW) {
            replaceReference(scope, tailColumn, row, NO_ROW);
            for (int site = 0; site < MAX_SITE_COUNT; site++) {
                replaceReference(scope, cursorColumns + site, row, (int) table.get(row, NEXT_IN_SCOPE));
                if (mayCoverSite(row, site)
                        && table.get(row, LIMIT) > scopeTable.get(scope, untrackedLimitColumns + site)) {
                    scopeTable.set(scope, untrackedLimitColumns + site, table.get(row, LIMIT));
                }
            }
        }
        rows.deleteRow(row);
    }

    private void replaceReference(int scope, int column, int oldRow, int newRow) {
        if (scopeTable.get(scope, column) == oldRow) {
            scopeTable.set(scope, column, newRow);
        }
    }

    private boolean isOldestEvictable() {
        return rows.getCount() > capacity
                || (rows.getCount() > 0 && !awaitsAcknowledgement(evictionQueue.getInt(evictionQueue.getHead(), 0)));
    }

    private boolean awaitsAcknowledgement(int row) {
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            if (Sites.contains(membership.getLoggingSites(), site) && !hasAcknowledged(row, site)) {
                return true;
            }
        }
        return false;
    }

    private boolean mayCoverSite(int row, int site) {
        return !hasAcknowledged(row, site) && logs.getLastTimestamp(site) <= table.get(row, LIMIT);
    }

    private boolean hasAcknowledged(int row, int site) {
        for (int origin = 0; origin < MAX_SITE_COUNT; origin++) {
            long copyIndex = table.get(row, COPY_INDEXES + origin);
            if (copyIndex > 0 && logs.getImportedIndex(site, origin) >= copyIndex) {
                return true;
            }
        }
        return false;
    }
}
