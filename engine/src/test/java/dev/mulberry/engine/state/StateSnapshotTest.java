package dev.mulberry.engine.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StateSnapshotTest {
    private final StateStore store = new StateStore();
    private final RecentTable table = new RecentTable(store, "recent", 1024, 64);

    @Test
    void snapshotKeepsTheCapturedStateWhilePagesAreOverwrittenAndRecycled() throws IOException {
        appendKeys(0, 3000);
        long expectedHash = store.captureSnapshot().computeHash();
        StateSnapshot snapshot = store.captureSnapshot();
        appendKeys(3000, 9000);

        StateStore restoredStore = new StateStore();
        RecentTable restored = new RecentTable(restoredStore, "recent", 1024, 64);
        restoredStore.restore(new ByteArrayInputStream(writeSnapshot(snapshot)));

        assertThat(restored.find(0, 2999)).isEqualTo(2999);
        assertThat(restored.find(0, 3000)).isEqualTo(RecentTable.ABSENT);
        assertThat(restoredStore.captureSnapshot().computeHash()).isEqualTo(expectedHash);
        assertThat(store.captureSnapshot().computeHash()).isNotEqualTo(expectedHash);
    }

    @Test
    void overlappingSnapshotsAreExactWhileAnotherThreadReadsThem() {
        StateStore referenceStore = new StateStore();
        RecentTable reference = new RecentTable(referenceStore, "recent", 1 << 14, 64);
        StateStore busyStore = new StateStore();
        RecentTable busy = new RecentTable(busyStore, "recent", 1 << 14, 64);
        List<Long> expectedHashes = new ArrayList<>();
        List<CompletableFuture<Long>> hashes = new ArrayList<>();

        for (int key = 1; key <= 500_000; key++) {
            reference.append(0, key, key, 0);
            busy.append(0, key, key, 0);
            if (key % 5000 == 0 || key % 5000 == 100) {
                expectedHashes.add(referenceStore.captureSnapshot().computeHash());
                hashes.add(CompletableFuture.supplyAsync(busyStore.captureSnapshot()::computeHash));
            }
        }

        assertThat(hashes).map(CompletableFuture::join).isEqualTo(expectedHashes);
    }

    @Test
    void snapshotWithAnUnknownPartIsRefused() throws IOException {
        byte[] bytes = writeSnapshot(store.captureSnapshot());

        assertThatThrownBy(() -> new StateStore().restore(new ByteArrayInputStream(bytes)))
                .hasMessageContaining("recent.evictedSequence, which this release does not have");
    }

    @Test
    void addedPartsRowsAndColumnsKeepTheirInitialValues() throws IOException {
        StateStore older = new StateStore();
        fillParts(older.createTable("rows", 3), older.createSmallTable("sites", 2, 2));
        StateStore expected = createExtendedStore(true);
        StateStore restored = createExtendedStore(false);

        restored.restore(new ByteArrayInputStream(writeSnapshot(older.captureSnapshot())));

        byte[] newerBytes = writeSnapshot(restored.captureSnapshot());
        assertThat(newerBytes).isEqualTo(writeSnapshot(expected.captureSnapshot()));
        older.createScalar("added");
        assertThatThrownBy(() -> older.restore(new ByteArrayInputStream(newerBytes)))
                .hasMessageContaining("3 columns in sites, but this release reads 1 to 2");
    }

    @Test
    void truncatedAndMutatedSnapshotFailsWithAnIoException() throws IOException {
        appendKeys(0, 10);
        byte[] bytes = writeSnapshot(store.captureSnapshot());
        SplittableRandom random = new SplittableRandom(1);

        for (int round = 0; round < 500; round++) {
            byte[] damaged = Arrays.copyOf(bytes, random.nextInt(16, bytes.length));
            damaged[random.nextInt(round % 2 == 0 ? 16 : damaged.length)] = (byte) random.nextInt();
            assertThatThrownBy(() -> store.restore(new ByteArrayInputStream(damaged)))
                    .isInstanceOf(IOException.class);
        }
    }

    private static StateStore createExtendedStore(boolean filled) {
        StateStore extended = new StateStore();
        extended.createScalar("added").set(7);
        extended.createTable("addedRows", 1);
        SmallTable sites = extended.createSmallTable("sites", 3, 3);
        Table rows = extended.createTable("rows", 5);
        if (filled) {
            fillParts(rows, sites);
        }
        return extended;
    }

    private static void fillParts(Table rows, SmallTable sites) {
        for (int row = 0; row < 10_000; row++) {
            rows.set(row, row % 3, row);
            sites.add(row % 2, row % 3 % 2, row);
        }
    }

    private void appendKeys(long firstKey, long endKey) {
        LongStream.range(firstKey, endKey).forEach(key -> table.append(0, key, key, 0));
    }

    private static byte[] writeSnapshot(StateSnapshot snapshot) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        snapshot.writeTo(output);
        return output.toByteArray();
    }
}
