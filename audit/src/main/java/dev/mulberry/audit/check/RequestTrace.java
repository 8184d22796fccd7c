package dev.mulberry.audit.check;

import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.record.Observation.Received;
import dev.mulberry.audit.record.Observation.Rejected;
import dev.mulberry.audit.record.Observation.Sent;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.audit.record.ShardRecord.SessionLog;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.Reason;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * One request with everything that any session observed about it. The recorder's request ids are unique across
 * accounts.
 *
 * @param copies the first transmission, and each retry by the application
 * @param reports the earliest receipt of each report that names the request, also as a target, in timestamp order
 */
record RequestTrace(List<Sent> copies, List<Rejected> rejections, List<Received> reports) {
    private static final Comparator<Received> EVENT_ORDER = Comparator.<Received>comparingLong(
                    received -> received.report().timestamp())
            .thenComparingInt(received -> received.report().eventId().origin())
            .thenComparingLong(received -> received.report().eventId().position());

    static Map<Long, RequestTrace> collectTraces(ShardRecord shard) {
        Map<Long, RequestTrace> tracesById = new HashMap<>();
        for (SessionLog session : shard.sessions()) {
            for (Observation observation : session.observations()) {
                if (observation instanceof Sent sent) {
                    tracesById
                            .computeIfAbsent(
                                    sent.request().requestId(),
                                    _ -> new RequestTrace(new ArrayList<>(1), new ArrayList<>(0), new ArrayList<>(1)))
                            .copies
                            .add(sent);
                }
            }
        }
        for (SessionLog session : shard.sessions()) {
            for (Observation observation : session.observations()) {
                if (observation instanceof Rejected rejected) {
                    getTrace(tracesById, rejected.requestId()).rejections.add(rejected);
                } else if (observation instanceof Received received) {
                    addReport(tracesById, received);
                }
            }
        }
        tracesById.values().forEach(RequestTrace::sortAndDeduplicateReports);
        return tracesById;
    }

    static RequestTrace getTrace(Map<Long, RequestTrace> tracesById, long requestId) {
        return Objects.requireNonNull(
                tracesById.get(requestId), () -> "an answer names requestId " + requestId + ", which was never sent");
    }

    Sent getFirstCopy() {
        return copies.getFirst();
    }

    Request getRequest() {
        return getFirstCopy().request();
    }

    boolean hasRejection(Reason reason) {
        return rejections.stream().anyMatch(rejected -> rejected.reason() == reason);
    }

    /** Returns the reports that answer this request itself, without those of its amends, cancels and maker fills. */
    List<Received> getAnswers() {
        return reports.stream()
                .filter(received ->
                        received.report().requestId() == getRequest().requestId()
                                && !received.report().maker())
                .toList();
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder(copies + " " + rejections);
        for (Received received : reports) {
            Report report = received.report();
            text.append("%n    %s %s %s requestId=%d quantity=%d filled=%d timestamp=%s received=%s"
                    .formatted(
                            report.eventId(),
                            report.type(),
                            report.reason(),
                            report.requestId(),
                            report.quantity(),
                            report.filledQuantity(),
                            Instant.EPOCH.plusNanos(report.timestamp()),
                            Instant.EPOCH.plusNanos(received.wallNanos())));
        }
        return text.toString();
    }

    private static void addReport(Map<Long, RequestTrace> tracesById, Received received) {
        Report report = received.report();
        if (!received.isUnsolicited()) {
            getTrace(tracesById, report.requestId()).reports.add(received);
        }
        // A trader's fill counts against the posting even if the dealer never receives it.
        long relatedId = report.isFill() && !report.maker() ? report.counterpartyRequestId() : report.targetRequestId();
        if (received.isLogged() && relatedId != 0) {
            getTrace(tracesById, relatedId).reports.add(received);
        }
    }

    private void sortAndDeduplicateReports() {
        if (reports.size() > 1) {
            reports.sort(Comparator.comparingLong(Received::wallNanos));
            Set<Received> distinctReports = new TreeSet<>(EVENT_ORDER);
            distinctReports.addAll(reports);
            reports.clear();
            reports.addAll(distinctReports);
        }
    }
}
