package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site c starts on backups that lack one start, and the operator removes one of its nodes. */
class RemovalAfterRollbackScenarioTest extends Scenario {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removalDoesNotReplaceTheMissingStart(boolean isCutOffDuringRemoval) {
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3, 3, 4), 1, null));
        postOffer(connectDealer("a"), 300);
        runForMillis(2000);
        List<SimulatedNode> nodes = simulation.getNodes("c");
        List<MemoryFileSystem> backups =
                nodes.stream().map(node -> node.getDisk().copy()).toList();
        cyclePower("c");
        simulation.awaitReadiness();
        Fault cut = dropMessages(Links.around("c").and(_ -> isCutOffDuringRemoval));
        nodes.forEach(node -> node.replaceDisk(backups.get(nodes.indexOf(node))));
        nodes.forEach(SimulatedNode::start);
        runForMillis(4000);

        runCommand("c", "node.remove", "c1");
        cut.heal();

        assertSiteCIsRolledBack();
        cyclePower("c");
        assertSiteCIsRolledBack();
        destroySite("c");
        runForMillis(3000);
        runCommand("a", "site.retire", "c");
    }

    private void assertSiteCIsRolledBack() {
        runForMillis(8000);
        assertThat(runCommand("b", "status")).contains("Restore the current disks");
        assertThat(buyLocally(connectTrader("c"), 5)).isZero();
    }
}
