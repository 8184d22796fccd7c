package dev.mulberry.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.protocol.BookDecoder;
import dev.mulberry.protocol.BookQueryEncoder;
import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.HeartbeatDecoder;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.InstrumentQueryEncoder;
import dev.mulberry.protocol.MassCancelAcceptedDecoder;
import dev.mulberry.protocol.MassCancelEncoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.protocol.WithdrawRequestEncoder;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryLimitTest {
    private final FakeVenue venue = new FakeVenue(1, 256 << 20);
    private final NodeSettings settings = venue.getNode(NodeId.parseName("a1")).getSettings();
    private final FakeClient neighbour = venue.connect("a1", "trader-2");

    @Test
    void sessionWhoseInputWaitsForRoomGetsHeartbeatsAndIsNotLoggedOut() {
        FakeClient canceller = stallInput(/* cancelOnDisconnectMillis= */ 0);

        venue.runMillis(16_000);

        assertThat(canceller.inputPaused).isTrue();
        assertThat(canceller.closed).isFalse();
        assertThat(canceller.mapMessages(new HeartbeatDecoder(), HeartbeatDecoder::sequence))
                .hasSizeGreaterThan(120);
    }

    @ParameterizedTest
    @CsvSource({"1000, false", "0, true"})
    void sessionWhoseInputWaitsForRoomEndsIfItHasCancelOnDisconnectOrHasDisconnected(
            int cancelOnDisconnectMillis, boolean disconnects) {
        FakeClient canceller = stallInput(cancelOnDisconnectMillis);
        venue.runMillis(100);
        if (disconnects) {
            canceller.disconnect();
        }

        venue.runMillis(16_000);

        assertThat(venue.getCounter("a2", "gateway_sessions_ended")).isOne();
    }

    @Test
    void refusesAnAccountsLogonBeyondItsConnectionsUntilOneCloses() {
        List<FakeClient> clients = logOn("trader-1", 65);
        assertThat(clients).filteredOn(client -> client.closed).containsExactly(clients.getLast());
        assertThat(clients.getLast().details)
                .containsExactly("the account is at its limit of 64 connections on this gateway loop");

        clients.getFirst().disconnect();
        venue.runMillis(1);

        assertThat(logOn("trader-1", 1)).noneMatch(client -> client.closed);
    }

    @Test
    void aFullLoopTakesOnlyEachAccountsFirstConnection() {
        IntStream.range(10, 42).forEach(number -> logOn("trader-" + number, 64));

        List<FakeClient> clients = logOn("operator", 2);

        assertThat(clients.getFirst().closed).isFalse();
        assertThat(clients.getLast().details)
                .containsExactly("this gateway loop is at its limit of 2048 connections, which follows from heap_mib");
    }

    @Test
    void loopsOfASmallHeapShareItsLimits() {
        NodeSettings manyLoops = new NodeSettings(1, 4, 1 << 20, 1, Duration.ZERO, false, 256 << 20, false);

        assertThat(ClientResource.values())
                .allMatch(resource -> 4 * resource.getLoopLimit(manyLoops) <= resource.getLoopLimit(settings));
        assertThat(ClientResource.BUFFERS.getLoopLimit(manyLoops))
                .isEqualTo(ClientResource.BUFFERS.getAccountLimit(settings));
    }

    @Test
    void ordersWithLongTextsReachTheAccountsLimitSooner() {
        FakeVenue fullSizeVenue = new FakeVenue(1, 256 << 20, /* bufferScale= */ 1);
        FakeClient trader = fullSizeVenue.connect("a1", "trader-1");
        fullSizeVenue.getLeader(FakeVenue.SITE_A, 0).committing = false;
        String text = "x".repeat(ClientReference.MAX_TEXT_BYTES);
        long orderCount = ClientResource.COMMANDS.getAccountLimit(settings) / 4;

        trader.sendTogether(() -> LongStream.rangeClosed(1, orderCount)
                .forEach(id -> trader.sendOrder(
                        id,
                        order -> order.clientOrderId(text).clientAccount(text).parties(text))));
        fullSizeVenue.runMillis(100);

        assertThat(trader.reasons).hasSizeGreaterThan((int) orderCount / 3).containsOnly(Reason.OVERLOADED);
    }

    @Test
    void boundsTheOutputOfAnAccountWhoseConnectionsQueryAndNeverRead() {
        NodeContext node = venue.getNode(NodeId.parseName("a1"));
        node.setReferenceData(node.getReferenceData()
                .withInstruments(IntStream.range(4, 4096)
                        .mapToObj(id -> new Instrument(id, "BOND" + id, 0))
                        .toList()));
        List<FakeClient> clients = logOn("trader-1", 60);
        clients.forEach(client -> client.reading = false);
        for (int round = 0; round < 10; round++) {
            clients.forEach(client -> client.sendMessage(new InstrumentQueryEncoder(), query -> query.queryId(1)));
            venue.runMillis(60);
            assertThat(clients.stream()
                            .filter(client -> !client.closed)
                            .mapToLong(FakeClient::getUnsentBytes)
                            .sum())
                    .isLessThan(2 * ClientResource.BUFFERS.getAccountLimit(settings));
        }

        assertThat(clients).flatExtracting(client -> client.reasons).containsOnly(Reason.SLOW_CONSUMER);
        assertNeighbourReadsABook();
    }

    @ParameterizedTest
    @CsvSource({"0, QUERIES", "1000, BOOK_SUBSCRIPTIONS"})
    void limitsReadsOverAllSessionsOfAnAccountAndReleasesThemWithTheirSession(
            int updateIntervalMillis, ClientResource resource) {
        long limit = resource.getAccountLimit(settings);
        List<FakeClient> clients = logOn("trader-1", 2);
        venue.silentShardId = 1;
        sendBookQueries(clients.getFirst(), limit, updateIntervalMillis);
        sendBookQueries(clients.getLast(), 1, updateIntervalMillis);
        assertThat(clients.getFirst().details).isEmpty();
        assertNeighbourReadsABook();

        clients.getFirst().disconnect();
        venue.runMillis(10);
        sendBookQueries(clients.getLast(), limit, updateIntervalMillis);

        assertThat(clients.getLast().details)
                .singleElement()
                .asString()
                .contains("limit of " + limit + " " + resource.getDescription());
    }

    @Test
    void stopsReadingOnlyTheAccountThatHasTooManyUnansweredCancels() {
        long limit = ClientResource.COMMANDS.getAccountLimit(settings);
        FakeClient flooder = venue.connect("a1", "trader-1");
        fillCommandLimit(flooder);
        flooder.cancel(limit + 2, 1, 1);
        neighbour.cancel(2, 1, 1);
        venue.runMillis(100);

        assertThat(flooder.getReportTypes()).isEmpty();
        assertThat(neighbour.getReportTypes()).contains(ReportType.CANCEL_PENDING);

        venue.getLeader(FakeVenue.SITE_A, 0).committing = true;
        venue.runMillis(4000);

        assertThat(flooder.reasons).isEmpty();
        assertThat(flooder.reports.stream().map(report -> report.requestId()).distinct())
                .hasSize((int) limit + 1);
    }

    @Test
    void withdrawalThatMeetsTheLimitWaitsAndKeepsItsTargetFromRunning() {
        FakeClient trader = venue.connect("a1", "trader-1");
        long massCancelId = ClientResource.COMMANDS.getAccountLimit(settings) + 10;
        fillCommandLimit(trader);
        sendWithdrawal(trader, massCancelId);
        venue.runMillis(100);
        venue.getLeader(FakeVenue.SITE_A, 0).committing = true;
        venue.runMillis(4000);
        sendMassCancel(trader, massCancelId);
        assertThat(trader.reasons).isEmpty();
        assertThat(trader.getTemplateIds()).containsOnlyOnce(MassCancelAcceptedDecoder.TEMPLATE_ID);

        venue.runMillis(30_000);
        venue.connect("a1", "trader-1")
                .sendOrder(massCancelId - 1, order -> order.instrumentId(0).timeInForce(TimeInForce.DAY));
        venue.runMillis(500);

        assertThat(venue.getLeader(FakeVenue.SITE_A, 0).getEngine().getQueries().getWaitingOrderCount())
                .isZero();
    }

    private void fillCommandLimit(FakeClient client) {
        long limit = ClientResource.COMMANDS.getAccountLimit(settings);
        venue.getLeader(FakeVenue.SITE_A, 0).committing = false;
        client.sendTogether(() -> LongStream.range(0, limit).forEach(index -> client.cancel(2 + index, 0, 1)));
    }

    private static void sendWithdrawal(FakeClient client, long massCancelId) {
        client.sendMessage(
                new WithdrawRequestEncoder(),
                request -> request.massCancelId(massCancelId).instrumentId(0).targetRequestId(massCancelId - 1));
    }

    private void sendMassCancel(FakeClient client, long massCancelId) {
        client.sendMessage(
                new MassCancelEncoder(),
                request -> request.requestId(massCancelId).instrumentId(0).ageMillis(0));
        venue.runMillis(500);
    }

    private List<FakeClient> logOn(String account, int connectionCount) {
        List<FakeClient> clients = Stream.generate(
                        () -> venue.openConnection("a1").logOn(account, FakeVenue.SECRET))
                .limit(connectionCount)
                .toList();
        venue.runMillis(1);
        return clients;
    }

    private void sendBookQueries(FakeClient client, long queryCount, int updateIntervalMillis) {
        client.sendTogether(() -> LongStream.range(0, queryCount)
                .forEach(queryId -> client.sendMessage(
                        new BookQueryEncoder(),
                        query -> query.queryId(queryId)
                                .instrumentId(1)
                                .depth(1)
                                .updateIntervalMillis(updateIntervalMillis))));
        venue.runMillis(50);
    }

    private void assertNeighbourReadsABook() {
        neighbour.queryBook(0, 0);
        venue.runMillis(3);
        assertThat(neighbour.getTemplateIds()).contains(BookDecoder.TEMPLATE_ID);
    }

    private FakeClient stallInput(int cancelOnDisconnectMillis) {
        venue.getLeader(FakeVenue.SITE_A, 0).committing = false;
        FakeClient client = venue.openConnection("a2")
                .logOn("trader-1", FakeVenue.SECRET)
                .subscribe(cancelOnDisconnectMillis, /* dropCopy= */ false);
        venue.runMillis(5);
        long cancelCount = ClientResource.COMMANDS.getAccountLimit(settings) + 100;
        client.sendTogether(() ->
                LongStream.rangeClosed(1, cancelCount).forEach(id -> client.cancel(2 * id, 0, 2 * id - 1)));
        return client;
    }
}
