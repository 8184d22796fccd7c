package dev.mulberry.audit.check;

import dev.mulberry.audit.record.Incidents.Halt;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.record.Observation.Received;
import dev.mulberry.audit.record.Observation.Rejected;
import dev.mulberry.audit.record.Observation.Sent;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Report;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks the answers to each request against the request. */
final class RequestCheck {
    /** Exceeds the time that a session with default options needs to leave a hung node. */
    private static final long MAX_CANCEL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final ShardRecord shard;
    private final Findings findings;
    private final CancelLatencies cancelLatencies;

    /**
     * For each site, maps the second in which requests were sent to the earliest time at which the shard answered one.
     */
    private final List<NavigableMap<Long, Long>> answerTimesBySite = Stream.<NavigableMap<Long, Long>>generate(
                    TreeMap::new)
            .limit(Protocol.MAX_SITE_COUNT)
            .toList();

    RequestCheck(ShardRecord shard, Findings findings, CancelLatencies cancelLatencies) {
        this.shard = shard;
        this.findings = findings;
        this.cancelLatencies = cancelLatencies;
    }

    void checkRequests(Collection<RequestTrace> traces) {
        List<RequestTrace> cancels = new ArrayList<>();
        Set<Observation> unobservedRequests = findUnobservedRequests();
        for (RequestTrace trace : traces) {
            List<Received> answers = trace.getAnswers();
            if (trace.getRequest().isCancel()) {
                cancels.add(trace);
            } else {
                checkSingleExecution(trace, answers);
                recordAnswerTime(trace, answers);
            }
            if (trace.getRequest() instanceof Order order) {
                checkOrderTerms(order, trace, answers);
                checkHalts(order, trace, answers);
            }
            if (!(trace.getRequest() instanceof MassCancel) && !unobservedRequests.contains(trace.getFirstCopy())) {
                findings.verifyRule(
                        Rule.REQUEST_IS_ANSWERED,
                        hasFinalAnswer(trace, answers) || (!answers.isEmpty() && areAllVoid(answers)),
                        trace::toString);
            }
        }
        cancels.forEach(this::checkCancel);
        shard.sessions().forEach(this::checkMassCancelsAccepted);
    }

    static long getMinQuantity(Order order) {
        return order.timeInForce() == TimeInForce.FOK ? order.quantity() : order.minQuantity();
    }

    private void checkMassCancelsAccepted(ShardRecord.SessionLog session) {
        Set<Long> acceptedIds = session.observations().stream()
                .filter(Observation.MassCancelAccepted.class::isInstance)
                .map(observation -> ((Observation.MassCancelAccepted) observation).requestId())
                .collect(Collectors.toSet());
        for (Observation observation : session.observations()) {
            if (observation instanceof Sent sent && sent.request() instanceof MassCancel massCancel) {
                findings.verifyRule(
                        Rule.MASS_CANCEL_IS_ACKNOWLEDGED, acceptedIds.contains(massCancel.requestId()), sent::toString);
            }
        }
    }

    /** Returns the requests at a lost site whose answers only sessions at other sites would have recorded. */
    private Set<Observation> findUnobservedRequests() {
        return shard.sessions().stream()
                .filter(session -> !session.subscribed())
                .flatMap(session -> session.observations().stream())
                .filter(observation -> observation instanceof Sent sent && shard.wasRetired(sent.site()))
                .collect(Collectors.toSet());
    }

    private static boolean hasFinalAnswer(RequestTrace trace, List<Received> answers) {
        if (answers.isEmpty()) {
            return !trace.rejections().isEmpty();
        }
        // An order can also end with the report of its cancel.
        return (trace.getRequest() instanceof Order ? trace.reports() : answers)
                .stream()
                        .map(Received::report)
                        .anyMatch(report -> report.terminal() || report.type() == ReportType.RESTING);
    }

    /** An acceptance that has no event yet is lost with its site too. */
    private boolean areAllVoid(List<Received> answers) {
        return answers.stream()
                .allMatch(answer -> answer.isLogged()
                        ? shard.isVoid(answer.report().eventId())
                        : shard.wasRetired(answer.report().eventId().origin()));
    }

    private void checkSingleExecution(RequestTrace trace, List<Received> answers) {
        long outcomeCount = answers.stream()
                .filter(answer -> answer.report().terminal()
                        && !shard.isVoid(answer.report().eventId()))
                .count();
        findings.verifyRule(Rule.EXECUTED_AT_MOST_ONCE, outcomeCount <= 1, trace::toString);
        if (trace.rejections().size() == trace.copies().size() && !trace.hasRejection(Reason.OUTCOME_UNKNOWN)) {
            findings.verifyRule(
                    Rule.REJECTION_CHANGES_NOTHING,
                    trace.hasRejection(Reason.HISTORY_LOST) ? areAllVoid(answers) : answers.isEmpty(),
                    trace::toString);
        }
    }

