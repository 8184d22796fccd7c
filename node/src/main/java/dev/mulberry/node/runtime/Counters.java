package dev.mulberry.node.runtime;

import dev.mulberry.protocol.Reason;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** A node's monotonic counters, which feed its metrics, its status and the simulator's coverage. Thread-safe. */
public final class Counters {
    private final Map<String, LongAdder> countersByName = new ConcurrentHashMap<>();

    /** Returns the counter with the snake_case {@code name}. On a hot path, look it up once and keep it. */
    public LongAdder getCounter(String name) {
        return countersByName.computeIfAbsent(name, _ -> new LongAdder());
    }

    /** A sum of quantities can overflow, and then restarts at 0. */
    public SortedMap<String, Long> getValues() {
        SortedMap<String, Long> values = new TreeMap<>();
        countersByName.forEach((name, counter) -> values.put(name, counter.sum() & Long.MAX_VALUE));
        return values;
    }

    /** Returns how many requests were rejected, or ended with a remainder, for {@code reason}. */
    public static long sumRefusals(Map<String, Long> valuesByName, Reason reason) {
        String label = reason.name().toLowerCase(Locale.ROOT);
        return Stream.of("gateway_rejected_", "shard_rejected_", "orders_expired_")
                .mapToLong(prefix -> valuesByName.getOrDefault(prefix + label, 0L))
                .sum();
    }
}
