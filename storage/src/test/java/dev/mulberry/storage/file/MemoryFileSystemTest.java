package dev.mulberry.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.mulberry.storage.FileSystem.OpenMode;
import dev.mulberry.storage.StorageFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MemoryFileSystemTest {
    private static final int SECTOR_BYTES = MemoryFile.SECTOR_BYTES;

    private final MemoryFileSystem disk = new MemoryFileSystem();

    @Test
    void powerLossKeepsSyncedSectorsAndAnySubsetOfTheOthers() throws IOException {
        Set<List<Integer>> outcomes = new HashSet<>();
        Random random = new Random(1);
        for (int i = 0; i < 200; i++) {
            disk.delete("file");
            StorageFile file = createSyncedFile();
            writeSector(file, 1);
            writeSector(file, 2);
            disk.losePower(random);
            byte[] bytes = Arrays.copyOf(disk.getContents("file"), 3 * SECTOR_BYTES);
            outcomes.add(List.of((int) bytes[0], (int) bytes[SECTOR_BYTES], (int) bytes[2 * SECTOR_BYTES]));
        }
        assertThat(outcomes).containsOnly(List.of(1, 0, 0), List.of(1, 1, 0), List.of(1, 0, 1), List.of(1, 1, 1));
    }

    @Test
    void failedSyncDropsItsDataAndTheNextSucceeds() throws IOException {
        StorageFile file = createSyncedFile();
        file.truncate(7);
        writeSector(file, 1);
        disk.setFailNextSync(true);

        assertThatIOException().isThrownBy(file::sync);
        file.sync();

        assertThat(disk.getContents("file")).hasSize(SECTOR_BYTES).containsOnly(1);
    }

    @Test
    void fullDiskRefusesGrowthButAllowsOverwrites() throws IOException {
        StorageFile file = createSyncedFile();
        disk.setCapacityBytes(SECTOR_BYTES);

        writeSector(file, 0);

        assertThatIOException().isThrownBy(() -> writeSector(file, 1)).withMessageContaining("No space left");
    }

    @Test
    void copyIsIndependent() throws IOException {
        StorageFile file = createSyncedFile();
        MemoryFileSystem backup = disk.copy();

        writeSector(file, 1);
        disk.flipBit("file", 3);

        assertThat(backup.getContents("file")).hasSize(SECTOR_BYTES).containsOnly(1);
    }

    private StorageFile createSyncedFile() throws IOException {
        StorageFile file = disk.open("file", OpenMode.PACED);
        writeSector(file, 0);
        file.sync();
        return file;
    }

    private static void writeSector(StorageFile file, long sectorIndex) throws IOException {
        byte[] ones = new byte[SECTOR_BYTES];
        Arrays.fill(ones, (byte) 1);
        file.write(sectorIndex * SECTOR_BYTES, ones, 0, ones.length);
    }
}
