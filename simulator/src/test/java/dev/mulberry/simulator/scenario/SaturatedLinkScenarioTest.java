package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.workload.SimulatedClient;
import org.junit.jupiter.api.Test;

/** Site a logs a burst of fills that takes about 10 s to cross the only link to site b. */
class SaturatedLinkScenarioTest extends Scenario {
    /** The receive window holds the whole burst. */
    private static final NodeSettings NODE_SETTINGS = new NodeSettings(1, 1, 4 << 20, /* bufferScale= */ 4);

    @Test
    void cancelOvertakesEventsThatAreInTransit() {
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeSettings(NODE_SETTINGS), 1, null));
        SimulatedClient dealer = connectDealer("a");
        SimulatedClient trader = connectTrader("b");
        var posting = postOffer(dealer, 30_000);
        dropMessages(Links.between("b", "c"));
        simulation.getNetwork().limitBandwidth(Links.oneWay("a", "b"), /* bytesPerSecond= */ 15_000);
        fillOrders(connectTrader("a"), 400);

        simulation.awaitAnswer(dealer.cancel(posting));
        runForMillis(3000);

        assertThat(buyLocally(trader, 10)).isZero();
        assertThat(getEngine("a").getLastIndex(0) - getEngine("b").getLastIndex(0))
                .as("events still in transit")
                .isGreaterThan(1000);
    }
}
