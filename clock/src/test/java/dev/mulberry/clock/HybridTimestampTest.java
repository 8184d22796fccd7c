package dev.mulberry.clock;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class HybridTimestampTest {
    private static final long WALL_NANOS = HybridTimestamp.getPhysicalNanos(1_800_000_000_000_000_000L);

    @Property(seed = "1")
    void nextTimestampExceedsTheLastAndIsNeverBehindWallTime(
            @ForAll @LongRange(max = Long.MAX_VALUE - 1) long lastTimestamp, @ForAll @LongRange long wallNanos) {
        assertThat(HybridTimestamp.computeNext(lastTimestamp, wallNanos))
                .isGreaterThan(lastTimestamp)
                .isGreaterThanOrEqualTo(HybridTimestamp.getPhysicalNanos(wallNanos));
    }

    @Test
    void counterResetsWhenWallTimeLeads() {
        long timestamp = HybridTimestamp.computeNext(WALL_NANOS + 9, WALL_NANOS + 1_000_003);
        assertThat(HybridTimestamp.getLogicalCounter(timestamp)).isZero();
    }

    @Test
    void scenario31CounterCarriesAfterFailoverToASlowerClock() {
        long timestamp = WALL_NANOS;
        for (int eventCount = 0; eventCount < 65_537; eventCount++) {
            timestamp = HybridTimestamp.computeNext(timestamp, WALL_NANOS - 600_000_000);
        }
        assertThat(HybridTimestamp.getPhysicalNanos(timestamp)).isEqualTo(WALL_NANOS + 65_536);
        assertThat(HybridTimestamp.getLogicalCounter(timestamp)).isEqualTo(1);
    }

    @Test
    void scenario31EventSortsAfterItsImportedCauseWithFrozenClocks() {
        long transferTimestamp = HybridTimestamp.computeNext(WALL_NANOS + 41, WALL_NANOS);
        long receiverState = HybridTimestamp.mergeRemote(WALL_NANOS, transferTimestamp);

        assertThat(HybridTimestamp.computeNext(receiverState, WALL_NANOS)).isGreaterThan(transferTimestamp);
    }
}
