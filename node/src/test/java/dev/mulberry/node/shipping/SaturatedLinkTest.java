package dev.mulberry.node.shipping;

import static dev.mulberry.node.shipping.ThreeSites.A;
import static dev.mulberry.node.shipping.ThreeSites.B;
import static dev.mulberry.node.shipping.ThreeSites.C;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.Address;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Site a fills orders faster than a link of 1 Mbit/s can carry their events. No link has been cut. */
class SaturatedLinkTest {
    private static final int LINK_BYTES_PER_SECOND = 125_000;
    private static final int ORDERS_PER_MILLISECOND = 20;

    private final ThreeSites sites = new ThreeSites(1, 1);
    private long offerId;

    @BeforeEach
    void postOffers() {
        sites.postOffer(A, 900_000_000);
        offerId = sites.postOffer(A, 900);
        sites.advanceMillis(500);
    }

    @Test
    void cancelOvertakesABurst() {
        limitLinksToB();
        runLoad(2_000);

        sites.cancelOffer(A, offerId);

        assertThat(sites.waitUntil(() -> !sites.isFillable(B, offerId))).isLessThan(200);
    }

    @Test
    void statusNamesASaturatedLink() {
        limitLinksToB();

        runLoad(6_000);

        assertThat(sites.getShard(A).statusTable.listProblems()).isNotEmpty();
    }

    @Test
    void statusNamesASaturatedLinkUntilItsBacklogEnds() {
        limitLinksToB();
        runLoad(3_000);

        for (int step = 0; step < 100; step++) {
            runLoad(200);
            assertThat(listProblems())
                    .as("step %d", step)
                    .isNotEmpty()
                    .allMatch(problem -> problem.matches(".* site b.* bandwidth."));
        }
        sites.network.removeBandwidthLimit(A, B);
        sites.network.removeBandwidthLimit(C, B);
        sites.waitUntilConverged();
        sites.advanceMillis(3_000);

        assertThat(listProblems()).isEmpty();
    }

    @Test
    void logLeavesASaturatedRelayAfterTheDirectLinkIsRepaired() {
        sites.network.limitBandwidth(A, B, LINK_BYTES_PER_SECOND);
        sites.network.limitBandwidth(C, B, 3 * LINK_BYTES_PER_SECOND);
        runLoad(5_000);

        sites.network.removeBandwidthLimit(A, B);
        runLoad(25_000);

        assertThat(sites.getEngine(A).getLastIndex(A) - sites.getEngine(B).getLastIndex(A))
                .isLessThan(1_000 * ORDERS_PER_MILLISECOND);
    }

    @Test
    void burstDrainsAtTheSpeedOfTheLink() {
        LongAdder burstBytes = new LongAdder();
        sites.network.setObserver(message -> {
            if (Address.getSite(message.source()) == A && Address.getSite(message.destination()) == C) {
                burstBytes.add(message.bytes().length);
            }
        });
        limitLinksToB();
        runLoad(3_000);
        long transmissionMillis = 1_000 * burstBytes.sum() / LINK_BYTES_PER_SECOND;
        long lastIndex = sites.getEngine(A).getLastIndex(A);

        long drainMillis = sites.waitUntil(() -> sites.getEngine(B).getLastIndex(A) >= lastIndex);

        assertThat(drainMillis).isLessThan(transmissionMillis * 5 / 4);
    }

    @Test
    void thirdSiteRelaysWhatOneSaturatedLinkCannotCarry() {
        sites.network.limitBandwidth(A, B, LINK_BYTES_PER_SECOND);

        runLoad(12_000);

        assertThat(sites.getEngine(A).getLastIndex(A) - sites.getEngine(B).getLastIndex(A))
                .isLessThan(4_000 * ORDERS_PER_MILLISECOND);
    }

    @Test
    void steadyLoadOnHealthyLinksStaysOnTheLiveConnection() {
        runLoad(1_000);
        LongAdder bulkMessageCount = new LongAdder();
        sites.network.setObserver(message -> bulkMessageCount.add(Address.isBulk(message.destination()) ? 1 : 0));

        runLoad(1_000);

        assertThat(bulkMessageCount.sum()).isZero();
    }

    private List<String> listProblems() {
        return Stream.of(A, B, C)
                .flatMap(site -> sites.getShard(site).statusTable.listProblems().stream())
                .toList();
    }

    private void limitLinksToB() {
        sites.network.limitBandwidth(A, B, LINK_BYTES_PER_SECOND);
        sites.network.limitBandwidth(C, B, LINK_BYTES_PER_SECOND);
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
