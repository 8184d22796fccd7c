package dev.mulberry.storage.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Several nodes link their archives to one directory, and archive files of the same name. */
class SharedArchiveTest {
    private static final String FILE_NAME = ArchivedSegment.formatFileName(new Segment(IndexAndHash.START, 1), 100);

    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({"intact,intbct", "intbct,intact", "intact,int", "int,intact"})
    void everyDifferingCopyIsKept(String firstContents, String secondContents) throws IOException {
        archiveFile("a1", firstContents);
        archiveFile("a2", secondContents);
        archiveFile("a3", secondContents);

        assertThat(readArchivedFiles()).containsExactly(firstContents, secondContents);
    }

    @Test
    void equalCopiesAreStoredOnce() throws IOException {
        archiveFile("a1", "intact");
        archiveFile("a2", "intact");

        assertThat(readArchivedFiles()).containsExactly("intact");
    }

    private void archiveFile(String nodeName, String contents) throws IOException {
        Path dataDirectory = directory.resolve(nodeName);
        Path expiredDirectory = Files.createDirectories(dataDirectory.resolve("history/0-0/expired"));
        Files.writeString(expiredDirectory.resolve(FILE_NAME), contents);
        Files.createSymbolicLink(
                dataDirectory.resolve("archive"), Files.createDirectories(directory.resolve("shared")));
        HistoryFixture run = new HistoryFixture(new LocalFileSystem(dataDirectory), 0);

        run.archive.moveExpiredSegments("0-0");
        run.executor.runPendingTasks();

        assertThat(expiredDirectory).isEmptyDirectory();
    }

    private List<String> readArchivedFiles() throws IOException {
        List<String> contents = new ArrayList<>();
        for (String fileName : new LocalFileSystem(directory).listFiles("shared/0-0")) {
            assertThat(ArchivedSegment.parseFileName(fileName)).isNotNull();
            contents.add(Files.readString(directory.resolve("shared/0-0").resolve(fileName)));
        }
        return contents;
    }
}
