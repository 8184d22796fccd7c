package dev.mulberry.audit.check;

import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.record.Observation.Disconnected;
import dev.mulberry.audit.record.Observation.Received;
import dev.mulberry.audit.record.Observation.Sent;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.audit.record.ShardRecord.SessionLog;
import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.ReportType;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Checks the postings of a session with cancel-on-disconnect. The account's other sessions receive their reports. */
record DisconnectCheck(
        ShardRecord shard, Findings findings, Map<Long, RequestTrace> tracesById, MassCancelModel massCancels) {
    void checkPostings(SessionLog session) {
        for (Observation observation : session.observations()) {
            if (observation instanceof Disconnected firstDisconnect) {
                checkPostings(session, firstDisconnect);
                return;
            }
        }
    }

    private void checkPostings(SessionLog session, Disconnected firstDisconnect) {
        for (Observation observation : session.observations()) {
            if (observation instanceof Sent(long _, int site, Post post) && !shard.wasRetired(site)) {
                checkPosting(RequestTrace.getTrace(tracesById, post.requestId()), site, firstDisconnect);
            }
        }
    }

    private void checkPosting(RequestTrace posting, int site, Disconnected firstDisconnect) {
        if (findReport(posting, Set.of(ReportType.POSTED)).isEmpty()) {
            return;
        }
        findings.verifyRule(
                Rule.DISCONNECT_CANCELS_POSTINGS,
                findReport(posting, Set.of(ReportType.CANCELLED)).isPresent(),
                () -> firstDisconnect + " " + posting);
        // The timer of an earlier session at another site may cancel the posting at any time, and so may a close.
        findReport(posting, Set.of(ReportType.CANCEL_PENDING, ReportType.CANCELLED))
                .filter(cancel ->
                        cancel.isUnsolicited() && cancel.report().eventId().origin() == site)
                .filter(cancel -> !massCancels.mayBeEndedByOperator(
                        new PostingId(
                                cancel.report().accountId(), cancel.report().targetRequestId()),
                        cancel.report().timestamp()))
                .ifPresent(cancel -> findings.verifyRule(
                        Rule.CONNECTION_KEEPS_POSTINGS,
                        cancel.wallNanos() >= firstDisconnect.wallNanos(),
                        () -> firstDisconnect + " " + posting));
    }

    private static Optional<Received> findReport(RequestTrace posting, Set<ReportType> types) {
        return posting.reports().stream()
                .filter(received -> types.contains(received.report().type()))
                .findFirst();
    }
}
