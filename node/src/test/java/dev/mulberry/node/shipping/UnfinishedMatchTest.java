package dev.mulberry.node.shipping;

import static dev.mulberry.node.shipping.ThreeSites.A;
import static dev.mulberry.node.shipping.ThreeSites.B;
import static dev.mulberry.node.shipping.ThreeSites.C;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class UnfinishedMatchTest {
    private static final int POSTING_COUNT = 30_000;

    private final ThreeSites sites = new ThreeSites(1, 1);

    @Test
    void survivorImportsAsMuchOfAnUnfinishedMatchAsTheOtherHasCommitted() {
        for (int count = 0; count < POSTING_COUNT; count++) {
            sites.postOffer(C, 3);
        }
        sites.advanceMillis(3_000);
        long startIndex = sites.getEngine(C).getLastIndex(C);
        sites.getShard(C).setStepInterval(Duration.ofMillis(20));
        sites.network.dropHeartbeats(C, A);
        sites.network.cutDirection(A, C);
        sites.network.cutDirection(B, C);

        sites.sendBuyOrder(C, POSTING_COUNT);
        // ORDER_QUEUED ends the first 256 fills. After that, only a heartbeat shows where an entry ends.
        sites.waitUntil(() -> sites.getEngine(B).getLastIndex(C) > startIndex + 300);
        assertThat(sites.getEngine(B).getLastIndex(C)).isLessThan(startIndex + POSTING_COUNT);
        sites.network.cutLink(B, C);
        sites.advanceMillis(45);
        sites.network.isolateSite(C);
        sites.postOffer(B, 3);
        sites.advanceMillis(3_000);

        assertThat(sites.getEngine(A).getLastIndex(C))
                .isEqualTo(sites.getEngine(B).getLastIndex(C));
        assertThat(sites.measureConfirmation(B)).isLessThan(200);
    }
}
