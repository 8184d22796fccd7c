package dev.mulberry.fix.session;

import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.store.MessageBlocks;
import dev.mulberry.fix.store.RecentRows;
import dev.mulberry.fix.store.RowKey;
import dev.mulberry.fix.store.SessionProperties;
import dev.mulberry.fix.store.Statement;
import dev.mulberry.fix.store.Store;
import java.time.Instant;
import java.util.List;

/**
 * One FIX session's sequence numbers and sent messages. A message's key is the number of earlier sequence resets,
 * followed by 32 bits of MsgSeqNum, so keys only rise and the messages from before a reset can be deleted at any pace.
 * Those that the client has not acknowledged are kept until they have been copied into the new numbers.
 */
public final class MessageStore {
    private static final String NEXT_SENDER = "next_sender_sequence";
    private static final String NEXT_TARGET = "next_target_sequence";
    private static final String RESET_COUNT = "reset_count";
    private static final String START_MILLIS = "sequence_start_millis";
    private static final String FIRST_UNACKNOWLEDGED_KEY = "first_unacknowledged_key";
    private static final String NEXT_COPY_KEY = "next_copy_key";

    private static final long ALL_ACKNOWLEDGED = 0;

    private static final long SEQUENCE_MASK = (1L << Integer.SIZE) - 1;

    private record Row(long key, String text) {}

    private final Store store;
    private final String session;
    private final SessionProperties properties;
    private final RecentRows<Long, Row> recentRows;

    /** Releases up to 0.7.0 recorded no acknowledgements, so the client may lack any message since their last reset. */
    private final long defaultUnacknowledgedKey;

    /** No stored message has a higher key. */
    private long maxStoredKey;

    public MessageStore(Store store, String session, SessionProperties properties) {
        this.store = store;
        this.session = session;
        this.properties = properties;
        this.recentRows = new RecentRows<>(store, Row::key);
        this.defaultUnacknowledgedKey = isNewSession() ? ALL_ACKNOWLEDGED : getKey(1);
        this.maxStoredKey = getNextKey() - 1;
    }

    /** Returns whether no Logon has ever been accepted. */
    public boolean isNewSession() {
        return properties.readText(NEXT_SENDER).isEmpty();
    }

    /** Returns the SendingTime of the Logon that began the current numbers, or the epoch if none is stored. */
    public Instant getStartTime() {
        return Instant.ofEpochMilli(properties.readNumber(START_MILLIS, 0));
    }

    void setStartTime(Instant time) {
        properties.writeNumber(START_MILLIS, time.toEpochMilli());
    }

    public RefusedLogons getRefusedLogons() {
        return new RefusedLogons(properties);
    }

    public int getNextOutboundSequence() {
        return (int) properties.readNumber(NEXT_SENDER, 1);
    }

    public int getNextInboundSequence() {
        return (int) properties.readNumber(NEXT_TARGET, 1);
    }

    void setNextInboundSequence(int sequence) {
        properties.writeNumber(NEXT_TARGET, sequence);
    }

    /** Stores {@code text}, which has the next outbound sequence number. */
    public void appendMessage(String text) {
        Row row = new Row(getNextKey(), text);
        maxStoredKey = row.key();
        if (getFirstUnacknowledgedKey() == ALL_ACKNOWLEDGED) {
            properties.writeNumber(FIRST_UNACKNOWLEDGED_KEY, row.key());
        }
        recentRows.putRow(row);
        store.addWrite(
                new RowKey(Statement.PUT_MESSAGE, session, row.key()), Statement.PUT_MESSAGE, session, row.key(), text);
        skipOutboundSequences(1);
    }

    /** Uses up {@code count} outbound sequence numbers, which a resend covers with a gap fill. */
    void skipOutboundSequences(int count) {
        properties.writeNumber(NEXT_SENDER, (long) getNextOutboundSequence() + count);
    }

    /**
     * Returns a bounded number of stored messages, in order and with none left out, or nothing if there is none from
     * {@code firstSequence} on. The page can begin before {@code firstSequence}.
     */
    public List<String> readMessagePage(int firstSequence) {
        return readPageFromKey(getKey(firstSequence));
    }

