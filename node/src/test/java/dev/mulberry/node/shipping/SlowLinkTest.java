package dev.mulberry.node.shipping;

import static dev.mulberry.node.shipping.ThreeSites.A;
import static dev.mulberry.node.shipping.ThreeSites.B;
import static dev.mulberry.node.shipping.ThreeSites.C;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Site a returns from a partition in which it filled one order per millisecond, over links of limited bandwidth. */
class SlowLinkTest {
    private static final int PARTITION_MILLIS = 30_000;

    private final ThreeSites sites = new ThreeSites(1, 1);
    private long loadBytesPerSecond;

    @BeforeEach
    void buildBacklog() {
        sites.postOffer(A, 900_000_000);
        runLoad(1_000);
        long sentBytes = sites.getShard(A).getCounter("shipping_sent_bytes");
        runLoad(1_000);
        loadBytesPerSecond = (sites.getShard(A).getCounter("shipping_sent_bytes") - sentBytes) / 2;
        sites.network.isolateSite(A);
        runLoad(PARTITION_MILLIS);
        sites.network.healLinks();
    }

    @Test
    void backlogDrainsUnderLoadWithTwiceTheBandwidthThatTheLoadNeeds() {
        sites.network.limitBandwidth(A, B, 2 * loadBytesPerSecond);
        sites.network.limitBandwidth(A, C, 2 * loadBytesPerSecond);

        runLoad(PARTITION_MILLIS * 3 / 2);

        assertThat(getLagEvents(B)).isLessThan(1_000);
        assertThat(getLagEvents(C)).isLessThan(1_000);
    }

    @Test
    void oneSlowLinkDoesNotDelayTheBacklogAtEitherSite() {
        sites.network.limitBandwidth(A, C, 15_000);

        sites.advanceMillis(PARTITION_MILLIS / 2);

        assertThat(getLagEvents(B)).isLessThan(10);
        assertThat(getLagEvents(C)).isLessThan(10);
    }

    private long getLagEvents(int site) {
        return sites.getEngine(A).getLastIndex(A) - sites.getEngine(site).getLastIndex(A);
    }

    private void runLoad(int durationMillis) {
        for (int step = 0; step < durationMillis; step++) {
            sites.sendBuyOrder(A, 1);
            sites.advanceMillis(1);
        }
    }
}
