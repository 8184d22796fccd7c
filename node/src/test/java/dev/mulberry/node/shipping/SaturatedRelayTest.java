package dev.mulberry.node.shipping;

import static dev.mulberry.node.shipping.ThreeSites.A;
import static dev.mulberry.node.shipping.ThreeSites.C;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The link between a and c has a long delay. The route through b has a short round trip, but too little bandwidth for
 * a's log.
 */
class SaturatedRelayTest {
    private static final int ORDERS_PER_MILLISECOND = 20;

    private final ThreeSites sites = new ThreeSites(1, 1);

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 2"})
    void logLeavesASaturatedRelay(int fromSite, int toSite) {
        sites.network.setDelay(A, C, 400);
        sites.advanceMillis(3_000);
        sites.postOffer(A, 900_000_000);
        sites.network.limitBandwidth(fromSite, toSite, 250_000);

        for (int step = 0; step < 15_000; step++) {
            for (int count = 0; count < ORDERS_PER_MILLISECOND; count++) {
                sites.sendBuyOrder(A, 1);
            }
            sites.advanceMillis(1);
        }

        assertThat(sites.getEngine(A).getLastIndex(A) - sites.getEngine(C).getLastIndex(A))
                .isLessThan(1_000 * ORDERS_PER_MILLISECOND);
    }
}
