package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A cancel that a site cannot log or import at once still precedes the trading that follows the outage. */
class CancelDuringOutageScenarioTest extends Scenario {
    @Test
    void suspendedPostingDoesNotResumeBeforeItsDeferredCancelIsLogged() {
        startCluster();
        // The first placement round moves the leaders.
        runForMillis(12_000);
        SimulatedClient dealer = connectDealer("a");
        TrackedRequest<Post> posting = simulation.awaitOutcome(
                dealer.send(id -> Post.offer(id, getInstrument(), SimulatedClient.DEFAULT_PRICE, 900)
                        .withSuspendAfterSilence(Duration.ofSeconds(1))));
        runForMillis(500);
        simulation.getNodes("a").forEach(node -> node.getClock().setOffset(Duration.ofSeconds(2)));
        runForMillis(3000);
        assertThat(listEvents("b", EventType.SUSPENDED)).hasSize(1);
        simulation.awaitAnswer(dealer.cancel(posting));

        simulation.getNodes("a").forEach(node -> {
            node.setDiskLatency(Duration.ofMillis(100));
            node.getClock().setOffset(Duration.ZERO);
        });
        simulation.runUntil(
                "the cancel is final", () -> getEngine("b").getQueries().getPostingCount() == 0);

        assertThat(listEvents("b", EventType.RESUMED)).isEmpty();
    }

    @Test
    void siteWithPausedImportsLogsOnlyTheEarlyMassCancelsThatEndSomething() {
        startCluster();
        SimulatedClient trader = connectTrader("b");
        SimulatedClient remoteSession = simulation.connectAccount(trader.getAccount(), "a");
        simulation.awaitResult(remoteSession.readBook(getInstrument()));
        simulation.awaitAnswer(trader.send(id -> Order.buy(id, getInstrument(), SimulatedClient.DEFAULT_PRICE, 10)
                .withTimeInForce(TimeInForce.DAY)));
        setImportsPaused(true);
        SimulatedClient otherTrader = connectTrader("a");
        for (int second = 0; second < 5; second++) {
            buyLocally(otherTrader, 1);
            runForMillis(1000);
        }

        remoteSession.setLastRequestId(1000);
        for (int second = 0; second < 5; second++) {
            remoteSession.send(MassCancel::ofAllInstruments);
            runForMillis(1000);
            assertThat(getEngine("b").getQueries().getWaitingOrderCount()).isZero();
        }

        assertThat(listEvents("b", EventType.MASS_CANCEL_APPLIED)).hasSize(1);
        setImportsPaused(false);
    }

    private void setImportsPaused(boolean paused) {
        simulation
                .getNodes("b")
                .forEach(node -> node.getDisk()
                        .setCapacityBytes(
                                paused
                                        ? node.getDisk().getUsedBytes()
                                                + node.getNode()
                                                        .getContext()
                                                        .getSettings()
                                                        .scaleSize(400 << 20, 1)
                                        : Long.MAX_VALUE));
    }
}
