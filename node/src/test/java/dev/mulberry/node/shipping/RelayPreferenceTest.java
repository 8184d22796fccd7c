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
    void logReturnsWithinOneSecondOfTheRepair() {
        sites.network.setDelay(A, C, FakeNetwork.DEFAULT_DELAY_MILLIS);
        sites.advanceMillis(1_000);

        assertThat(measureImportMillis(C)).isLessThan(50);
    }

    @Test
    void logStaysOffALinkThatIsSlowWheneverItReturns() {
        int holdMillis = 0;
        for (int returnCount = 0; returnCount < 7; returnCount++) {
            holdMillis = measureReturnMillis();
            delayLink();
        }
        assertThat(holdMillis).isBetween(5_000, 6_000);

        measureReturnMillis();
        sites.advanceMillis(6_000);
        delayLink();
        assertThat(measureReturnMillis()).isLessThan(1_000);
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

    /** Repairs the link, and returns the time until c uses it. */
    private int measureReturnMillis() {
        sites.network.setDelay(A, C, FakeNetwork.DEFAULT_DELAY_MILLIS);
        int elapsedMillis = 0;
        int importMillis = measureImportMillis(C);
        while (importMillis >= 50 && elapsedMillis < 10_000) {
            elapsedMillis += importMillis + 1;
            importMillis = measureImportMillis(C);
        }
        return elapsedMillis;
    }

    private int measureImportMillis(int site) {
        sites.postOffer(A, 900);
        sites.advanceMillis(1);
        long index = sites.getEngine(A).getLastIndex(A);
        return sites.waitUntil(() -> sites.getEngine(site).getLastIndex(A) >= index);
    }
}
