package dev.mulberry.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TreapsTest {
    private static final int TREE = 1;
    private static final int KEY_COUNT = 20;

    @Test
    void weightSumsAgreeWithAMapWhileRowsAreInsertedChangedAndRemoved() {
        StateStore store = new StateStore();
        Treaps trees = new Treaps(store.createTable("roots", 1), 0, store.createTable("rows", Treaps.COLUMN_COUNT), 0);
        Map<Integer, Long> weightsByRow = new HashMap<>();
        SplittableRandom random = new SplittableRandom(1);

        for (int step = 0; step < 20_000; step++) {
            int row = random.nextInt(1, 200);
            if (weightsByRow.putIfAbsent(row, 0L) == null) {
                trees.insert(TREE, row, random.nextInt(KEY_COUNT), step);
            } else if (random.nextInt(3) == 0) {
                trees.setWeight(row, 0);
                trees.remove(TREE, row);
                weightsByRow.remove(row);
            } else {
                long weight = random.nextInt(1000);
                trees.setWeight(row, weight);
                weightsByRow.put(row, weight);
            }

            long maxMajorKey = random.nextInt(-1, KEY_COUNT);
            assertThat(trees.sumWeights(TREE, maxMajorKey))
                    .isEqualTo(weightsByRow.entrySet().stream()
                            .filter(entry -> trees.getMajorKey(entry.getKey()) <= maxMajorKey)
                            .mapToLong(Map.Entry::getValue)
                            .sum());
        }
    }
}
