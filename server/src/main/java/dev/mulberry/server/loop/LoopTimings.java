package dev.mulberry.server.loop;

import dev.mulberry.node.runtime.Stage;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;

/** Where one loop's time goes. The loop's thread records, and any thread may read. */
public final class LoopTimings {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final SingleWriterRecorder iterationMicros = new SingleWriterRecorder(2);
    private final SingleWriterRecorder[] microsByStage = new SingleWriterRecorder[Stage.values().length];
    private long windowStartNanos;
    private long windowBusyNanos;
    private volatile double busyShare;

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

    /** Returns the fraction of the latest 50 ms window that the loop spent in iterations. */
    public double getBusyShare() {
        return busyShare;
    }

    void recordStage(Stage stage, long durationNanos) {
        microsByStage[stage.ordinal()].recordValue(roundToMicros(durationNanos));
    }

    void recordIteration(long startNanos, long endNanos) {
        iterationMicros.recordValue(roundToMicros(endNanos - startNanos));
        windowBusyNanos += endNanos - startNanos;
        if (endNanos - windowStartNanos >= WINDOW_NANOS) {
            busyShare = (double) windowBusyNanos / (double) (endNanos - windowStartNanos);
            windowStartNanos = endNanos;
            windowBusyNanos = 0;
        }
    }

    private static long roundToMicros(long nanos) {
        return (nanos + 500) / 1000;
    }
}
