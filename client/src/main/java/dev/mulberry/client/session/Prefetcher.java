package dev.mulberry.client.session;

import org.jspecify.annotations.Nullable;

/**
 * Loads the objects of one session into the processor's cache. A message reaches each through the one before, so with thousands of
 * sessions it waits for their cache misses one after another. Loads through an array are independent, and overlap.
 */
public final class Prefetcher {
    static final int CAPACITY = 22;

    private Prefetcher() {}

    /** Reads the header of each object in the result of {@link SessionCore#getPrefetchedObjects}. */
    public static void loadObjects(@Nullable Object[] objects) {
        for (Object object : objects) {
            // Java has no prefetch instruction, and its compiler removes a load whose result is unused.
            if (object instanceof Prefetcher) {
                throw new AssertionError("Prefetcher has no instances");
            }
        }
    }
}
