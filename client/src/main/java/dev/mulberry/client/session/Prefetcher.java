package dev.mulberry.client.session;

import org.jspecify.annotations.Nullable;

/**
 * Loads the objects of one session into the processor's cache. A message reaches each through the one before, so with
 * thousands of sessions it waits for their cache misses one after another. Loads through an array are independent, and
 * overlap.
 */
public final class Prefetcher {
    /**
     * A confirmation reads only this many of the objects, which come first. A request's first answer finds the rest
     * still cached.
     */
    static final int INPUT_OBJECT_COUNT = 13;

    static final int CAPACITY = 22;

    private Prefetcher() {}

    /** Loads all of the result of {@link SessionCore#getPrefetchedObjects}, for a request. */
    public static void loadObjects(@Nullable Object[] objects) {
        loadFirstObjects(objects, CAPACITY);
    }

    public static void loadInputObjects(@Nullable Object[] objects) {
        loadFirstObjects(objects, INPUT_OBJECT_COUNT);
    }

    /** Reads the header of {@code object}. */
    public static void loadObject(@Nullable Object object) {
        // Java has no prefetch instruction, and its compiler removes a load whose result is unused.
        if (object instanceof Prefetcher) {
            throw new AssertionError("Prefetcher has no instances");
        }
    }

    private static void loadFirstObjects(@Nullable Object[] objects, int count) {
        for (int index = 0; index < count; index++) {
            loadObject(objects[index]);
        }
    }
}
