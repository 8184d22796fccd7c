package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.record.Observation.Sent;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.audit.record.ShardRecord.SessionLog;
import dev.mulberry.client.model.MassCancel;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Checks that a mass cancel which is sent ahead of a backlog dates from its original. Otherwise it would end later postings. */
final class EarlyCopyCheck {
    /** After this time without an answer, the client library sends a copy to another site itself. */
    private static final long RELAY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** An age is rounded down to a millisecond at each of the two sites that a copy can be sent ahead to. */
    private static final long MAX_AGE_ROUNDING_NANOS = 2_100_000;

    private EarlyCopyCheck() {}

    static void checkCopies(ShardRecord shard, Findings findings, Map<Long, RequestTrace> tracesById) {
        Map<Long, List<HistoryEvent>> copiesById = shard.history().stream()
                .filter(event -> event.type().equals("MASS_CANCELLED"))
                .collect(Collectors.groupingBy(HistoryEvent::requestId));
        for (SessionLog session : shard.sessions()) {
            findEarliestRepeatTimes(session).forEach((requestId, repeatNanos) -> {
                List<Sent> sends = RequestTrace.getTrace(tracesById, requestId).copies();
                if (sends.size() == 1) {
                    checkMassCancel(
                            copiesById.getOrDefault(requestId, List.of()),
                            sends.getFirst().site(),
                            repeatNanos,
                            findings);
                }
            });
        }
    }

    private static void checkMassCancel(List<HistoryEvent> copies, int site, long repeatNanos, Findings findings) {
        for (HistoryEvent original : copies) {
            for (HistoryEvent copy : copies) {
                if (original.eventId().origin() == site
                        && copy.eventId().origin() != site
                        && copy.timestamp() + HistoryCheck.CLOCK_BOUND_NANOS < repeatNanos) {
                    long delayNanos = MassCancelCheck.computeAcceptanceTimestamp(copy)
                            - MassCancelCheck.computeAcceptanceTimestamp(original);
                    findings.verifyRule(
                            Rule.MASS_CANCEL_SPARES_LATER_ONES,
                            delayNanos <= MAX_AGE_ROUNDING_NANOS,
                            () -> copy + " has an ageMillis below the time since " + original);
                }
            }
        }
    }

    /** Maps the id of each mass cancel that was accepted without a relay or a reconnection to a time before the session's next logon. */
    private static Map<Long, Long> findEarliestRepeatTimes(SessionLog session) {
        Map<Long, Long> repeatNanosById = new HashMap<>();
        Map<Long, Long> relayNanosById = new HashMap<>();
        Set<Long> acceptedIds = new HashSet<>();
        long lastReceiptNanos = 0;
        for (Observation observation : session.observations()) {
            switch (observation) {
                case Sent sent
                when sent.request() instanceof MassCancel ->
                    relayNanosById.put(sent.request().requestId(), sent.wallNanos() + RELAY_DELAY_NANOS);
                case Observation.MassCancelAccepted accepted
                when accepted.wallNanos() < relayNanosById.getOrDefault(accepted.requestId(), 0L) ->
                    acceptedIds.add(accepted.requestId());
                case Observation.Received received -> lastReceiptNanos = received.wallNanos();
                case Observation.Connected _ -> {
                    for (long requestId : acceptedIds) {
                        repeatNanosById.put(requestId, lastReceiptNanos);
                    }
                    acceptedIds.clear();
                    relayNanosById.clear();
                }
                default -> {}
            }
        }
        acceptedIds.forEach(requestId -> repeatNanosById.put(requestId, Long.MAX_VALUE));
        return repeatNanosById;
    }
}
