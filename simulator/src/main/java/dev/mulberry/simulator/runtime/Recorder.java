package dev.mulberry.simulator.runtime;

import java.util.Arrays;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Counts what a run reached and, when a trace is requested, prints it with the simulated time. */
public final class Recorder {
    private final SortedMap<String, Long> counts = new TreeMap<>();
    private final Scheduler scheduler;
    private final @Nullable Consumer<String> traceOutput;

    public Recorder(Scheduler scheduler, @Nullable Consumer<String> traceOutput) {
        this.scheduler = scheduler;
        this.traceOutput = traceOutput;
    }

    /** Counts one occurrence of {@code name}. The details are converted to text only for a trace. */
    public void recordOccurrence(String name, Object... details) {
        addCount(name, 1);
        if (traceOutput != null) {
            String text = Arrays.stream(details).map(String::valueOf).collect(Collectors.joining(" "));
            traceOutput.accept(String.format(Locale.ROOT, "%10.6f %s %s", scheduler.getNowNanos() / 1e9, name, text));
        }
    }

    public SortedMap<String, Long> getCounts() {
        return new TreeMap<>(counts);
    }

    void addCount(String name, long count) {
        counts.merge(name, count, Long::sum);
    }
}
