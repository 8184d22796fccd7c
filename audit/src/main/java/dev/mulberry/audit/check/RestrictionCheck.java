package dev.mulberry.audit.check;

import static dev.mulberry.audit.check.HistoryCheck.CLOCK_BOUND_NANOS;

import dev.mulberry.audit.record.Controls;
import dev.mulberry.audit.record.Controls.Restriction;
import dev.mulberry.audit.record.Controls.Restriction.Cause;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.record.Observation.Received;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.protocol.ReportType;
import java.util.Collection;

/**
 * Checks who traded with whom and when, against firms, blocks, exhausted limits and trading phases. Void fills count
 * too.
 */
final class RestrictionCheck {
    private final ShardRecord shard;
    private final Controls controls;
    private final Findings findings;

    RestrictionCheck(ShardRecord shard, Findings findings) {
        this.shard = shard;
        this.findings = findings;
        controls = shard.incidents().controls();
    }

    void checkRequests(Collection<RequestTrace> traces) {
        for (RequestTrace trace : traces) {
            for (Received received : trace.getAnswers()) {
                if (trace.getRequest() instanceof Order || trace.getRequest() instanceof Post) {
                    controls.restrictions().forEach(restriction -> checkAnswer(trace, received, restriction));
                }
            }
        }
    }

    void checkFirms() {
        for (ShardRecord.SessionLog session : shard.sessions()) {
            for (Observation observation : session.observations()) {
                if (observation instanceof Received received
                        && received.report().isFill()) {
                    checkFirms(received.report());
                }
            }
        }
    }

    private void checkFirms(Report fill) {
        if (controls.firmsByAccountId().containsKey(fill.accountId())) {
            String firm = controls.getFirm(fill.accountId());
            String counterpartyFirm = controls.getFirm(fill.counterpartyAccountId());
            findings.verifyRule(
                    Rule.FIRM_NEVER_TRADES_WITH_ITSELF,
                    firm.isEmpty() || !firm.equals(counterpartyFirm),
                    () -> fill + " is between two accounts of " + firm);
            findings.verifyRule(
                    Rule.FILL_NAMES_COUNTERPARTY_FIRM,
                    fill.counterpartyFirm().equals(counterpartyFirm),
                    () -> fill + ", expected the firm '" + counterpartyFirm + "'");
        }
    }

    /** Every answer to the restricted client within the period counts as a check. */
    private void checkAnswer(RequestTrace trace, Received answer, Restriction restriction) {
        Report report = answer.report();
        long earliestNanos = Math.max(trace.getFirstCopy().wallNanos(), report.timestamp() - CLOCK_BOUND_NANOS);
        long latestNanos = Math.min(answer.wallNanos(), report.timestamp() + CLOCK_BOUND_NANOS);
        if (earliestNanos > restriction.startWallNanos()
                && latestNanos < restriction.endWallNanos()
                && restriction.sites().contains(report.eventId().origin())
                && hasFirm(report.accountId(), restriction.clientFirm())) {
            boolean isForbidden = report.isFill()
                    ? hasFirm(report.counterpartyAccountId(), restriction.dealerFirm())
                    : report.type() == ReportType.POSTED && restriction.cause() == Cause.CLOSED;
            findings.verifyRule(
                    getRule(restriction.cause()), !isForbidden, () -> report + " breaks " + restriction + ": " + trace);
        }
    }

    private boolean hasFirm(int accountId, String firm) {
        return firm.equals(Controls.ANY_FIRM)
                || firm.equals(controls.firmsByAccountId().get(accountId));
    }

    private static Rule getRule(Cause cause) {
        return switch (cause) {
            case BLOCK -> Rule.BLOCK_STOPS_FILLS;
            case EXHAUSTED_LIMIT -> Rule.LOWER_DAILY_LIMIT_STOPS_FILLS;
            case PRE_OPEN -> Rule.PRE_OPEN_STOPS_FILLS;
            case CLOSED -> Rule.SCHEDULED_CLOSE_STOPS_TRADING;
        };
    }
}
