package dev.mulberry.testbed.record;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.mulberry.server.trace.EventKind;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of a flight recorder, as docs/operating/monitoring.md describes it. The values that its kind lacks are 0 or
 * null.
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
@JsonIgnoreProperties("time")
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
public record TraceEvent(
        String thread,
        EventKind kind,
        long startNs,
        long durationUs,
        @Nullable String stage,
        long cpuUs,
        long runQueueUs,
        long gcPauseUs,
        int blockCount,
        int faultCount,
        int bytes,
        int shard,
        long index,
        long firstIndex,
        long lastIndex,
        long proposalUs,
        boolean afterGap) {
    private static final ObjectReader READER = JsonMapper.builder()
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .build()
            .readerFor(TraceEvent.class);

    public TraceEvent {
        // An overloaded run has millions of events, and a few dozen names.
        thread = thread.intern();
        stage = stage == null ? null : stage.intern();
    }

    public static List<TraceEvent> parseLines(String jsonLines) throws IOException {
        try (var events = READER.<TraceEvent>readValues(jsonLines)) {
            return events.readAll();
        }
    }

    @JsonIgnore
    public long getEndNanos() {
        return startNs + durationUs * 1_000;
    }

    /** Returns the name of the node, or {@link Trace#GENERATOR}. */
    @JsonIgnore
    public String getProcess() {
        return thread.substring(0, thread.indexOf('/'));
    }
}
