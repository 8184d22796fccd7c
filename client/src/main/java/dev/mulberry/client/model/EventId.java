package dev.mulberry.client.model;

import dev.mulberry.protocol.LogPosition;

/** The venue-wide identity of an event, and so of a fill: a {@link LogPosition} in one site's log of one shard. */
public record EventId(int shard, int origin, long position) {
    /** Returns site, incarnation, shard and index, as in {@code a0-17-4711}. */
    @Override
    public String toString() {
        return LogPosition.formatEventId(shard, origin, position);
    }
}
