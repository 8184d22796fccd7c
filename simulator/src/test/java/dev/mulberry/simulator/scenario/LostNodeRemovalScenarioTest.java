package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.raft.RaftGroup;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import org.junit.jupiter.api.Test;

class LostNodeRemovalScenarioTest extends Scenario {
    /** No voter can recover from a restart while the lost node is one of four voters. */
    @Test
    void lostVoterLeavesAsSoonAsThePromotionHasCommitted() {
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeCounts(4), 1, null));
        getNode("a3").kill();
        runForMillis(12_000);
        RaftGroup group = awaitLeader("a").getShard(0).getRaftGroup();

        var _ = simulation.getOperator("a").runCommand("node.remove", "a3");
        simulation.runUntil(
                "a4 is a voter",
                () -> group.getConfiguration().isVoter(getNode("a4").getId()));
        runForMillis(20);

        assertThat(group.getConfiguration().voters())
                .hasSize(3)
                .doesNotContain(getNode("a3").getId());
    }
}
