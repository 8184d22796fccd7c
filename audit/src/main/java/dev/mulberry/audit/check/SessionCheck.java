package dev.mulberry.audit.check;

import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.record.Observation.BookRead;
import dev.mulberry.audit.record.Observation.HistoryLost;
import dev.mulberry.audit.record.Observation.OlderStateAccepted;
import dev.mulberry.audit.record.Observation.ReadStarted;
import dev.mulberry.audit.record.Observation.Received;
import dev.mulberry.audit.record.Observation.Rejected;
import dev.mulberry.audit.record.Observation.Sent;
import dev.mulberry.audit.record.Observation.StatusRead;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.audit.record.ShardRecord.SessionLog;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Report;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Replays the observations of one session, and checks that it never goes backwards. */
final class SessionCheck {
    /** What the session had seen when it sent a query: a position per origin, and a range of its observations. */
    private record ReadFloor(Cursor cursor, int startIndex, int endIndex) {}

    private final ShardRecord shard;
    private final Findings findings;
    private final SessionLog session;
    private final long[] deliveredPositions = new long[Protocol.MAX_SITE_COUNT];
    private final long[] seenPositions = new long[Protocol.MAX_SITE_COUNT];
    private final Map<Long, ReadFloor> floorsByReadId = new HashMap<>();
    private final Map<Long, Long> minTimestampsByRequestId = new HashMap<>();
    private long seenTimestamp;
    private int seenStartIndex;

    SessionCheck(ShardRecord shard, Findings findings, SessionLog session) {
        this.shard = shard;
        this.findings = findings;
        this.session = session;
    }

    void checkSession() {
        for (int index = 0; index < session.observations().size(); index++) {
            switch (session.observations().get(index)) {
                case Sent sent
                when !sent.request().isCancel() ->
                    minTimestampsByRequestId.merge(sent.request().requestId(), seenTimestamp, Math::min);
                case Received received
                when received.isLogged() && !received.repeated() -> checkReport(received.report());
                case OlderStateAccepted _ -> {
                    Arrays.fill(seenPositions, LogPosition.START);
                    seenTimestamp = 0;
                    seenStartIndex = index;
                    floorsByReadId.clear();
                }
                case ReadStarted(long readId) -> {
                    Cursor seen = new Cursor(seenPositions[0], seenPositions[1], seenPositions[2]);
                    floorsByReadId.put(readId, new ReadFloor(seen, seenStartIndex, index));
                }
                case Rejected rejected
                when rejected.reason() == Reason.HISTORY_LOST ->
                    findings.verifyRule(
                            Rule.CUT_OFF_IS_REPORTED,
                            session.observations().stream().anyMatch(HistoryLost.class::isInstance),
                            () -> "account " + session.accountId() + " got " + rejected);
                case BookRead read -> checkBookRead(read);
                case StatusRead read -> checkStatusRead(read);
                default -> {}
            }
        }
    }

    private void checkReport(Report report) {
        EventId eventId = report.eventId();
        long deliveredPosition = deliveredPositions[eventId.origin()];
        findings.verifyRule(
                Rule.REPORTS_ARRIVE_IN_ORDER,
                session.subscribed()
                        && report.accountId() == session.accountId()
                        && eventId.position() > deliveredPosition,
                () -> "account " + session.accountId() + " received " + report + " after position "
                        + deliveredPosition);
        deliveredPositions[eventId.origin()] = eventId.position();

        // A retry may follow the execution, so the earliest copy of a request sets its bound.
        Long minTimestamp = minTimestampsByRequestId.get(report.requestId());
        if (minTimestamp != null) {
            findings.verifyRule(
                    Rule.WRITES_FOLLOW_READS,
                    report.timestamp() > minTimestamp,
                    () -> report + " was requested after the session saw timestamp " + minTimestamp);
        }
        if (!shard.isVoid(eventId)) {
            seenPositions[eventId.origin()] = Math.max(seenPositions[eventId.origin()], eventId.position());
            seenTimestamp = Math.max(seenTimestamp, report.timestamp());
        }
    }

    private void checkBookRead(BookRead read) {
        ReadFloor floor = floorsByReadId.remove(read.readId());
        for (int origin = 0; floor != null && origin < Protocol.MAX_SITE_COUNT; origin++) {
            long position = read.cursor().getPosition(origin);
            findings.verifyRule(
                    Rule.MONOTONIC_READS,
                    position >= floor.cursor().getPosition(origin),
                    () -> "account " + session.accountId() + " got " + read + " after it saw " + floor.cursor());
            if (!shard.isVoid(origin, position)) {
                seenPositions[origin] = Math.max(seenPositions[origin], position);
            }
        }
    }

    private void checkStatusRead(StatusRead read) {
        ReadFloor floor = floorsByReadId.remove(read.readId());
        if (floor == null) {
            return;
        }
        for (Observation earlier : session.observations()
                .subList(floor.startIndex(), floor.endIndex())
                .reversed()) {
            if (earlier instanceof Sent sent && sent.request().requestId() == read.requestId()) {
                return;
            }
            if (earlier instanceof Received received
                    && received.report().requestId() == read.requestId()
                    && received.isLogged()
                    && !shard.isVoid(received.report().eventId())) {
                findings.verifyRule(
                        Rule.READ_YOUR_WRITES,
                        read.reports().contains(received.report()),
                        () -> received + " is not in " + read);
            }
        }
    }
}
