package dev.mulberry.engine.ledger;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.Table;

/**
 * Counts, by scope and site, the merged mass cancels that the site may not have applied. A merged slot of {@link CancelScopes} cannot
 * record a copy that is imported after the merge, such as the original of a mass cancel that was sent ahead of a backlog.
 *
 * <p>An acknowledgement lowers no count, so counting restarts after each pause between mass cancels.
 */
final class MergedCopyCounts {
    /** Only mass cancels with a higher limit are counted. It is 0 until counting starts. */
    private final int uncountedLimitColumn;

    private final int countColumns;

    MergedCopyCounts(RowLayout layout) {
        uncountedLimitColumn = layout.addLong();
        countColumns = layout.addLongs(MAX_SITE_COUNT);
    }

    /** Precedes the merge of a mass cancel. {@code mergedLimit} is the highest limit of those that are merged already. */
    void restartIfPaused(Table table, int scope, long acceptanceTimestamp, long mergedLimit) {
        if (table.get(scope, uncountedLimitColumn) == 0 || acceptanceTimestamp > mergedLimit) {
            table.set(scope, uncountedLimitColumn, Math.max(1, mergedLimit));
            for (int site = 0; site < MAX_SITE_COUNT; site++) {
                table.set(scope, countColumns + site, 0);
            }
        }
    }

    /** Adds {@code delta} to the count of {@code site}, if the mass cancel with {@code limit} is counted. */
    void addToCount(Table table, int scope, int site, long limit, int delta) {
        if (isAboveUncountedLimit(table, scope, limit)) {
            table.set(scope, countColumns + site, table.get(scope, countColumns + site) + delta);
        }
    }

    /** Returns whether {@code site} has applied each merged mass cancel that may cover {@code timestamp}. */
    boolean hasAppliedAll(Table table, int scope, int site, long timestamp) {
        return isAboveUncountedLimit(table, scope, timestamp) && table.get(scope, countColumns + site) == 0;
    }

    private boolean isAboveUncountedLimit(Table table, int scope, long timestamp) {
        long uncountedLimit = table.get(scope, uncountedLimitColumn);
        return uncountedLimit != 0 && timestamp > uncountedLimit;
    }
}
