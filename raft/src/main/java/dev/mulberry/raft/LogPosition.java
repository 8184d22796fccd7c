package dev.mulberry.raft;

/** The last entry of a log. Of two logs, the one with the greater position is the more up to date. */
record LogPosition(long term, long index) {
    boolean isAtLeast(LogPosition other) {
        return term != other.term ? term > other.term : index >= other.index;
    }

    static LogPosition max(LogPosition first, LogPosition second) {
        return first.isAtLeast(second) ? first : second;
    }
}
