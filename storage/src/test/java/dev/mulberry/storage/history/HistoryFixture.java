package dev.mulberry.storage.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.ManualExecutor;
import dev.mulberry.storage.RunningHash;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;

/** A history with one origin log, and the fixed list of events that tests append to it. */
final class HistoryFixture {
    static final int EVENT_COUNT = 1500;
    static final List<Event> EVENTS = generateEvents();

    record Event(IndexAndHash position, long timestamp, int trader, int dealer, int instrument, ByteBuffer bytes) {
        HistoryEvent toHistoryEvent() {
            return new HistoryEvent()
                    .setPosition(position.index(), position.runningHash())
                    .setTimestamp(timestamp)
                    .setKeys(trader, dealer, instrument)
                    .setBytes(new UnsafeBuffer(bytes), 0, bytes.capacity());
        }

        static Event copyOf(HistoryEvent event) {
            byte[] bytes = new byte[event.getLength()];
            event.getBuffer().getBytes(event.getOffset(), bytes);
            return new Event(
                    new IndexAndHash(event.getIndex(), event.getRunningHash()),
                    event.getTimestamp(),
                    event.getFirstAccount(),
                    event.getSecondAccount(),
                    event.getInstrument(),
                    ByteBuffer.wrap(bytes));
        }
    }

    final ManualExecutor executor = new ManualExecutor();
    final HistoryArchive archive;
    final ShardHistory history;
    final OriginLog log;
    int damageCount;

    HistoryFixture(FileSystem disk, long snapshotIndex) throws IOException {
        this(disk, getPosition(snapshotIndex), Long.MAX_VALUE);
    }

    HistoryFixture(FileSystem disk, IndexAndHash snapshotPosition, long verifiedBytes) throws IOException {
        HistorySettings settings = new HistorySettings(1024, 3, 4096, verifiedBytes);
        archive = new HistoryArchive(disk, executor);
        history =
                ShardHistory.open(disk, executor, archive, settings, 0, List.of(snapshotPosition), () -> damageCount++);
        log = history.getLog(0);
    }

    /**
     * Replaces the history on {@code disk} by one that starts after {@code index}, and so can verify an archive that
     * ends there.
     */
    static HistoryFixture restartAfter(FileSystem disk, long index) throws IOException {
        ShardHistory.delete(disk, 0, 1);
        HistoryFixture run = new HistoryFixture(disk, 0);
        run.log.skipTo(getPosition(index));
        run.executor.runPendingTasks();
        return run;
    }

    static IndexAndHash getPosition(long index) {
        return index == 0 ? IndexAndHash.START : EVENTS.get((int) index - 1).position();
    }

    void appendThrough(long lastIndex) {
        for (Event event : EVENTS.subList((int) log.getLastIndex(), (int) lastIndex)) {
            log.append(event.toHistoryEvent());
        }
    }

    /** Fills every gap as a peer would, in blocks of at most 20 events. */
    void fillGaps() {
        while (!log.getGaps().isEmpty()) {
            HistoryGap gap = log.getGaps().getFirst();
            EventBatch block = new EventBatch();
            EVENTS.subList((int) gap.previous().index(), (int) gap.last().index()).stream()
                    .limit(20)
                    .forEach(event -> block.add(event.toHistoryEvent()));
            log.fillGap(gap, block);
        }
        executor.runPendingTasks();
    }

    void appendAndSync(long lastIndex) {
        appendThrough(lastIndex);
        this.<Boolean>awaitResult(callback -> history.sync(() -> callback.accept(true)));
    }

    <T> T awaitResult(Consumer<Consumer<T>> operation) {
        List<T> results = new ArrayList<>();
        operation.accept(results::add);
        assertThat(results).as("results delivered synchronously").isEmpty();
        executor.runPendingTasks();
        assertThat(results).hasSize(1);
        return results.getFirst();
    }

    HistoryPage readPage(HistoryQuery query) {
        return awaitResult(callback -> log.read(query, callback));
    }

    /** Reads pages until the query is complete or a page's status ends the read. */
    List<Event> readEvents(HistoryQuery query) {
        List<Event> events = new ArrayList<>();
        long nextIndex = query.fromIndex();
        while (nextIndex <= Math.min(query.toIndex(), log.getLastIndex())) {
            HistoryPage page = readPage(query.withRange(nextIndex, query.toIndex()));
            for (int row = 0; row < page.getEventCount(); row++) {
                events.add(Event.copyOf(page.getEvent(row)));
            }
            if (page.getStatus() != HistoryPage.Status.OK) {
                break;
            }
            assertThat(page.getNextIndex()).isGreaterThan(nextIndex);
            nextIndex = page.getNextIndex();
        }
        return events;
    }

    List<Event> readAllEvents() {
        return readEvents(HistoryQuery.ofRange(log.getStartPosition().index() + 1, Long.MAX_VALUE, 1 << 20));
    }

    List<Event> readArchivedEvents() {
        List<Event> events = new ArrayList<>();
        for (HistoryPage page = readArchivedPage(1);
                page.getEventCount() > 0;
                page = readArchivedPage(page.getNextIndex())) {
            for (int row = 0; row < page.getEventCount(); row++) {
                events.add(Event.copyOf(page.getEvent(row)));
            }
        }
        return events;
    }

    HistoryPage readArchivedPage(long fromIndex) {
        return awaitResult(
                callback -> log.readArchived(HistoryQuery.ofRange(fromIndex, EVENT_COUNT, 1 << 20), callback));
    }

    private static List<Event> generateEvents() {
        Random random = new Random(1);
        List<Event> events = new ArrayList<>();
        long hash = RunningHash.INITIAL;
        long timestamp = 1_800_000_000_000_000_000L;
        for (int index = 1; index <= EVENT_COUNT; index++) {
            byte[] bytes = new byte[index % 400 == 0 ? 5000 : random.nextInt(50)];
            random.nextBytes(bytes);
            hash = RunningHash.extend(hash, new UnsafeBuffer(bytes), 0, bytes.length);
            timestamp += random.nextBoolean() ? 0 : random.nextLong(1L << 34);
            events.add(new Event(
                    new IndexAndHash(index, hash),
                    timestamp,
                    random.nextInt(-1, 200),
                    random.nextInt(-1, 5),
                    random.nextInt(-1, 30),
                    ByteBuffer.wrap(bytes)));
        }
        return List.copyOf(events);
    }
}
