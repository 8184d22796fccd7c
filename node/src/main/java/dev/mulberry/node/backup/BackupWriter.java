package dev.mulberry.node.backup;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.backup.Manifest.LogPart;
import dev.mulberry.node.backup.Manifest.ShardPart;
import dev.mulberry.node.control.ChangeHistory;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.RawLogPage;
import dev.mulberry.storage.CorruptDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** Adds one increment to a backup: the events since the last one, and then the control changes. Single-use. */
public final class BackupWriter {
    /** An operator's session at one site. */
    public interface Source {
        RawLogPage readLog(int shard, int origin, long fromIndex, long toIndex);

        /** Runs {@link ChangeHistory#EXPORT_COMMAND}. */
        String exportChanges(String firstIndex);

        /** Throws at a site of release 0.6.0. The range is after the log's end, so it needs no stored event. */
        default void requireSupport() {
            var _ = readLog(0, 0, Long.MAX_VALUE - 1, Long.MAX_VALUE - 1);
        }
    }

    /**
     * A shard's frontier and digest, and the last index to copy of each origin log, which is not before that frontier.
     */
    public record Cut(long throughTimestamp, long digest, List<Long> lastIndexes) {
        /** {@code positions} gives each origin's {@link LogPosition}. */
        public static Cut ofPositions(long throughTimestamp, long digest, IntToLongFunction positions) {
            return new Cut(
                    throughTimestamp,
                    digest,
                    IntStream.range(0, Protocol.MAX_SITE_COUNT)
                            .mapToLong(positions)
                            .map(LogPosition::getIndex)
                            .boxed()
                            .toList());
        }
    }

    private final BackupDirectory directory;
    private final Source source;
    private final int siteCount;
    private final LongAccumulator maxInstrumentId = new LongAccumulator(Math::max, Event.NO_ID);
    private final LongAccumulator maxAccountId = new LongAccumulator(Math::max, Event.NO_ID);

    public BackupWriter(BackupDirectory directory, Source source, int siteCount) {
        this.directory = directory;
        this.source = source;
        this.siteCount = siteCount;
    }

    /** Returns the new manifest. After a failure, the backup is as it was. */
    public Manifest writeIncrement(List<Cut> cuts, ShardExecutor executor) throws IOException {
        directory.requireShape(siteCount, cuts.size());
        try {
            directory.checkFiles(executor);
        } catch (CorruptDataException e) {
            throw new CorruptDataException(
                    "nothing was added, because the backup cannot be restored: " + e.getMessage()
                            + ". Replace the file from a copy, or use a new directory",
                    e);
        }
        directory.beginIncrement();
        List<ShardPart> shards = executor.runTasks(cuts.size(), shard -> copyShard(shard, cuts.get(shard)));
        ChangeHistory changes = ChangeHistory.fetchChanges(source::exportChanges);
        ReferenceData data = changes.computeData(siteCount);
        if (maxInstrumentId.get() >= data.getInstruments().size()
                || maxAccountId.get() >= data.getAccounts().size()) {
            throw new SiteBehindException(
                    "the site has events of an instrument or account whose definition it lacks; repeat the command");
        }
        // A restore reads only the last increment's changes.
        if (!directory.getManifests().isEmpty() && !changes.supersedes(directory.readChanges(), siteCount)) {
            throw new SiteBehindException(
                    "the backup has control changes that this site lacks: it is behind, or the backup"
                            + " is of another cluster. Use another --site, or a new directory");
        }
        return directory.commitIncrement(siteCount, shards, changes, Manifest.Restore.NONE);
    }

    private ShardPart copyShard(int shard, Cut cut) throws IOException {
        ShardPart previous = directory.getManifests().isEmpty()
                ? ShardPart.createEmpty(siteCount)
                : directory.getLastManifest().shards().get(shard);
        List<LogPart> logs = new ArrayList<>();
        for (int origin = 0; origin < siteCount; origin++) {
            logs.add(copyLog(
                    shard,
                    origin,
                    previous.logs().get(origin),
                    cut.lastIndexes().get(origin)));
        }
        // New events have continued their log's running hash, and an equal digest proves all three logs. That spares a
        // read of events which the backup has, and which the site may no longer have.
        if (ShardPart.computeDigest(logs.stream().map(LogPart::end).toList()) != cut.digest()) {
            for (int origin = 0; origin < siteCount; origin++) {
                if (logs.get(origin).fileNames().isEmpty()) {
                    requireSameHistory(shard, origin, logs.get(origin));
                }
            }
        }
        // Another site's frontier can be behind that of the last increment.
        return cut.throughTimestamp() < previous.throughTimestamp()
                ? new ShardPart(previous.throughTimestamp(), previous.digest(), logs)
                : new ShardPart(cut.throughTimestamp(), cut.digest(), logs);
    }

