package dev.mulberry.engine;

import dev.mulberry.engine.command.ImportCommandDecoder;
import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.event.ImportResult;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.order.OrderProcessor;
import dev.mulberry.engine.request.RemoteRequests;
import dev.mulberry.engine.request.RequestScheduler;
import dev.mulberry.engine.site.Membership;
import dev.mulberry.engine.site.OriginLogs;
import dev.mulberry.storage.RunningHash;
import java.util.Arrays;
import org.agrona.DirectBuffer;

/**
 * Applies a batch of another site's events. The import cursor, which is the end of the origin log at this site, is the
 * whole exactly-once mechanism: events at or below it are skipped, and a batch beyond it is refused.
 *
 * <p>Only the longest prefix whose dependencies are present is imported. Two batches can each depend on the start of
 * the other, so waiting for a whole batch would deadlock.
 */
final class Importer {
    static final int EVENTS_OFFSET = ImportCommandDecoder.BLOCK_LENGTH + ImportCommandDecoder.eventsHeaderLength();

    private static final int INITIAL_HASH_COUNT = 64;

    private final ImportCommandDecoder command = new ImportCommandDecoder();
    private final Event event = new Event();

    /** The running hash at each new event of the batch that was last verified. */
    private long[] runningHashes = new long[INITIAL_HASH_COUNT];

    private final ShardState state;
    private final OriginLogs logs;
    private final Membership membership;
    private final EventLog log;
    private final EngineListener listener;
    private final OrderProcessor orderProcessor;
    private final RemoteRequests remoteRequests;
    private final RequestScheduler scheduler;
    private final EntryPrefetcher prefetcher;

    Importer(
            ShardState state,
            EventLog log,
            EngineListener listener,
            OrderProcessor orderProcessor,
            RemoteRequests remoteRequests,
            RequestScheduler scheduler,
            EntryPrefetcher prefetcher) {
        this.state = state;
        logs = state.logs();
        membership = state.membership();
        this.log = log;
        this.listener = listener;
        this.orderProcessor = orderProcessor;
        this.remoteRequests = remoteRequests;
        this.scheduler = scheduler;
        this.prefetcher = prefetcher;
    }

    /** Applies the import command whose body is at {@code offset}, and returns the number of events imported. */
    int applyImport(DirectBuffer buffer, int offset, int limit) {
        command.wrap(buffer, offset, ImportCommandDecoder.BLOCK_LENGTH, ImportCommandDecoder.SCHEMA_VERSION);
        int origin = command.origin();
        int start = offset + EVENTS_OFFSET;
        if (Math.max(origin, command.sourceSite()) >= state.settings().siteCount()) {
            listener.onImport(origin, command.sourceSite(), ImportResult.REFUSED);
            return 0;
        }
        long previousIndex = logs.getLastIndex(origin);
        ImportResult result;
        if (start > limit || command.eventsLength() != limit - start || command.firstIndex() < 1) {
            result = ImportResult.CORRUPT;
        } else if (membership.isRetired(command.sourceSite(), command.sourceIncarnation())) {
            result = ImportResult.REFUSED;
        } else if (command.firstIndex() > previousIndex + 1) {
            result = ImportResult.GAP;
        } else {
            result = verifyAndImport(origin, buffer, start, limit);
        }
        remoteRequests.onImportFinished();
        if (membership.isJoining()) {
            scheduler.discardReviews();
        }
        listener.onImport(origin, command.sourceSite(), result);
        return (int) (logs.getLastIndex(origin) - previousIndex);
    }

    /**
     * Checks the whole batch against its hashes, and against this site's copy of the log, before applying any of it.
     */
    private ImportResult verifyAndImport(int origin, DirectBuffer buffer, int start, int limit) {
        long hash = command.previousHash();
        long hashAtCursor = hash;
        int firstNewOffset = start;
        long knownCount = logs.getLastIndex(origin) - (command.firstIndex() - 1);
        int newCount = 0;
        for (int offset = start; offset < limit; knownCount--) {
            if (!EventCodec.hasValidHeader(buffer, offset, limit)) {
                return ImportResult.CORRUPT;
            }
            int length = EventCodec.readLength(buffer, offset);
            hash = RunningHash.extend(hash, buffer, offset, length);
            offset += length;
            if (knownCount > 0) {
                hashAtCursor = hash;
                firstNewOffset = offset;
            } else {
                if (newCount == runningHashes.length) {
                    runningHashes = Arrays.copyOf(runningHashes, 2 * newCount);
                }
                runningHashes[newCount++] = hash;
            }
        }
        if (hash != command.lastHash()) {
            return ImportResult.CORRUPT;
        }
        if (knownCount > 0) {
            return ImportResult.COMPLETE;
        }
        return hashAtCursor == logs.getRunningHash(origin)
                ? importEvents(origin, buffer, firstNewOffset, limit)
                : ImportResult.DIVERGED;
    }

    private ImportResult importEvents(int origin, DirectBuffer buffer, int start, int limit) {
        for (int offset = start, count = 0; offset < limit; offset += event.getLength(), count++) {
            prefetcher.advanceTo(buffer, offset);
            if (!EventCodec.decode(buffer, offset, limit, event)
                    || event.getTimestamp() <= logs.getLastTimestamp(origin)) {
                return ImportResult.CORRUPT;
            }
            if (event.getType() == EventType.IMPORTED && !logs.hasDependencies(event)) {
                return ImportResult.BLOCKED;
            }
            if (membership.isClosed(origin)
                    || membership.isLocalSiteRetired()
                    || (origin == state.getLocalSite() && !membership.isJoining())) {
                return ImportResult.REFUSED;
            }
            int filledBook = orderProcessor.findFilledBook(event);
            log.importEvent(origin, event, runningHashes[count]);
            remoteRequests.onImportedEvent(origin, event);
            orderProcessor.onImportedEvent(origin, event, filledBook);
        }
        return ImportResult.COMPLETE;
    }
}
