package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.raft.RaftGroup;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HistoryCopyCheckerTest {
    private final Simulation simulation = Simulation.start(ClusterSettings.DEFAULT
            .withNodeCounts(1, 1, 2)
            .withReplicaCount(1)
            .withNodeSettings(new NodeSettings(1, 1, 128 << 10, 1024)));
    private final HistoryCopyChecker checker = new HistoryCopyChecker(simulation.getCluster(), () -> false);

    @BeforeEach
    void createHistory() {
        simulation.awaitOutcome(simulation.connectDealer("a").offer(9000));
        SimulatedClient trader = simulation.connectTrader("a");
        for (int count = 0; count < 600; count++) {
            simulation.awaitOutcome(trader.buy(1));
        }
    }

    @Test
    void rejectsAStartThatDeletesAFetchedSegment() {
        replaceSite("c");
        SimulatedNode node = simulation.awaitLeader("c", 0);

        checker.onProcessStarting(node);
        node.getDisk().removeFile(node.getDisk().listPaths("history/0-0/0").getFirst());

        assertThatThrownBy(() -> checker.onProcessStarted(node))
                .hasMessageContaining("which no command log reproduces");
    }

    @Test
    void rejectsASkipWithoutARetentionPeriod() {
        simulation.getNode("a1").getShard(0).getHistory().getLog(0).archive(300, Long.MAX_VALUE);

        assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(1)))
                .hasMessageContaining("has no retention period");
    }

    @Test
    void rejectsTheDeletionOfASitesOnlyCopy() {
        replaceSite("c");
        SimulatedNode source = simulation.awaitLeader("c", 0);
        SimulatedNode target = simulation.getNode(source.getName().equals("c1") ? "c2" : "c1");
        simulation.getNetwork().dropMessages(Message::isHistoryPage);

        assertThatThrownBy(() -> {
                    for (int step = 0; step < 1000; step++) {
                        RaftGroup group = simulation.awaitLeader("c", 0).getRaftGroup(0);
                        if (!group.getConfiguration().isMember(target.getId())) {
                            var _ = group.addLearner(target.getId());
                        } else if (!group.getConfiguration().isVoter(target.getId())) {
                            var _ = group.promoteLearner(target.getId());
                        } else if (group.getLeaderId() == source.getId()) {
                            group.setPreferNotToLead(true);
                            target.getRaftGroup(0).setPreferNotToLead(false);
                        } else {
                            var _ = group.removeMember(source.getId());
                        }
                        simulation.runFor(Duration.ofMillis(2));
                    }
                })
                .hasMessageContaining("deleted its site's only copy");
    }

    @Test
    void rejectsTheRetirementOfTheOnlyCopy() {
        simulation.getNetwork().dropMessages(Message::isHistoryPage);
        replaceSite("c");
        replaceSite("b");
        simulation.declareSiteLost("a");

        var _ = simulation.getOperator("b").sendCommand("site.retire", List.of(List.of("a", "accept-history-loss")));

        assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(5)))
                .hasMessageContaining("was retired with the only copy");
    }

    private void replaceSite(String site) {
        simulation.declareSiteLost(site);
        simulation.getNodes(site).forEach(node -> node.replaceDisk(new MemoryFileSystem()));
        simulation.awaitResult(simulation.getOperator("a").retireSite(site));
        simulation.awaitResult(simulation.getOperator("a").joinSite(site));
        simulation.replaceSite(site);
        simulation.awaitReadiness();
        simulation.runFor(Duration.ofSeconds(1));
    }
}
