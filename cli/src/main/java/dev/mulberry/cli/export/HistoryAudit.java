package dev.mulberry.cli.export;

import dev.mulberry.client.model.Cursor;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * Proves from exports alone that nothing was oversold. That needs every fill, so this class checks that each origin log
 * is complete from its first event and that the rows are in history order. {@link PostingAudit} then adds them up.
 */
public final class HistoryAudit {
    private static final int MAX_LISTED_VIOLATION_COUNT = 50;
    private static final Pattern EVENT_ID =
            Pattern.compile("(?<site>[abc])\\d+-(?<shard>\\d{1,2})-(?<index>\\d{1,18})");

    private final long[][] lastIndexes = new long[Protocol.MAX_SHARD_COUNT][Protocol.MAX_SITE_COUNT];
    /** The time and site of each shard's last event, which order the history as text. */
    private final Map<Integer, String> lastOrderKeys = new HashMap<>();

    private final List<String> listedViolations = new ArrayList<>();
    private final PostingAudit postings = new PostingAudit(this::addViolation);
    private long violationCount;
    private long eventCount;
    private long namedEventCount;

    /** Checks the next export. The first must start at the beginning, and each other where the previous one ended. */
    public void checkFile(Path file) throws IOException {
        List<ShardRange> ranges = ShardRange.readRanges(file);
        for (ShardRange range : ranges) {
            if (!Arrays.equals(lastIndexes[range.shard()], getIndexes(range.after()))) {
                throw new IllegalArgumentException(file + " does not continue the history of shard " + range.shard()
                        + "; name every earlier export once, oldest first");
            }
        }
        long earlierViolationCount = violationCount;
        long earlierNamedEventCount = namedEventCount;
        ExportFormat.readFile(file, row -> {
            if (!row.getText("type").equals(ShardRange.ROW_TYPE)) {
                checkEvent(
                        row,
                        row.parseValue(
                                "event_id", "an id such as a0-17-4711", text -> matchEventId(text, ranges.size())));
            }
            return true;
        });
        for (ShardRange range : ranges) {
            long[] expectedIndexes = getIndexes(range.through());
            if (!Arrays.equals(lastIndexes[range.shard()], expectedIndexes)) {
                addViolation(file + ": the logs of shard " + range.shard() + " end at indexes "
                        + Arrays.toString(lastIndexes[range.shard()]) + ", expected "
                        + Arrays.toString(expectedIndexes));
            }
            lastIndexes[range.shard()] = expectedIndexes;
        }
        // Other accounts may not see every event, so the gaps in their exports are no violations.
        if (violationCount > earlierViolationCount && namedEventCount == earlierNamedEventCount) {
            throw new IllegalArgumentException(
                    file + " is incomplete and names no account, like a trader's or"
                            + " dealer's export; audit needs an operator's, so run history export with an operator's --account");
        }
    }

    public long getViolationCount() {
        return violationCount;
    }

    /** Returns the first violations, each with its file and line. */
    public List<String> getListedViolations() {
        return List.copyOf(listedViolations);
    }

    public String formatSummary() {
        String verdict = violationCount == 0
                ? "No event is missing and nothing was oversold."
                : "FAILED: " + violationCount + " violations.";
        return String.format(Locale.ROOT, "Checked %,d events, %s. %s", eventCount, postings.formatTotals(), verdict);
    }

    private void checkEvent(ExportRow row, Matcher eventId) {
        eventCount++;
        if (!row.getText("account").isEmpty()) {
            namedEventCount++;
        }
        String site = eventId.group("site");
        int origin = site.charAt(0) - 'a';
        int shard = Integer.parseInt(eventId.group("shard"));
        long index = Long.parseLong(eventId.group("index"));
        long expectedIndex = lastIndexes[shard][origin] + 1;
        if (index != expectedIndex) {
            addViolation(row.formatMessage(
                    "events are missing or repeated: found " + eventId.group() + ", expected index " + expectedIndex));
        }
        lastIndexes[shard][origin] = index;
        String orderKey = row.getText("time") + site;
        if (orderKey.compareTo(Objects.requireNonNullElse(lastOrderKeys.put(shard, orderKey), "")) < 0) {
            addViolation(row.formatMessage("event " + eventId.group() + " is out of history order"));
        }
        postings.checkEvent(row, new ConcurrentCloses.Position(shard, site, index));
    }

    private void addViolation(String violation) {
        if (++violationCount <= MAX_LISTED_VIOLATION_COUNT) {
            listedViolations.add(violation);
        }
    }

    private static Matcher matchEventId(String text, int shardCount) {
        Matcher eventId = EVENT_ID.matcher(text);
        if (!eventId.matches() || Integer.parseInt(eventId.group("shard")) >= shardCount) {
            throw new IllegalArgumentException("not an event id of " + shardCount + " shards");
        }
        return eventId;
    }

    private static long[] getIndexes(Cursor cursor) {
        return LongStream.of(cursor.a(), cursor.b(), cursor.c())
                .map(LogPosition::getIndex)
                .toArray();
    }
}
