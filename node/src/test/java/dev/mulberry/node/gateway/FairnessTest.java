package dev.mulberry.node.gateway;

import static dev.mulberry.protocol.ReportType.FILL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.mulberry.protocol.BookDecoder;
import dev.mulberry.protocol.BookQueryEncoder;
import dev.mulberry.protocol.HeartbeatDecoder;
import dev.mulberry.protocol.HeartbeatEncoder;
import dev.mulberry.protocol.MassCancelAcceptedDecoder;
import dev.mulberry.protocol.PostEncoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** One account sends far too much, and another on the same gateway loop must not notice. */
class FairnessTest extends VenueFixture {
    private final FakeClient flooder = venue.connect("a2", "trader-2");

    @Test
    void anOrderOvertakesAFloodOfMassCancelsWhichAreAllAccepted() {
        venue.shipping = false;
        leader.maxCommandsPerStep = 10;
        flooder.sendTogether(() -> LongStream.rangeClosed(1, 5000).forEach(flooder::cancelAll));
        venue.runMillis(50);

        trader.buy(1, 0, 1);
        venue.runMillis(6);
        assertThat(trader.getReportTypes()).containsExactly(FILL);

        venue.runMillis(1000);
        assertThat(flooder.mapMessages(new MassCancelAcceptedDecoder(), MassCancelAcceptedDecoder::requestId))
                .hasSize(5000)
                .isSorted();
    }

    @Test
    void onlyTheAccountThatOverloadsAShardIsRefusedOrDelayed() {
        venue.shipping = false;
        leader.maxCommandsPerStep = 10;
        for (int round = 1; round <= 300; round++) {
            LongStream.range(200L * round, 200L * round + 200).forEach(requestId -> flooder.buy(requestId, 0, 1));
            trader.buy(round, 0, 1);
            venue.runMillis(6);
            assertThat(trader.reports).hasSize(round);
        }

        assertThat(flooder.reasons).containsOnly(Reason.OVERLOADED);
    }

    @Test
    void throttledCommandsStayInOrderThroughALeaderChange() {
        leader.maxCommandsPerStep = 5;
        LongStream.rangeClosed(1, 300).forEach(requestId -> flooder.buy(requestId, 0, 1));
        venue.runMillis(20);
        leader.electLeader();
        buyUnits(flooder, 301, 100);
        venue.runMillis(200);

        assertThat(flooder.reports)
                .extracting(FakeClient.Report::requestId)
                .hasSize(400)
                .isSorted();
    }

    @Test
    void aStalledShardDoesNotBlockTheAccountsCancelsAtAnother() {
        leader.committing = false;
        buyUnits(flooder, 1, 200);
        flooder.cancel(300, 1, 299);
        venue.runMillis(3);

        assertThat(flooder.getReportTypes()).containsExactly(ReportType.CANCEL_PENDING);
    }

    @Test
    void inputBeyondTheBudgetWaitsWithItsSocketPausedAndKeepsItsOrder() {
        int messageCount = 10_000;
        flooder.sendTogether(() -> sendHeartbeats(flooder, messageCount));
        trader.buy(1, 0, 1);
        venue.runMillis(3);

        assertThat(trader.getReportTypes()).containsExactly(FILL);
        assertThat(flooder.inputPaused).isTrue();
        assertThat(listEchoes())
                .hasSizeLessThanOrEqualTo((SessionInput.ROWS_PER_ACCOUNT + 3 * GatewayContext.ROWS_PER_POLL)
                        / SessionInput.ROWS_PER_MESSAGE);

        venue.runMillis(10);
        assertThat(flooder.inputPaused).isFalse();
        assertThat(listEchoes()).hasSize(messageCount).isSorted();
    }

    /** An overloaded loop polls about twice a second, so a cancel must not wait for a poll per busy account. */
    @Test
    @ExpectedToFail(
            value = "all accounts whose input waits share a part of each poll",
            withExceptions = MultipleFailuresError.class)
    void eachAccountWithWaitingInputGetsItsRowsInEveryPoll() {
        int pollCount = 3;
        List<FakeClient> clients = connectTraders(60);
        for (FakeClient client : clients) {
            client.sendTogether(() -> {
                sendHeartbeats(client, pollCount * SessionInput.ROWS_PER_ACCOUNT / SessionInput.ROWS_PER_MESSAGE);
                client.cancel(2, 0, 1);
            });
        }

        venue.runMillis(pollCount + 3);

        assertAll(() -> assertThat(clients)
                .filteredOn(client -> client.getReportTypes().contains(ReportType.CANCEL_PENDING))
                .hasSameSizeAs(clients));
    }

