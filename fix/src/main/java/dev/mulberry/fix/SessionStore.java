package dev.mulberry.fix;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.fix.Write.Statement;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import quickfix.MessageStore;

/** One FIX session's sequence numbers, sent messages, and position in the venue's report stream. */
final class SessionStore implements MessageStore {
    private static final String NEXT_SENDER = "next_sender_sequence";
    private static final String NEXT_TARGET = "next_target_sequence";
    private static final String RESET_MILLIS = "reset_millis";
    private static final String FIRST_LOGON_MILLIS = "first_logon_millis";
    private static final String RESUME_TOKEN = "resume_token";
    private static final String REPLAYED_SHARDS = "replayed_shards";

    /** A gateway whose clock is more than 120 s off refuses every logon, for its SendingTime. */
    private static final long CLOCK_MARGIN_MILLIS = 121_000;

    /** Where a report stream starts. The shards in {@code replayedShardMask} start at the beginning of their history. */
    record ResumePoint(ResumeToken token, long replayedShardMask) {}

    private record SentMessage(int sequence, String text) {}

    private final Store store;
    private final String session;
    private final RecentRows<Integer, SentMessage> recentMessages;
    private final OrderStore orders;

    /** Every property that was read or written. There are a few, and one for each origin log. */
    private final Map<String, Optional<String>> properties = new HashMap<>();

    /** At most one instance may write for {@code session} while the gateway runs, because it holds the latest changes. */
    SessionStore(Store store, String session) {
        this.store = store;
        this.session = session;
        this.recentMessages = new RecentRows<>(store, SentMessage::sequence);
        this.orders = new OrderStore(store, session);
    }

    OrderStore getOrders() {
        return orders;
    }

    /**
     * Returns where to resume. A token is saved only now and then: {@link #recordReport} drops what it repeats, and the venue
     * must be told of the later reports, or it would not announce their loss.
     */
    ResumePoint readResumePoint() {
        return readProperty(RESUME_TOKEN)
                .map(ResumeToken::parse)
                .map(token -> new ResumePoint(
                        token.withUnstartedShardsReplayed().withUnconfirmedEvents(listLastReportedEvents()),
                        ~token.getStartedShardMask()))
                .orElse(new ResumePoint(ResumeToken.PRESENT, 0));
    }

    /** Gives a new session a token, so that no later logon starts at the present and skips a fill. */
    void recordLogon(ResumePoint resumePoint) {
        if (readProperty(RESUME_TOKEN).isEmpty()) {
            saveResumeToken(ResumeToken.PRESENT);
            writeNumber(FIRST_LOGON_MILLIS, System.currentTimeMillis());
        }
        writeNumber(REPLAYED_SHARDS, readNumber(REPLAYED_SHARDS, 0) | resumePoint.replayedShardMask());
    }

    /**
     * Returns whether {@code report} is old history. That arrives only if the first connection ended before a shard's start
     * position was saved. This clock is unchecked, so the margin admits some earlier fills rather than dropping a later one.
     */
    boolean precedesFirstLogon(Report report) {
        return Protocol.hasShard(
                        readNumber(REPLAYED_SHARDS, 0), report.eventId().shard())
                && TimeUnit.NANOSECONDS.toMillis(report.timestamp())
                        < readNumber(FIRST_LOGON_MILLIS, 0) - CLOCK_MARGIN_MILLIS;
    }

    void saveResumeToken(ResumeToken token) {
        writeProperty(RESUME_TOKEN, token.toString());
    }

    /** Returns false if {@code report} has been recorded before. */
    boolean recordReport(Report report) {
        EventId eventId = report.eventId();
        if (eventId.position() == LogPosition.START) {
            return true;
        }
        String name = getReportedName(eventId.shard(), eventId.origin());
        // A drop copy receives two reports of a fill, the maker's last.
        long rank = 2 * eventId.position() + (report.maker() ? 1 : 0);
        if (rank <= readNumber(name, 0)) {
            return false;
        }
        writeNumber(name, rank);
        return true;
    }

    @Override
    public boolean set(int sequence, String message) {
        recentMessages.putRow(new SentMessage(sequence, message));
        store.addWrite(
                List.of(Statement.PUT_MESSAGE, session, sequence),
                Statement.PUT_MESSAGE,
                session,
                (long) sequence,
                message);
        return true;
    }

    @Override
    public void get(int firstSequence, int lastSequence, Collection<String> messages) {
        List<SentMessage> storedRows = store.getReader()
                .queryRows(
                        row -> new SentMessage(row.getInt(1), row.getString(2)),
                        "SELECT sequence, text FROM messages WHERE session = ? AND sequence BETWEEN ? AND ?",
                        session,
                        firstSequence,
                        lastSequence);
        recentMessages.mergeRange(storedRows, firstSequence, lastSequence).forEach(sent -> messages.add(sent.text()));
    }

    @Override
    public int getNextSenderMsgSeqNum() {
        return (int) readNumber(NEXT_SENDER, 1);
    }

    @Override
    public int getNextTargetMsgSeqNum() {
        return (int) readNumber(NEXT_TARGET, 1);
    }

    @Override
    public void setNextSenderMsgSeqNum(int sequence) {
        writeNumber(NEXT_SENDER, sequence);
    }

    @Override
    public void setNextTargetMsgSeqNum(int sequence) {
        writeNumber(NEXT_TARGET, sequence);
    }

    @Override
    public void incrNextSenderMsgSeqNum() {
        setNextSenderMsgSeqNum(getNextSenderMsgSeqNum() + 1);
    }

    @Override
    public void incrNextTargetMsgSeqNum() {
        setNextTargetMsgSeqNum(getNextTargetMsgSeqNum() + 1);
    }

    @Override
    public Date getCreationTime() {
        return Date.from(Instant.ofEpochMilli(readNumber(RESET_MILLIS, 0)));
    }

    @Override
    public void reset() {
        writeNumber(NEXT_SENDER, 1);
        // This only frees space: a number is written again before it can be resent.
        store.addWrite(
                List.of(Statement.DELETE_RESET_MESSAGES, session),
                Statement.DELETE_RESET_MESSAGES,
                session,
                NEXT_SENDER);
        writeNumber(NEXT_TARGET, 1);
        writeNumber(RESET_MILLIS, System.currentTimeMillis());
    }

    @Override
    public void refresh() {}

    private List<EventId> listLastReportedEvents() {
        List<EventId> eventIds = new ArrayList<>();
        for (int shard = 0; shard < Protocol.MAX_SHARD_COUNT; shard++) {
            for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
                eventIds.add(new EventId(shard, origin, readNumber(getReportedName(shard, origin), 0) / 2));
            }
        }
        return eventIds;
    }

    private static String getReportedName(int shard, int origin) {
        return "reported_" + shard + "_" + origin;
    }

    private long readNumber(String name, long defaultValue) {
        return readProperty(name).map(Long::parseLong).orElse(defaultValue);
    }

    private void writeNumber(String name, long value) {
        writeProperty(name, Long.toString(value));
    }

    private Optional<String> readProperty(String name) {
        return properties.computeIfAbsent(name, _ -> store.getReader().readProperty(session, name));
    }

    private void writeProperty(String name, String value) {
        properties.put(name, Optional.of(value));
        store.addWrite(List.of(Statement.PUT_PROPERTY, session, name), Statement.PUT_PROPERTY, session, name, value);
    }
}
