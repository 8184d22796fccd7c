package dev.mulberry.fix.recovery;

import dev.mulberry.client.model.Book;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.FillBust;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.fix.store.SessionProperties;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;

/** One FIX session's position in the venue's report stream. */
public final class ReportCursor {
    private static final String FIRST_LOGON_MILLIS = "first_logon_millis";
    private static final String RESUME_TOKEN = "resume_token";
    private static final String REPLAYED_SHARDS = "replayed_shards";
    private static final String REPORTED_PREFIX = "reported_";
    private static final String BUSTED_PREFIX = "busted_";
    private static final String SEEN_PREFIX = "seen_";

    /** A gateway whose clock is more than 120 s off refuses every logon, for its SendingTime. */
    static final long CLOCK_MARGIN_MILLIS = 121_000;

    /**
     * Where a report stream starts. The shards in {@code replayedShardMask} start at the beginning of their history.
     */
    public record ResumePoint(ResumeToken token, long replayedShardMask) {}

    private final SessionProperties properties;

    public ReportCursor(SessionProperties properties) {
        this.properties = properties;
    }

    /**
     * Returns where to resume. A token is saved only now and then: {@link #recordReport} drops what it repeats, and the
     * venue must be told of the later reports, or it would not announce their loss.
     */
    public ResumePoint readResumePoint() {
        List<EventId> seenEvents = listEvents(SEEN_PREFIX, position -> position);
        return properties
                .readText(RESUME_TOKEN)
                .map(ResumeToken::parse)
                .map(token -> new ResumePoint(
                        token.withUnstartedShardsReplayed()
                                .withUnconfirmedEvents(listEvents(REPORTED_PREFIX, rank -> rank / 2))
                                .withUnconfirmedEvents(seenEvents)
                                .withSeenEvents(seenEvents),
                        ~token.getStartedShardMask()))
                .orElse(new ResumePoint(ResumeToken.PRESENT, 0));
    }

    /** Gives a new session {@code startToken}, so that no later logon starts at the present and skips a fill. */
    public void recordLogon(ResumePoint resumePoint, ResumeToken startToken) {
        if (properties.readText(RESUME_TOKEN).isEmpty()) {
            saveResumeToken(startToken);
            properties.writeNumber(FIRST_LOGON_MILLIS, System.currentTimeMillis());
        }
        properties.writeNumber(
                REPLAYED_SHARDS, properties.readNumber(REPLAYED_SHARDS, 0) | resumePoint.replayedShardMask());
    }

    /**
     * Returns whether {@code report} is old history. That arrives only if a release up to 0.5.0 has stored a token
     * without a shard's start position. This clock is unchecked, so the margin admits some earlier fills rather than
     * dropping a later one.
     */
    public boolean precedesFirstLogon(Report report) {
        return Protocol.hasShard(
                        properties.readNumber(REPLAYED_SHARDS, 0),
                        report.eventId().shard())
                && TimeUnit.NANOSECONDS.toMillis(report.timestamp())
                        < properties.readNumber(FIRST_LOGON_MILLIS, 0) - CLOCK_MARGIN_MILLIS;
    }

    public void saveResumeToken(ResumeToken token) {
        properties.writeText(RESUME_TOKEN, token.toString());
    }

    /** Returns false if {@code report} has been recorded before. */
    public boolean recordReport(Report report) {
        EventId eventId = report.eventId();
        if (eventId.position() == LogPosition.START) {
            return true;
        }
        String name = formatName(REPORTED_PREFIX, eventId.shard(), eventId.origin());
        // A drop copy receives two reports of a fill, the maker's last.
        long rank = 2 * eventId.position() + (report.maker() ? 1 : 0);
        if (rank <= properties.readNumber(name, 0)) {
            return false;
        }
        properties.writeNumber(name, rank);
        advanceSeen(eventId.shard(), eventId.origin(), eventId.position());
        return true;
    }

    /** Returns false if a bust of the same fill has been recorded before, by this or by another site. */
    public boolean recordBust(FillBust bust) {
        EventId eventId = bust.eventId();
        advanceSeen(eventId.shard(), eventId.origin(), eventId.position());
        boolean isNew = !isBustRecorded(bust.fillId());
        properties.writeText(BUSTED_PREFIX + bust.fillId(), eventId.toString());
        return isNew;
    }

    public boolean isBustRecorded(EventId fillId) {
        return properties.readText(BUSTED_PREFIX + fillId).isPresent();
    }

    /** Records that the client is sent {@code book}, so that no later connection sends it an older one. */
    public void recordBook(Book book) {
        for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
            advanceSeen(book.instrument().shard(), origin, book.cursor().getPosition(origin));
        }
    }

    /** No site will ever hold the void events, so a session must not wait for them. */
    public void recordHistoryLoss(EventId lastSurvivor) {
        String name = formatName(SEEN_PREFIX, lastSurvivor.shard(), lastSurvivor.origin());
        long position = properties.readNumber(name, LogPosition.START);
        if (LogPosition.getIncarnation(position) == LogPosition.getIncarnation(lastSurvivor.position())) {
            properties.writeNumber(name, Math.min(position, lastSurvivor.position()));
        }
    }

    private void advanceSeen(int shard, int origin, long position) {
        String name = formatName(SEEN_PREFIX, shard, origin);
        if (position > properties.readNumber(name, LogPosition.START)) {
            properties.writeNumber(name, position);
        }
    }

    private List<EventId> listEvents(String prefix, LongUnaryOperator positionDecoder) {
        List<EventId> eventIds = new ArrayList<>();
        for (int shard = 0; shard < Protocol.MAX_SHARD_COUNT; shard++) {
            for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
                eventIds.add(new EventId(
                        shard,
                        origin,
                        positionDecoder.applyAsLong(properties.readNumber(formatName(prefix, shard, origin), 0))));
            }
        }
        return eventIds;
    }

    private static String formatName(String prefix, int shard, int origin) {
        return prefix + shard + "_" + origin;
    }
}
