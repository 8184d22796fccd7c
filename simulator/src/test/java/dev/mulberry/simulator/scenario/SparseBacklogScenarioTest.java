package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.workload.SimulatedClient;
import org.junit.jupiter.api.Test;

class SparseBacklogScenarioTest extends Scenario {
    @Test
    void busyNodeSendsAFewHundredEventsOfALongCutWithinSeconds() {
        startCluster();
        postOffer(connectDealer("a"), 3000);
        SimulatedClient trader = connectTrader("a");
        Fault cut = dropMessages(Links.around("b"));
        for (int orderCount = 0; orderCount < 600; orderCount++) {
            buyLocally(trader, 1);
            runForMillis(100);
        }
        long expectedIndex = getEngine("a").getLastIndex(0);
        simulation.getLiveNodes().forEach(node -> node.setBusyShare(1));

        cut.heal();
        runForMillis(5000);

        assertThat(getEngine("b").getLastIndex(0)).isGreaterThanOrEqualTo(expectedIndex);
    }
}
