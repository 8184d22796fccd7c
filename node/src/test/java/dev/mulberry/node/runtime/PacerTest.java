package dev.mulberry.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class PacerTest {
    private int nodeCount = 3;
    private final Pacer pacer = new Pacer(4, () -> nodeCount);

    @Test
    void delaysOnlyABatchThatFollowsAnother() {
        assertThat(pacer.getNextBatchNanos()).isZero();
        pacer.recordBatch(7_000_000);
        assertThat(pacer.getNextBatchNanos()).isEqualTo(7_050_000);
    }

    @Test
    void onAFastNetworkSixteenNodesHaveTheIntervalOfThree() {
        assertThat(measureInterval(1_000_000)).isBetween(249_000L, 250_000L);

        nodeCount = 16;
        assertThat(measureInterval(1_000_000)).isBetween(249_000L, 250_000L);
        assertThat(pacer.getCongestionIntervalNanos()).isZero();
    }

    @Test
    void onACongestedNetworkTheIntervalIsProportionalToThePeerCountUpToItsLimit() {
        nodeCount = 9;
        assertThat(measureInterval(10_000_000)).isBetween(9_990_000L, 10_000_000L);
        assertThat(pacer.getCongestionIntervalNanos()).isEqualTo(pacer.getNextBatchNanos());

        nodeCount = 255;
        assertThat(measureInterval(10_000_000)).isEqualTo(30_000_000);
    }

    @Test
    void onlyASlowRoundTripCausesNetworkPressure() {
        measureInterval(4_000_000);
        assertThat(pacer.getNetworkPressure()).isZero();

        measureInterval(6_000_000);
        assertThat(pacer.getNetworkPressure()).isBetween(0.49, 0.5);
        measureInterval(900_000_000);
        assertThat(pacer.getNetworkPressure()).isOne();
    }

    @Test
    void intervalFollowsTheLeastRoundTripWithinItsBounds() {
        assertThat(measureInterval(8_000_000, 900_000_000)).isBetween(1_990_000L, 2_000_000L);
        assertThat(measureInterval(900_000_000)).isBetween(3_990_000L, 4_000_000L);
        assertThat(measureInterval(100_000)).isEqualTo(50_000);
    }

    private long measureInterval(long... roundTripsNanos) {
        for (int batch = 0; batch < 500; batch++) {
            Arrays.stream(roundTripsNanos).forEach(pacer::recordRoundTrip);
            pacer.recordBatch(0);
        }
        return pacer.getNextBatchNanos();
    }
}
