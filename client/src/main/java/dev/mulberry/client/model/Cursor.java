package dev.mulberry.client.model;

import dev.mulberry.protocol.LogPosition;

/** A point in one shard's history: a {@link dev.mulberry.protocol.LogPosition} in each site's origin log. */
public record Cursor(long a, long b, long c) {
    public static final Cursor START = new Cursor(LogPosition.START, LogPosition.START, LogPosition.START);

    public long getPosition(int site) {
        return switch (site) {
            case 0 -> a;
            case 1 -> b;
            case 2 -> c;
            default -> throw new IllegalArgumentException("site must be 0 to 2: " + site);
        };
    }

    /** Returns whether no position of {@code other} is ahead of this cursor. */
    public boolean covers(Cursor other) {
        return a >= other.a && b >= other.b && c >= other.c;
    }

    public Cursor withPosition(int site, long position) {
        return new Cursor(site == 0 ? position : a, site == 1 ? position : b, site == 2 ? position : c);
    }
}
