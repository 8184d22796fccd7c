package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Followers apply on the apply thread, and nothing depends on that thread's getting CPU time. */
class ApplyThreadScenarioTest extends Scenario {
    private SimulatedClient trader;
    private SimulatedNode leader;
    private List<SimulatedNode> followers;

    @BeforeEach
    void startSite() {
        NodeSettings settings = new NodeSettings(1, 1, 4 << 20, /* bufferScale= */ 32);
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3).withNodeSettings(settings), 1, null));
        postOffer(connectDealer("a"), 300_000);
        trader = connectTrader("a");
        leader = awaitLeader("a");
        followers = simulation.getNodes("a").stream()
                .filter(node -> !node.equals(leader))
                .toList();
        runForMillis(200);
    }

    @Test
    void healthyFollowersApplyNothingOnTheLoop() {
        long initialBytes = countBytesAppliedOnLoop();

        fillOrders(trader, 20);
        runForMillis(200);

        assertFollowersHaveAllEvents();
        assertThat(countBytesAppliedOnLoop()).isEqualTo(initialBytes);
    }

    @Test
    void loopAppliesTheBatchOfAStarvedThreadAtItsTimeout() {
        long initialBytes = countBytesAppliedOnLoop();
        followers.forEach(SimulatedNode::starveApplyThreads);

        buy(trader, 1);
        runForMillis(400);
        assertThat(countBytesAppliedOnLoop()).isEqualTo(initialBytes);
        runForMillis(300);

        assertFollowersHaveAllEvents();
        assertThat(countBytesAppliedOnLoop()).isGreaterThan(initialBytes);
    }

    @Test
    void backlogOfAStarvedThreadStaysBounded() {
        followers.forEach(SimulatedNode::starveApplyThreads);

        for (int burst = 0; burst < 200; burst++) {
            fillOrders(trader, 1);
            assertThat(followers).allMatch(node -> getRaftGroup(node.getName()).getUnappliedBytes() < (2 << 20) / 32);
        }
    }

    @Test
    void electionDoesNotWaitForAStarvedThread() {
        followers.forEach(SimulatedNode::starveApplyThreads);
        fillOrders(trader, 3);
        runForMillis(60);
        long expectedIndex = getLastEventIndex(leader);
        assertThat(followers).allMatch(node -> getLastEventIndex(node) < expectedIndex);

        leader.kill();
        runForMillis(20);

        assertThat(followers).anyMatch(node -> node.getShard(0).isLeader() && getLastEventIndex(node) >= expectedIndex);
    }

    private void assertFollowersHaveAllEvents() {
        assertThat(followers).allMatch(node -> getLastEventIndex(node) == getLastEventIndex(leader));
    }

    private long countBytesAppliedOnLoop() {
        return followers.stream()
                .mapToLong(node -> getCounter(node.getName(), "follower_bytes_applied_on_loop"))
                .sum();
    }

    /** Reads the history, because an access to the engine would finish its batch. */
    private static long getLastEventIndex(SimulatedNode node) {
        return node.getShard(0).getHistory().getLog(0).getLastIndex();
    }
}
