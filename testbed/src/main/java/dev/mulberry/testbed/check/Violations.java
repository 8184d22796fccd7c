package dev.mulberry.testbed.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts every violation and keeps the first few descriptions of each kind. Thread-safe. */
public final class Violations {
    private static final int MAX_EXAMPLES_PER_KIND = 5;

    private final Map<ViolationKind, Long> counts = new EnumMap<>(ViolationKind.class);
    private final List<String> examples = new ArrayList<>();

    synchronized void add(ViolationKind kind, String description) {
        if (counts.merge(kind, 1L, Long::sum) <= MAX_EXAMPLES_PER_KIND) {
            examples.add(kind + ": " + description);
        }
    }

    public synchronized long getTotalCount() {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    public synchronized Map<ViolationKind, Long> getCounts() {
        return new EnumMap<>(counts);
    }

    public synchronized List<String> getExamples() {
        return examples.stream().sorted().toList();
    }
}
