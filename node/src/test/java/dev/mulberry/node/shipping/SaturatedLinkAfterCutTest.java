package dev.mulberry.node.shipping;

import static dev.mulberry.node.shipping.ThreeSites.A;
import static dev.mulberry.node.shipping.ThreeSites.B;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The link from a to b has too little bandwidth for a's log. The route through c is unlimited. */
class SaturatedLinkAfterCutTest {
    private static final int ORDERS_PER_MILLISECOND = 5;

    private final ThreeSites sites = new ThreeSites(1, 1);

    @BeforeEach
    void saturateDirectLink() {
        sites.postOffer(A, 900_000_000);
        sites.waitUntilConverged();
        sites.network.limitBandwidth(A, B, 40_000);
        runLoad(5_000);
    }

    @Test
    void backlogMovesToTheRelayWithoutACut() {
        runLoad(15_000);

        assertLagIsBounded();
    }

    @ParameterizedTest
    @ValueSource(ints = {1_500, 6_000})
    void backlogMovesToTheRelayAfterACut(int cutMillis) {
        sites.network.isolateSite(B);
        runLoad(cutMillis);
        sites.network.healLinks();
        runLoad(15_000);

        assertLagIsBounded();
    }

    @Test
    void backlogThatShrinksAfterACutStaysOnTheDirectLink() {
        sites.network.isolateSite(B);
        runLoad(6_000);
        sites.network.healLinks();
        sites.network.limitBandwidth(A, B, 80_000);
        runLoad(500);
        long relayedCount = sites.getShard(B).getCounter("shipping_relayed_batches");
        long lagEvents = countLagEvents();

        sites.advanceMillis(3_000);

        assertThat(countLagEvents()).isPositive().isLessThan(lagEvents);
        assertThat(sites.getShard(B).getCounter("shipping_relayed_batches")).isEqualTo(relayedCount);
    }

    private long countLagEvents() {
        return sites.getEngine(A).getLastIndex(A) - sites.getEngine(B).getLastIndex(A);
    }

    private void assertLagIsBounded() {
        assertThat(countLagEvents()).isLessThan(5_000 * ORDERS_PER_MILLISECOND);
    }

    private void runLoad(int durationMillis) {
        for (int step = 0; step < durationMillis; step++) {
            for (int count = 0; count < ORDERS_PER_MILLISECOND; count++) {
                sites.sendBuyOrder(A, 1);
            }
            sites.advanceMillis(1);
        }
    }
}
