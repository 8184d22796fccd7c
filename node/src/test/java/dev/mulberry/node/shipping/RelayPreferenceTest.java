package dev.mulberry.node.shipping;

import static dev.mulberry.node.shipping.ThreeSites.A;
import static dev.mulberry.node.shipping.ThreeSites.B;
import static dev.mulberry.node.shipping.ThreeSites.C;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The link between a and c has a long delay, so c fetches a's log through b. */
class RelayPreferenceTest {
    private static final int SLOW_DELAY_MILLIS = 400;

    private final ThreeSites sites = new ThreeSites(1, 1);

    @BeforeEach
    void delayLink() {
        sites.network.setDelay(A, C, SLOW_DELAY_MILLIS);
        sites.advanceMillis(3_000);
    }

    @Test
    void logStaysOnTheFasterRouteAndReturnsAfterTheRepair() {
        long restartCount = sites.getShard(C).getCounter("shipping_stream_restarts");
        sites.advanceMillis(20_000);
        assertThat(measureImportMillis(C)).isLessThan(100);
        assertThat(sites.getShard(C).getCounter("shipping_stream_restarts")).isEqualTo(restartCount);

        sites.network.setDelay(A, C, FakeNetwork.DEFAULT_DELAY_MILLIS);
        sites.advanceMillis(7_000);

        assertThat(measureImportMillis(C)).isLessThan(50);
    }

    @Test
    void routesFollowTheDelayToTheOtherLink() {
        sites.network.setDelay(A, B, 2 * SLOW_DELAY_MILLIS);
        sites.network.setDelay(A, C, FakeNetwork.DEFAULT_DELAY_MILLIS);
        sites.advanceMillis(3_000);

        assertThat(measureImportMillis(B)).isLessThan(100);
        assertThat(measureImportMillis(C)).isLessThan(50);
    }

    @Test
    void slowLinkIsUsedWhenTheRelayLosesTheOrigin() {
        sites.network.cutLink(A, B);
        sites.advanceMillis(2_000);

        assertThat(measureImportMillis(C)).isLessThan(SLOW_DELAY_MILLIS + 20);
    }

    private int measureImportMillis(int site) {
        sites.postOffer(A, 900);
        sites.advanceMillis(1);
        long index = sites.getEngine(A).getLastIndex(A);
        return sites.waitUntil(() -> sites.getEngine(site).getLastIndex(A) >= index);
    }
}
