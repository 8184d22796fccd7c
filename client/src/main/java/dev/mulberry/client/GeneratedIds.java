package dev.mulberry.client;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * The latest request ids of an ascending sequence, in 4 MiB. They are stored in chunks, so that no addition copies any.
 */
final class GeneratedIds {
    static final int MIN_RETAINED_COUNT = 1 << 19;
    static final int CHUNK_LENGTH = 1 << 10;

    private final Deque<long[]> fullChunks = new ArrayDeque<>();
    private long[] chunk = new long[CHUNK_LENGTH];
    private int count;

    /** @param requestId an id above all earlier ones */
    void addId(long requestId) {
        if (count == CHUNK_LENGTH) {
            fullChunks.add(chunk);
            chunk = fullChunks.size() > MIN_RETAINED_COUNT / CHUNK_LENGTH
                    ? fullChunks.remove()
                    : new long[CHUNK_LENGTH];
            count = 0;
        }
        chunk[count++] = requestId;
    }

    boolean containsId(long requestId) {
        return Arrays.binarySearch(chunk, 0, count, requestId) >= 0
                || fullChunks.stream()
                        .anyMatch(ids -> requestId >= ids[0]
                                && requestId <= ids[CHUNK_LENGTH - 1]
                                && Arrays.binarySearch(ids, requestId) >= 0);
    }
}
