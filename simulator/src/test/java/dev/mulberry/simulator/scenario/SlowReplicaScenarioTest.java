package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site whose logs are continuously busy commits without waiting for a slow or failed node. */
class SlowReplicaScenarioTest extends Scenario {
    private static final Duration ORDER_INTERVAL = Duration.ofNanos(250_000);

    /**
     * 1% of accesses take up to 30 times this. With the default, one of them would be a second slow disk, for up to 9
     * ms.
     */
    private static final Duration HEALTHY_DISK_LATENCY = Duration.ofNanos(100_000);

    private SimulatedClient trader;
    private SimulatedNode leader;
    private SimulatedNode follower;

    @BeforeEach
    void startLoad() {
        NodeSettings settings = new NodeSettings(1, 1, 4 << 20, /* bufferScale= */ 32);
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3).withNodeSettings(settings), 1, null));
        postOffer(connectDealer("a"), 300_000);
        trader = connectTrader("a");
        leader = awaitLeader("a");
        follower = simulation.getNodes("a").stream()
                .filter(node -> !node.equals(leader))
                .findFirst()
                .orElseThrow();
        sendOrders(400);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneSlowDiskDelaysNoCommit(boolean isLeaderSlow) {
        removeDiskOutliers();
        (isLeaderSlow ? leader : follower).setDiskLatency(Duration.ofMillis(100));

        assertCommitsKeepUp();
    }

    @Test
    void pausedFollowerDelaysNoCommit() {
        removeDiskOutliers();
        follower.pause();

        assertCommitsKeepUp();
    }

    private void removeDiskOutliers() {
        simulation.getNodes("a").forEach(node -> node.setDiskLatency(HEALTHY_DISK_LATENCY));
        sendOrders(80);
    }

    private void assertCommitsKeepUp() {
        for (int count = 0; count < 10; count++) {
            long proposedIndex = getRaftGroup(leader.getName()).getLastIndex();
            sendOrders(32);

            assertThat(getRaftGroup(leader.getName()).getCommitIndex()).isGreaterThan(proposedIndex);
        }
    }

    private void sendOrders(int orderCount) {
        for (int count = 0; count < orderCount; count++) {
            trader.buy(1);
            simulation.runFor(ORDER_INTERVAL);
        }
    }
}
