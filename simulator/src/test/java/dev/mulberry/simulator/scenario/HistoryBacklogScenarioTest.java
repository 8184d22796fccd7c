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

/** A leader whose history writes are backlogged hands over only if the backlog lasts. */
class HistoryBacklogScenarioTest extends Scenario {
    private SimulatedClient trader;
    private SimulatedNode leader;
    private long initialTerm;

    @BeforeEach
    void fillBacklogOfLeader() {
        NodeSettings smallBlocks = new NodeSettings(1, 1, 4 << 20, 1024);
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3).withNodeSettings(smallBlocks), 1, null));
        postOffer(connectDealer("a"), 30_000);
        trader = connectTrader("a");
        leader = awaitLeader("a");
        initialTerm = getLeaderTerm();
        leader.setDiskLatency(Duration.ofMillis(30));
        while (!leader.getShard(0).getHistory().isBacklogged()) {
            fillOrders(trader, 1);
        }
    }

    @Test
    void leaderStaysThroughAShortBacklog() {
        tradeForMillis(300);
        leader.setDiskLatency(SimulatedNode.NORMAL_DISK_LATENCY);
        tradeForMillis(1500);

        assertThat(getLeaderTerm()).isEqualTo(initialTerm);
    }

    @Test
    void leaderHandsOverAfterABacklogOfOneSecond() {
        tradeForMillis(1200);

        assertThat(awaitLeader("a")).isNotEqualTo(leader);
    }

    private void tradeForMillis(long millis) {
        for (long elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 5) {
            trader.buy(1);
            runForMillis(5);
        }
    }

    private long getLeaderTerm() {
        return awaitLeader("a").getShard(0).getRaftGroup().getTerm();
    }
}
