package dev.mulberry.engine.legacy;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.site.Membership;
import dev.mulberry.engine.state.Table;

/**
 * The provisional watermarks of each scope's latest mass cancel that was sent ahead, and of which this site has logged
 * no copy. They are dropped once this site has applied a copy, which sets its own, and become final if a site is lost
 * first.
 */
final class UnloggedMassCancels {
    /** The number of long columns that this class uses in the row of a scope. */
    static final int SCOPE_COLUMN_COUNT = 3 + MAX_SITE_COUNT;

    /** In place of a closure count. */
    private static final long APPLIED = -1;

    private final Table table;
    private final Membership membership;
    private final int idColumn;
    private final int limitColumn;

    /** The number of logs that were closed when the mass cancel arrived. */
    private final int closureCountColumn;

    private final int watermarkColumns;

    UnloggedMassCancels(Table scopeTable, int firstColumn, Membership membership) {
        table = scopeTable;
        this.membership = membership;
        idColumn = firstColumn;
        limitColumn = firstColumn + 1;
        closureCountColumn = firstColumn + 2;
        watermarkColumns = firstColumn + 3;
    }

    /** Returns the id of the scope's mass cancel, or 0. */
    long getRequestId(int scope) {
        return table.get(scope, idColumn);
    }

    long getLimit(int scope) {
        return table.get(scope, limitColumn);
    }

    /** Returns the exclusive watermark in the log of {@code site}. */
    long getWatermark(int scope, int site) {
        return table.get(scope, watermarkColumns + site);
    }

    void setMassCancel(int scope, long requestId, long limit) {
        table.set(scope, idColumn, requestId);
        table.set(scope, limitColumn, Math.max(limit, getLimit(scope)));
        table.set(scope, closureCountColumn, membership.countClosures());
    }

    void raiseWatermark(int scope, int site, long throughTimestamp) {
        table.set(scope, watermarkColumns + site, Math.max(throughTimestamp + 1, getWatermark(scope, site)));
    }

    void recordApplication(int scope, long requestId) {
        if (requestId == getRequestId(scope)) {
            table.set(scope, closureCountColumn, APPLIED);
        }
    }

    boolean isApplied(int scope) {
        return table.get(scope, closureCountColumn) == APPLIED;
    }

    boolean awaitsImport(int scope) {
        return getRequestId(scope) != 0 && table.get(scope, closureCountColumn) == membership.countClosures();
    }

    void clearScope(int scope) {
        for (int column = idColumn; column < idColumn + SCOPE_COLUMN_COUNT; column++) {
            table.set(scope, column, 0);
        }
    }
}
