package dev.mulberry.storage.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.storage.file.MountedVolume;
import dev.mulberry.storage.file.MountedVolume.SyncListener;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The archive is on another volume, so a segment is copied there. */
class ArchiveVolumeTest {
    private static final String FILE_NAME = ArchivedSegment.formatFileName(new Segment(IndexAndHash.START, 1), 100);
    private static final String CONTENTS = "events";

    @TempDir
    private Path directory;

    private Path source;
    private Path archiveDirectory;
    private Path target;
    private boolean isVolumeFailing = true;

    @BeforeEach
    void writeExpiredSegment() throws IOException {
        source = Files.createDirectories(directory.resolve("history/0-0/expired"))
                .resolve(FILE_NAME);
        Files.writeString(source, CONTENTS);
        archiveDirectory = Files.createDirectories(directory.resolve("archive/0-0"));
        target = archiveDirectory.resolve(FILE_NAME);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void copyGetsItsFinalNameOnlyOnceItIsDurable(boolean supportsHardLinks) throws IOException {
        List<String> namesBeforeSync = new ArrayList<>();

        archiveSegment(supportsHardLinks, path -> {
            if (Files.isRegularFile(path)) {
                assertThat(path).hasContent(CONTENTS);
                namesBeforeSync.addAll(listArchive());
            }
        });

        assertThat(namesBeforeSync).singleElement().asString().matches("\\.mulberry-.+\\.partial");
        assertArchivedOnce();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retriesAfterFailedSyncsAddNoCopies(boolean failsDirectorySync) throws IOException {
        HistoryFixture run = archiveSegment(true, path -> {
            if (isVolumeFailing && Files.isDirectory(path) == failsDirectorySync) {
                throw new IOException("Input/output error");
            }
        });
        retryMove(run);
        retryMove(run);

        assertThat(run.archive.findMoveFailure()).isPresent();
        assertThat(source).hasContent(CONTENTS);
        assertThat(listArchive()).hasSize(failsDirectorySync ? 1 : 0);

        isVolumeFailing = false;
        retryMove(run);
        assertArchivedOnce();
    }

    /** Linux reports a write-back error once, and serves the unwritten pages until it evicts them. */
    @Test
    void fileWhoseSyncHasFailedIsNotTheArchivedCopy() throws IOException {
        Path unwrittenFile = directory.resolve("unwritten");
        retryMove(archiveSegment(true, path -> {
            if (Files.isRegularFile(path) && !Files.exists(unwrittenFile)) {
                Files.createLink(unwrittenFile, path);
                throw new IOException("Input/output error");
            }
        }));

        Files.writeString(unwrittenFile, "stale sectors");

        assertArchivedOnce();
    }

    @Test
    void segmentIsKeptIfItsTemporaryFileIsRemoved() throws IOException {
        archiveSegment(true, path -> {
            if (Files.isRegularFile(path)) {
                Files.delete(path);
            }
        });

        assertThat(source).hasContent(CONTENTS);
    }

    @Test
    void onlyStaleTemporaryFilesAreDeleted() throws IOException {
        String activeName = ".mulberry-1.partial";
        Files.createFile(archiveDirectory.resolve(activeName));
        for (String name : List.of(".mulberry-2.partial", ".notes.partial")) {
            Files.setLastModifiedTime(Files.createFile(archiveDirectory.resolve(name)), FileTime.fromMillis(0));
        }

        archiveSegment(true, _ -> {});

        assertThat(listArchive()).containsExactlyInAnyOrder(activeName, ".notes.partial", FILE_NAME);
    }

    private HistoryFixture archiveSegment(boolean supportsHardLinks, SyncListener listener) throws IOException {
        MountedVolume volume = new MountedVolume(directory.resolve("archive"), supportsHardLinks, listener);
        HistoryFixture run = new HistoryFixture(volume.createFileSystem(directory), 0);
        run.archive.moveExpiredSegments("0-0");
        run.executor.runPendingTasks();
        return run;
    }

    private static void retryMove(HistoryFixture run) {
        run.archive.retryFailedMoves();
        run.executor.runPendingTasks();
    }

    private void assertArchivedOnce() throws IOException {
        assertThat(listArchive()).containsExactly(FILE_NAME);
        assertThat(target).hasContent(CONTENTS);
        assertThat(source).doesNotExist();
    }

    private List<String> listArchive() throws IOException {
        try (Stream<Path> files = Files.list(archiveDirectory)) {
            return files.map(file -> file.getFileName().toString()).toList();
        }
    }
}
