package dev.mulberry.testbed.workload;

import java.util.Locale;

/** The name of a workload. */
public enum WorkloadKind {
    OPEN,
    SCARCE,
    BLOCKS,
    QUOTES,
    BURSTY,
    LISTS;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
