package dev.mulberry.fix;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.protocol.LogPosition;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.HashMap;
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
    private static final long CLOCK_MARGIN_MILLIS = 1000;

    private final Database database;
    private final String session;
    private final Map<String, Long> cachedNumbers = new HashMap<>();

    SessionStore(Database database, String session) {
        this.database = database;
        this.session = session;
    }

    /** Returns where to resume. A token is saved only now and then; {@link #recordReport} drops what it repeats. */
    ResumeToken readResumeToken() {
        return readProperty(RESUME_TOKEN)
                .map(text -> ResumeToken.parse(text).withUnstartedShardsReplayed())
                .orElse(ResumeToken.PRESENT);
    }

    /** Gives a new session a token, so that no later logon starts at the present and skips a fill. */
    void recordLogon() {
        if (readProperty(RESUME_TOKEN).isEmpty()) {
            saveResumeToken(ResumeToken.PRESENT);
            writeNumber(FIRST_LOGON_MILLIS, System.currentTimeMillis());
        }
    }

    /** Returns whether {@code report} is old history, which that first token replays. */
    boolean precedesFirstLogon(Report report) {
        return TimeUnit.NANOSECONDS.toMillis(report.timestamp())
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
        String name = "reported_" + eventId.shard() + "_" + eventId.origin();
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
        database.update("INSERT OR REPLACE INTO messages VALUES (?, ?, ?)", session, sequence, message);
        return true;
    }

    @Override
    public void get(int firstSequence, int lastSequence, Collection<String> messages) {
        messages.addAll(database.queryTexts(
                "SELECT text FROM messages WHERE session = ? AND sequence BETWEEN ? AND ? ORDER BY sequence",
                session,
                firstSequence,
                lastSequence));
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
        database.update("DELETE FROM messages WHERE session = ?", session);
        writeNumber(NEXT_SENDER, 1);
        writeNumber(NEXT_TARGET, 1);
        writeNumber(RESET_MILLIS, System.currentTimeMillis());
    }

    @Override
    public void refresh() {
        cachedNumbers.clear();
    }

    private long readNumber(String name, long defaultValue) {
        return cachedNumbers.computeIfAbsent(
                name, _ -> readProperty(name).map(Long::parseLong).orElse(defaultValue));
    }

    private void writeNumber(String name, long value) {
        cachedNumbers.put(name, value);
        writeProperty(name, Long.toString(value));
    }

    private Optional<String> readProperty(String name) {
        return database
                .queryTexts("SELECT value FROM properties WHERE session = ? AND name = ?", session, name)
                .stream()
                .findAny();
    }

    private void writeProperty(String name, String value) {
        database.update("INSERT OR REPLACE INTO properties VALUES (?, ?, ?)", session, name, value);
    }
}
