package dev.mulberry.client.model;

import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;

/** The venue-wide identity of an event, and so of a fill: a {@link LogPosition} in one site's log of one shard. */
public record EventId(int shard, int origin, long position) {
    /** Returns site, incarnation, shard and index, as in {@code a0-17-4711}. */
    @Override
    public String toString() {
        return Protocol.formatSite(origin) + LogPosition.getIncarnation(position) + "-" + shard + "-"
                + LogPosition.getIndex(position);
    }
}
