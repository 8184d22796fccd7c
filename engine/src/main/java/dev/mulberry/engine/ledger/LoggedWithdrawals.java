package dev.mulberry.engine.ledger;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.site.OriginLogs;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.Table;

/**
 * The columns of {@link CancelScopes} that record a scope's ACCOUNT_WITHDRAWN events, so that they can be sent ahead of
 * a backlog.
 */
final class LoggedWithdrawals {
    /** By origin: the index of its last such event. */
    private final int indexColumns;

    /** By the site of a target: the highest watermark. */
    private final int watermarkColumns;

    LoggedWithdrawals(RowLayout layout) {
        indexColumns = layout.addLongs(MAX_SITE_COUNT);
        watermarkColumns = layout.addLongs(MAX_SITE_COUNT);
    }

    void addEvent(Table table, int scope, int origin, long index, Event withdrawal) {
        table.set(scope, indexColumns + origin, index);
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            long watermark = withdrawal.get(EventField.getTimestampField(site));
            table.set(scope, watermarkColumns + site, Math.max(watermark, table.get(scope, watermarkColumns + site)));
        }
    }

    long findUnacknowledgedWatermark(Table table, int scope, int site, OriginLogs logs) {
        for (int origin = 0; origin < MAX_SITE_COUNT; origin++) {
            if (table.get(scope, indexColumns + origin) > logs.getImportedIndex(site, origin)) {
                return table.get(scope, watermarkColumns + site);
            }
        }
        return 0;
    }
}
