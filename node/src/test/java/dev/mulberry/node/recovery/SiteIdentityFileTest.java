package dev.mulberry.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.replica.ReplicaStorage;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Files that an operator or a backup tool left in the data directory are not the node's data. */
class SiteIdentityFileTest {
    private static final List<String> FOREIGN_PATHS =
            List.of("history/0-0/notes.txt", "snapshots/notes.txt", "wal/notes.txt");

    private final MemoryFileSystem disk = new MemoryFileSystem();

    @BeforeEach
    void writeForeignFiles() {
        FOREIGN_PATHS.forEach(path -> disk.setContents(path, new byte[] {1}));
    }

    @Test
    void directoryWithOnlyForeignFilesIsEmpty() throws IOException {
        assertThat(SiteIdentityFile.loadIdentity(disk)).isEqualTo(SiteIdentity.UNKNOWN);
    }

    @Test
    void foreignFilesDoNotPreventABootstrap() throws IOException {
        int nodeId = NodeId.parseName("a1");

        ReplicaStorage.bootstrap(
                disk,
                ContinuityRecord.createInMemory(new SplittableRandom(1)),
                nodeId,
                SiteIdentity.ofIncarnation(2),
                new Topology(1, 1, 1, List.of(nodeId)),
                1 << 16,
                () -> {});

        assertThat(SiteIdentityFile.loadIdentity(disk)).isEqualTo(SiteIdentity.ofIncarnation(2));
        assertThat(FOREIGN_PATHS).allMatch(disk::exists);
    }

    @Test
    void missingIdentityIsNotMistakenForThatOfTheFirstRelease() throws IOException {
        SiteIdentity identity = new SiteIdentity(1, 7);
        SiteIdentityFile.writeIdentity(disk, identity);
        disk.setContents("wal/0.log", new byte[] {1});
        disk.delete("site-identity");

        assertThat(SiteIdentityFile.loadIdentity(disk)).isEqualTo(identity);
        assertThat(List.of("site-identity", "wal/0.log")).allMatch(disk::exists);
    }

    @Test
    void damagedIdentityQuarantinesOnlyTheFilesOfTheNode() throws IOException {
        String segmentPath = "history/0-0/%016x-%016x-%016x.events".formatted(0, 0, 0);
        List<String> ownPaths = List.of(segmentPath, "snapshots/0.snapshot", "wal/0.log");
        ownPaths.forEach(path -> disk.setContents(path, new byte[] {1}));
        disk.setContents("site-identity", new byte[] {1});

        assertThat(SiteIdentityFile.loadIdentity(disk)).isEqualTo(SiteIdentity.UNKNOWN);

        assertThat(ownPaths).noneMatch(disk::exists).allMatch(path -> disk.exists("quarantine/unidentified/" + path));
        assertThat(FOREIGN_PATHS).allMatch(disk::exists);
    }
}
