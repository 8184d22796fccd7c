package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leaderships of a site whose nodes warm up. See journal/bugs/nodes/restart-concentrates-leaderships.md. */
class WarmUpScenarioTest extends Scenario {
    private static final int SHARD_COUNT = 12;

    private List<SimulatedNode> nodes;

    @BeforeEach
    void startSite() {
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3).withShardCount(SHARD_COUNT), 1, null));
        nodes = simulation.getNodes("a");
    }

    @Test
    void restartedSiteMovesLeadershipsOnlyOnceAMajorityIsWarm() {
        restartNodes(nodes);
        runForMillis(1000);
        List<Integer> initialCounts = countLeaderships();
        assertThat(initialCounts).allMatch(count -> count >= SHARD_COUNT / 3);

        setWarmingUp(nodes.get(0), false);
        runForMillis(1000);
        assertThat(countLeaderships()).isEqualTo(initialCounts);

        setWarmingUp(nodes.get(1), false);
        runForMillis(1000);
        assertThat(countLeaderships().getLast()).isZero();
    }

    @Test
    void onlyWarmNodeSharesItsLeadershipsWithTwoThatWarmUp() {
        restartNodes(nodes.subList(1, 3));

        runForMillis(13_000);
        assertThat(countLeaderships()).allMatch(count -> count >= 2);
    }

    @Test
    void nodeThatWarmsUpAloneLeadsOnlyAfterwards() {
        restartNodes(nodes.subList(0, 1));
        runForMillis(13_000);
        assertThat(countLeaderships().getFirst()).isZero();
        assertThat(nodes).allMatch(node -> getCounter(node.getName(), "placement_steps_refused") == 0);

        setWarmingUp(nodes.getFirst(), false);
        simulation.runUntil("the warm node leads", () -> countLeaderships().getFirst() >= 2);
    }

    private static void restartNodes(List<SimulatedNode> restartedNodes) {
        restartedNodes.forEach(SimulatedNode::kill);
        for (SimulatedNode node : restartedNodes) {
            node.start();
            setWarmingUp(node, true);
        }
    }

    private static void setWarmingUp(SimulatedNode node, boolean warmingUp) {
        node.getNode().getContext().getHealth().setWarmingUp(warmingUp);
    }

    private List<Integer> countLeaderships() {
        return nodes.stream().map(node -> listLedGroups(List.of(node)).size()).toList();
    }
}
