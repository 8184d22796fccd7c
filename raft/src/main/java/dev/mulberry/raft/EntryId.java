package dev.mulberry.raft;

/** The last entry of a log. Of two logs, the one with the greater position is the more up to date. */
record EntryId(long term, long index) {
    boolean isAtLeast(EntryId other) {
        return term != other.term ? term > other.term : index >= other.index;
    }

    static EntryId max(EntryId first, EntryId second) {
        return first.isAtLeast(second) ? first : second;
    }
}
