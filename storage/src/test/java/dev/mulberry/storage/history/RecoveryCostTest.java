package dev.mulberry.storage.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.storage.ManualExecutor;
import dev.mulberry.storage.RunningHash;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The bytes that a start and a search for one request read, for a log and for one that is ten times as long. */
class RecoveryCostTest {
    private static final HistorySettings SETTINGS = new HistorySettings(2048, 2, 8192, 8192);
    private static final int SMALL_EVENT_COUNT = 20_000;
    private static final int LARGE_EVENT_COUNT = 10 * SMALL_EVENT_COUNT;
    private static final int ACCOUNT_COUNT = 4;
    private static final LongUnaryOperator CLOCK_IDS = RecoveryCostTest::computeClockId;
    private static final RequestKeyReader KEYS =
            (event, consumer) -> consumer.acceptKey(event.getFirstAccount(), readId(event));

    /** One log, whose event with index i has the account i modulo {@link #ACCOUNT_COUNT} and one request id. */
    private static final class Log {
        final MemoryFileSystem disk = new MemoryFileSystem();
        final ManualExecutor executor = new ManualExecutor();
        final List<HistoryEvent> events = new ArrayList<>();
        ShardHistory history = open(IndexAndHash.START);

        Log(int eventCount, LongUnaryOperator ids) throws IOException {
            generateEvents(eventCount, ids);
        }

        void generateEvents(int eventCount, LongUnaryOperator ids) {
            long hash =
                    events.isEmpty() ? RunningHash.INITIAL : events.getLast().getRunningHash();
            for (long index = events.size() + 1L; index <= eventCount; index++) {
                UnsafeBuffer bytes = new UnsafeBuffer(new byte[Long.BYTES]);
                bytes.putLong(0, ids.applyAsLong(index));
                hash = RunningHash.extend(hash, bytes, 0, Long.BYTES);
                events.add(new HistoryEvent()
                        .setPosition(index, hash)
                        .setTimestamp(index)
                        .setKeys((int) (index % ACCOUNT_COUNT), HistoryEvent.NO_KEY, 0)
                        .setBytes(bytes, 0, Long.BYTES));
            }
        }

        ShardHistory open(IndexAndHash position) throws IOException {
            return ShardHistory.open(
                    disk, executor, new HistoryArchive(disk, executor), SETTINGS, 0, List.of(position), () -> {});
        }

        IndexAndHash getPosition(int index) {
            return new IndexAndHash(index, events.get(index - 1).getRunningHash());
        }

        Log storeAndIndex() {
            events.subList((int) history.getLog(0).getLastIndex(), events.size())
                    .forEach(history.getLog(0)::append);
            history.sync(() -> {});
            List<Boolean> results = new ArrayList<>(List.of(true));
            while (results.getLast()) {
                history.getLog(0).indexRequests(KEYS, 0, results::add);
                executor.runPendingTasks();
            }
            return this;
        }

        /** Stores the newest quarter and the oldest half of a deferred log. */
        Log storeWithGap() {
            OriginLog log = history.getLog(0);
            log.appendGap(getPosition(events.size()), HistoryGap.Cause.DEFERRED);
            log.splitGap(getPosition(events.size() / 4 * 3));
            fillGap(log.getGaps().getLast(), events.size());
            fillGap(log.getGaps().getFirst(), events.size() / 2);
            history.sync(() -> {});
            executor.runPendingTasks();
            return this;
        }

        void fillGap(HistoryGap gap, int lastIndex) {
            for (int start = (int) gap.previous().index(); start < lastIndex; start += 50) {
                EventBatch block = new EventBatch();
                events.subList(start, Math.min(lastIndex, start + 50)).forEach(block::add);
                history.getLog(0)
                        .fillGap(
                                new HistoryGap(
                                        start == 0 ? IndexAndHash.START : getPosition(start), gap.last(), gap.cause()),
                                block);
            }
        }

        long measureStart() throws IOException {
            long previousBytes = disk.getReadBytes();
            history = open(getPosition(events.size()));
            return disk.getReadBytes() - previousBytes;
        }

        long measureSearch(int account, long requestId, int expectedCount) {
            long previousBytes = disk.getReadBytes();
            assertThat(searchIndexes(account, requestId)).hasSize(expectedCount);
            return disk.getReadBytes() - previousBytes;
        }

