package dev.mulberry.client.history;

import java.util.Set;

/** Which event types a subscription delivers. */
public enum EventFilter {
    /** Postings, orders, fills, cancels, halts and changes of sites, and any type that is newer than this library. */
    BUSINESS,
    /** Also the acknowledgements, quota moves and votes with which the sites coordinate. */
    ALL;

    private static final Set<String> INTERNAL_TYPES = Set.of(
            "IMPORTED",
            "FRONTIER_MARKER",
            "TOMBSTONE_REMOVED",
            "TARGET_CHECKED",
            "LOT_SIZE_SET",
            "MIN_FILL_SET",
            "CUTOFFS_APPLIED",
            "QUOTA_REQUESTED",
            "FIRM_QUOTA_REQUESTED",
            "FILLS_CLAIMED",
            "EARLIER_FILLS_CLAIMED",
            "TRANSFER",
            "PARK",
            "RELEASE",
            "ROLLOVER",
            "FENCE_VOTE",
            "PROXY_JOIN_VOTE");

    public boolean includesType(String eventType) {
        return this == ALL || !INTERNAL_TYPES.contains(eventType);
    }
}
