package dev.mulberry.audit;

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

/** Counts the observations of a run by kind, which shows the paths that the run reached. Thread-safe. */
final class ObservationCounts {
    private final Map<String, LongAdder> countsByLabel = new ConcurrentHashMap<>();

    void addShard(ShardRecord shard) {
        for (SessionLog session : shard.sessions()) {
            for (Observation observation : session.observations()) {
                countsByLabel
                        .computeIfAbsent(getLabel(shard, observation), _ -> new LongAdder())
                        .increment();
            }
        }
    }

    String formatTable() {
        return new TreeMap<>(countsByLabel)
                .entrySet().stream()
                        .map(entry -> "%-40s%,12d%n"
                                .formatted(entry.getKey(), entry.getValue().sum()))
                        .collect(Collectors.joining());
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
