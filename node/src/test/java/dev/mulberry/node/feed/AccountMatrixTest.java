package dev.mulberry.node.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AccountMatrixTest {
    private static final int ROW_COUNT = 70;

    @Test
    void matchesOneBitSetPerAccountThroughEveryWidth() {
        SplittableRandom random = new SplittableRandom(1);
        BitSet[] expectedRows = Stream.generate(BitSet::new).limit(ROW_COUNT).toArray(BitSet[]::new);
        for (AccountMatrix matrix = new AccountMatrix(1);
                matrix.getSlotCount() <= 256;
                matrix = matrix.copyWithDoubledSlots()) {
            assertRows(matrix, expectedRows);
            for (int step = 0; step < 500; step++) {
                int row = random.nextInt(ROW_COUNT);
                int slot = random.nextInt(matrix.getSlotCount());
                if (step % 50 == 25) {
                    matrix.clearSlot(slot);
                    Stream.of(expectedRows).forEach(slots -> slots.clear(slot));
                } else {
                    boolean value = random.nextInt(3) > 0;
                    matrix.setBit(row + ReportWriter.ALL_ACCOUNTS, slot, value);
                    expectedRows[row].set(slot, value);
                }
            }
            assertRows(matrix, expectedRows);
            assertThat(matrix.getSlotMask(Integer.MAX_VALUE, 0)).isZero();
        }
    }

    private static void assertRows(AccountMatrix matrix, BitSet[] expectedRows) {
        for (int row = 0; row < ROW_COUNT; row++) {
            long[] words = new long[Math.ceilDiv(matrix.getSlotCount(), Long.SIZE)];
            for (int word = 0; word < words.length; word++) {
                words[word] = matrix.getSlotMask(row + ReportWriter.ALL_ACCOUNTS, word * Long.SIZE);
            }
            assertThat(BitSet.valueOf(words)).isEqualTo(expectedRows[row]);
        }
    }
}
