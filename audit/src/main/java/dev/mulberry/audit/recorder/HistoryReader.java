package dev.mulberry.audit.recorder;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.ShardRecord.HistoryRead;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.HistoryDigest;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.model.HistoryQuery;
import dev.mulberry.protocol.HistoryView;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;

/** Reads the stable history that follows the start of the run, through an operator's session at each site. */
final class HistoryReader {
    private static final int MAX_PAGE_EVENT_COUNT = 4096;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final List<Session> operatorsBySite;
    private final List<HistoryDigest> startDigests;

    HistoryReader(List<Session> operatorsBySite) {
        this.operatorsBySite = operatorsBySite;
        startDigests = readDigests(operatorsBySite.getFirst());
    }

    static List<HistoryDigest> readDigests(Session operator) {
        return IntStream.range(0, operator.getLogon().shardCount())
                .mapToObj(shard -> operator.getDigest(shard, 0).join())
                .toList();
    }

    int getInitialIncarnation(int site) {
        return startDigests.stream()
                .mapToInt(digest -> LogPosition.getIncarnation(digest.cursor().getPosition(site)))
                .max()
                .orElseThrow();
    }

    /** Follows the end of the stable history at {@code site} for {@code duration}. */
    HistoryRead followHistory(int site, int shard, Duration duration) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        HistoryRead read = new HistoryRead(site, /* complete= */ false, new LongArrayList());
        Cursor cursor = startDigests.get(shard).cursor();
        while (System.nanoTime() - deadlineNanos < 0) {
            try {
                HistoryPage page =
                        readPage(site, shard, cursor).get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                page.events().forEach(event -> read.eventHashes().add(HistoryEvent.computeHash(event)));
                cursor = page.nextCursor();
                if (page.endReached()) {
                    Thread.sleep(POLL_INTERVAL);
                }
            } catch (ExecutionException | TimeoutException _) {
                Thread.sleep(POLL_INTERVAL);
            }
        }
        return read;
    }

    /** Parses in parallel, because the hot shard holds a third of all events. */
    List<HistoryEvent> readEvents(int site, int shard) {
        List<HistoryPage.Event> events = new ArrayList<>();
        readHistory(site, shard, events::add);
        return events.parallelStream().map(HistoryEvent::parseEvent).toList();
    }

    HistoryRead readEventHashes(int site, int shard) {
        LongArrayList eventHashes = new LongArrayList();
        readHistory(site, shard, event -> eventHashes.addLong(HistoryEvent.computeHash(event)));
        return new HistoryRead(site, /* complete= */ true, eventHashes);
    }

    /** Passes every event up to the frontier at {@code site} to {@code consumer}. */
    private void readHistory(int site, int shard, Consumer<HistoryPage.Event> consumer) {
        CompletableFuture<HistoryPage> nextPage =
                readPage(site, shard, startDigests.get(shard).cursor());
        HistoryPage page;
        do {
            page = nextPage.join();
            if (!page.endReached()) {
                nextPage = readPage(site, shard, page.nextCursor());
            }
            page.events().forEach(consumer);
        } while (!page.endReached());
    }

    private CompletableFuture<HistoryPage> readPage(int site, int shard, Cursor after) {
        return operatorsBySite
                .get(site)
                .getHistory(new HistoryQuery(
                        shard, Protocol.ALL_INSTRUMENTS, HistoryView.STABLE, after, MAX_PAGE_EVENT_COUNT));
    }
}
