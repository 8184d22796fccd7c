package dev.mulberry.storage.history;

import static dev.mulberry.storage.history.HistoryEvent.NO_KEY;
import static dev.mulberry.storage.history.HistoryFixture.EVENTS;
import static dev.mulberry.storage.history.HistoryFixture.EVENT_COUNT;
import static dev.mulberry.storage.history.HistoryFixture.getPosition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.storage.file.MemoryFileSystem;
import dev.mulberry.storage.history.HistoryFixture.Event;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OriginLogTest {
    private final MemoryFileSystem disk = new MemoryFileSystem();
    private HistoryFixture run;

    @BeforeEach
    void openHistory() throws IOException {
        run = new HistoryFixture(disk, 0);
    }

    @Test
    void randomQueriesMatchAPlainListWhileTheLogGrows() {
        Random random = new Random(2);
        for (int lastIndex = 1; lastIndex <= EVENT_COUNT; lastIndex++) {
            run.appendThrough(lastIndex);
            int from = 1 + random.nextInt(lastIndex);
            int to = from + random.nextInt(lastIndex);
            int account = random.nextBoolean() ? NO_KEY : random.nextInt(10);
            int instrument = random.nextInt(4) > 0 ? NO_KEY : random.nextInt(30);
            long minTimestamp = random.nextBoolean()
                    ? 0
                    : EVENTS.get(random.nextInt(lastIndex)).timestamp();
            HistoryQuery query = HistoryQuery.ofRange(from, to, 1 + random.nextInt(5000))
                    .withAccount(account)
                    .withInstrument(instrument)
                    .withMinTimestamp(minTimestamp);

            List<Event> expected = EVENTS.subList(from - 1, Math.min(to, lastIndex)).stream()
                    .filter(event -> account == NO_KEY || account == event.trader() || account == event.dealer())
                    .filter(event -> instrument == NO_KEY || instrument == event.instrument())
                    .filter(event -> event.timestamp() >= minTimestamp)
                    .toList();
            assertThat(run.readEvents(query)).as("%s", query).isEqualTo(expected);
        }
    }

    @Test
    void appendingBatchesStoresTheSameBlocksAsAppendingSingleEvents() throws IOException {
        HistoryFixture expected = new HistoryFixture(new MemoryFileSystem(), 0);
        Random random = new Random(3);
        for (int lastIndex = 0; lastIndex < EVENT_COUNT; ) {
            int endIndex = Math.min(EVENT_COUNT, lastIndex + 1 + random.nextInt(40));
            EventBatch batch = new EventBatch();
            EVENTS.subList(lastIndex, endIndex).forEach(event -> batch.add(event.toHistoryEvent()));
            lastIndex = endIndex;

            run.log.appendAll(batch);
            expected.appendThrough(lastIndex);

            assertThat(run.readAllEvents()).isEqualTo(expected.readAllEvents());
            assertThat(run.log.getRunningHash()).isEqualTo(expected.log.getRunningHash());
            assertThat(findRecentIndexes(run.log)).isEqualTo(findRecentIndexes(expected.log));
            assertThatThrownBy(() -> run.log.appendAll(batch)).hasMessageContaining("cannot append index");
        }
    }

    private static int[] findRecentIndexes(OriginLog log) {
        return IntStream.rangeClosed(1, EVENT_COUNT)
                .filter(index -> log.readRecent(index, new HistoryEvent()))
                .toArray();
    }

    @Test
    void tailHoldsUnwrittenBlocksAndShrinksOnceTheyAreWritten() {
        HistoryEvent event = new HistoryEvent();
        run.appendThrough(1400);
        assertThat(run.history.isBacklogged()).isTrue();
        assertThat(run.log.readRecent(1, event)).isTrue();
        assertThat(Event.copyOf(event)).isEqualTo(EVENTS.getFirst());

        run.executor.runPendingTasks();
        run.appendThrough(1430);

        assertThat(run.history.isBacklogged()).isFalse();
        assertThat(IntStream.rangeClosed(0, 1431).filter(index -> run.log.readRecent(index, event)))
                .hasSizeLessThan(60)
                .endsWith(1430);
    }

    @Test
    void unwrittenBlocksBeyondTheTailAreABacklogWhileItMayNotGrow() {
        run.appendThrough(300);
        assertThat(run.history.getExcessTailBytes()).isPositive();
        assertThat(run.history.isBacklogged()).isFalse();

        run.history.setTailGrowthAllowed(false);
        assertThat(run.history.isBacklogged()).isTrue();

        run.executor.runPendingTasks();
        assertThat(run.history.isBacklogged()).isFalse();
    }

    @Test
    void recentRangeHoldsConsecutiveEventsUpToBothLimits() {
        run.appendThrough(200);
        Random random = new Random(3);
        HistoryEvent range = new HistoryEvent();
        HistoryEvent event = new HistoryEvent();
        int multipleEventCount = 0;
        for (int index = 1; index <= 200; index++) {
            long maxIndex = index + random.nextLong(8);
            int maxBytes = 1 + random.nextInt(200);
            assertThat(run.log.readRecentRange(index, maxIndex, maxBytes, range))
                    .isTrue();

            assertThat(range.getIndex()).isBetween((long) index, maxIndex);
            assertThat(range.getRunningHash())
                    .isEqualTo(getPosition(range.getIndex()).runningHash());
            int length = 0;
            for (long member = index; member <= range.getIndex(); member++) {
                run.log.readRecent(member, event);
                assertThat(length).isLessThan(maxBytes);
                assertThat(event.getOffset()).isEqualTo(range.getOffset() + length);
                length += event.getLength();
            }
            assertThat(range.getLength()).isEqualTo(length);
            multipleEventCount += range.getIndex() > index ? 1 : 0;
        }
        assertThat(multipleEventCount).isGreaterThan(50);
    }

    @Test
    void runningHashIsAvailableAtEveryIndex() {
        run.appendAndSync(300);
        for (int index = 0; index <= 300; index++) {
            assertThat(readRunningHash(index)).hasValue(getPosition(index).runningHash());
        }
        assertThat(readRunningHash(301)).isEmpty();
    }

    @Test
    void gapIsRejected() {
        assertThatIllegalStateException().isThrownBy(() -> run.log.append(new HistoryEvent().setPosition(2, 0)));
    }

    @Test
    void archivingRespectsBothLimitsAndSurvivesRestart() throws IOException {
        run.appendAndSync(EVENT_COUNT);
        run.log.archive(300, Long.MAX_VALUE);
        run.log.archive(EVENT_COUNT, EVENTS.get(700).timestamp() - 1);
        run.executor.runPendingTasks();

        IndexAndHash start = run.log.getStartPosition();
        assertThat(start.index()).isBetween(550L, 700L);
        assertThat(disk.listPaths("archive/")).isNotEmpty();
        assertThat(run.readPage(HistoryQuery.ofRange(start.index(), EVENT_COUNT, 100))
                        .getStatus())
                .isEqualTo(HistoryPage.Status.EXPIRED);
        assertThat(readRunningHash(start.index())).hasValue(start.runningHash());
        assertThat(new HistoryFixture(disk, EVENT_COUNT).readAllEvents())
                .isEqualTo(EVENTS.subList((int) start.index(), EVENT_COUNT));
    }

    @Test
    void archivingASegmentWithTheSameStartAndFewerEventsKeepsBoth() throws IOException {
        run.appendThrough(50);
        run.log.skipTo(getPosition(1000));
        run.executor.runPendingTasks();
        ShardHistory.delete(disk, 0, 1);
        run = new HistoryFixture(disk, 0);

        run.appendThrough(20);
        run.log.skipTo(getPosition(1000));
        run.executor.runPendingTasks();

        assertThat(HistoryFixture.restartAfter(disk, 50).readArchivedPage(21).getEventCount())
                .isEqualTo(30);
    }

    @ParameterizedTest
    @CsvSource({"$, .~1~", "-[0-9a-f]+\\.events, .events"})
    void damagedArchiveFileIsReadFromANumberedBackupOrAFileWithoutLastIndex(String nameRegex, String replacement) {
        run.appendThrough(50);
        run.log.skipTo(getPosition(1000));
        run.executor.runPendingTasks();
        String path = disk.listPaths("archive/").getFirst();

        disk.setContents(path.replaceFirst(nameRegex, replacement), disk.getContents(path));
        disk.flipBit(path, 0);

        assertThat(run.readArchivedPage(1).getEventCount()).isEqualTo(50);
    }

    @Test
    void logContinuesAfterEventsThatPeersNoLongerRetain() throws IOException {
        run.appendThrough(100);
        run.log.skipTo(getPosition(1000));
        run.appendAndSync(1200);

        assertThat(run.readAllEvents()).isEqualTo(EVENTS.subList(1000, 1200));
        assertThat(new HistoryFixture(disk, 1200).readAllEvents()).isEqualTo(EVENTS.subList(1000, 1200));
    }

    @Test
    void closedHistoryCanBeDeleted() throws IOException {
        run.appendThrough(500);
        run.history.close();
        assertThat(run.readPage(HistoryQuery.ofRange(1, 9, 9)).getStatus()).isEqualTo(HistoryPage.Status.UNAVAILABLE);

        ShardHistory.delete(disk, 0, 1);

        assertThat(disk.listPaths("")).isEmpty();
    }

    @Test
    void readThatRunsAfterTheDeletionIsUnavailable() throws IOException {
        run.appendAndSync(500);
        CompletableFuture<HistoryPage> page = new CompletableFuture<>();
        run.log.read(HistoryQuery.ofRange(1, 9, 9), page::complete);
        run.history.close();
        ShardHistory.delete(disk, 0, 1);

        run.executor.runPendingTasks();

        assertThat(page.resultNow().getStatus()).isEqualTo(HistoryPage.Status.UNAVAILABLE);
        assertThat(run.damageCount).isZero();
    }

    @Test
    void keyFilterOfAFullBlockExcludesMostTraders() {
        int eventCount = HistorySettings.DEFAULT.blockBytes() / 80;
        Random random = new Random(3);
        KeyFilter filter = new KeyFilter(new byte[KeyFilter.computeSizeBytes(eventCount)]);
        for (int i = 0; i < eventCount; i++) {
            filter.addKeys(
                    new HistoryEvent().setKeys(random.nextInt(9000), random.nextInt(9000, 9400), random.nextInt(940)));
        }

        long matchCount = IntStream.range(0, 9000)
                .filter(account -> filter.mayMatch(HistoryQuery.ofRange(1, 1, 1).withAccount(account)))
                .count();

        assertThat(matchCount).isBetween(1400L, 1900L);
    }

    private OptionalLong readRunningHash(long index) {
        return run.awaitResult(callback -> run.log.readRunningHash(index, callback));
    }
}