    /** Returns only messages with the reset count of {@code firstKey}. */
    private List<String> readPageFromKey(long firstKey) {
        long lastKey = firstKey | SEQUENCE_MASK;
        List<Object> blocks = store.getReader()
                .queryRows(
                        row -> row.getObject(1),
                        "SELECT text FROM messages WHERE session = ? AND sequence BETWEEN ? AND ? ORDER BY sequence LIMIT 1",
                        session,
                        firstKey,
                        lastKey);
        return blocks.isEmpty()
                ? recentRows.mergePage(List.of(), firstKey, lastKey, PagedTask.PAGE_ROW_COUNT).stream()
                        .map(Row::text)
                        .toList()
                : MessageBlocks.splitBlock(blocks.getFirst());
    }

    /** Copying that is incomplete starts again, which keeps the order of the messages. */
    public void resetSequences() {
        properties.writeNumber(FIRST_UNACKNOWLEDGED_KEY, getFirstUnacknowledgedKey());
        properties.writeNumber(NEXT_COPY_KEY, 0);
        properties.writeNumber(NEXT_SENDER, 1);
        properties.writeNumber(NEXT_TARGET, 1);
        properties.writeNumber(RESET_COUNT, getResetCount() + 1);
        deleteEarlierMessages();
    }

    long getNextKey() {
        return getKey(getNextOutboundSequence());
    }

    boolean hasUnacknowledgedMessageAfter(long key) {
        return getFirstUnacknowledgedKey() != ALL_ACKNOWLEDGED && maxStoredKey > key;
    }

    /** Records that the client has received the messages from the last reset up to {@code key}. */
    void acknowledgeMessagesBefore(long key) {
        long firstKey = getFirstUnacknowledgedKey();
        if (firstKey != ALL_ACKNOWLEDGED && !hasUncopiedMessages()) {
            properties.writeNumber(
                    FIRST_UNACKNOWLEDGED_KEY, maxStoredKey < key ? ALL_ACKNOWLEDGED : Math.max(firstKey, key));
        }
    }

    /** Returns whether unacknowledged messages from before a reset remain. */
    boolean hasUncopiedMessages() {
        long firstKey = getFirstUnacknowledgedKey();
        return firstKey != ALL_ACKNOWLEDGED && firstKey < getKey(0);
    }

    /** Returns the next page of those, which may be empty. The caller must append their copies in this step. */
    List<StoredMessage> takeUncopiedMessages() {
        if (!hasUncopiedMessages()) {
            return List.of();
        }
        long firstKey = getFirstUnacknowledgedKey();
        long copyKey = Math.max(firstKey, properties.readNumber(NEXT_COPY_KEY, 0));
        long resetKey = copyKey & ~SEQUENCE_MASK;
        List<StoredMessage> page = readPageFromKey(copyKey).stream()
                .map(StoredMessage::parseMessage)
                .filter(message -> resetKey + message.sequence() >= copyKey)
                .toList();
        long nextKey =
                resetKey + (page.isEmpty() ? SEQUENCE_MASK : page.getLast().sequence()) + 1;
        properties.writeNumber(NEXT_COPY_KEY, nextKey);
        if (nextKey >= getKey(0)) {
            properties.writeNumber(FIRST_UNACKNOWLEDGED_KEY, nextKey);
            deleteEarlierMessages();
        }
        // After an interrupted attempt, the originals of its copies have been taken again.
        return resetKey <= firstKey
                ? page
                : page.stream().filter(message -> !message.isCopy()).toList();
    }

    private void deleteEarlierMessages() {
        store.addCleanup(
                Statement.DELETE_EARLIER_MESSAGES,
                session,
                hasUncopiedMessages() ? getFirstUnacknowledgedKey() : getKey(0));
    }

    private long getFirstUnacknowledgedKey() {
        return properties.readNumber(FIRST_UNACKNOWLEDGED_KEY, defaultUnacknowledgedKey);
    }

    long getResetCount() {
        return properties.readNumber(RESET_COUNT, 0);
    }

    private long getKey(int sequence) {
        return (getResetCount() << Integer.SIZE) + sequence;
    }
}
