package dev.mulberry.node.shipping;

import static dev.mulberry.node.shipping.ThreeSites.A;
import static dev.mulberry.node.shipping.ThreeSites.B;
import static dev.mulberry.node.shipping.ThreeSites.C;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.shipping.SiteLinkStatus.Condition;
import dev.mulberry.node.shipping.SiteLinkStatus.Route;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StreamingTest {
    private static final int BUSY_TICK_MILLIS = 20;

    private final ThreeSites sites = new ThreeSites(1, 16);

    @BeforeEach
    void postOffer() {
        sites.postOffer(A, 900_000);
        sites.waitUntilConverged();
    }

    @Test
    void confirmationTakesOneRoundTripTwoTicksAndThreeCommits() {
        for (int order = 0; order < 20; order++) {
            sites.advanceMillis(order);
            assertThat(sites.measureConfirmation(order % 3)).isBetween(70, 70 + 2 * 4 + 3);
        }
        assertThat(sites.getShard(A).getStatus(B).roundTripNanos()).isEqualTo(TimeUnit.MILLISECONDS.toNanos(70));
    }

    @ParameterizedTest
    @CsvSource({"35, 35", "20, 35", "35, 20"})
    void busySiteConfirmsAfterOneTickAndItsShortestRoundTrip(int delayToBMillis, int delayToCMillis) {
        sites.network.setDelay(A, B, delayToBMillis);
        sites.network.setDelay(A, C, delayToCMillis);
        sites.busyShare = 1;
        sites.runLoad(1000, 1);
        int maxDelayMillis = 2 * Math.min(delayToBMillis, delayToCMillis) + BUSY_TICK_MILLIS + 1;

        List<Long> lastIndexes = new ArrayList<>();
        int importCountBefore = sites.getShard(B).countOwnEvents(EventType.IMPORTED);
        for (int millis = 0; millis < 600; millis++) {
            sites.runLoad(1, 1);
            lastIndexes.add(sites.getEngine(A).getLastIndex(A));
            if (millis >= maxDelayMillis) {
                assertThat(sites.getShard(A).getConfirmedIndex())
                        .isGreaterThanOrEqualTo(lastIndexes.get(millis - maxDelayMillis));
            }
        }

        assertThat(sites.getShard(B).countOwnEvents(EventType.IMPORTED) - importCountBefore)
                .isLessThanOrEqualTo(600 / BUSY_TICK_MILLIS + 1);
    }

    @Test
    void confirmationDoesNotWaitForTheAcknowledgementToBeCommitted() {
        sites.sendBuyOrder(A, 1);
        sites.advanceMillis(1);
        long index = sites.getEngine(A).getLastIndex(A);

        sites.waitUntil(() -> sites.getShard(A).getConfirmedIndex() >= index);

        assertThat(sites.getEngine(B).getLastIndex(A)).isEqualTo(index);
        assertThat(sites.getEngine(A).getConfirmedIndex(A)).isLessThan(index);
    }

    @Test
    void busyShardAcknowledgesBothPeersWithOneEventPerTick() {
        int previousCount = sites.getShard(A).countOwnEvents(EventType.IMPORTED);

        sites.runLoad(1_000, 3);

        assertThat(sites.getShard(A).countOwnEvents(EventType.IMPORTED) - previousCount)
                .isLessThanOrEqualTo(1_000 / 4);
    }

    @Test
    void saturatedLoopKeepsUpWithItsPeers() {
        ThreeSites fullSize = new ThreeSites(1, 1);
        fullSize.postOffer(A, 900_000_000);
        fullSize.waitUntilConverged();
        fullSize.getShard(B).setStepInterval(Duration.ofMillis(50));

        fullSize.runLoad(3_000, 10);

        assertThat(Duration.ofNanos(fullSize.getEngine(A).getLastTimestamp(A)
                        - fullSize.getEngine(B).getLastTimestamp(A)))
                .isLessThan(Duration.ofMillis(250));
    }

    @Test
    void cancelOnAQuietShardDoesNotWaitForATick() {
        for (int phaseMillis = 0; phaseMillis < 4; phaseMillis++) {
            long offerId = sites.postOffer(A, 900);
            sites.waitUntilConverged();
            sites.advanceMillis(phaseMillis);
            sites.cancelOffer(A, offerId);
            assertThat(sites.waitUntil(() -> !sites.isFillable(B, offerId))).isEqualTo(35 + 2);
        }
    }

    @Test
    void healthyLinksCarryEachEventOnceAndAnIdleVenueLogsNothing() {
        sites.runLoad(1_000, 3);
        sites.advanceMillis(20_000);
        FakeShard shard = sites.getShard(A);
        long lastIndex = shard.getEngine().getLastIndex(A);
        sites.advanceMillis(5_000);

        assertThat(shard.getCounter("shipping_sent_events")).isEqualTo(2 * lastIndex);
        assertThat(shard.getCounter("shipping_rejected_imports")).isZero();
        assertThat(shard.statusTable.listProblems()).isEmpty();
    }

    @Test
    void newLeaderConfirmsAfterOneExtraRoundTrip() {
        sites.runLoad(200, 1);
        sites.getShard(A).failOver();
        assertThat(sites.measureConfirmation(A)).isLessThan(2 * 70 + 20);
    }

    @Test
    void leadersThatAllChangeAtOnceFindEachOther() {
        IntStream.range(0, 3).forEach(site -> sites.getShard(site).failOver());
        assertThat(sites.measureConfirmation(A)).isLessThan(2 * 70 + 20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cutLinkIsBypassedThroughTheThirdSiteAndFencesNobody(boolean isCutBothWays) {
        sites.network.cutDirection(A, C);
        if (isCutBothWays) {
            sites.network.cutDirection(C, A);
        }
        sites.runLoad(8_000, 1);
        sites.waitUntilConverged();

        assertThat(List.of(sites.getShard(A).getStatus(C), sites.getShard(C).getStatus(A)))
                .allMatch(status -> status.route() == Route.RELAYED && status.condition() == Condition.HEALTHY);
        assertThat(List.of(A, B, C)).allMatch(site -> sites.getShard(site).countOwnEvents(EventType.FENCE_VOTE) == 0);

        sites.network.healLinks();
        sites.waitUntil(() -> sites.getShard(A).getStatus(C).route() == Route.DIRECT);
    }

    @Test
    void survivorsWithDifferentPrefixesOfALostSitesLogConfirmBeforeItTimesOut() {
        sites.runLoad(1_000, 1);
        sites.network.cutLink(B, C);
        sites.runLoad(10, 1);
        sites.network.isolateSite(C);
        sites.runLoad(50, 1);

        assertThat(sites.measureConfirmation(A)).isLessThan(350);
    }

    @Test
    void scenario20LostSitesTransferReachesTheThirdSiteThroughTheRelay() {
        sites.network.cutLink(A, C);
        sites.sendBuyOrder(B, 800_000);
        sites.waitUntil(() -> sites.getShard(A).countOwnEvents(EventType.TRANSFER) > 0);
        sites.measureConfirmation(A);
        long confirmedIndex = sites.getEngine(A).getConfirmedIndex(A);
        sites.network.isolateSite(A);
        sites.advanceMillis(2_000);

        assertThat(sites.getShard(B).countOwnEvents(EventType.FILL)).isPositive();
        assertThat(sites.getEngine(C).getLastIndex(A)).isGreaterThanOrEqualTo(confirmedIndex);
        sites.waitUntil(
                () -> sites.getEngine(C).getRunningHash(B) == sites.getEngine(B).getRunningHash(B));
    }

    @Test
    void reserveOfASiteThatNeitherOtherSiteHearsIsReclaimedWithinThreeSeconds() {
        sites.waitUntil(() -> sites.getEngine(A).getShipping().getTotalReserve(C) > 0);
        sites.network.isolateSite(C);

        assertThat(sites.waitUntil(() -> sites.getEngine(A).getShipping().getTotalReserve(C) == 0))
                .isLessThan(3_000);
        assertThat(sites.getEngine(A).getShipping().isReachable(C)).isFalse();
        assertThat(sites.getShard(C).countOwnEvents(EventType.FENCE_VOTE)).isZero();
        assertThat(sites.getShard(A).statusTable.listProblems())
                .containsExactly("1 of its shards have no contact with site c.");
    }

    @Test
    void futureTimestampDelaysItsImportAndRaisesAnAlarm() {
        sites.getShard(C).setClockOffset(Duration.ofSeconds(2));
        sites.sendBuyOrder(C, 1);
        sites.advanceMillis(1_000);
        long futureIndex = sites.getEngine(A).getLastIndex(C) + 1;

        assertThat(sites.getShard(A).getStatus(C).condition()).isEqualTo(Condition.FUTURE_TIMESTAMP);
        assertThat(sites.getShard(A).getCounter("shipping_future_timestamps")).isPositive();
        assertThat(sites.measureConfirmation(A)).isLessThan(90);
        assertThat(sites.getEngine(A).getLastTimestamp(A)).isLessThan(sites.getWallNanos());
        sites.waitUntil(() -> sites.getEngine(A).getLastIndex(C) >= futureIndex);
    }
}