        List<Long> searchIndexes(int account, long requestId) {
            HistoryQuery query = HistoryQuery.ofRange(1, events.size(), 1 << 20)
                    .withAccount(account)
                    .withRequestId(requestId)
                    .withCondition(event -> readId(event) == requestId);
            List<Long> indexes = new ArrayList<>();
            List<HistoryPage> pages = new ArrayList<>();
            for (long index = 1; index <= events.size(); index = pages.getLast().getNextIndex()) {
                history.getLog(0).read(query.withRange(index, events.size()), pages::add);
                executor.runPendingTasks();
                assertThat(pages.getLast().getStatus()).isEqualTo(HistoryPage.Status.OK);
                for (int row = 0; row < pages.getLast().getEventCount(); row++) {
                    indexes.add(pages.getLast().getEvent(row).getIndex());
                }
            }
            return indexes;
        }

        void assertSearchesAreExact(SplittableRandom random) {
            for (int count = 0; count < 50; count++) {
                HistoryEvent chosen = events.get(random.nextInt(events.size()));
                long requestId = readId(chosen) + random.nextInt(2);
                for (int account : new int[] {chosen.getFirstAccount(), HistoryEvent.NO_KEY}) {
                    assertThat(searchIndexes(account, requestId))
                            .isEqualTo(events.stream()
                                    .filter(event ->
                                            (account == HistoryEvent.NO_KEY || event.getFirstAccount() == account)
                                                    && readId(event) == requestId)
                                    .map(HistoryEvent::getIndex)
                                    .toList());
                }
            }
        }
    }

    @Test
    void searchForARisingIdReadsNoMoreOfTenTimesTheLog() throws IOException {
        for (LongUnaryOperator ids : List.of(CLOCK_IDS, index -> 2 * index)) {
            for (int eventCount : new int[] {SMALL_EVENT_COUNT, LARGE_EVENT_COUNT}) {
                Log log = new Log(eventCount, ids).storeAndIndex();
                long[] readBytes = {
                    log.measureSearch(0, ids.applyAsLong(eventCount / 2), 1),
                    log.measureSearch(HistoryEvent.NO_KEY, ids.applyAsLong(eventCount / 2), 1),
                    log.measureSearch(0, ids.applyAsLong(eventCount / 2) + 1, 0),
                    log.measureSearch(0, ids.applyAsLong(eventCount + 4), 0)
                };
                assertThat(LongStream.of(readBytes)).allMatch(bytes -> bytes < 4L * SETTINGS.segmentBytes());
            }
        }
    }

    @Test
    void searchesAreExactForIdsOfAnyFormAndWithADamagedIndex() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        Log log = new Log(SMALL_EVENT_COUNT, index -> switch (random.nextInt(40)) {
                    case 0 -> random.nextLong();
                    case 1 -> random.nextLong(-2, 50);
                    case 2 -> CLOCK_IDS.applyAsLong(random.nextLong(2 * SMALL_EVENT_COUNT));
                    default -> index % 2 == 0 ? index : CLOCK_IDS.applyAsLong(index);
                })
                .storeAndIndex();
        log.assertSearchesAreExact(random);

        List<String> paths = log.disk.listPaths("history/0-0/ids/");
        for (int index = 0; index + 1 < paths.size(); index += 3) {
            log.disk.flipBit(paths.get(index), random.nextInt(Byte.SIZE * 100));
            log.disk.removeFile(paths.get(index + 1));
        }
        log.assertSearchesAreExact(random);
    }

    @Test
    void startDiscardsTheIndexOfEventsThatItCuts() throws IOException {
        Log log = new Log(SMALL_EVENT_COUNT, CLOCK_IDS).storeAndIndex();
        log.events.subList(1000, log.events.size()).clear();
        log.measureStart();

        log.generateEvents(SMALL_EVENT_COUNT, index -> index);
        log.storeAndIndex().assertSearchesAreExact(new SplittableRandom(1));
    }

    @Test
    void startReadsNoMoreOfTenTimesTheLogEvenDuringAFetch() throws IOException {
        for (int eventCount : new int[] {SMALL_EVENT_COUNT, LARGE_EVENT_COUNT}) {
            Log complete = new Log(eventCount, CLOCK_IDS).storeAndIndex();
            Log incomplete = new Log(eventCount, CLOCK_IDS).storeWithGap();

            assertThat(complete.measureStart()).isLessThan(8L * SETTINGS.segmentBytes());
            assertThat(incomplete.measureStart()).isLessThan(8L * SETTINGS.segmentBytes());
            assertThat(incomplete.history.getLog(0).getGaps())
                    .containsExactly(new HistoryGap(
                            incomplete.getPosition(eventCount / 2),
                            incomplete.getPosition(eventCount / 4 * 3),
                            HistoryGap.Cause.DEFERRED));
        }
    }

    private static long computeClockId(long index) {
        return 1_800_000_000_000_000L + 1000 * index;
    }

    private static long readId(HistoryEvent event) {
        return event.getBuffer().getLong(event.getOffset());
    }
}
