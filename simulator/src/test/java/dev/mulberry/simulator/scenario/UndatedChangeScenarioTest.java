package dev.mulberry.simulator.scenario;

import static dev.mulberry.simulator.workload.SimulatedClient.DEFAULT_PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Order;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Site c closes and resumes during a cut. So does site a later, after a restart that leaves it without reference time. */
class UndatedChangeScenarioTest extends Scenario {
    @Test
    void closeEndsOnlyTheEarlierOrderIfTheClockIsRight() {
        assertOnlyEarlierOrderEnds(Duration.ZERO);
    }

    @Test
    @ExpectedToFail(
            value = "a site without reference time cannot measure the error of its clock",
            withExceptions = AssertionError.class)
    void closeEndsOnlyTheEarlierOrderIfTheClockIsSlow() {
        assertOnlyEarlierOrderEnds(Duration.ofMinutes(-1));
    }

    private void assertOnlyEarlierOrderEnds(Duration clockOffset) {
        ClusterSettings defaults = ClusterSettings.DEFAULT;
        startCluster(new Simulation(
                new ClusterSettings(
                        defaults.nodeCounts(),
                        defaults.replicaCount(),
                        defaults.shardCount(),
                        /* hasNtp= */ false,
                        defaults.nodeSettings()),
                1,
                null));
        SimulatedClient trader = connectTrader("c");
        dropMessages(Links.around("a"));
        closeAndResume("c");
        TrackedRequest<Order> earlierOrder = placeRestingOrder(trader);
        restartSiteA(clockOffset);
        closeAndResume("a");
        TrackedRequest<Order> laterOrder = placeRestingOrder(trader);
        restartSiteA(Duration.ZERO);

        simulation.getNetwork().healAll();
        runForMillis(6_000);

        assertThat(laterOrder.isFinal()).isFalse();
        assertThat(earlierOrder.isFinal()).isTrue();
    }

    private void restartSiteA(Duration clockOffset) {
        for (SimulatedNode node : simulation.getNodes("a")) {
            node.kill();
            node.getClock().setOffset(clockOffset);
        }
        simulation.getNodes("a").forEach(SimulatedNode::start);
        runForMillis(3_000);
    }

    private void closeAndResume(String site) {
        runCommand(site, "close", "");
        runCommand(site, "resume", "");
    }

    private TrackedRequest<Order> placeRestingOrder(SimulatedClient trader) {
        return simulation.awaitOutcome(trader.send(
                id -> Order.buy(id, getInstrument(), DEFAULT_PRICE, 10).withTimeInForce(TimeInForce.DAY)));
    }
}
