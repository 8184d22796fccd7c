package dev.mulberry.storage.history;

import static dev.mulberry.storage.history.HistoryFixture.EVENTS;
import static dev.mulberry.storage.history.HistoryFixture.EVENT_COUNT;
import static dev.mulberry.storage.history.HistoryFixture.getPosition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LogRecoveryTest {
    private final MemoryFileSystem disk = new MemoryFileSystem();

    @Test
    void powerLossKeepsTheLogUpToAnySnapshotPosition() throws IOException {
        Random random = new Random(1);
        int snapshotIndex = 0;
        while (snapshotIndex < EVENT_COUNT - 200) {
            HistoryFixture run = new HistoryFixture(disk, snapshotIndex);
            assertThat(run.log.getRunningHash())
                    .isEqualTo(getPosition(snapshotIndex).runningHash());
            assertThat(run.readAllEvents()).isEqualTo(EVENTS.subList(0, snapshotIndex));
            if (random.nextBoolean()) {
                snapshotIndex += random.nextInt(12);
                run.appendAndSync(snapshotIndex + random.nextInt(3));
            }
            run.appendThrough(run.log.getLastIndex() + random.nextInt(150));
            run.executor.runPendingTasks();
            disk.losePower(random);
        }
        assertThat(disk.listPaths("quarantine/")).isEmpty();
    }

    @Test
    void scenario04FuzzedFilesLeaveGapsThatPeersCanFill() throws IOException {
        new HistoryFixture(disk, 0).appendAndSync(300);
        for (int seed = 0; seed < 1500; seed++) {
            MemoryFileSystem damaged = disk.copy();
            damaged.damageRandomFile("history/", new Random(seed));

            HistoryFixture run = new HistoryFixture(damaged, 300);
            assertEventsOutsideGapsAreReadable(run, 300);
            run.fillGaps();
            assertThat(new HistoryFixture(damaged, 300).readAllEvents()).isEqualTo(EVENTS.subList(0, 300));
        }
    }

    @Test
    void scenario04DamageFoundByAReadIsKnownAtTheNextStartAndKept() throws IOException {
        new HistoryFixture(disk, 0).appendAndSync(EVENT_COUNT);
        long storedBytes = disk.getUsedBytes();
        disk.flipBit(disk.listPaths("history/").get(1), 8 * 2000);
        HistoryFixture run = new HistoryFixture(disk, getPosition(EVENT_COUNT), 1);
        assertThat(run.log.getLastIndex()).isEqualTo(EVENT_COUNT);

        int intactCount = run.readAllEvents().size();

        assertThat(run.damageCount).isOne();
        HistoryFixture next = new HistoryFixture(disk, getPosition(EVENT_COUNT), 1);
        assertThat(next.log.getGaps())
                .isEqualTo(run.log.getGaps())
                .singleElement()
                .satisfies(gap -> {
                    assertThat(gap.previous().index()).isEqualTo(intactCount).isLessThan(300);
                    assertThat(gap.last().index())
                            .as("end of the one damaged block")
                            .isLessThan(intactCount + 30);
                });
        assertEventsOutsideGapsAreReadable(next, EVENT_COUNT);
        assertThat(disk.getUsedBytes()).isGreaterThanOrEqualTo(storedBytes);
    }

    @Test
    void filesOfADifferentLogAreNotUsed() throws IOException {
        new HistoryFixture(disk, 0).appendAndSync(100);

        HistoryFixture run = new HistoryFixture(disk, new IndexAndHash(100, 12345), 1);

        assertThat(run.log.getLastIndex()).isZero();
        assertThat(disk.listPaths("history/")).containsExactly("history/0-0/start");
    }

    @Test
    void anyMissingSegmentIsAGapAndNotRetention() throws IOException {
        HistoryFixture writer = new HistoryFixture(disk, 0);
        writer.appendAndSync(EVENT_COUNT);
        writer.log.archive(300, Long.MAX_VALUE);
        writer.executor.runPendingTasks();

        for (String path : disk.listPaths("history/0-0/0")) {
            MemoryFileSystem damaged = disk.copy();
            damaged.delete(path);
            HistoryFixture run = new HistoryFixture(damaged, EVENT_COUNT);

            assertThat(run.log.getStartPosition()).isEqualTo(writer.log.getStartPosition());
            assertThat(run.log.isStartUnknown()).isFalse();
            assertThat(run.log.getGaps()).hasSize(1);
            assertEventsOutsideGapsAreReadable(run, EVENT_COUNT);
        }
    }

    @Test
    void powerLossDuringARepairLosesNoIntactEvent() throws IOException {
        new HistoryFixture(disk, 0).appendAndSync(300);
        for (int seed = 0; seed < 1000; seed++) {
            Random random = new Random(seed);
            MemoryFileSystem damaged = disk.copy();
            HistoryFixture run = new HistoryFixture(damaged, 300);
            damaged.damageRandomFile("history/", random);
            damaged.damageRandomFile("history/", random);
            List<String> paths = damaged.listPaths("history/");
            damaged.delete(paths.get(random.nextInt(paths.size())));
            long lostCount = countMissingEvents(new HistoryFixture(damaged.copy(), 300));

            damaged.failAfterChanges(random.nextInt(60));
            try {
                run.readAllEvents();
                run.appendThrough(350);
                run.fillGaps();
            } catch (UncheckedIOException _) {
                damaged.losePower(random);
            }
            damaged.failAfterChanges(Long.MAX_VALUE);

            HistoryFixture next = new HistoryFixture(damaged, 300);
            assertThat(countMissingEvents(next)).as("seed %d", seed).isLessThanOrEqualTo(lostCount);
            next.appendAndSync(390);
            assertEventsOutsideGapsAreReadable(next, 390);
            next.fillGaps();
            assertThat(new HistoryFixture(damaged, 390).readAllEvents()).isEqualTo(EVENTS.subList(0, 390));
        }
    }

    private static long countMissingEvents(HistoryFixture run) {
        return run.log.getGaps().stream()
                .mapToLong(gap -> gap.last().index() - gap.previous().index())
                .sum();
    }

    private static void assertEventsOutsideGapsAreReadable(HistoryFixture run, int lastIndex) {
        assertThat(run.log.getLastIndex()).isEqualTo(lastIndex);
        long previousIndex = run.log.getStartPosition().index();
        for (HistoryGap gap : run.log.getGaps()) {
            assertRangeIsReadable(run, previousIndex, gap.previous().index());
            previousIndex = gap.last().index();
        }
        assertRangeIsReadable(run, previousIndex, lastIndex);
    }

    private static void assertRangeIsReadable(HistoryFixture run, long previousIndex, long lastIndex) {
        assertThat(run.readEvents(HistoryQuery.ofRange(previousIndex + 1, Long.MAX_VALUE, 1 << 20)))
                .isEqualTo(EVENTS.subList((int) previousIndex, (int) lastIndex));
    }
}
