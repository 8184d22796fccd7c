package dev.mulberry.audit;

import dev.mulberry.audit.record.ArchiveRead;
import dev.mulberry.audit.record.FixLog;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.record.Observation.Received;
import dev.mulberry.audit.record.Observation.Rejected;
import dev.mulberry.audit.record.Observation.Sent;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.audit.record.ShardRecord.SessionLog;
import dev.mulberry.client.model.Report;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import quickfix.field.ExecType;
import quickfix.field.MsgType;

/** Counts the observations of a run by kind, which shows the paths that the run reached. Thread-safe. */
final class ObservationCounts {
    private final Map<String, LongAdder> countsByLabel = new ConcurrentHashMap<>();

    void addShard(ShardRecord shard) {
        for (SessionLog session : shard.sessions()) {
            for (Observation observation : session.observations()) {
                incrementCount(getLabel(shard, observation));
            }
        }
    }

    void addFixSession(FixLog session) {
        session.requests().forEach(request -> incrementCount("FIX sent " + request.getText(MsgType.FIELD)));
        session.answers()
                .forEach(answer -> incrementCount(
                        "FIX received " + answer.getText(MsgType.FIELD) + " " + answer.getText(ExecType.FIELD)));
    }

    void addArchiveRead(ArchiveRead read) {
        incrementCount((read.refused() ? "Refused " : "Served ") + read.kind());
    }

    String formatTable() {
        return new TreeMap<>(countsByLabel)
                .entrySet().stream()
                        .map(entry -> "%-40s%,12d%n"
                                .formatted(entry.getKey(), entry.getValue().sum()))
                        .collect(Collectors.joining());
    }

    private void incrementCount(String label) {
        countsByLabel.computeIfAbsent(label, _ -> new LongAdder()).increment();
    }

    private static String getLabel(ShardRecord shard, Observation observation) {
        return switch (observation) {
            case Sent sent -> "Sent " + sent.request().getClass().getSimpleName();
            case Received received when received.repeated() -> "Received a repeated answer";
            case Received received when !received.isLogged() -> "Received unstamped CANCEL_PENDING";
            case Received(long _, Report report, boolean _) ->
                (shard.isVoid(report.eventId()) ? "Received void " : "Received ") + report.type();
            case Rejected rejected -> "Rejected " + rejected.reason();
            default -> observation.getClass().getSimpleName();
        };
    }
}
