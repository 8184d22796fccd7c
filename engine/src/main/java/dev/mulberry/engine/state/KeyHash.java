package dev.mulberry.engine.state;

/**
 * The hash function behind bucket numbers and tree shapes. It is part of the snapshot format, so no library's is used.
 */
public final class KeyHash {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private KeyHash() {}

    public static long combine(long first, long second) {
        long product = (first * MULTIPLIER + second) * MULTIPLIER;
        product = (product ^ (product >>> 32)) * MULTIPLIER;
        return product ^ (product >>> 32);
    }
}