    /** Ten polls take 5 s on a gateway loop that lacks the CPU time to read its sockets. */
    @Test
    @ExpectedToFail(
            value = "a connection's requests are handled in order, about 500 per poll",
            withExceptions = MultipleFailuresError.class)
    void aCancelOvertakesTheUnreadOrdersOfItsConnection() {
        flooder.sendTogether(() -> {
            LongStream.rangeClosed(1, 20_000).forEach(requestId -> flooder.buy(requestId, 0, 1));
            flooder.cancel(30_001, 1, 30_000);
        });

        venue.runMillis(10);

        assertAll(() -> assertThat(flooder.getReportTypes()).contains(ReportType.CANCEL_PENDING));
    }

    @Test
    void waitingInputOfManyAccountsIsReadWithinASecondOnASaturatedLoop() {
        List<FakeClient> clients = connectTraders(60);
        for (FakeClient client : clients) {
            client.sendTogether(() -> {
                sendHeartbeats(client, 3 * SessionInput.ROWS_PER_ACCOUNT / SessionInput.ROWS_PER_MESSAGE);
                client.cancel(2, 0, 1);
            });
        }

        runSlowPolls();

        assertThat(clients).allMatch(client -> client.getReportTypes().contains(ReportType.CANCEL_PENDING));
    }

    @Test
    void ordersAheadOfACancelInWaitingInputAreRefusedWithinASecondOnASaturatedLoop() {
        flooder.sendTogether(() -> {
            LongStream.rangeClosed(1, 20_000).forEach(requestId -> flooder.buy(requestId, 0, 1));
            flooder.cancel(30_001, 1, 30_000);
        });

        runSlowPolls();

        assertThat(flooder.getReportTypes()).contains(ReportType.CANCEL_PENDING);
        assertThat(flooder.reasons).containsOnly(Reason.OVERLOADED);
    }

    @Test
    void busyAccountsTogetherCannotProlongAnIterationOrDelayAnother() {
        List<FakeClient> clients = connectTraders(60);
        clients.forEach(client -> client.sendTogether(() -> sendHeartbeats(client, 500)));
        trader.buy(1, 0, 1);
        long handledCount =
                clients.stream().filter(client -> !client.inputPaused).count();
        venue.runMillis(3);

        assertThat(handledCount * 500 * SessionInput.ROWS_PER_MESSAGE).isLessThan(2 * GatewayContext.ROWS_AT_ONCE);
        assertThat(trader.getReportTypes()).containsExactly(FILL);
    }

    @Test
    void busyAccountsTogetherKeepTheLeadersQueueShortForAnother() {
        venue.shipping = false;
        leader.maxCommandsPerStep = 4;
        for (FakeClient client : connectTraders(20)) {
            client.sendTogether(() ->
                    LongStream.rangeClosed(1, 200).forEach(id -> client.cancel(2 * id, 0, 2 * id - 1)));
        }
        venue.runMillis(300);

        trader.cancel(2, 0, 1);
        venue.runMillis(100);

        assertThat(trader.getReportTypes()).contains(ReportType.CANCEL_PENDING);
    }

    @Test
    void orderThatWaitedBehindItsAccountsCancelsDoesNotRunLate() {
        venue.shipping = false;
        leader.maxCommandsPerStep = 1;
        FakeClient other = venue.connect("a2", "dealer-2");
        leader.committing = false;
        other.sendTogether(() -> {
            LongStream.rangeClosed(1, 100).forEach(id -> other.cancel(2 * id, 0, 2 * id - 1));
            other.post(1000, 0, 5);
        });
        venue.runMillis(2500);
        leader.committing = true;
        venue.runMillis(500);

        assertThat(other.reasons).containsExactly(Reason.UNAVAILABLE);
    }

