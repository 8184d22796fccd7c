package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.raft.RaftStatus.WaitReason;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An old snapshot returns beside the current write-ahead log, which has released the entries that follow it. */
class PartialRestoreScenarioTest extends Scenario {
    private static final String SNAPSHOT_PATH = "snapshots/0.snapshot";

    private final Map<SimulatedNode, byte[]> oldSnapshots = new HashMap<>();
    private SimulatedClient trader;

    @BeforeEach
    void copySnapshotsAndTrade() {
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3), 1, null));
        simulation.getNodes("a").forEach(SimulatedNode::withholdAttestation);
        trader = connectTrader("a");
        postOffer(connectDealer("a"), 300_000);
        tradeUntilSnapshotsChange();
        simulation.getNodes("a").forEach(node -> oldSnapshots.put(node, readSnapshot(node)));
        tradeUntilSnapshotsChange();
        tradeUntilSnapshotsChange();
    }

    @Test
    void majorityOfOldSnapshotsElectsNoLeaderAfterAnyStart() {
        List<SimulatedNode> nodes = simulation.getNodes("a");
        nodes.forEach(SimulatedNode::kill);
        List<MemoryFileSystem> currentDisks = copyDisks(nodes);
        nodes.forEach(this::restoreSnapshot);

        for (int startCount = 0; startCount < 2; startCount++) {
            nodes.forEach(SimulatedNode::kill);
            nodes.forEach(SimulatedNode::start);
            runForMillis(3000);

            assertThat(listLedGroups(nodes)).doesNotContain(0);
            assertThat(getRaftGroup("a2").getStatus().waitReason()).isEqualTo(WaitReason.ATTESTATION);
        }
        restoreDisks(nodes, currentDisks, /* isRebooted= */ true);
        attestSite("a");
    }

    @Test
    void oneOldSnapshotCountsAsALostLogUntilItsReplicaHasCaughtUp() {
        SimulatedNode node = getNode("a2");
        node.kill();
        restoreSnapshot(node);
        node.start();
        assertThat(getRaftGroup("a2").getStatus().logLost()).isTrue();
        simulation.awaitReadiness();

        node.kill();
        node.start();

        assertThat(getRaftGroup("a2").getStatus().logLost()).isFalse();
    }

    private void restoreSnapshot(SimulatedNode node) {
        node.getDisk().setContents(SNAPSHOT_PATH, oldSnapshots.get(node));
    }

    private void tradeUntilSnapshotsChange() {
        for (SimulatedNode node : simulation.getNodes("a")) {
            byte[] previousSnapshot = readSnapshot(node);
            while (Arrays.equals(readSnapshot(node), previousSnapshot)) {
                fillOrders(trader, 1);
            }
        }
    }

    private static byte[] readSnapshot(SimulatedNode node) {
        return node.getDisk().exists(SNAPSHOT_PATH) ? node.getDisk().getContents(SNAPSHOT_PATH) : new byte[0];
    }
}