    private LogPart copyLog(int shard, int origin, LogPart previous, long lastIndex) throws IOException {
        LogPartWriter writer = new LogPartWriter(directory, shard, origin, previous);
        Event event = new Event();
        boolean isInsideMatch = false;
        while (writer.getLastIndex() < lastIndex) {
            long copiedIndex = writer.getLastIndex();
            RawLogPage page = source.readLog(shard, origin, copiedIndex + 1, lastIndex);
            for (int offset = 0; offset < page.events().capacity(); offset += event.getLength()) {
                appendEvent(writer, decodeEvent(page.events(), offset, event));
                isInsideMatch = isQuotaMove(event) ? isInsideMatch : EventCodec.isPartialFill(page.events(), offset);
            }
            if (page.events().capacity() == 0 || page.lastHash() != writer.getRunningHash()) {
                if (page.events().capacity() > 0
                        && copiedIndex == previous.end().index()) {
                    throw createHistoryMismatch(shard, origin, copiedIndex);
                }
                throw new CorruptDataException(formatLog(shard, origin) + " changed during the backup, before index "
                        + (writer.getLastIndex() + 1) + "; repeat the command");
            }
        }
        if (isInsideMatch) {
            copyRestOfMatch(shard, origin, writer);
        }
        return writer.finishPart();
    }

    /**
     * A cut at a timestamp can divide the fills of one order, which would leave a fill-or-kill order partly filled. The
     * sites commit and import a match as a whole, so its other fills are as stable, and have no further causes.
     */
    private void copyRestOfMatch(int shard, int origin, LogPartWriter writer) throws IOException {
        List<Event> quotaMoves = new ArrayList<>();
        while (true) {
            long fromIndex = writer.getLastIndex() + quotaMoves.size() + 1;
            DirectBuffer events =
                    source.readLog(shard, origin, fromIndex, Long.MAX_VALUE - 1).events();
            if (events.capacity() == 0) {
                return;
            }
            for (int offset = 0; offset < events.capacity(); offset += EventCodec.readLength(events, offset)) {
                Event event = decodeEvent(events, offset, new Event());
                if (isQuotaMove(event)) {
                    quotaMoves.add(event);
                    continue;
                }
                if (event.getType() != EventType.FILL
                        || event.get(EventField.QUANTITY) == event.get(EventField.FILLED_QUANTITY)) {
                    return;
                }
                for (Event move : quotaMoves) {
                    appendEvent(writer, move);
                }
                quotaMoves.clear();
                appendEvent(writer, event);
                if (event.get(EventField.REMAINING_QUANTITY) == 0) {
                    return;
                }
            }
        }
    }

    private void requireSameHistory(int shard, int origin, LogPart previous) {
        long index = previous.end().index();
        if (index > 0) {
            RawLogPage page = source.readLog(shard, origin, index, index);
            if (page.events().capacity() == 0) {
                throw new SiteBehindException("the backup has event " + index + " of " + formatLog(shard, origin)
                        + ", and this site does not: it is behind, or the backup is of another cluster");
            }
            if (page.lastHash() != previous.end().runningHash()) {
                throw createHistoryMismatch(shard, origin, index);
            }
        }
    }

    private static IllegalStateException createHistoryMismatch(int shard, int origin, long index) {
        return new IllegalStateException("the backup is of another history: it differs in " + formatLog(shard, origin)
                + " at or before index " + index + ". Use a new directory");
    }

    private void appendEvent(LogPartWriter writer, Event event) throws IOException {
        writer.appendEvent(event);
        maxInstrumentId.accumulate(event.getInstrumentId());
        maxAccountId.accumulate(event.getAccountId());
    }

    private static boolean isQuotaMove(Event event) {
        return event.getType() == EventType.TRANSFER || event.getType() == EventType.RELEASE;
    }

    private static Event decodeEvent(DirectBuffer events, int offset, Event event) throws CorruptDataException {
        if (!EventCodec.decode(events, offset, events.capacity(), event)) {
            throw new CorruptDataException("the site sent an event that is malformed, or that needs a newer release");
        }
        return event;
    }

    private static String formatLog(int shard, int origin) {
        return "the log of site " + Protocol.formatSite(origin) + " in shard " + shard;
    }
}
