package dev.mulberry.storage.history;

import static dev.mulberry.storage.history.HistoryFixture.EVENTS;
import static dev.mulberry.storage.history.HistoryFixture.EVENT_COUNT;
import static dev.mulberry.storage.history.HistoryFixture.getPosition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.storage.file.MemoryFileSystem;
import java.io.IOException;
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
    void scenario04FuzzedFilesLeaveAnIntactPrefixThatPeersCanExtend() throws IOException {
        new HistoryFixture(disk, 0).appendAndSync(300);
        for (int seed = 0; seed < 1500; seed++) {
            MemoryFileSystem damaged = disk.copy();
            damaged.damageRandomFile("history/", new Random(seed));

            HistoryFixture run = new HistoryFixture(damaged, 300);
            assertThat(run.readAllEvents()).as("seed %d", seed).isEqualTo(EVENTS.subList(0, (int)
                    run.log.getLastIndex()));
            run.appendAndSync(300);
            assertThat(new HistoryFixture(damaged, 300).readAllEvents()).isEqualTo(EVENTS.subList(0, 300));
        }
    }

    @Test
    void scenario04DamageFoundByAReadIsCutOffAtTheNextStartAndKept() throws IOException {
        new HistoryFixture(disk, 0).appendAndSync(EVENT_COUNT);
        long storedBytes = disk.getUsedBytes();
        disk.flipBit(disk.listPaths("history/").get(1), 8 * 2000);
        HistoryFixture run = new HistoryFixture(disk, getPosition(EVENT_COUNT), 1);
        assertThat(run.log.getLastIndex()).isEqualTo(EVENT_COUNT);

        int intactCount = run.readAllEvents().size();

        assertThat(run.damageCount).isOne();
        HistoryFixture next = new HistoryFixture(disk, getPosition(EVENT_COUNT), 1);
        assertThat(next.log.getLastIndex()).isEqualTo(intactCount).isLessThan(300);
        assertThat(disk.getUsedBytes()).isGreaterThanOrEqualTo(storedBytes);
    }

    @Test
    void filesOfADifferentLogAreNotUsed() throws IOException {
        new HistoryFixture(disk, 0).appendAndSync(100);

        HistoryFixture run = new HistoryFixture(disk, new IndexAndHash(100, 12345), 1);

        assertThat(run.log.getLastIndex()).isZero();
        assertThat(disk.listPaths("history/")).isEmpty();
    }
}