    @Test
    void aCancelInWaitingInputRunsAlthoughItsConnectionHasClosed() {
        dealer.sendTogether(() -> {
            sendHeartbeats(dealer, 2000);
            dealer.cancel(2, 0, 1);
        });
        dealer.disconnect();
        venue.runMillis(50);

        assertThat(leader.getEngine().getQueries().getPostingCount()).isZero();
    }

    @Test
    void aCancelRunsAlthoughItsSessionClosedBeforeItsStreamStarted() {
        assertThat(leader.getEngine().getQueries().getPostingCount()).isOne();
        FakeClient second =
                venue.openConnection("a2").logOn("dealer-1", FakeVenue.SECRET).subscribe(0, false);
        second.cancel(2, 0, 1);
        second.disconnect();
        venue.runMillis(1000);

        assertThat(leader.getEngine().getQueries().getPostingCount()).isZero();
    }

    @Test
    void deepBookSubscriptionsShareTheLeadersBudgetWithAnotherAccountsRead() {
        int levelCount = 500;
        for (int level = 1; level < levelCount; level++) {
            long price = FakeClient.PRICE + level;
            dealer.sendMessage(
                    new PostEncoder(),
                    post -> post.requestId(price).side(Side.SELL).price(price).quantity(30));
            venue.runMillis(level % 10 == 0 ? 1 : 0);
        }
        venue.runMillis(20);
        IntStream.range(levelCount, levelCount + 200)
                .forEach(depth -> flooder.sendMessage(
                        new BookQueryEncoder(),
                        query -> query.queryId(depth).depth(depth).updateIntervalMillis(1)));
        venue.runMillis(40);
        trader.queryBook(0, 0);
        venue.runMillis(5);

        assertThat(trader.getTemplateIds()).contains(BookDecoder.TEMPLATE_ID);
        // Each book takes the budget of two milliseconds.
        assertThat(flooder.mapMessages(new BookDecoder(), BookDecoder::queryId)).hasSizeBetween(10, 25);
        venue.runMillis(1000);
        assertThat(flooder.mapMessages(new BookDecoder(), book -> book.levels().count()))
                .hasSize(200)
                .containsOnly(levelCount);
    }

    @Test
    void repeatedCancelsCannotUseUpTheDiskReserveButAnEffectiveOneIsAccepted() {
        leader.getNodeContext().getDisk().setDiskNearlyFull(true);
        dealer.sendTogether(
                () -> LongStream.range(10, 5010).forEach(requestId -> dealer.cancel(requestId, 0, requestId - 5)));
        flooder.sendTogether(() -> LongStream.rangeClosed(1, 5000).forEach(flooder::cancelAll));
        venue.runMillis(1000);
        assertThat(dealer.reasons).hasSize(5000 - 4096).containsOnly(Reason.DISK_FULL);
        assertThat(flooder.reasons).hasSize(5000 - 4096).containsOnly(Reason.OUTCOME_UNKNOWN);

        dealer.cancel(6000, 0, 1);
        trader.cancelAll(1);
        venue.runMillis(50);

        assertThat(leader.getEngine().getQueries().getPostingCount()).isZero();
        assertThat(trader.getTemplateIds()).contains(MassCancelAcceptedDecoder.TEMPLATE_ID);
    }

    private List<FakeClient> connectTraders(int clientCount) {
        return IntStream.range(3, 3 + clientCount)
                .mapToObj(number -> venue.connect("a2", "trader-" + number))
                .toList();
    }

    private static void sendHeartbeats(FakeClient client, int heartbeatCount) {
        LongStream.range(0, heartbeatCount)
                .forEach(sequence ->
                        client.sendMessage(new HeartbeatEncoder(), heartbeat -> heartbeat.sequence(sequence)));
    }

    /** Runs one second of a loop that lacks CPU time, and so polls only ten times. */
    private void runSlowPolls() {
        for (int pollIndex = 0; pollIndex < 10; pollIndex++) {
            venue.runMillis(1);
            venue.skipMillis(99);
        }
    }

    private List<Long> listEchoes() {
        return flooder.mapMessages(new HeartbeatDecoder(), HeartbeatDecoder::sequence);
    }
}
