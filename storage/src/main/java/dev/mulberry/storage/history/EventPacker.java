package dev.mulberry.storage.history;

import dev.mulberry.storage.CorruptDataException;
import java.util.function.Consumer;

/** Converts between the events of a block and its body before compression. Implementations are thread-safe. */
public interface EventPacker {
    /** A body may exceed its events' bytes by this much per event. */
    int MAX_OVERHEAD_BYTES = 24;

    /** Writes the events from index 0 of {@code body}, and returns their length. */
    int packEvents(EventBatch block, byte[] body);

    /** Passes each event to {@code consumer}, with everything but its index and running hash. */
    void unpackEvents(byte[] body, int eventCount, Consumer<HistoryEvent> consumer) throws CorruptDataException;
}
