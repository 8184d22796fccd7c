package dev.mulberry.storage.history;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A reusable view of one event: opaque bytes, and the timestamp and keys by which it can be found. A view of a recent
 * event is valid until the next append to its log.
 */
public final class HistoryEvent {
    /** The value of an account or instrument key that does not apply. */
    public static final int NO_KEY = -1;

    private long index;
    private long runningHash;
    private long timestamp;
    private int firstAccount;
    private int secondAccount;
    private int instrument;
    private DirectBuffer buffer = new UnsafeBuffer();
    private int offset;
    private int length;

    /** Sets the event's index and the log's running hash including this event. */
    public HistoryEvent setPosition(long index, long runningHash) {
        this.index = index;
        this.runningHash = runningHash;
        return this;
    }

    /** Sets the timestamp, which must not decrease within a log. */
    public HistoryEvent setTimestamp(long timestamp) {
        this.timestamp = timestamp;
        return this;
    }

    public HistoryEvent setKeys(int firstAccount, int secondAccount, int instrument) {
        this.firstAccount = firstAccount;
        this.secondAccount = secondAccount;
        this.instrument = instrument;
        return this;
    }

    public HistoryEvent setBytes(DirectBuffer buffer, int offset, int length) {
        this.buffer = buffer;
        this.offset = offset;
        this.length = length;
        return this;
    }

    public long getIndex() {
        return index;
    }

    public long getRunningHash() {
        return runningHash;
    }

    public long getTimestamp() {
        return timestamp;
    }

    public int getFirstAccount() {
        return firstAccount;
    }

    public int getSecondAccount() {
        return secondAccount;
    }

    public int getInstrument() {
        return instrument;
    }

    public DirectBuffer getBuffer() {
        return buffer;
    }

    public int getOffset() {
        return offset;
    }

    public int getLength() {
        return length;
    }
}
