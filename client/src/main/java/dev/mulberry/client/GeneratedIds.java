package dev.mulberry.client;

import java.util.Arrays;

/** The latest request ids that this process has generated, in ascending order. It takes 8 MiB at most. */
final class GeneratedIds {
    static final int MIN_RETAINED_COUNT = 1 << 19;

    private long[] ids = new long[64];
    private int count;

    /** @param requestId an id above all earlier ones */
    void addId(long requestId) {
        if (count == 2 * MIN_RETAINED_COUNT) {
            count = MIN_RETAINED_COUNT;
            System.arraycopy(ids, count, ids, 0, count);
        } else if (count == ids.length) {
            ids = Arrays.copyOf(ids, 2 * count);
        }
        ids[count++] = requestId;
    }

    boolean containsId(long requestId) {
        return Arrays.binarySearch(ids, 0, count, requestId) >= 0;
    }
}
