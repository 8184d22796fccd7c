package dev.mulberry.audit.check;

import dev.mulberry.audit.record.ExportRecord;
import dev.mulberry.audit.record.ExportRecord.Row;
import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.PlacementStep;
import java.util.List;

/**
 * Checks the results of operator commands against docs/operating/commands.md, docs/operating/history.md and
 * docs/operating/placement.md.
 */
final class OperatorCheck {
    private final Findings findings;

    OperatorCheck(Findings findings) {
        this.findings = findings;
    }

    /** The export starts before the {@code history} of the run. It is read earlier, so it may lack the last parking. */
    void checkExportedRows(Rule rule, List<Row> rows, List<HistoryEvent> history) {
        int offset = history.isEmpty() ? 0 : Math.max(0, rows.indexOf(Row.of(history.getFirst())));
        int tradingEventCount = history.size()
                - (int) history.reversed().stream()
                        .takeWhile(event -> event.requestId() == 0)
                        .count();
        int eventCount = Math.clamp(rows.size() - offset, tradingEventCount, history.size());
        for (int index = 0; index < eventCount; index++) {
            Row expected = Row.of(history.get(index));
            Row actual = offset + index < rows.size() ? rows.get(offset + index) : null;
            findings.verifyRule(rule, expected.equals(actual), () -> actual + ", expected " + expected);
        }
    }

    void checkExportFiles(ExportRecord export) {
        export.commands()
                .forEach(command ->
                        findings.verifyRule(Rule.EXPORT_PASSES_AUDIT, command.hasSucceeded(), command::toString));
        findings.verifyRule(
                Rule.EXPORTS_ARE_IDENTICAL, export.mismatchedFiles().isEmpty(), export.mismatchedFiles()::toString);
        for (ExportRecord.Boundary boundary : export.boundaries()) {
            long expectedCount = export.rowsByShard().values().stream()
                    .flatMap(List::stream)
                    .filter(row -> row.timestamp() <= boundary.throughTimestamp())
                    .count();
            findings.verifyRule(
                    Rule.EXPORT_IS_COMPLETE,
                    boundary.rowCount() == expectedCount,
                    () -> boundary + ", expected " + expectedCount + " rows");
        }
    }

    void checkPlacementStep(PlacementStep step) {
        boolean goalReached = switch (step.kind()) {
            case DRAIN, REMOVE -> step.leaderCount() == 0;
            case UNDRAIN, ADD -> step.leaderCount() > 0;
        };
        findings.verifyRule(Rule.PLACEMENT_REACHES_GOAL, step.command().hasSucceeded() && goalReached, step::toString);
    }
}
