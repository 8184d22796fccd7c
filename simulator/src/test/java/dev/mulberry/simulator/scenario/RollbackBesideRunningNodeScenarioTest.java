package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All members of site c start on backups that lack one start. The removed node c4 holds no replica. */
class RollbackBesideRunningNodeScenarioTest extends Scenario {
    @Test
    void rollbackIsDetectedIfTheRemovedNodeRestartsToo() {
        restoreNodesAndAssertRollback(4);
    }

    @Test
    void rollbackIsDetectedWhileTheRemovedNodeKeepsRunning() {
        restoreNodesAndAssertRollback(3);
    }

    private void restoreNodesAndAssertRollback(int restoredNodeCount) {
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3, 3, 4), 1, null));
        postOffer(connectDealer("a"), 300);
        runCommand("c", "node.remove", "c4");
        runForMillis(15_000);
        List<SimulatedNode> nodes = simulation.getNodes("c").subList(0, restoredNodeCount);
        List<MemoryFileSystem> backups =
                nodes.stream().map(node -> node.getDisk().copy()).toList();
        cyclePower("c");
        runForMillis(5000);

        nodes.forEach(node -> node.replaceDisk(backups.get(nodes.indexOf(node))));
        nodes.forEach(SimulatedNode::start);
        runForMillis(8000);

        assertThat(runCommand("b", "status")).contains("Restore the current disks");
        destroySite("c");
        runForMillis(3000);
        runCommand("a", "site.retire", "c");
    }
}
