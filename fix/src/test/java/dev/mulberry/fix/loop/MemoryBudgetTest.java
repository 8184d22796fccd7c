package dev.mulberry.fix.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private final MemoryBudget budget = new MemoryBudget(128 << 10);
    private final List<String> evictions = new ArrayList<>();
    private final MemoryBudget.Share large = budget.openShare(bytes -> evictions.add("large " + bytes));
    private final MemoryBudget.Share small = budget.openShare(bytes -> evictions.add("small " + bytes));

    @Test
    void evictsTheLargestConnectionWhicheverExceedsTheGatewaysLimit() {
        large.chargeBytes(130_000);
        small.chargeBytes(2_000);
        large.chargeBytes(130_000);
        small.chargeBytes(120_000);

        assertThat(evictions).containsExactly("large 130000");
    }

    @Test
    void aLateReleaseOfAClosedShareFreesNothingTwice() {
        large.chargeBytes(100_000);
        large.close();
        large.releaseBytes(100_000);

        small.chargeBytes(140_000);

        assertThat(evictions).containsExactly("small 140000");
    }

    @Test
    void admitsOnlyAsManyConnectionsAsItCanGuaranteeRoomFor() {
        assertThat(budget.canAdmitConnection()).isFalse();

        small.close();

        assertThat(budget.canAdmitConnection()).isTrue();
    }
}
