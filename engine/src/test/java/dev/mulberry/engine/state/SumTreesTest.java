package dev.mulberry.engine.state;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SumTreesTest {
    private static final int TREE = 9;

    private record Item(int row, long majorKey, long minorKey, long weight, long threshold) {}

    private final StateStore store = new StateStore();
    private final SumTrees trees = new SumTrees(store, "trees", store.createTable("rows", 1), 0);
    private final SumTreeWriter writer = new SumTreeWriter(trees);
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Item> items = new ArrayList<>();
    private int lastRow;

    @ParameterizedTest
    @CsvSource({"20, 3, 0, 100", "20, 3, 50, 100", "400, 5, 0, 4", "400, 1000, 50, 4", "3000, 40, 50, 1"})
    void treeAgreesWithASortedListWhileItGrowsAndShrinks(
            int maxRowCount, int keyCount, int maxThreshold, int cycleCount) {
        for (int cycle = 0; cycle < cycleCount; cycle++) {
            while (items.size() < maxRowCount) {
                insertRow(keyCount, maxThreshold);
                moveRow(keyCount);
                checkSearches(maxThreshold);
            }
            List<Integer> rows = Stream.iterate(trees.findFirst(TREE), row -> row != NO_ROW, trees::findNext)
                    .toList();
            assertThat(rows).isEqualTo(items.stream().map(Item::row).toList());
            while (!items.isEmpty()) {
                moveRow(keyCount);
                checkSearches(maxThreshold);
                writer.remove(items.remove(random.nextBoolean() ? 0 : random.nextInt(items.size())).row);
            }
            assertThat(trees.findFirst(TREE)).isEqualTo(NO_ROW);
        }
    }

    private void insertRow(int keyCount, int maxThreshold) {
        Item item = new Item(
                ++lastRow,
                random.nextInt(keyCount),
                random.nextInt(keyCount),
                Math.max(0, random.nextInt(-5, 10)),
                random.nextInt(maxThreshold + 1));
        writer.insert(TREE, item.row, item.majorKey, item.minorKey);
        writer.setWeights(item.row, new long[] {item.weight, 0, 0, 0, 1});
        writer.setThreshold(item.row, item.threshold);
        addItem(item);
    }

    private void moveRow(int keyCount) {
        Item old = items.remove(random.nextInt(items.size()));
        Item item = new Item(old.row, random.nextInt(keyCount), random.nextInt(keyCount), old.weight, old.threshold);
        writer.move(TREE, item.row, item.majorKey, item.minorKey);
        addItem(item);
    }

    private void addItem(Item item) {
        items.add(item);
        items.sort(Comparator.comparingLong(Item::majorKey).thenComparingLong(Item::minorKey));
    }

    private void checkSearches(int maxThreshold) {
        int index = random.nextInt(items.size());
        Item item = items.get(index);
        long sumBefore = items.stream().limit(index).mapToLong(Item::weight).sum();
        long threshold = random.nextInt(maxThreshold / 10 + 1);

        assertThat(trees.getTotal(TREE, SumTrees.WEIGHT_COUNT - 1)).isEqualTo(items.size());
        assertThat(trees.sumBefore(item.row, 0)).isEqualTo(sumBefore);
        assertThat(trees.sumThrough(TREE, 0, item.majorKey))
                .isEqualTo(items.stream()
                        .filter(other -> other.majorKey <= item.majorKey)
                        .mapToLong(Item::weight)
                        .sum());
        assertThat(trees.findByPrefixSum(TREE, 0, sumBefore)).isEqualTo(findEligibleRow(index, maxThreshold));
        assertThat(trees.findNextEligible(item.row, 0, threshold)).isEqualTo(findEligibleRow(index + 1, threshold));
    }

    private int findEligibleRow(int firstIndex, long maxThreshold) {
        return items.stream()
                .skip(firstIndex)
                .filter(item -> item.weight > 0 && item.threshold <= maxThreshold)
                .map(Item::row)
                .findFirst()
                .orElse(NO_ROW);
    }
}
