package dev.mulberry.node.control;

import java.util.Comparator;

/**
 * One effect of an operator's change, as the {@code changes.list} command shows it.
 *
 * @param operator the account's name, or empty if a node of an older release relayed the command
 * @param subject the account, instrument, setting or site that changed
 */
public record ChangeRow(
        int sequence,
        long changeId,
        long wallNanos,
        String operator,
        String site,
        String action,
        String subject,
        String detail) {
    /**
     * With a stable sort, the same order at every site, in which each change follows those that its author had seen.
     */
    public static final Comparator<ChangeRow> VENUE_ORDER = Comparator.comparingInt(ChangeRow::sequence)
            .thenComparingLong(ChangeRow::wallNanos)
            .thenComparingLong(ChangeRow::changeId);
}
