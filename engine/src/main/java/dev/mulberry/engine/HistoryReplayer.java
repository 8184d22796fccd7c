package dev.mulberry.engine;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.RunningHash;
import dev.mulberry.storage.history.HistoryEvent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Builds the engine of a site that joins as a new incarnation from stored origin logs, by the imports with which a
 * replacement site does. The engine logs nothing. See journal/decisions/backup-and-restore.md.
 */
public final class HistoryReplayer implements AutoCloseable {
    /** No restore reaches this incarnation, so an engine that awaits it takes any history. */
    public static final int MAX_INCARNATION = Short.MAX_VALUE;

    static final int FIRST_RULES_VERSION = 6;

    private static final int MAX_COMMAND_BYTES = 16 << 10;

    /** One origin log, from its first event. */
    public interface EventSource {
        /** Returns the next event, which is valid until the next call, or null at the end. */
        @Nullable
        HistoryEvent readEvent() throws IOException;
    }

    private final ShardEngine engine;
    private final CommandWriter commands = new CommandWriter();
    private final EntryWriter entry = new EntryWriter();
    private final ExpandableArrayBuffer events = new ExpandableArrayBuffer();

    public HistoryReplayer(EngineSettings settings, int incarnation, EngineListener listener) {
        engine = new ShardEngine(settings, listener);
        applyCommand(commands.writeJoinSite(settings.site(), incarnation));
    }

    public ShardEngine getEngine() {
        return engine;
    }

    /**
     * Imports all events. The one with the lowest timestamp has all its causes, and only an IMPORTED event adds any.
     */
    public void replayLogs(List<? extends EventSource> sourcesByOrigin) throws IOException {
        List<@Nullable HistoryEvent> heads = new ArrayList<>();
        for (EventSource source : sourcesByOrigin) {
            heads.add(source.readEvent());
        }
        while (true) {
            HistoryEvent earliest = null;
            for (HistoryEvent head : heads) {
                if (head != null && (earliest == null || head.getTimestamp() < earliest.getTimestamp())) {
                    earliest = head;
                }
            }
            if (earliest == null) {
                return;
            }
            int origin = heads.indexOf(earliest);
            heads.set(origin, importRun(origin, earliest, sourcesByOrigin.get(origin)));
        }
    }

    /**
     * Continues the first open log with VENUE_RESTORED, which ends every log here and starts {@code incarnation} of
     * every site. An IMPORTED event precedes it, so that whoever imports it has the other logs.
     */
    public void appendRestore(int incarnation, long afterTimestamp) throws CorruptDataException {
        int siteCount = engine.getSettings().siteCount();
        int origin = 0;
        while (engine.getCutoffIndex(origin, engine.getIncarnation(origin)) != ShardEngine.NO_CUTOFF) {
            origin++;
        }
        Event imported = new Event().reset(EventType.IMPORTED);
        Event restored = new Event().reset(EventType.VENUE_RESTORED).set(EventField.INCARNATION, incarnation);
        long timestamp = afterTimestamp;
        for (int site = 0; site < siteCount; site++) {
            imported.set(EventField.getIndexField(site), site == origin ? 0 : engine.getLastIndex(site));
            restored.set(EventField.getIndexField(site), engine.getLastIndex(site));
            timestamp = Math.max(timestamp, engine.getLastTimestamp(site));
        }
        for (Event event : siteCount == 1 ? List.of(restored) : List.of(imported, restored)) {
            timestamp++;
            int length = EventCodec.encode(event.setTime(timestamp, timestamp), events, 0);
            importEvents(
                    origin,
                    length,
                    engine.getLastIndex(origin) + 1,
                    RunningHash.extend(engine.getRunningHash(origin), events, 0, length));
        }
    }

    /** Marks the control changes up to {@code version} as run, so that the site runs only later closes and disables. */
    public void setControlVersion(long version) {
        applyCommand(commands.writeControlVersion(version));
    }

    /** Records when the lost venue stopped filling at the latest, which can be long after its last backed-up event. */
    public void setRestoreTime(long wallNanos) {
        engine.getControls().getAllowances().getDays().recordRestore(wallNanos);
    }

    @Override
    public void close() {
        engine.releaseMemory();
    }

    /**
     * Imports {@code first} and its successors up to the next IMPORTED event, and returns the event that follows them.
     */
    private @Nullable HistoryEvent importRun(int origin, HistoryEvent first, EventSource source) throws IOException {
        HistoryEvent event = first;
        int length = 0;
        long lastIndex;
        long lastHash;
        do {
            events.putBytes(length, event.getBuffer(), event.getOffset(), event.getLength());
            length += event.getLength();
            lastIndex = event.getIndex();
            lastHash = event.getRunningHash();
            event = source.readEvent();
        } while (event != null
                && length < MAX_COMMAND_BYTES
                && EventCodec.readType(event.getBuffer(), event.getOffset()) != EventType.IMPORTED);
        importEvents(origin, length, lastIndex, lastHash);
        return event;
    }

    private void importEvents(int origin, int length, long lastIndex, long lastHash) throws CorruptDataException {
        applyCommand(commands.writeImport(
                origin,
                /* sourceSite= */ origin,
                MAX_INCARNATION,
                engine.getLastIndex(origin) + 1,
                engine.getRunningHash(origin),
                lastHash,
                events,
                0,
                length));
        if (engine.getLastIndex(origin) != lastIndex) {
            throw new CorruptDataException("event " + (engine.getLastIndex(origin) + 1) + " of origin " + origin
                    + " is malformed, needs a newer release, or depends on an event that is missing");
        }
    }

    private void applyCommand(int length) {
        entry.reset();
        entry.appendCommand(commands.getBuffer(), 0, length);
        entry.writeHeader(HybridTimestamp.UNSTAMPED, /* shardTimeNanos= */ 0, /* originVerified= */ false);
        engine.apply(entry.getBuffer(), 0, entry.getLength());
    }
}
