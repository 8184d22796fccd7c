package dev.mulberry.storage.history;

import static dev.mulberry.storage.history.HistoryFixture.EVENTS;
import static dev.mulberry.storage.history.HistoryFixture.EVENT_COUNT;
import static dev.mulberry.storage.history.HistoryFixture.getPosition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.storage.file.LocalFileSystem;
import dev.mulberry.storage.history.HistoryFixture.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses real files, so that only the archive fails and the rest of the disk works. */
class HistoryArchiveTest {
    @TempDir
    private Path directory;

    private HistoryFixture run;

    @BeforeEach
    void writeHistory() throws IOException {
        run = new HistoryFixture(new LocalFileSystem(directory), 0);
        run.appendAndSync(900);
    }

    @Test
    void segmentThatTheArchiveRefusesIsKeptAndArchivedLater() throws IOException {
        Path link = breakArchive();
        archiveThrough(700);
        assertThat(run.archive.findMoveFailure()).isPresent();
        assertThat(readWholeLog()).isEqualTo(EVENTS.subList(0, 900));

        Files.delete(link);
        run.archive.retryFailedMoves();
        run.executor.runPendingTasks();

        assertThat(run.archive.findMoveFailure()).isEmpty();
        assertThat(run.log.getStartPosition().index()).isBetween(550L, 700L);
        assertThat(directory.resolve("history/0-0/expired")).isEmptyDirectory();
        assertThat(readWholeLog()).isEqualTo(EVENTS.subList(0, 900));
    }

    @Test
    void logSkipsExpiredEventsWhileTheArchiveFailsAndArchivesItsOwnAfterARestart() throws IOException {
        Path link = breakArchive();
        run.log.skipTo(getPosition(1000));
        run.appendAndSync(EVENT_COUNT);
        assertThat(run.readAllEvents()).isEqualTo(EVENTS.subList(1000, EVENT_COUNT));

        Files.delete(link);
        run = new HistoryFixture(new LocalFileSystem(directory), EVENT_COUNT);
        run.history.resumeArchiving();
        run.executor.runPendingTasks();

        assertThat(directory.resolve("history/0-0/expired")).isEmptyDirectory();
        assertThat(HistoryFixture.restartAfter(new LocalFileSystem(directory), 900)
                        .readArchivedEvents())
                .isEqualTo(EVENTS.subList(0, 900));
    }

    @Test
    void segmentsOfARemovedReplicaAreArchivedAfterARestart() throws IOException {
        Path link = breakArchive();
        archiveThrough(700);
        int expiredCount = (int) run.log.getStartPosition().index();
        ShardHistory.delete(new LocalFileSystem(directory), 0, 1);
        Files.delete(link);

        run = new HistoryFixture(new LocalFileSystem(directory), 0);
        run.history.resumeArchiving();
        run.executor.runPendingTasks();

        assertThat(directory.resolve("history/0-0/expired")).isEmptyDirectory();
        assertThat(HistoryFixture.restartAfter(new LocalFileSystem(directory), expiredCount)
                        .readArchivedEvents())
                .isEqualTo(EVENTS.subList(0, expiredCount));
    }

    @Test
    void eventsOfAnUnreadableArchiveCountAsMissing() throws IOException {
        archiveThrough(700);
        Files.move(directory.resolve("archive"), directory.resolve("backup"));
        breakArchive();

        assertThat(run.readArchivedPage(1).getStatus()).isEqualTo(HistoryPage.Status.EXPIRED);
    }

    @Test
    void archivingContinuesAfterTheOperatorHasMovedTheArchiveAway() throws IOException {
        archiveThrough(300);
        Files.move(directory.resolve("archive"), directory.resolve("backup"));

        archiveThrough(700);

        assertThat(directory.resolve("archive/0-0")).isNotEmptyDirectory();
    }

    /** A link to itself makes every access fail, even for root. */
    private Path breakArchive() throws IOException {
        return Files.createSymbolicLink(directory.resolve("archive"), Path.of("archive"));
    }

    private void archiveThrough(long maxIndex) {
        run.log.archive(maxIndex, Long.MAX_VALUE);
        run.executor.runPendingTasks();
    }

    private List<Event> readWholeLog() {
        List<Event> events = run.readArchivedEvents();
        events.addAll(run.readAllEvents());
        return events;
    }
}
