package dev.mulberry.protocol;

/**
 * Packs a site incarnation and an origin log index into one {@code long}.
 *
 * <p>Packed positions compare as plain numbers. A replacement site reuses the indexes that its predecessor lost, so the
 * incarnation takes the high bits: every event of the replacement then follows every event of the predecessor.
 */
public final class LogPosition {
    /** Precedes the first event of any incarnation. */
    public static final long START = 0;

    private static final int INDEX_BITS = 48;
    private static final long INDEX_MASK = (1L << INDEX_BITS) - 1;

    private LogPosition() {}

    public static long pack(int incarnation, long index) {
        return ((long) incarnation << INDEX_BITS) | index;
    }

    public static int getIncarnation(long position) {
        return (int) (position >>> INDEX_BITS);
    }

    public static long getIndex(long position) {
        return position & INDEX_MASK;
    }

    /** Returns site, incarnation, shard and index, as in {@code a0-17-4711}. */
    public static String formatEventId(int shard, int origin, long position) {
        return Protocol.formatSite(origin) + getIncarnation(position) + "-" + shard + "-" + getIndex(position);
    }
}
