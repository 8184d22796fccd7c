package dev.mulberry.storage.history;

import static dev.mulberry.storage.history.HistoryFixture.EVENTS;
import static dev.mulberry.storage.history.HistoryFixture.EVENT_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.storage.RunningHash;
import dev.mulberry.storage.file.MemoryFileSystem;
import dev.mulberry.storage.history.HistoryFixture.Event;
import java.io.IOException;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The archive also holds the files of an earlier cluster, or of a history that a restore has abandoned. */
class ForeignArchiveTest {
    private static final String DIRECTORY = "archive/0-0";

    private final MemoryFileSystem disk = new MemoryFileSystem();

    @ParameterizedTest
    @ValueSource(ints = {0, 50, 500})
    void onlyFilesOfThisLogAreServed(int commonEventCount) throws IOException {
        archiveOtherHistory(commonEventCount);
        HistoryFixture run = archiveOwnHistory();

        assertThat(run.readArchivedEvents())
                .isEqualTo(EVENTS.subList(0, (int) run.log.getStartPosition().index()));
    }

    @Test
    void eventsThatOnlyAnotherHistoryHasCountAsMissing() throws IOException {
        archiveOtherHistory(0);
        List<String> foreignNames = disk.listFiles(DIRECTORY);
        HistoryFixture run = archiveOwnHistory();
        removeFilesExcept(foreignNames);

        assertThat(run.readArchivedPage(1).getStatus()).isEqualTo(HistoryPage.Status.EXPIRED);
    }

    @Test
    void filesOfAReplicaWithOtherBoundariesAreServed() throws IOException {
        HistoryFixture peer = new HistoryFixture(disk, 0);
        for (int index = 7; index < 700; index += 7) {
            peer.appendAndSync(index);
        }
        archiveAndDelete(peer);
        List<String> peerNames = disk.listFiles(DIRECTORY);
        HistoryFixture run = archiveOwnHistory();
        for (String name : disk.listFiles(DIRECTORY)) {
            if (!peerNames.contains(name) && ArchivedSegment.parseFileName(name).lastIndex() < 350) {
                disk.delete(DIRECTORY + "/" + name);
            }
        }

        assertThat(run.readArchivedEvents())
                .isEqualTo(EVENTS.subList(0, (int) run.log.getStartPosition().index()));
    }

    @Test
    void copiedFilesAreServedAfterTheOwnFilesWereRemoved() throws IOException {
        HistoryFixture peer = new HistoryFixture(disk, 0);
        peer.appendAndSync(EVENT_COUNT);
        archiveAndDelete(peer);

        assertThat(skipEventsAndRemoveOwnFiles(53, 1000).readArchivedEvents()).isEqualTo(EVENTS.subList(0, 1000));
    }

    @Test
    void pageEndsAtTheLastVerifiedEventOfABlock() throws IOException {
        archiveOtherHistory(53);

        assertThat(HistoryFixture.restartAfter(disk, 53).readArchivedEvents()).isEqualTo(EVENTS.subList(0, 53));
    }

    private HistoryFixture skipEventsAndRemoveOwnFiles(int lastIndex, int startIndex) throws IOException {
        List<String> peerNames = disk.listFiles(DIRECTORY);
        HistoryFixture run = new HistoryFixture(disk, 0);
        run.appendThrough(lastIndex);
        run.log.skipTo(HistoryFixture.getPosition(startIndex));
        run.executor.runPendingTasks();
        removeFilesExcept(peerNames);
        return run;
    }

    private void removeFilesExcept(List<String> keptNames) throws IOException {
        for (String name : disk.listFiles(DIRECTORY)) {
            if (!keptNames.contains(name)) {
                disk.delete(DIRECTORY + "/" + name);
            }
        }
    }

    private HistoryFixture archiveOwnHistory() throws IOException {
        HistoryFixture run = new HistoryFixture(disk, 0);
        run.appendAndSync(EVENT_COUNT);
        run.log.archive(1200, Long.MAX_VALUE);
        run.executor.runPendingTasks();
        assertThat(run.log.getStartPosition().index()).isGreaterThan(1000);
        return run;
    }

    private void archiveOtherHistory(int commonEventCount) throws IOException {
        HistoryFixture other = new HistoryFixture(disk, 0);
        other.appendThrough(commonEventCount);
        long hash = HistoryFixture.getPosition(commonEventCount).runningHash();
        UnsafeBuffer bytes = new UnsafeBuffer(new byte[90]);
        for (Event event : EVENTS.subList(commonEventCount, EVENT_COUNT)) {
            hash = RunningHash.extend(hash, bytes, 0, bytes.capacity());
            other.log.append(event.toHistoryEvent()
                    .setPosition(event.position().index(), hash)
                    .setBytes(bytes, 0, bytes.capacity()));
        }
        other.appendAndSync(EVENT_COUNT);
        archiveAndDelete(other);
    }

    private void archiveAndDelete(HistoryFixture run) throws IOException {
        run.log.archive(EVENT_COUNT, Long.MAX_VALUE);
        run.executor.runPendingTasks();
        ShardHistory.delete(disk, 0, 1);
    }
}
