package dev.mulberry.storage.history;

/**
 * Finds the requests that an event refers to, for the index of request ids. An instance is used by one thread at a
 * time.
 */
public interface RequestKeyReader {
    /** Takes one request of an account. */
    @FunctionalInterface
    interface KeyConsumer {
        void acceptKey(int account, long requestId);
    }

    void readKeys(HistoryEvent event, KeyConsumer consumer);
}
