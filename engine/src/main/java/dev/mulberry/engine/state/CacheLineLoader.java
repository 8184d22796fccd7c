package dev.mulberry.engine.state;

import org.agrona.BitUtil;

/**
 * Loads many cache lines together. Java has no prefetch instruction, but the misses of a short loop of independent
 * reads overlap, so each costs about a tenth of a dependent one. It changes no state, and a stale address is harmless.
 */
public final class CacheLineLoader {
    private static final int CAPACITY = 1024;

    private final long[] addresses = new long[CAPACITY];
    private int addressCount;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the reads of loadLines.
    private long checksum;

    CacheLineLoader() {}

    /** Beyond the capacity, a line replaces an earlier one. */
    public void addLine(long address) {
        addresses[addressCount++ & (CAPACITY - 1)] = address;
    }

    public void addLines(long address, int lineCount) {
        for (int line = 0; line < lineCount; line++) {
            addLine(address + (long) line * BitUtil.CACHE_LINE_LENGTH);
        }
    }

    /** Keeps the compiler from removing the reads that produced {@code value}. */
    void consumeValue(int value) {
        checksum = value;
    }

    /** Reads the lines that were added since the last call. */
    public void loadLines() {
        long sum = 0;
        for (int index = 0, count = Math.min(addressCount, CAPACITY); index < count; index++) {
            sum += Cells.get(addresses[index], 0);
        }
        checksum = sum;
        addressCount = 0;
    }
}
