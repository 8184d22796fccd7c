package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.record.Observation.Received;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.audit.record.ShardRecord.HistoryRead;
import dev.mulberry.audit.record.ShardRecord.SessionLog;
import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Compares the final history with the other reads of it, and with the reports that sessions received. */
final class HistoryCheck {
    /** The promised 500 ms, plus 100 ms for the difference between the recorder's clock and reference time. */
    static final long CLOCK_BOUND_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

    private static final Comparator<HistoryEvent> HISTORY_ORDER = Comparator.comparingLong(HistoryEvent::timestamp)
            .thenComparingInt(event -> event.eventId().origin());

    private final ShardRecord shard;
    private final Findings findings;
    private final Map<EventId, HistoryEvent> eventsById;
    private final Map<Integer, Long> fillCountsByAccount = new HashMap<>();
    private final Set<Long> forwardedAmendIds = new HashSet<>();

    /** The position of each origin's first REJECTED event with terms, from which on it has rules version 6. */
    private final Map<Integer, Long> firstTermsPositionsByOrigin = new HashMap<>();

    HistoryCheck(ShardRecord shard, Findings findings) {
        this.shard = shard;
        this.findings = findings;
        eventsById = HashMap.newHashMap(shard.history().size());
        for (HistoryEvent event : shard.history()) {
            eventsById.put(event.eventId(), event);
            if (event.isFill()) {
                fillCountsByAccount.merge(event.accountId(), 1L, Long::sum);
                fillCountsByAccount.merge(event.postingAccountId(), 1L, Long::sum);
            } else if (event.type().equals("AMEND_REQUESTED")) {
                forwardedAmendIds.add(event.requestId());
            } else if (event.type().equals("REJECTED") && !hasTerms(event, 0, 0)) {
                firstTermsPositionsByOrigin.putIfAbsent(
                        event.eventId().origin(), event.eventId().position());
            }
        }
    }

    void checkHistory(Map<Long, RequestTrace> tracesById) {
        checkEventOrder();
        shard.cutOffs().forEach(this::checkCutOff);
        shard.historyReads().forEach(this::checkRead);
        shard.sessions().forEach(session -> checkReports(session, tracesById));
        tracesById.values().forEach(this::checkClocks);
    }

    private void checkEventOrder() {
        long[] lastIndexes = new long[Protocol.MAX_SITE_COUNT];
        HistoryEvent previous = null;
        for (HistoryEvent event : shard.history()) {
            long lastIndex = lastIndexes[event.eventId().origin()];
            long index = LogPosition.getIndex(event.eventId().position());
            findings.verifyRule(
                    Rule.HISTORY_IS_ORDERED,
                    (lastIndex == 0 || index == lastIndex + 1)
                            && (previous == null || HISTORY_ORDER.compare(previous, event) < 0),
                    () -> event + " follows index " + lastIndex + " of its origin");
            lastIndexes[event.eventId().origin()] = index;
            previous = event;
        }
    }

    private void checkCutOff(EventId cutOff) {
        shard.history().reversed().stream()
                .map(HistoryEvent::eventId)
                .filter(id -> id.origin() == cutOff.origin()
                        && LogPosition.getIncarnation(id.position()) == LogPosition.getIncarnation(cutOff.position()))
                .findFirst()
                .ifPresent(lastId -> findings.verifyRule(
                        Rule.CUT_OFF_IS_EXACT,
                        lastId.equals(cutOff),
                        () -> "the cut-off is " + cutOff + ", expected " + lastId));
    }

    private void checkRead(HistoryRead read) {
        Rule rule = read.complete() ? Rule.SITES_CONVERGE : Rule.STABLE_HISTORY_IS_APPEND_ONLY;
        int eventCount = read.eventHashes().size();
        int expectedCount = shard.history().size();
        findings.verifyRule(
                rule,
                read.complete() ? eventCount == expectedCount : eventCount <= expectedCount,
                () -> "site " + read.site() + " served " + eventCount + " events, expected " + expectedCount);
        for (int index = 0; index < Math.min(eventCount, expectedCount); index++) {
            HistoryEvent expected = shard.history().get(index);
            findings.verifyRule(
                    rule,
                    read.eventHashes().get(index) == expected.hash(),
                    () -> "site " + read.site() + " served another event instead of " + expected);
        }
    }