    /**
     * A replacement site runs a resend again if all events of the first run are void, so each run is checked by itself.
     */
    private void checkOrderTerms(Order order, RequestTrace trace, List<Received> answers) {
        Collection<List<Received>> runs = answers.stream()
                .collect(Collectors.groupingBy(answer ->
                        LogPosition.getIncarnation(answer.report().eventId().position())))
                .values();
        List<Received> survivingAnswers = new ArrayList<>();
        for (List<Received> run : runs) {
            if (areAllVoid(run)) {
                checkFills(order, trace, run);
            } else {
                survivingAnswers.addAll(run);
            }
        }
        checkFills(order, trace, survivingAnswers);
    }

    private void checkFills(Order order, RequestTrace trace, List<Received> answers) {
        long filledQuantity = 0;
        boolean fillsValid = true;
        for (Received answer : answers) {
            Report report = answer.report();
            if (report.isFill()) {
                filledQuantity += report.quantity();
                fillsValid &= report.eventId().origin() == trace.getFirstCopy().site()
                        && report.instrumentId() == order.instrument().id()
                        && (order.side() == Side.BUY
                                ? report.price() <= order.price()
                                : report.price() >= order.price());
            }
        }
        if (filledQuantity > 0) {
            findings.verifyRule(
                    Rule.ORDER_TERMS_RESPECTED,
                    fillsValid && filledQuantity >= getMinQuantity(order) && filledQuantity <= order.quantity(),
                    trace::toString);
        }
    }

    private void checkHalts(Order order, RequestTrace trace, List<Received> answers) {
        long sendNanos = trace.getFirstCopy().wallNanos();
        for (Halt halt : shard.incidents().halts()) {
            if (halt.instrumentId() == order.instrument().id()
                    && sendNanos > halt.startWallNanos()
                    && sendNanos < halt.endWallNanos()) {
                findings.verifyRule(
                        Rule.HALT_STOPS_FILLS,
                        answers.stream()
                                .noneMatch(
                                        answer -> answer.report().isFill() && answer.wallNanos() < halt.endWallNanos()),
                        () -> halt + " " + trace);
            }
        }
    }

    /** A report proves that the shard had a leader, and so does a rejection for its leader's clock. */
    private void recordAnswerTime(RequestTrace trace, List<Received> answers) {
        Sent sent = trace.getFirstCopy();
        NavigableMap<Long, Long> answerTimes = answerTimesBySite.get(sent.site());
        long sendSecond = TimeUnit.NANOSECONDS.toSeconds(sent.wallNanos());
        if (!answers.isEmpty()) {
            answerTimes.merge(sendSecond, answers.getFirst().wallNanos(), Math::min);
        }
        for (Rejected rejected : trace.rejections()) {
            if (rejected.reason() == Reason.CLOCK_UNSYNCHRONIZED) {
                answerTimes.merge(sendSecond, rejected.wallNanos(), Math::min);
            }
        }
    }

    private void checkCancel(RequestTrace trace) {
        List<Received> answers = trace.getAnswers();
        findings.verifyRule(
                Rule.CANCEL_IS_ACCEPTED,
                trace.rejections().isEmpty()
                        && answers.stream().noneMatch(answer -> answer.report().type() == ReportType.REJECTED),
                trace::toString);
        if (trace.getRequest() instanceof Cancel && !answers.isEmpty()) {
            Sent sent = trace.copies().getLast();
            long answerNanos =
                    answers.stream().mapToLong(Received::wallNanos).min().orElseThrow();
            Map.Entry<Long, Long> laterRequest =
                    answerTimesBySite.get(sent.site()).higherEntry(TimeUnit.NANOSECONDS.toSeconds(sent.wallNanos()));
            long delayNanos = laterRequest == null ? 0 : answerNanos - laterRequest.getValue();
            cancelLatencies.addCancel(
                    sent.site(),
                    answers.getFirst().report().accountId(),
                    sent.wallNanos(),
                    answerNanos - sent.wallNanos(),
                    delayNanos);
            findings.verifyRule(Rule.CANCEL_IS_LOCAL, delayNanos <= MAX_CANCEL_DELAY_NANOS, trace::toString);
        }
    }
}
