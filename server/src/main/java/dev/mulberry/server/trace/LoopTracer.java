package dev.mulberry.server.trace;

import dev.mulberry.node.runtime.Stage;
import dev.mulberry.server.os.ThreadCounters;
import java.io.IOException;
import java.io.Writer;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The flight recorder of one event loop. Only {@link #writeEvents} may be called from another thread.
 *
 * <p>The kernel's counters say what a thread did during a stall. Reading them takes three system calls, so they are
 * read only after a stall and once per {@link #SAMPLE_INTERVAL_NANOS}. The iterations between that sample and the stall
 * were short, and count as CPU time. See journal/decisions/flight-recorder.md.
 */
@SuppressWarnings("EnumOrdinal")
public final class LoopTracer implements AutoCloseable {
    private static final long SAMPLE_INTERVAL_NANOS = 2_000_000;

    /** A shorter wait found its input ready, and made no context switch. */
    private static final long MIN_SLEEP_NANOS = 8_000;

    // The parts of a stall that are no Stage.
    private static final int WAKE_UP = -1;
    private static final int OTHER_WORK = -2;

    private final EventRing stalls = new EventRing(EventKind.STALL);
    private final EventRing entries = new EventRing(EventKind.ENTRY);
    private final EventRing fills = new EventRing(EventKind.FILL);
    private final long originNanos;
    private @Nullable ThreadCounters counters;
    private long previousEndNanos;
    private long sampleNanos;
    private long busyNanosSinceSample;
    private long sleepCountSinceSample;
    private int longestStage;
    private long longestStageNanos;
    private long totalStageNanos;

    /** The clock of the callers' times reads 0 when {@link System#nanoTime} reads {@code originNanos}. */
    public LoopTracer(long originNanos) {
        this.originNanos = originNanos;
    }

    /** Notes one stage of the current iteration. */
    public void recordStage(Stage stage, long durationNanos) {
        if (!stage.isWork()) {
            return;
        }
        totalStageNanos += durationNanos;
        if (durationNanos > longestStageNanos) {
            longestStageNanos = durationNanos;
            longestStage = stage.ordinal();
        }
    }

    /**
     * Ends an iteration, or a sleep if {@code startNanos} equals {@code endNanos}.
     *
     * @param maxWaitNanos how long after the previous call's {@code endNanos} the thread was to resume at the latest
     */
    public void recordIteration(long maxWaitNanos, long startNanos, long endNanos) {
        if (counters == null) {
            counters = new ThreadCounters();
            sampleNanos = endNanos;
        } else {
            long dueNanos = Math.min(startNanos, previousEndNanos + Math.max(0, maxWaitNanos));
            sleepCountSinceSample += maxWaitNanos > 0 && startNanos - previousEndNanos >= MIN_SLEEP_NANOS ? 1 : 0;
            if (stalls.isSlow(endNanos - dueNanos) || endNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
                sampleCounters(counters, dueNanos, startNanos, endNanos);
            } else {
                busyNanosSinceSample += endNanos - startNanos;
            }
        }
        previousEndNanos = endNanos;
        longestStageNanos = 0;
        totalStageNanos = 0;
    }

    /**
     * For a loop that knows only when it is polled, once per interval. Half of {@code intervalNanos} counts as its
     * sleep.
     */
    public void recordPoll(long intervalNanos, long nowNanos) {
        recordIteration(intervalNanos / 2, Math.min(nowNanos, previousEndNanos + intervalNanos / 2), nowNanos);
    }

    /**
     * The entry's events are among those from {@code firstIndex} to {@code lastIndex} in the shard's local origin log.
     */
    public void recordEntry(
            int shard, long firstIndex, long lastIndex, long arrivalNanos, long proposalNanos, long appliedNanos) {
        if (entries.isSlow(appliedNanos - arrivalNanos)) {
            entries.appendEvent(
                    originNanos + arrivalNanos,
                    appliedNanos - arrivalNanos,
                    shard,
                    firstIndex,
                    lastIndex,
                    (proposalNanos - arrivalNanos) / 1_000);
        }
    }

    /** {@code index} is that of the order's first fill in the shard's local origin log. */
    public void recordFill(int shard, long index, long arrivalNanos, long reportNanos) {
        if (fills.isSlow(reportNanos - arrivalNanos)) {
            fills.appendEvent(originNanos + arrivalNanos, reportNanos - arrivalNanos, shard, index);
        }
    }

    /** See {@link EventRing#writeEvents}. */
    public void writeEvents(String threadName, long sinceNanos, Writer output) throws IOException {
        for (EventRing ring : List.of(stalls, entries, fills)) {
            ring.writeEvents(threadName, sinceNanos, output);
        }
    }

    @Override
    public void close() {
        if (counters != null) {
            counters.close();
        }
    }

    static String formatStage(int stage) {
        return switch (stage) {
            case WAKE_UP -> "wake_up";
            case OTHER_WORK -> "other";
            default -> Stage.values()[stage].name().toLowerCase(Locale.ROOT);
        };
    }

    private void sampleCounters(ThreadCounters threadCounters, long dueNanos, long startNanos, long endNanos) {
        ThreadCounters.Sample increase = threadCounters.measureIncrease();
        // A thread that input woke before its deadline may still have waited for a CPU.
        long stallStartNanos = Math.max(previousEndNanos, Math.min(dueNanos, endNanos - increase.runQueueNanos()));
        long durationNanos = endNanos - stallStartNanos;
        if (stalls.isSlow(durationNanos)) {
            stalls.appendEvent(
                    originNanos + stallStartNanos,
                    durationNanos,
                    findLongestPart(startNanos - stallStartNanos, endNanos - startNanos - totalStageNanos),
                    Math.clamp(increase.cpuNanos() - busyNanosSinceSample, 0, durationNanos) / 1_000,
                    Math.min(increase.runQueueNanos(), durationNanos) / 1_000,
                    Math.min(increase.gcPauseNanos(), durationNanos) / 1_000,
                    Math.max(0, increase.voluntarySwitchCount() - sleepCountSinceSample),
                    increase.faultCount());
        }
        sampleNanos = endNanos;
        busyNanosSinceSample = 0;
        sleepCountSinceSample = 0;
    }

    private int findLongestPart(long wakeUpNanos, long otherWorkNanos) {
        if (longestStageNanos > Math.max(wakeUpNanos, otherWorkNanos)) {
            return longestStage;
        }
        return wakeUpNanos > otherWorkNanos ? WAKE_UP : OTHER_WORK;
    }
}
