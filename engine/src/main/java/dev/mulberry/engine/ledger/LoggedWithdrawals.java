package dev.mulberry.engine.ledger;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.site.OriginLogs;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.Table;

/** The columns of {@link CancelScopes} that record a scope's ACCOUNT_WITHDRAWN events, so that they can be sent ahead of a backlog. */
final class LoggedWithdrawals {
    /** By origin: the index of its last such event. */
    private final int indexColumns;

    /** By the site of a target: the highest exclusive cut-off. */
    private final int cutoffColumns;

    LoggedWithdrawals(RowLayout layout) {
        indexColumns = layout.addLongs(MAX_SITE_COUNT);
        cutoffColumns = layout.addLongs(MAX_SITE_COUNT);
    }

    void addEvent(Table table, int scope, int origin, long index, Event withdrawal) {
        table.set(scope, indexColumns + origin, index);
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            long cutoff = withdrawal.get(EventField.getTimestampField(site));
            table.set(scope, cutoffColumns + site, Math.max(cutoff, table.get(scope, cutoffColumns + site)));
        }
    }

    long findUnacknowledgedCutoff(Table table, int scope, int site, OriginLogs logs) {
        for (int origin = 0; origin < MAX_SITE_COUNT; origin++) {
            if (table.get(scope, indexColumns + origin) > logs.getImportedIndex(site, origin)) {
                return table.get(scope, cutoffColumns + site);
            }
        }
        return 0;
    }
}
