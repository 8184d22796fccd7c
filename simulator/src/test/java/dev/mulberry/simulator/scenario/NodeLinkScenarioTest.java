package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.control.ControlJson;
import dev.mulberry.node.control.codec.ChangeBatchDecoder;
import dev.mulberry.node.placement.NodePlacement;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of the links between sites that affect only some nodes or messages. */
class NodeLinkScenarioTest extends Scenario {
    @BeforeEach
    void startSites() {
        startCluster();
        // Placement first spreads the leaderships.
        runForMillis(15_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, Topology.CONTROL_GROUP})
    void leaderThatAloneLosesTheOtherSitesHandsOver(int group) {
        SimulatedNode leader = findLeaderAtB(group);
        dropMessages(Links.around(NodeId.formatName(leader.getId())).and(Links.around("b")));
        runForMillis(9000);

        assertThat(findLeaderAtB(group)).isNotEqualTo(leader);
        runCommand("a", "halt", "");
        runCommand("a", "resume", "");
        postOffer(connectDealer("a"), 300);
        assertThat(buy(connectTrader("b"), 10)).isEqualTo(10);
    }

    @Test
    void leadersWithoutALinkOrARelayHandOver() {
        SimulatedClient dealer = connectDealer("a");
        var posting = postOffer(dealer, 300);
        dropMessages(Links.around("c"));
        dropMessages(Links.between(
                NodeId.formatName(awaitLeader("a").getId()),
                NodeId.formatName(awaitLeader("b").getId())));

        simulation.awaitAnswer(dealer.cancel(posting));
        runForMillis(9000);

        assertThat(buyLocally(connectTrader("b"), 10)).isZero();
    }

    @Test
    void placementSettlesBesideANodeThatHasLostTheOtherSites() {
        dropMessages(Links.around("b3").and(Links.around("b")));
        runCommand("b", "node.drain", "b2");
        runForMillis(9000);

        assertThat(ControlJson.decodeValue(runCommand("b", "node.placement", "b1"), NodePlacement.class))
                .returns(2L, NodePlacement::leaderCount)
                .returns(true, NodePlacement::settled);
        runCommand("b", "node.undrain", "b2");
    }

    @Test
    void cutOfAWholeSiteMovesNoLeaderAndStillAllowsAHandover() {
        SimulatedNode leader = findLeaderAtB(0);
        dropMessages(Links.around("b"));
        runForMillis(9000);
        assertThat(findLeaderAtB(0)).isEqualTo(leader);

        leader.getNode().getContext().getHealth().setWarmingUp(true);
        runForMillis(1000);
        assertThat(findLeaderAtB(0)).isNotEqualTo(leader);
        leader.getNode().getContext().getHealth().setWarmingUp(false);
    }

    @Test
    void statusNamesOperatorChangesThatASiteCannotFetch() {
        Fault fault = dropMessages(Links.around("b")
                .and(message -> message.getSchemaId() == ChangeBatchDecoder.SCHEMA_ID
                        && MessageHeaders.getTemplateId(message.bytes(), 0) == ChangeBatchDecoder.TEMPLATE_ID));
        runCommand("a", "halt", "");
        runCommand("a", "resume", "");
        runForMillis(6000);
        assertThat(listProblems())
                .anyMatch(problem -> problem.startsWith("b1: it has lacked operator changes of site a"));

        fault.heal();
        runForMillis(3000);
        assertThat(listProblems()).isEmpty();
    }

    private SimulatedNode findLeaderAtB(int group) {
        return simulation.getNodes("b").stream()
                .filter(node -> node.getNode().getReplicaStatuses().getStatuses().stream()
                        .anyMatch(status -> status.group() == group && status.leader()))
                .findFirst()
                .orElseThrow();
    }
}
