package dev.mulberry.node.shipping;

import static dev.mulberry.node.shipping.ThreeSites.A;
import static dev.mulberry.node.shipping.ThreeSites.B;
import static dev.mulberry.node.shipping.ThreeSites.C;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.Address;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site c returns from a 20 s partition under load, with a backlog of some forty windows in each direction. */
class CatchUpTest {
    private static final int PARTITION_MILLIS = 20_000;
    private static final int ORDERS_PER_MILLISECOND = 2;

    private final ThreeSites sites = new ThreeSites(1, 16);
    private long offerId;

    @BeforeEach
    void buildBacklog() {
        sites.postOffer(A, 900_000_000);
        offerId = sites.postOffer(A, 900);
        sites.runLoad(500, ORDERS_PER_MILLISECOND);
        sites.network.isolateSite(C);
        sites.runLoad(PARTITION_MILLIS, ORDERS_PER_MILLISECOND);
    }

    @Test
    void scenario21BacklogsThatDependOnEachOtherDrainAtABoundedPace() {
        sites.network.healLinks();
        int drainMillis = 0;
        while (!sites.getEngine(C).getShipping().isReachable(A) && drainMillis < PARTITION_MILLIS) {
            sites.runLoad(1, ORDERS_PER_MILLISECOND);
            drainMillis++;
        }

        assertThat(drainMillis).isBetween(PARTITION_MILLIS / 10, PARTITION_MILLIS / 5);
        assertThat(sites.getShard(C).getCounter("shipping_rejected_imports")).isZero();
        assertThat(sites.getShard(A).getCounter("shipping_history_reads")).isPositive();
        sites.waitUntilConverged();
    }

    @Test
    void senderStopsAtTheWindowAndUsesTheBulkConnection() {
        LongAdder bulkBytes = new LongAdder();
        sites.network.setObserver(
                message -> bulkBytes.add(Address.isBulk(message.destination()) ? message.bytes().length : 0));
        sites.network.healLinks();
        sites.waitUntil(() -> bulkBytes.sum() > 0);
        sites.network.cutDirection(C, A);
        sites.network.cutDirection(C, B);
        long sentCount = sites.getShard(A).getCounter("shipping_sent_events");
        sites.advanceMillis(5_000);

        assertThat(sites.getShard(A).getCounter("shipping_sent_events") - sentCount)
                .isLessThan(3 * 1_024);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1_500, PARTITION_MILLIS})
    void connectedSitesKeepConfirmingWhileTheyImportTheBacklog(int secondLinkDelayMillis) {
        sites.network.healLinks();
        sites.network.cutLink(B, C);
        for (int elapsedMillis = 0; elapsedMillis < 5_000; elapsedMillis += 100) {
            if (elapsedMillis == secondLinkDelayMillis) {
                sites.network.healLinks();
            }
            long indexAtA = sites.getEngine(A).getLastIndex(A);
            long indexAtB = sites.getEngine(B).getLastIndex(B);
            sites.runLoad(100, ORDERS_PER_MILLISECOND);

            assertThat(sites.getEngine(A).getConfirmedIndex(A))
                    .as("a after %d ms", elapsedMillis)
                    .isGreaterThanOrEqualTo(indexAtA);
            assertThat(sites.getEngine(B).getConfirmedIndex(B))
                    .as("b after %d ms", elapsedMillis)
                    .isGreaterThanOrEqualTo(indexAtB);
        }
        assertThat(sites.getEngine(B).getShipping().isReachable(C)).isTrue();
    }

    @Test
    void cancelFromThePartitionOvertakesTheBacklog() {
        sites.cancelOffer(A, offerId);
        sites.advanceMillis(1);
        sites.network.healLinks();

        assertThat(sites.waitUntil(() -> !sites.isFillable(C, offerId))).isLessThan(200);
        sites.waitUntil(() -> sites.getEngine(A).getQueries().getPendingRequestCount() == 0);
    }

    @Test
    void cancelDuringCatchUpOvertakesTheBacklog() {
        sites.network.healLinks();
        sites.advanceMillis(500);
        sites.cancelOffer(B, offerId);

        assertThat(sites.waitUntil(() -> !sites.isFillable(C, offerId))).isLessThan(40);
    }

    @Test
    void siteDoesNotImportTheBacklogFarAheadOfTheSiteThatConfirmsItsFills() {
        sites.network.cutBulkConnectionTo(B);
        sites.network.healLinks();
        sites.advanceMillis(4_000);

        assertThat(Duration.ofNanos(sites.getEngine(A).getLastTimestamp(C)
                        - sites.getEngine(B).getLastTimestamp(C)))
                .isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void siteThatFellBehindClosesTheGapSoThatConfirmationsAreNotDelayed() {
        sites.network.cutBulkConnectionTo(B);
        sites.network.healLinks();
        sites.runLoad(500, ORDERS_PER_MILLISECOND);
        sites.network.restoreBulkConnections();
        sites.runLoad(2_000, ORDERS_PER_MILLISECOND);

        assertThat(sites.measureConfirmation(A)).isLessThan(90);
        assertThat(sites.getEngine(A).getShipping().isReachable(C)).isFalse();
    }

    @Test
    void siteBehindARelayIsNotReachableUntilItsBacklogHasDrained() {
        sites.network.healLinks();
        sites.network.cutLink(B, C);
        sites.runLoad(1_000, ORDERS_PER_MILLISECOND);

        assertThat(sites.getEngine(B).getShipping().isReachable(C)).isFalse();
    }
}
