package dev.mulberry.node.gateway;

import static dev.mulberry.node.gateway.FakeVenue.SECRET;
import static dev.mulberry.node.gateway.FakeVenue.SITE_A;
import static dev.mulberry.protocol.ReportType.CANCELLED;
import static dev.mulberry.protocol.ReportType.CANCEL_PENDING;
import static dev.mulberry.protocol.ReportType.FILL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.gateway.FakeClient.Report;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.ConfirmationDecoder;
import dev.mulberry.protocol.HeartbeatEncoder;
import dev.mulberry.protocol.LogClosedDecoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReportStreamTest extends VenueFixture {
    @Test
    void resumesFromDiskInCausalOrderWhileTradingContinues() {
        dealer.disconnect();
        buyUnits(venue.connect("b1", "trader-2"), 1, 3000);
        FakeClient resumed = reconnect(dealer, "a3", "dealer-1");
        buyUnits(trader, 1, 3000);
        resumed.cancel(2, 0, 1);
        venue.runMillis(2000);
        assertThat(resumed.getReportTypes()).hasSize(6003).endsWith(FILL, CANCEL_PENDING, CANCELLED);
        assertThat(resumed.reports)
                .as("reports without a position")
                .filteredOn(report -> report.position() == 0)
                .extracting(report -> report.type())
                .containsExactly(CANCEL_PENDING);
        assertThat(resumed.getUnconfirmedFills()).isEmpty();
    }

    @Test
    void servesManyReconnectingSessionsInOneRoundTrip() {
        List<FakeClient> clients = IntStream.rangeClosed(1, 100)
                .mapToObj(number -> venue.connect("a3", "trader-" + number))
                .toList();
        clients.subList(0, 50).forEach(client -> client.buy(1, 0, 1));
        venue.forwardRequests();
        venue.killGateway("a3");
        venue.runMillis(20);

        List<FakeClient> resumed = IntStream.range(0, 100)
                .mapToObj(i -> reconnect(clients.get(i), "a2", "trader-" + (i + 1)))
                .toList();
        venue.runMillis(3);
        assertThat(resumed.subList(0, 50))
                .allMatch(client -> client.getReportTypes().equals(List.of(FILL)));
        assertThat(resumed.subList(50, 100)).allMatch(client -> client.reports.isEmpty());
    }

    @Test
    void readsNoHistoryForASessionThatMissedNothing() {
        FakeClient idle = venue.connect("a3", "trader-2");
        idle.disconnect();
        buyUnits(trader, 1, 3000);
        FakeClient resumed = reconnect(idle, "a2", "trader-2");
        buyUnits(resumed, 1, 1);
        assertThat(resumed.getReportTypes()).containsExactly(FILL);
        assertThat(venue.getCounter("a1", "feed_replay_reads")).isZero();
    }

    @Test
    void pausesASlowReaderWithoutDelayingOthersOrLosingReports() {
        FakeClient otherTrader = venue.connect("a1", "trader-2");
        dealer.reading = false;
        buyUnits(otherTrader, 1, 3000);
        assertThat(otherTrader.reports).hasSize(3000);
        assertThat(dealer.getUnsentBytes()).isLessThan(20_000);

        dealer.reading = true;
        venue.runMillis(2000);
        assertThat(dealer.reports).hasSize(3001);
        assertThat(dealer.getUnconfirmedFills()).isEmpty();
    }

    @Test
    void keepsADeferredFillWhenAnIdleSessionsBufferIsReleased() {
        FakeClient remote = venue.connect("b1", "trader-2");
        for (int count = 0; count < 1000; count++) {
            dealer.sendMessage(new HeartbeatEncoder(), heartbeat -> heartbeat.sequence(1));
        }
        remote.buy(1, 0, 1);
        long importedIndex = leader.getEngine().getLastIndex(FakeVenue.SITE_B);
        while (leader.getEngine().getLastIndex(FakeVenue.SITE_B) == importedIndex) {
            venue.runMillis(1);
        }
        venue.runMillis(1);
        assertThat(dealer.reports).as("reports while the fill is deferred").hasSize(1);

        venue.skipMillis(6000);
        venue.runMillis(10);
        assertThat(dealer.getReportTypes()).endsWith(FILL);
    }

    @Test
    void advancesTheCursorOfAnIdleSession() {
        FakeClient idle = venue.connect("a3", "trader-2");
        buyUnits(trader, 1, 10);
        venue.runMillis(6000);
        assertThat(idle.getCursor(0).get(SITE_A))
                .isGreaterThanOrEqualTo(trader.reports.getLast().position());
    }

    @Test
    void sendsBothSidesOfEveryFillToADropCopy() {
        FakeClient dropCopy =
                venue.openConnection("c1").logOn("operator", SECRET).subscribe(0, true);
        venue.runMillis(5);
        buyUnits(trader, 1, 1);
        assertThat(dropCopy.reports).containsExactly(trader.reports.getLast(), dealer.reports.getLast());
    }

    @Test
    void refusesToResumeAcrossArchivedEvents() {
        dealer.disconnect();
        buyUnits(trader, 1, 20_000);
        leader.getHistory().sync(() -> {});
        leader.getHistory().getLog(SITE_A).archive(19_000, Long.MAX_VALUE);
        FakeClient resumed = reconnect(dealer, "a1", "dealer-1");
        venue.runMillis(20);
        assertThat(resumed.reasons).containsExactly(Reason.HISTORY_EXPIRED);
        assertThat(resumed.reports).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void deliversEveryReportOnceThroughMessageFaultsElectionsAndReconnects(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<FakeClient> traders = List.of(trader, venue.connect("b1", "trader-2"), venue.connect("c1", "trader-3"));
        List<FakeClient> dealerSessions = new ArrayList<>(List.of(dealer));
        venue.faultProbability = 0.02;
        for (int requestId = 1; requestId <= 1500; requestId++) {
            traders.get(requestId % 3).buy(requestId, 0, 1);
            if (random.nextInt(100) == 0) {
                venue.forwardRequests();
                FakeLeader failing = venue.getLeader(random.nextInt(3), 0);
                failing.commitProposals();
                failing.electLeader();
            } else if (random.nextInt(100) == 0) {
                String nodeName = NodeId.formatName(NodeId.of(random.nextInt(3), random.nextInt(1, 4)));
                dealerSessions.add(reconnect(dealerSessions.getLast(), nodeName, "dealer-1"));
            }
            venue.runMillis(1);
        }
        venue.faultProbability = 0;
        FakeClient fromHistory =
                venue.openConnection("b2").logOn("dealer-1", SECRET).subscribeFromStart();
        venue.runMillis(2000);

        for (FakeClient client : traders) {
            assertThat(client.reports)
                    .extracting(Report::requestId)
                    .hasSize(500)
                    .doesNotHaveDuplicates()
                    .isSorted();
            assertThat(client.getUnconfirmedFills()).isEmpty();
        }
        assertThat(dealerSessions.stream()
                        .flatMap(session -> session.reports.stream())
                        .toList())
                .hasSize(1501)
                .matches(reports -> Set.copyOf(reports).equals(Set.copyOf(fromHistory.reports)));
        assertThat(dealerSessions.getLast().getUnconfirmedFills()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sendsTheCutoffToASessionThatOnlyReadBeyondIt(boolean sendsOrder) {
        FakeClient lost = venue.connect("c1", "trader-2");
        venue.shipping = false;
        buyUnits(lost, 1, 1);
        venue.retireSite(FakeVenue.SITE_C);
        venue.shipping = true;
        venue.runMillis(200);

        FakeClient reader = venue.connect("a1", "trader-3");
        reader.requestCursor = lost.getCursor(0);
        if (sendsOrder) {
            reader.buy(1, 0, 1);
        } else {
            reader.queryBook(0, 0);
        }
        venue.runMillis(200);
        assertThat(reader.reasons).containsExactly(Reason.HISTORY_LOST);
        assertThat(reader.mapMessages(new LogClosedDecoder(), LogClosedDecoder::lastPosition))
                .containsExactly(leader.getEngine().getCutoffIndex(FakeVenue.SITE_C, 0));
    }

    @Test
    void acknowledgesACancelAheadOfAReplay() {
        dealer.reading = false;
        buyUnits(venue.connect("a1", "trader-2"), 1, 3000);
        dealer.cancel(2, 0, 1);
        venue.runMillis(10);

        dealer.reading = true;
        venue.runMillis(2000);
        assertThat(dealer.getReportTypes()).containsSubsequence(ReportType.CANCEL_PENDING, FILL, ReportType.CANCELLED);
    }

    @Test
    void aCatchUpSendsEachSessionFewConfirmations() {
        List<FakeClient> traders = IntStream.rangeClosed(2, 100)
                .mapToObj(number -> venue.connect("a2", "trader-" + number))
                .toList();
        venue.shipping = false;
        for (int requestId = 1; requestId <= 200; requestId++) {
            for (FakeClient client : traders) {
                client.buy(requestId, 0, 1);
            }
            venue.runMillis(5);
        }
        venue.shipping = true;
        venue.runMillis(500);

        assertThat(traders).allSatisfy(client -> {
            assertThat(client.reports).hasSize(200);
            assertThat(client.getUnconfirmedFills()).isEmpty();
            assertThat(client.getTemplateIds())
                    .filteredOn(id -> id == ConfirmationDecoder.TEMPLATE_ID)
                    .hasSizeLessThan(5);
        });
    }
}
