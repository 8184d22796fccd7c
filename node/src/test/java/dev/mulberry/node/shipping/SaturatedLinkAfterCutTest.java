package dev.mulberry.node.shipping;

import static dev.mulberry.node.shipping.ThreeSites.A;
import static dev.mulberry.node.shipping.ThreeSites.B;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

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

    @Test
    @ExpectedToFail(
            value = "a site that counts as unreachable does not take its direct link for saturated",
            withExceptions = MultipleFailuresError.class)
    void backlogMovesToTheRelayAfterACut() {
        sites.network.isolateSite(B);
        runLoad(1_500);
        sites.network.healLinks();
        runLoad(15_000);

        assertAll(() -> assertLagIsBounded());
    }

    private void assertLagIsBounded() {
        assertThat(sites.getEngine(A).getLastIndex(A) - sites.getEngine(B).getLastIndex(A))
                .isLessThan(5_000 * ORDERS_PER_MILLISECOND);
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
