package dev.mulberry.node.gateway;

import static dev.mulberry.protocol.ReportType.CANCELLED;
import static dev.mulberry.protocol.ReportType.CANCEL_PENDING;
import static dev.mulberry.protocol.ReportType.EXPIRED;
import static dev.mulberry.protocol.ReportType.FILL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.mulberry.node.gateway.FakeClient.Report;
import dev.mulberry.node.runtime.NodeHealth;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.protocol.HeartbeatEncoder;
import dev.mulberry.protocol.Reason;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class AdmissionTest extends VenueFixture {
    @Test
    void keepsTheShardBusyAndAcceptsCancelsAtThreeTimesItsCapacity() {
        venue.shipping = false;
        leader.maxCommandsPerStep = 2;
        for (int requestId = 1; requestId <= 12_000; requestId++) {
            trader.buy(requestId, 0, 1);
            venue.runMillis(requestId % 6 == 0 ? 1 : 0);
        }
        assertThat(trader.reports).hasSizeGreaterThan(3950);
        trader.cancel(20_000, 0, 19_999);
        venue.runMillis(200);
        assertThat(trader.getReportTypes()).endsWith(CANCEL_PENDING);
        assertThat(trader.reasons).containsOnly(Reason.OVERLOADED).hasSize(12_001 - trader.reports.size());
    }

    /** A node with one CPU serves each of its 64 shards at about this rate. */
    @Test
    @ExpectedToFail(
            value = "a shard always queues 256 requests, however slow it is",
            withExceptions = MultipleFailuresError.class)
    void answersACancelWithinASecondAtTwiceTheCapacityOfASlowShard() {
        FakeVenue fullSizeVenue = new FakeVenue(1, NodeSettings.DEFAULT_HEAP_BYTES, /* bufferScale= */ 1);
        fullSizeVenue.shipping = false;
        FakeClient buyer = fullSizeVenue.connect("a2", "trader-1");
        for (int millis = 1; millis <= 6000; millis++) {
            fullSizeVenue.getLeader(FakeVenue.SITE_A, 0).maxCommandsPerStep = millis % 6 == 0 ? 1 : 0;
            if (millis == 5000) {
                buyer.cancel(millis, 0, millis - 1);
            } else if (millis % 3 == 0) {
                buyer.buy(millis, 0, 1);
            }
            fullSizeVenue.runMillis(1);
        }

        assertThat(buyer.reasons).containsOnly(Reason.OVERLOADED);
        assertAll(() -> assertThat(buyer.getReportTypes()).contains(CANCEL_PENDING));
    }

    @Test
    void acceptsAPostWhileOrdersAreRefused() {
        FakeClient neighbour = venue.connect("a2", "dealer-2");
        leader.committing = false;
        buyUnits(trader, 1, 1000);

        neighbour.post(1, 0, 100);
        leader.committing = true;
        venue.runMillis(50);

        assertThat(trader.reasons).contains(Reason.OVERLOADED);
        assertThat(neighbour.reasons).isEmpty();
        assertThat(neighbour.reports).hasSize(1);
    }

    @Test
    void refusesOnlyTheOrdersOfASessionWhoseSocketStaysBacklogged() {
        FakeClient neighbour = venue.connect("a2", "trader-2");
        trader.unreadInput = true;
        buyUnits(trader, 1, 1);
        venue.runMillis(30);

        buyUnits(trader, 2, 1);
        buyUnits(neighbour, 1, 1);
        trader.cancel(4, 0, 3);
        trader.unreadInput = false;
        buyUnits(trader, 5, 1);

        assertThat(trader.reasons).containsExactly(Reason.OVERLOADED);
        assertThat(trader.reports).extracting(FakeClient.Report::requestId).containsOnly(1L, 4L, 5L);
        assertThat(neighbour.reports).hasSize(1);
    }

    @Test
    void fillsAgainIfRefusalsDoNotEmptyTheSocket() {
        trader.unreadInput = true;
        buyUnits(trader, 1, 1);
        venue.runMillis(1000);

        buyUnits(trader, 2, 1);

        assertThat(trader.reasons).isEmpty();
        assertThat(trader.reports).hasSize(2);
    }

    @Test
    void goesOnRefusingMostRequestsWhileTheSocketStaysBacklogged() {
        dealer.unreadInput = true;
        dealer.post(2, 0, 100);
        venue.runMillis(1100);

        LongStream.range(3, 3 + 160).forEach(requestId -> dealer.post(requestId, 0, 100));
        venue.runMillis(50);

        assertThat(dealer.reasons).containsOnly(Reason.OVERLOADED).hasSize(150);
    }

    @Test
    void nodeIsOverloadedWhileAnswersTakeOverASecondButNotAfterAStall() {
        NodeHealth health = venue.getNode(NodeId.parseName("a2")).getHealth();
        leader.committing = false;
        buyUnits(trader, 1, 20);
        venue.runMillis(1500);
        leader.committing = true;
        buyUnits(trader, 21, 20);
        assertThat(health.isOverloaded(venue.getMonotonicNanos())).isFalse();

        venue.shipping = false;
        leader.maxCommandsPerStep = 1;
        IntStream.rangeClosed(3, 100)
                .mapToObj(number -> venue.connect("a2", "trader-" + number))
                .toList()
                .forEach(client -> sendCancels(client, 15));
        venue.runMillis(1600);
        assertThat(health.isOverloaded(venue.getMonotonicNanos())).isTrue();

        venue.runMillis(2700);
        assertThat(health.isOverloaded(venue.getMonotonicNanos())).isFalse();
    }

    @Test
    void backlogOfOneAccountDoesNotMakeTheNodeOverloaded() {
        venue.shipping = false;
        leader.maxCommandsPerStep = 1;
        sendCancels(trader, 2000);

        venue.runMillis(1800);

        assertThat(venue.getNode(NodeId.parseName("a2")).getHealth().isOverloaded(venue.getMonotonicNanos()))
                .isFalse();
    }

    @Test
    void backlogsOfTenAccountsDoNotMakeTheNodeOverloaded() {
        venue.shipping = false;
        leader.maxCommandsPerStep = 4;
        IntStream.rangeClosed(3, 12)
                .mapToObj(number -> venue.connect("a2", "trader-" + number))
                .forEach(client -> sendCancels(client, 1000));

        venue.runMillis(1800);

        assertThat(venue.getNode(NodeId.parseName("a2")).getHealth().isOverloaded(venue.getMonotonicNanos()))
                .isFalse();
    }

    @Test
    void idleTimeAfterWaitingInputDoesNotCountAsABacklog() {
        dealer.sendTogether(() -> LongStream.range(0, 1000)
                .forEach(sequence ->
                        dealer.sendMessage(new HeartbeatEncoder(), heartbeat -> heartbeat.sequence(sequence))));
        venue.runMillis(500);

        dealer.unreadInput = true;
        dealer.post(2, 0, 100);
        venue.runMillis(10);

        assertThat(dealer.reasons).isEmpty();
    }

    @Test
    void refusesOrdersUntilAReplayThatCannotKeepUpHasFinished() {
        buyUnits(venue.connect("a3", "trader-2"), 1, 1);
        trader.disconnect();
        buyUnits(venue.connect("a3", "trader-1"), 1, 500);
        leader.backgroundDelayMillis = 100;
        FakeClient resumed = reconnect(trader, "a2", "trader-1");
        for (int requestId = 501; requestId <= 6000; requestId++) {
            resumed.buy(requestId, 0, 1);
            venue.runMillis(1);
        }
        resumed.cancel(7000, 0, 6999);
        venue.runMillis(5);
        assertThat(resumed.getReportTypes().getLast()).isEqualTo(CANCEL_PENDING);
        assertThat(resumed.reasons).containsOnly(Reason.OVERLOADED).hasSize(6001 - resumed.reports.size());
    }

    @ParameterizedTest
    @ValueSource(ints = {55, 70})
    void refusesNothingOnASlowNetwork(int deliveryIntervalMillis) {
        venue.deliveryIntervalMillis = deliveryIntervalMillis;
        for (int requestId = 1; requestId <= 1000; requestId++) {
            trader.buy(requestId, 0, 1);
            venue.runMillis(4);
        }
        venue.runMillis(500);

        assertThat(trader.reasons).isEmpty();
        assertThat(trader.reports).hasSize(1000);
    }

    @Test
    void refusesNothingWhileANewLeaderIsBrieflySlow() {
        venue.shipping = false;
        for (int millis = 1; millis <= 2000; millis++) {
            leader.committing = millis > 150;
            leader.maxCommandsPerStep = millis < 450 ? millis % 2 : 2;
            trader.buy(millis, 0, 1);
            venue.runMillis(1);
        }

        assertThat(trader.reasons).isEmpty();
    }

    @Test
    void refusesNothingDuringAShortStall() {
        leader.committing = false;
        buyUnits(trader, 1, 200);
        venue.runMillis(300);
        buyUnits(trader, 201, 200);
        leader.committing = true;
        buyUnits(trader, 401, 100);
        assertThat(trader.reports).hasSize(500);
    }

    @Test
    void refusesOnlyUnsentOrdersWhileTheShardHasNoLeader() {
        venue.gatewayInputFilter = _ -> new byte[0];
        trader.buy(1, 0, 1);
        venue.runMillis(2500);
        trader.buy(2, 0, 1);
        dealer.cancel(2, 0, 1);
        venue.runMillis(2500);
        assertThat(trader.reasons).containsExactly(Reason.UNAVAILABLE);

        venue.gatewayInputFilter = UnaryOperator.identity();
        venue.runMillis(600);
        assertThat(trader.reports).extracting(Report::requestId).containsExactly(1L);
        assertThat(dealer.getReportTypes()).endsWith(CANCELLED);
    }

    @Test
    void sendsAllButOperatorsAwayFromADrainingNode() {
        venue.getNode(NodeId.parseName("a2")).getHealth().setDraining(true);
        FakeClient operator = venue.connect("a2", "operator");
        assertThat(venue.connect("a2", "trader-2").reasons).containsExactly(Reason.SHUTTING_DOWN);
        venue.runMillis(300);
        assertThat(trader.reasons).containsExactly(Reason.SHUTTING_DOWN);
        assertThat(operator.closed).isFalse();
    }

    @Test
    void takesOnlyCancelsWhenTheDiskIsNearlyFull() {
        leader.getNodeContext().getDisk().setDiskNearlyFull(true);
        trader.buy(1, 0, 1);
        dealer.cancel(2, 0, 1);
        venue.runMillis(50);
        assertThat(trader.reasons).containsExactly(Reason.DISK_FULL);
        assertThat(dealer.getReportTypes()).endsWith(CANCELLED);
    }

    @Test
    void takesOnlyCancelsWhileNoReplicaMayStamp() {
        leader.stamping = false;
        trader.buy(1, 0, 1);
        dealer.cancel(2, 0, 1);
        venue.runMillis(50);
        assertThat(trader.reasons).containsExactly(Reason.CLOCK_UNSYNCHRONIZED);
        assertThat(dealer.getReportTypes()).endsWith(CANCEL_PENDING);

        leader.stamping = true;
        buyUnits(trader, 2, 1);
        assertThat(trader.getReportTypes()).containsExactly(EXPIRED);
        assertThat(dealer.getReportTypes()).endsWith(CANCELLED);
    }

    @Test
    void appliesChangedLimitsToOpenSessionsButNeverToCancels() {
        venue.changeAccount("trader-1", account -> account.withLimits(100, 5));
        trader.buy(1, 0, 101);
        venue.runMillis(5);
        buyUnits(trader, 2, 6);
        trader.cancel(9, 0, 8);
        venue.runMillis(5);
        assertThat(trader.reasons).containsExactly(Reason.QUANTITY_LIMIT, Reason.RATE_LIMIT);
        assertThat(trader.getReportTypes()).startsWith(FILL, FILL, FILL, FILL, FILL, CANCEL_PENDING);
    }

    @Test
    void countsAnAccountsRateOverAllLoopsOfANode() {
        venue.changeAccount("trader-1", account -> account.withLimits(100, 1));
        FakeClient other = venue.openConnectionToNewLoop("a2")
                .logOn("trader-1", FakeVenue.SECRET)
                .subscribe(0, false);

        trader.buy(1, 0, 1);
        other.buy(2, 0, 1);
        venue.runMillis(5);

        assertThat(venue.getCounter("a2", "gateway_rejected_rate_limit")).isEqualTo(1);
    }

    private static void sendCancels(FakeClient client, int cancelCount) {
        LongStream.range(100, 100 + cancelCount).forEach(id -> client.cancel(2 * id, 0, 2 * id - 1));
    }
}
