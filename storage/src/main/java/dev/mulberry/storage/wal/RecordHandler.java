package dev.mulberry.storage.wal;

import java.io.IOException;
import org.agrona.DirectBuffer;

/** Receives the records that survive from earlier runs, each group's in the order of appending. */
@FunctionalInterface
public interface RecordHandler {
    /** Handles one record. {@code buffer} is valid only during the call. */
    void onRecord(int group, DirectBuffer buffer, int offset, int length) throws IOException;
}
