package dev.mulberry.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.FileSystem.OpenMode;
import dev.mulberry.storage.StorageFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The contract that both implementations keep, so that results on the in-memory disk carry over to the real one. */
class FileSystemTest {
    @TempDir
    static Path directory;

    static List<FileSystem> createFileSystems() throws IOException {
        return List.of(new LocalFileSystem(directory.resolve("data")), new MemoryFileSystem());
    }

    @ParameterizedTest
    @MethodSource("createFileSystems")
    void readsBackWhatEachModeWrote(FileSystem fileSystem) throws IOException {
        int length = 100 * fileSystem.getBlockBytes();
        byte[] bytes = new byte[length];
        new Random(1).nextBytes(bytes);
        for (OpenMode mode : List.of(OpenMode.PACED, OpenMode.DIRECT)) {
            try (StorageFile file = fileSystem.open("modes/" + mode, mode)) {
                file.write(length, bytes, 0, length);
                file.sync();
            }
            try (StorageFile file = fileSystem.open("modes/" + mode, OpenMode.READ)) {
                assertThat(file.readExactly(0, length)).isEqualTo(new byte[length]);
                assertThat(file.readExactly(length, length)).isEqualTo(bytes);
                assertThat(file.read(2L * length - 3, new byte[10], 0, 10)).isEqualTo(3);
                assertThatThrownBy(() -> file.readExactly(3L * length, 1)).isInstanceOf(CorruptDataException.class);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("createFileSystems")
    void truncatesMovesListsAndDeletes(FileSystem fileSystem) throws IOException {
        try (StorageFile file = fileSystem.open("names/nested/source", OpenMode.PACED)) {
            file.write(0, new byte[] {1, 2, 3}, 0, 3);
            file.truncate(2);
            file.truncate(9);
        }
        fileSystem.open("names/b", OpenMode.PACED).close();
        fileSystem.open("names/a", OpenMode.PACED).close();
        assertThat(fileSystem.listFiles("names")).containsExactly("a", "b");

        fileSystem.move("names/nested/source", "names/b");
        fileSystem.delete("names/a");
        fileSystem.delete("names/a");

        try (StorageFile file = fileSystem.open("names/b", OpenMode.READ)) {
            assertThat(file.getSizeBytes()).isEqualTo(2);
        }
        assertThat(fileSystem.exists("names/nested/source")).isFalse();
        assertThat(fileSystem.listFiles("absent")).isEmpty();
        assertThatThrownBy(() -> fileSystem.open("names/a", OpenMode.READ)).isInstanceOf(NoSuchFileException.class);
    }
}
