package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.simulator.workload.SimulatedSubscriber;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionScenarioTest extends Scenario {
    /** The session's checker compares each page with the committed logs. */
    @Test
    void historyHasNoGapWhileRetentionCutsEachOriginLogAtItsOwnTime() {
        startClusterWithRetention();
        SimulatedClient dealer = connectDealer("a");
        postOffer(dealer, 30_000);
        SimulatedClient busyTrader = connectTrader("a");
        SimulatedClient quietTrader = connectTrader("b");

        for (int round = 0; round < 200; round++) {
            dealer.readStableHistory(0);
            quietTrader.buy(1);
            fillOrders(busyTrader, 1);
            runForMillis(20);
        }

        assertThat(awaitLeader("a").getDisk().listPaths("archive/")).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"c", "a"})
    void eventsOfALongCutStayReadableForTheRetentionPeriodAfterTheHeal(String isolatedSite) {
        startCluster(new Simulation(
                ClusterSettings.DEFAULT.withNodeSettings(
                        new NodeSettings(1, 1, 128 << 10, 1024, Duration.ofSeconds(5), false)),
                1,
                null));
        postOffer(connectDealer("a"), 30_000);
        SimulatedClient trader = connectTrader("a");
        Fault cut = dropMessages(Links.around(isolatedSite));
        long indexAtCut = getEngine("a").getLastIndex(0);
        fillOrders(trader, 50);
        runForMillis(8_000);
        cut.heal();
        runForMillis(2_000);

        fillOrders(trader, 150);
        assertThat(awaitLeader("a")
                        .getShard(0)
                        .getHistory()
                        .getLog(0)
                        .getStartPosition()
                        .index())
                .isLessThanOrEqualTo(indexAtCut);

        runForMillis(6_000);
        fillOrders(trader, 150);
        assertThat(awaitLeader("a")
                        .getShard(0)
                        .getHistory()
                        .getLog(0)
                        .getStartPosition()
                        .index())
                .isGreaterThan(indexAtCut);
    }

    /**
     * The cursor of an idle session advances every 5 s, and a restarted node cannot tell that the session has missed
     * nothing.
     */
    @Test
    void subscriberReconnectsAfterRetentionHasClosedItsSession() {
        startClusterWithRetention();
        SimulatedSubscriber subscriber = new SimulatedSubscriber(
                simulation.getCluster(), simulation.getCommittedLogs(), simulation.getAccount("dealer-2"), () -> "a");
        postOffer(connectDealer("a"), 30_000);
        SimulatedClient trader = connectTrader("a");
        for (int round = 0; round < 60; round++) {
            fillOrders(trader, 3);
            runForMillis(40);
        }
        cyclePower("a");
        runForMillis(3_000);
        assertThat(simulation.getCluster().getCoverage()).containsKey("subscriber.closed_sessions");

        subscriber.subscribeAtAnySite();
        runForMillis(2_000);

        assertThat(simulation.getCluster().getCoverage()).containsKey("subscriber.failures.HISTORY_EXPIRED");
    }
}
