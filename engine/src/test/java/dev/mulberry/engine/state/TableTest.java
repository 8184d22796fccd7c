package dev.mulberry.engine.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableTest {
    private static final int ROW_COUNT = 40_000;

    private final StateStore store = new StateStore();

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 7, 8, 15, 22, 67})
    void growingTableKeepsEveryCellAndEverySnapshot(int width) {
        Table table = store.createTable("rows", width);
        SplittableRandom random = new SplittableRandom(width);
        long[][] expectedRows = new long[ROW_COUNT][width];
        Map<StateSnapshot, Long> expectedHashes = new HashMap<>();

        for (int rowLimit = 1; rowLimit <= ROW_COUNT; rowLimit++) {
            int row = random.nextInt(rowLimit);
            int column = random.nextInt(width);
            expectedRows[row][column] = random.nextLong();
            table.set(row, column, expectedRows[row][column]);
            if (Integer.bitCount(rowLimit) == 1) {
                expectedHashes.put(
                        store.captureSnapshot(), store.captureSnapshot().computeHash());
            }
        }

        long[][] actualRows = new long[ROW_COUNT][width];
        for (int row = 0; row < ROW_COUNT; row++) {
            Cells.copyToArray(table.getAddress(row), 0, actualRows[row], 0, width);
        }
        assertThat(actualRows).isDeepEqualTo(expectedRows);
        assertThat(expectedHashes)
                .allSatisfy(
                        (snapshot, hash) -> assertThat(snapshot.computeHash()).isEqualTo(hash));
    }

    @Test
    void rowsOutOfRangeReadAsZeroAndColumnsOutOfRangeThrow() {
        Table table = createFilledTable(store, 1);

        assertThat(table.get(Integer.MAX_VALUE, 1)).isZero();
        assertThat(table.get(-1, 1)).isZero();
        assertThatThrownBy(() -> table.set(-1, 0, 1)).hasMessageContaining("row=-1");
        assertThatThrownBy(() -> table.set(1, 2, 1)).isInstanceOf(AssertionError.class);
        assertThatThrownBy(() -> table.getInt(1, -1)).isInstanceOf(AssertionError.class);
    }

    @Test
    void closingFreesThePagesAndRefusesWrites() {
        Table table = createFilledTable(store, 1);
        long previousBytes = NativeHeap.getUsedBytes();

        store.close();

        assertThat(previousBytes - NativeHeap.getUsedBytes()).isGreaterThan(2L * ROW_COUNT * Long.BYTES);
        assertThatThrownBy(() -> table.set(1, 0, 1)).hasMessageContaining("closed=true");
    }

    @Test
    void openSnapshotKeepsDiscardedPagesOfAClosedStoreFromReuse() {
        Table table = createFilledTable(store, 1);
        long expectedHash = store.captureSnapshot().computeHash();
        StateSnapshot snapshot = store.captureSnapshot();

        table.discardPage(0);
        store.close();
        createFilledTable(new StateStore(), 2);

        assertThat(snapshot.computeHash()).isEqualTo(expectedHash);
    }

    @Test
    void unreachableStoreIsFreed() throws InterruptedException {
        long previousBytes = NativeHeap.getUsedBytes();
        createFilledTable(new StateStore(), 1);

        for (int attempt = 0; attempt < 500 && NativeHeap.getUsedBytes() > previousBytes; attempt++) {
            System.gc();
            Thread.sleep(10);
        }

        assertThat(NativeHeap.getUsedBytes()).isLessThanOrEqualTo(previousBytes);
    }

    private static Table createFilledTable(StateStore owner, long value) {
        Table table = owner.createTable("rows", 2);
        for (int row = 0; row < ROW_COUNT; row++) {
            table.set(row, 1, value);
        }
        return table;
    }
}
