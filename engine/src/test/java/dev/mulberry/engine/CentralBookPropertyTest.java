package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.engine.policy.ForecastFeature;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Compares orders with one central book; see {@link CentralBookRun} and {@link ContendedBookRun}. {@code -DfirstSeed}
 * and {@code -DseedCount} select the seeds.
 */
class CentralBookPropertyTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
    private static final long SEED_COUNT = Long.getLong("seedCount", 200);
    private static final long MIN_COMPARED_ORDERS_PER_SEED = 8;

    @Test
    void uncontendedWaitingOrderGetsTheFillsOfOneCentralBook() {
        assertThat(countComparedOrders(0, /* hasBlockedDealer= */ false))
                .isGreaterThan(MIN_COMPARED_ORDERS_PER_SEED * SEED_COUNT);
    }

    @Test
    void postingsOfABlockingDealerChangeNoFill() {
        assertThat(countComparedOrders(0, /* hasBlockedDealer= */ true))
                .isGreaterThan(MIN_COMPARED_ORDERS_PER_SEED * SEED_COUNT);
    }

    @Test
    void propertyFailsWithoutClaims() {
        assertThatThrownBy(
                        () -> countComparedOrders(ForecastFeature.WHOLE_FILLS.getBit(), /* hasBlockedDealer= */ false))
                .hasMessageContaining("fills of order");
    }

    @Test
    void contendedOrderGetsWhatIsLeftForItAheadOfYoungerOnes() {
        assertThat(countContendedFills(EntryWriter.MAX_RULES_VERSION)).isGreaterThan(SEED_COUNT);
    }

    @Test
    void contendedPropertyFailsUnderRulesVersion6() {
        assertThatThrownBy(() -> countContendedFills(6)).hasMessageContaining(" of seed ");
    }

    private static long countContendedFills(int rulesVersion) {
        return LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                .map(seed -> new ContendedBookRun(seed, rulesVersion).sendRequests())
                .sum();
    }

    private static long countComparedOrders(int disabledFeatures, boolean hasBlockedDealer) {
        return LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                .map(seed -> new CentralBookRun(seed, disabledFeatures, hasBlockedDealer).sendRequests())
                .sum();
    }
}