    private void checkReports(SessionLog session, Map<Long, RequestTrace> tracesById) {
        long fillCount = 0;
        for (Observation observation : session.observations()) {
            if (observation instanceof Received received
                    && received.isLogged()
                    && !shard.isVoid(received.report().eventId())) {
                Report report = received.report();
                HistoryEvent event = eventsById.get(report.eventId());
                findings.verifyRule(
                        Rule.REPORT_SURVIVES,
                        event != null && matchesEvent(report, event) && matchesTerms(report, event, tracesById),
                        () -> report + " is " + event + " in the final history");
                fillCount += report.isFill() && !received.repeated() ? 1 : 0;
            }
        }
        long missedCount = fillCountsByAccount.getOrDefault(session.accountId(), 0L) - fillCount;
        findings.verifyRule(
                Rule.NO_FILL_IS_MISSED,
                missedCount <= 0 || !session.subscribed(),
                () -> "a session of account " + session.accountId() + " missed the fills " + listMissedFills(session));
    }

    private List<HistoryEvent> listMissedFills(SessionLog session) {
        Set<EventId> receivedIds = session.observations().stream()
                .filter(Received.class::isInstance)
                .map(observation -> ((Received) observation).report().eventId())
                .collect(Collectors.toSet());
        return shard.history().stream()
                .filter(event -> event.isFillOf(session.accountId()) && !receivedIds.contains(event.eventId()))
                .toList();
    }

    private static boolean matchesEvent(Report report, HistoryEvent event) {
        boolean maker = report.maker();
        return report.timestamp() == event.timestamp()
                && report.isFill() == event.isFill()
                && report.accountId() == (maker ? event.postingAccountId() : event.accountId())
                && report.requestId() == (maker ? event.postingRequestId() : event.requestId())
                && report.counterpartyAccountId() == (maker ? event.accountId() : event.postingAccountId())
                && report.counterpartyRequestId() == (maker ? event.requestId() : event.postingRequestId());
    }

    /**
     * A REJECTED report has no price or quantity. Its event has those of the posting or amend that it first answers.
     */
    private boolean matchesTerms(Report report, HistoryEvent event, Map<Long, RequestTrace> tracesById) {
        if (!event.type().equals("REJECTED")) {
            return hasTerms(event, report.price(), report.quantity());
        }
        if (report.price() != 0 || report.quantity() != 0) {
            return false;
        }
        boolean isValidWithoutTerms = hasTerms(event, 0, 0) && mayLackTerms(event);
        return switch (RequestTrace.getTrace(tracesById, event.requestId()).getRequest()) {
            case Post post -> isValidWithoutTerms || hasTerms(event, post.price(), post.quantity());
            case Amend amend -> isValidWithoutTerms || hasTerms(event, amend.price(), amend.quantity());
            default -> hasTerms(event, 0, 0);
        };
    }

    /** A forwarded amend has its terms in an earlier event, and rules version 5 records none. */
    private boolean mayLackTerms(HistoryEvent rejected) {
        EventId id = rejected.eventId();
        return forwardedAmendIds.contains(rejected.requestId())
                || (!shard.incidents().siteUpgrades().isEmpty()
                        && id.position() < firstTermsPositionsByOrigin.getOrDefault(id.origin(), Long.MAX_VALUE));
    }

    private static boolean hasTerms(HistoryEvent event, long price, long quantity) {
        return event.price() == price && event.quantity() == quantity;
    }

    private void checkClocks(RequestTrace trace) {
        for (Received answer : trace.getAnswers()) {
            long latestNanos = answer.wallNanos() + CLOCK_BOUND_NANOS;
            findings.verifyRule(
                    Rule.TIMESTAMP_WITHIN_BOUND, answer.report().timestamp() <= latestNanos, trace::toString);
            HistoryEvent event = eventsById.get(answer.report().eventId());
            if (event != null) {
                findings.verifyRule(
                        Rule.CLOCK_WITHIN_BOUND,
                        event.wallNanos() >= trace.getFirstCopy().wallNanos() - CLOCK_BOUND_NANOS
                                && event.wallNanos() <= latestNanos,
                        () -> event + " answers " + trace);
            }
        }
    }
}
