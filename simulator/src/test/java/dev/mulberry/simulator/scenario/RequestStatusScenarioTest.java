package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Resolution;
import dev.mulberry.client.session.PostingSites;
import dev.mulberry.client.session.Queries;
import dev.mulberry.client.session.TargetResolver;
import dev.mulberry.protocol.Reason;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Scheduler;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RequestStatusScenarioTest extends Scenario {
    @Test
    void resolvingARecentPostingTakesNoLongerAfterManyFills() {
        startCluster();
        SimulatedClient dealer = connectDealer("a");
        TrackedRequest<Post> oldPosting = postWithClockId(dealer, 90_000);
        long initialNanos = measureMedianResolution(dealer);
        fillOrders(connectTrader("a"), 2_000);
        runForMillis(2_000);

        assertThat(measureMedianResolution(dealer)).isLessThan(initialNanos + TimeUnit.MILLISECONDS.toNanos(5));
        measureResolution(dealer, oldPosting, 20_000);
    }

    @Test
    void theStatusOfAnArchivedOrderIsNotEmpty() {
        SimulatedClient trader = archiveFirstOrders();

        assertThatThrownBy(() -> readStatus(trader, 1)).hasMessageContaining("HISTORY_EXPIRED");
    }

    @Test
    void theStatusOfAPostingDoesNotOmitItsArchivedFills() {
        archiveFirstOrders();

        assertThatThrownBy(() -> readStatus(simulation.getClients().getFirst(), 1))
                .hasMessageContaining("HISTORY_EXPIRED");
    }

    @Test
    void theStatusOfARecentIdThatNeverRanIsEmpty() {
        SimulatedClient trader = archiveFirstOrders();
        runForMillis(62_000);
        long lastCounterId = simulation.awaitOutcome(trader.buy(1)).getRequest().requestId();
        long nowMicros = TimeUnit.NANOSECONDS.toMicros(
                simulation.getCluster().getScheduler().getWallNanos());

        assertThat(readStatus(trader, lastCounterId)).hasSize(1);
        assertThat(readStatus(trader, lastCounterId + 1)).isEmpty();
        assertThat(readStatus(trader, nowMicros)).isEmpty();
    }

    @Test
    void theResendOfACancelWhoseAnswerIsArchivedEndsAsUnknown() {
        startClusterWithRetention();
        SimulatedClient dealer = connectDealer("a");
        TrackedRequest<Cancel> cancel = simulation.awaitOutcome(dealer.cancel(postWithClockId(dealer, 9)));
        postOffer(dealer, 30_000);
        // Requests at another site evict nothing from this site's request table.
        SimulatedClient trader = connectTrader("b");
        long cancelIndex = cancel.getReports().getLast().eventId().position();
        for (int round = 0; round < 5_000 && countArchivedEvents(0) < cancelIndex; round++) {
            fillOrders(trader, 1);
            runForMillis(20);
        }

        assertThat(simulation.awaitOutcome(dealer.repeat(cancel)).getReason()).isEqualTo(Reason.OUTCOME_UNKNOWN);
    }

    @Test
    void theResendOfAnAmendWhoseRemoteAnswerIsArchivedEndsAsUnknown() {
        startClusterWithRetention();
        SimulatedClient dealerAtC = connectDealer("c");
        SimulatedClient dealer = simulation.connectAccount(simulation.getAccount("dealer-1"), "a");
        dealer.setLastRequestId(1000);
        runForMillis(500);
        Post post = postOffer(dealerAtC, 30_000).getRequest();
        TrackedRequest<Amend> amend = simulation.awaitOutcome(dealer.send(id -> Amend.ofQuantity(id, post, 33_000)));
        SimulatedClient trader = connectTrader("c");
        long answerIndex = amend.getReports().getLast().eventId().position();
        for (int round = 0; round < 5_000 && countArchivedEvents(2) < answerIndex; round++) {
            fillOrders(trader, 1);
            runForMillis(200);
        }
        assertThat(countArchivedEvents(0))
                .isLessThan(amend.getReports().getFirst().eventId().position());

        assertThat(simulation.awaitOutcome(dealer.repeat(amend)).getReason()).isEqualTo(Reason.OUTCOME_UNKNOWN);
    }

    private SimulatedClient archiveFirstOrders() {
        startClusterWithRetention();
        postOffer(connectDealer("a"), 30_000);
        SimulatedClient trader = connectTrader("a");
        for (int round = 0; round < 200; round++) {
            fillOrders(trader, 1);
            runForMillis(20);
        }
        assertThat(countArchivedEvents(0)).isGreaterThan(10);
        return trader;
    }

    private long countArchivedEvents(int origin) {
        return awaitLeader("a")
                .getShard(0)
                .getHistory()
                .getLog(origin)
                .getStartPosition()
                .index();
    }

    private List<Report> readStatus(SimulatedClient client, long requestId) {
        return simulation.awaitResult(client.sendQuery(Queries.readRequestStatus(getInstrument(), requestId)));
    }

    private TrackedRequest<Post> postWithClockId(SimulatedClient dealer, long quantity) {
        dealer.setLastRequestId(TimeUnit.NANOSECONDS.toMicros(
                simulation.getCluster().getScheduler().getWallNanos()));
        return postOffer(dealer, quantity);
    }

    /** The simulated latencies are random, and single samples differ by up to 8 ms. */
    private long measureMedianResolution(SimulatedClient dealer) {
        long[] samplesNanos = LongStream.generate(() -> measureResolution(dealer, postWithClockId(dealer, 9), 0))
                .limit(7)
                .sorted()
                .toArray();
        return samplesNanos[samplesNanos.length / 2];
    }

    /** Cancels {@code posting}, and returns the nanoseconds that reading its fills then takes. */
    private long measureResolution(SimulatedClient dealer, TrackedRequest<Post> posting, long expectedQuantity) {
        TrackedRequest<Cancel> cancel = simulation.awaitOutcome(dealer.cancel(posting));
        Scheduler scheduler = simulation.getCluster().getScheduler();
        long startNanos = scheduler.getNowNanos();
        Resolution resolution = simulation.awaitResult(new TargetResolver(
                        cancel.getRequest(),
                        cancel.getReports().getLast(),
                        _ -> true,
                        new PostingSites(),
                        dealer::sendQuery)
                .resolveTarget(/* senderTag= */ 0));
        assertThat(resolution.hasRun()).isTrue();
        assertThat(resolution.getFilledQuantity()).isEqualTo(expectedQuantity);
        return scheduler.getNowNanos() - startNanos;
    }
}
