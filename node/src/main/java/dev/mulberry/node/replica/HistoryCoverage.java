package dev.mulberry.node.replica;

/** How a replica's durable events compare with those of its group's other members, in ascending order. */
public enum HistoryCoverage {
    /** It lacks events that a member holds, or may hold. */
    BEHIND,
    /**
     * It has what the members held when it first asked them, and its site fetches the rest. It is ready and fit to
     * lead, but stands in for no other copy.
     */
    FOLLOWING,
    /** No member holds an event that it lacks, so another member's copy may be deleted. */
    COMPLETE
}
