package dev.mulberry.server.loop;

import dev.mulberry.node.runtime.Stage;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;

/** Where one loop's time goes. The loop's thread records, and any thread may read. */
@SuppressWarnings("EnumOrdinal")
public final class LoopTimings {

    private final SingleWriterRecorder iterationMicros = new SingleWriterRecorder(2);
    private final Map<Stage, SingleWriterRecorder> microsByStage = new EnumMap<>(Stage.class);
    private final AtomicLong busyNanos = new AtomicLong();

    LoopTimings() {
        Arrays.stream(Stage.values()).forEach(stage -> microsByStage.put(stage, new SingleWriterRecorder(2)));
    }

    /** Returns the busy time of the iterations since the previous call. */
    public Histogram takeIterationMicros() {
        return iterationMicros.getIntervalHistogram();
    }

    /** Returns the durations of {@code stage} since the previous call. */
    public Histogram takeStageMicros(Stage stage) {
        return Objects.requireNonNull(microsByStage.get(stage)).getIntervalHistogram();
    }

    long getBusyNanos() {
        return busyNanos.get();
    }

    void recordStage(Stage stage, long durationNanos) {
        Objects.requireNonNull(microsByStage.get(stage)).recordValue(roundToMicros(durationNanos));
    }

    void recordIteration(long durationNanos) {
        iterationMicros.recordValue(roundToMicros(durationNanos));
        busyNanos.setRelease(busyNanos.getPlain() + durationNanos);
    }

    private static long roundToMicros(long nanos) {
        return (nanos + 500) / 1000;
    }
}
