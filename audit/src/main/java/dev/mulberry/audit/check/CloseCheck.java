package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.Observation.Received;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.client.model.Report;
import dev.mulberry.protocol.ReportType;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Checks that a close ends the orders that rest at a site when it arrives there, and that closes with one id run once.
 */
record CloseCheck(ShardRecord shard, Closes closes, Findings findings) {
    void checkCloses(Collection<RequestTrace> traces) {
        traces.forEach(this::checkOrder);
        Set<Long> allIds = new HashSet<>();
        for (Collection<HistoryEvent> closesOfLog : closes.listClosesByLog()) {
            Set<Long> ids = new HashSet<>();
            for (HistoryEvent close : closesOfLog) {
                long id = close.book().epoch();
                if (id < 0) {
                    allIds.add(id);
                    findings.verifyRule(Rule.CLOSE_RUNS_ONCE, ids.add(id), () -> close + " repeats an earlier close");
                }
            }
        }
        List<String> givenIds = shard.incidents().closeIds();
        // A replacement runs the closes from before the audit too.
        if (!allIds.isEmpty() && shard.incidents().retirements().isEmpty()) {
            findings.verifyRule(
                    Rule.CLOSE_RUNS_ONCE,
                    allIds.size() <= givenIds.size(),
                    () -> "the history has the closes " + allIds + ", but the operator gave only " + givenIds);
        }
    }

    private void checkOrder(RequestTrace trace) {
        for (Received received : trace.reports()) {
            if (received.report().type() == ReportType.RESTING) {
                closes.findNextClose(received.report()).ifPresent(close -> checkOrderAtClose(trace, close));
            }
        }
    }

    private void checkOrderAtClose(RequestTrace trace, HistoryEvent close) {
        List<Report> reports = trace.reports().stream().map(Received::report).toList();
        boolean filledLater =
                reports.stream().anyMatch(report -> report.isFill() && report.timestamp() > close.timestamp());
        findings.verifyRule(
                Rule.CLOSE_ENDS_ORDERS,
                !filledLater && reports.stream().anyMatch(Report::terminal),
                () -> trace + " outlives " + close);
    }
}
