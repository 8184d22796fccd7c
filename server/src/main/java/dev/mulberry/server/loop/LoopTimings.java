package dev.mulberry.server.loop;

import dev.mulberry.node.runtime.Stage;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;

/** Where one loop's time goes. The loop's thread records, and any thread may read. */
@SuppressWarnings("EnumOrdinal")
public final class LoopTimings {

    private final SingleWriterRecorder iterationMicros = new SingleWriterRecorder(2);
    private final SingleWriterRecorder[] microsByStage = new SingleWriterRecorder[Stage.values().length];
    private final AtomicLong busyNanos = new AtomicLong();

    LoopTimings() {
        Arrays.setAll(microsByStage, _ -> new SingleWriterRecorder(2));
    }

    /** Returns the busy time of the iterations since the previous call. */
    public Histogram takeIterationMicros() {
        return iterationMicros.getIntervalHistogram();
    }

    /** Returns the durations of {@code stage} since the previous call. */
    public Histogram takeStageMicros(Stage stage) {
        return microsByStage[stage.ordinal()].getIntervalHistogram();
    }

    long getBusyNanos() {
        return busyNanos.get();
    }

    void recordStage(Stage stage, long durationNanos) {
        microsByStage[stage.ordinal()].recordValue(roundToMicros(durationNanos));
    }

    void recordIteration(long durationNanos) {
        iterationMicros.recordValue(roundToMicros(durationNanos));
        busyNanos.setRelease(busyNanos.getPlain() + durationNanos);
    }

    private static long roundToMicros(long nanos) {
        return (nanos + 500) / 1000;
    }
}
