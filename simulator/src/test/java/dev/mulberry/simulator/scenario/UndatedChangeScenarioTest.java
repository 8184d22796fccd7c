package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Order;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site a is partitioned, and restarts without reference time. Its clock has no effect on a close with an id. */
class UndatedChangeScenarioTest extends OperatorScenario {
    private static final ClusterSettings WITHOUT_NTP = new ClusterSettings(
            ClusterSettings.DEFAULT.nodeCounts(),
            ClusterSettings.DEFAULT.replicaCount(),
            ClusterSettings.DEFAULT.shardCount(),
            /* hasNtp= */ false,
            ClusterSettings.DEFAULT.nodeSettings());

    @ParameterizedTest
    @ValueSource(ints = {0, -60, 60})
    void closeWithTheSameIdSparesTheOrdersSinceThen(int clockOffsetSeconds) {
        startCluster(new Simulation(WITHOUT_NTP, 1, null));

        assertThat(closeOnBothSides("first", clockOffsetSeconds)).noneMatch(TrackedRequest::isFinal);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -60, 60})
    void closeWithAnotherIdEndsAllOrdersUntilItArrives(int clockOffsetSeconds) {
        startCluster(new Simulation(WITHOUT_NTP, 1, null));

        assertThat(closeOnBothSides("second", clockOffsetSeconds)).allMatch(TrackedRequest::isFinal);
    }

    @Test
    void numberedCloseEndsOnlyTheEarlierOrderIfTheClockIsRight() throws IOException {
        startClusterBeforeUpgrade(WITHOUT_NTP);

        assertThat(closeOnBothSides("second", 0))
                .extracting(TrackedRequest::isFinal)
                .containsExactly(true, false);
    }

    /** Returns the orders that site c accepted after its own close: one before site a's close, and one after it. */
    private List<TrackedRequest<Order>> closeOnBothSides(String idAtSiteA, int clockOffsetSeconds) {
        SimulatedClient trader = connectTrader("c");
        dropMessages(Links.around("a"));
        runAndReverseCommand("c", "close", "", "first");
        TrackedRequest<Order> earlierOrder = placeRestingOrder(trader);
        restartSiteA(Duration.ofSeconds(clockOffsetSeconds));
        runAndReverseCommand("a", "close", "", idAtSiteA);
        TrackedRequest<Order> laterOrder = placeRestingOrder(trader);
        restartSiteA(Duration.ZERO);

        removeFaults();
        runForMillis(6_000);
        return List.of(earlierOrder, laterOrder);
    }

    private void restartSiteA(Duration clockOffset) {
        for (SimulatedNode node : simulation.getNodes("a")) {
            node.kill();
            node.getClock().setOffset(clockOffset);
        }
        simulation.getNodes("a").forEach(SimulatedNode::start);
        runForMillis(3_000);
    }
}
