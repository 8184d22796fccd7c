package dev.mulberry.node.runtime;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** A node's monotonic counters, which feed its metrics, its status and the simulator's coverage. Thread-safe. */
public final class Counters {
    private final Map<String, LongAdder> countersByName = new ConcurrentHashMap<>();

    /** Returns the counter with the snake_case {@code name}. On a hot path, look it up once and keep it. */
    public LongAdder getCounter(String name) {
        return countersByName.computeIfAbsent(name, _ -> new LongAdder());
    }

    public SortedMap<String, Long> getValues() {
        SortedMap<String, Long> values = new TreeMap<>();
        countersByName.forEach((name, counter) -> values.put(name, counter.sum()));
        return values;
    }
}
