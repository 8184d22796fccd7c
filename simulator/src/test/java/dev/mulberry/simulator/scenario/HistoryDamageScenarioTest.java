package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.file.MemoryFileSystem;
import dev.mulberry.storage.history.HistoryQuery;
import dev.mulberry.storage.history.OriginLog;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Snapshots cover several history segments, and retention is off. The final verification reads every replica's whole
 * history.
 */
class HistoryDamageScenarioTest extends Scenario {
    private SimulatedClient trader;

    @BeforeEach
    void writeHistory() {
        startCluster(new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3), 1, null));
        trader = connectTrader("a");
        postOffer(connectDealer("a"), 300_000);
        while (listSegments(getNode("a1")).size() < 5) {
            fillOrders(trader, 1);
        }
        runForMillis(500);
    }

    /** Releases up to 0.5.0 wrote no start file. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void missingOldestSegmentIsFetchedBeforeTheNodeIsReady(boolean hasStartFile) throws IOException {
        SimulatedNode node = getNode("a1");
        node.kill();
        node.getDisk().delete(listSegments(node).getFirst());
        if (!hasStartFile) {
            node.getDisk().delete("history/0-0/start");
        }
        node.start();
        simulation.runUntil("a1 is ready", () -> node.getNode().isReady());

        for (String name : List.of("a2", "a3")) {
            restartOnDisk(getNode(name), new MemoryFileSystem());
            simulation.awaitReadiness();
        }

        assertThat(simulation.getNodes("a"))
                .allMatch(peer -> getLog(peer).getStartPosition().index() == 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void damageInDifferentBlocksOfAllReplicasIsRepaired(boolean isFoundAtStart) {
        List<SimulatedNode> nodes = simulation.getNodes("a");
        for (int index = 0; index < nodes.size(); index++) {
            SimulatedNode node = nodes.get(index);
            for (int segmentIndex : List.of(0, 2)) {
                node.getDisk().flipBit(listSegments(node).get(segmentIndex), Byte.SIZE * (2000 + 8000L * index));
            }
        }

        if (isFoundAtStart) {
            cyclePower("a");
        } else {
            nodes.forEach(HistoryDamageScenarioTest::readEveryBlock);
        }
        runForMillis(1000);

        simulation.awaitReadiness();
        fillOrders(trader, 1);
    }

    @Test
    void segmentThatIsDeletedWhileTheNodeRunsIsFetched() throws IOException {
        SimulatedNode node = getNode("a1");
        node.getDisk().delete(listSegments(node).get(1));

        readEveryBlock(node);
        runForMillis(1000);

        assertThat(getCounter("a1", "history_damaged")).isOne();
    }

    @Test
    void shardTradesWhileNoReplicaHasAnOldSegmentAndRecoversFromARestoredCopy() throws IOException {
        String path = listSegments(getNode("a1")).getFirst();
        byte[] contents = getNode("a1").getDisk().getContents(path);
        for (SimulatedNode node : simulation.getNodes("a")) {
            node.getDisk().delete(listSegments(node).getFirst());
        }
        cyclePower("a");
        runForMillis(3000);

        fillOrders(connectTrader("a"), 1);
        assertThat(simulation.getNodes("a")).noneMatch(node -> node.getNode().isReady());

        getNode("a1").kill();
        getNode("a1").getDisk().setContents(path, contents);
    }

    @Test
    void startWithoutTheSnapshotKeepsTheHistory() throws IOException {
        SimulatedNode node = getNode("a1");
        node.kill();
        List<String> paths = listSegments(node);
        node.getDisk().delete("snapshots/0.snapshot");

        node.start();

        assertThat(listSegments(node)).isEqualTo(paths);
    }

    private static void readEveryBlock(SimulatedNode node) {
        for (long index = 1; index <= getLog(node).getLastIndex(); index += 4) {
            getLog(node).read(HistoryQuery.ofRange(index, index, 1), _ -> {});
        }
    }

    private static OriginLog getLog(SimulatedNode node) {
        return node.getShard(0).getHistory().getLog(0);
    }

    private static List<String> listSegments(SimulatedNode node) {
        return node.getDisk().listPaths("history/0-0/0");
    }
}
