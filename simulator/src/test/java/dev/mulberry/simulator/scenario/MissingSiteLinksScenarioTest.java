package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.session.Queries;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SessionDriver;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Operator commands at site b, whose spare node b4 alone has no link to site a, the writer of reference data. */
class MissingSiteLinksScenarioTest extends Scenario {
    private static final int NODE_COUNT = 4;

    @BeforeEach
    void cutLinksOfSpareNode() {
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3, NODE_COUNT, 3), 1, null));
        dropMessages(Links.between("b4", "a"));
        runForMillis(12_000);
    }

    @Test
    void everyNodeForwardsAnInstrumentLoadToTheWriter() {
        loadInstrumentsAtEveryNode();
    }

    @Test
    void nodeThatHasNeverHeardTheWriterForwardsAnInstrumentLoad() {
        getNode("b4").kill();
        getNode("b4").start();
        runForMillis(12_000);

        loadInstrumentsAtEveryNode();
    }

    @Test
    void resultReturnsThroughAnotherNodeIfOnlyThatDirectionIsCut() {
        dropMessages(Links.oneWay("a", "b3"));

        loadInstrumentsAtEveryNode();
    }

    private void loadInstrumentsAtEveryNode() {
        // Consecutive sessions log on at consecutive nodes.
        for (int index = 0; index < NODE_COUNT; index++) {
            SessionDriver operator = new SessionDriver(
                    simulation.getCluster(),
                    NodeId.parseSiteName("b"),
                    ReferenceData.INITIAL_OPERATOR_NAME,
                    SessionListener.NONE);
            var result = operator.sendQuery(Queries.runOperatorCommand("instruments.load", List.of(List.of("BOND0"))));
            simulation.runUntil("instruments.load is answered", result::isDone);

            assertThat(result).isCompleted();
        }
    }

    @Test
    void spareNodeReplacesALostNode() {
        getNode("b3").kill();
        runForMillis(12_000);

        runCommand("b", "node.remove", "b3");
        runForMillis(20_000);

        assertThat(awaitLeader("b")
                        .getShard(0)
                        .getRaftGroup()
                        .getConfiguration()
                        .voters())
                .contains(getNode("b4").getId())
                .doesNotContain(getNode("b3").getId());
    }
}
