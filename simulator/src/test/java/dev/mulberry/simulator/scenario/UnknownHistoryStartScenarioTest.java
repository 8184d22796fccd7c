package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.history.OriginLog;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two of three members start on history without a start file, as releases up to 0.5.0 leave it. The third is down. */
class UnknownHistoryStartScenarioTest extends Scenario {
    private static final List<String> SURVIVOR_NAMES = List.of("a1", "a2");
    private static final ClusterSettings LONG_RETENTION = ClusterSettings.DEFAULT.withNodeSettings(
            new NodeSettings(1, 1, 128 << 10, 1024, Duration.ofSeconds(60), false));

    @Test
    void majorityBecomesReadyIfRetentionCoversTheAbsentEvents() {
        SimulatedClient trader = writeHistory(ClusterSettings.SHORT_RETENTION.withNodeCounts(3));
        while (SURVIVOR_NAMES.stream()
                .anyMatch(name -> getLog(name).getStartPosition().index() == 0)) {
            fillOrders(trader, 1);
            runForMillis(20);
        }

        restartWithoutStartFiles();

        assertThat(SURVIVOR_NAMES).allMatch(this::isReady);
    }

    @Test
    void eventsThatRetentionDoesNotCoverAreFetchedFromTheLastMember() {
        writeHistory(LONG_RETENTION.withNodeCounts(3));
        SURVIVOR_NAMES.forEach(
                name -> getNode(name).getDisk().removeFile(listSegments(name).getFirst()));

        restartWithoutStartFiles();

        assertThat(SURVIVOR_NAMES).noneMatch(this::isReady);
        assertThat(runCommand("a", "status")).contains("waits for a3", "mulberry node remove");
        getNode("a3").start();
        simulation.awaitReadiness();
        assertThat(SURVIVOR_NAMES)
                .allMatch(name -> getLog(name).getStartPosition().index() == 0);
    }

    /** The events were archived under a shorter retention period than the current one. */
    @Test
    void removedMemberIsNotAwaited() {
        writeHistory(LONG_RETENTION.withNodeCounts(4));
        SURVIVOR_NAMES.forEach(name -> getLog(name).archive(getLog(name).getLastIndex() / 2, Long.MAX_VALUE));
        runForMillis(100);
        restartWithoutStartFiles();
        assertThat(SURVIVOR_NAMES).noneMatch(this::isReady);

        runCommand("a", "node.remove", "a3");
        runForMillis(60_000);

        assertThat(getRaftGroup("a1").getConfiguration().getMembers())
                .doesNotContain(getNode("a3").getId());
        assertThat(List.of("a1", "a2", "a4")).allMatch(this::isReady);
    }

    private SimulatedClient writeHistory(ClusterSettings settings) {
        startCluster(new Simulation(settings, 1, null));
        SimulatedClient trader = connectTrader("a");
        postOffer(connectDealer("a"), 300_000);
        while (listSegments("a1").size() < 5) {
            fillOrders(trader, 1);
        }
        // Without a later snapshot, a start would replay the missing events from the write-ahead log.
        for (String name : SURVIVOR_NAMES) {
            long checkpointCount = getCounter(name, "checkpoints");
            while (getCounter(name, "checkpoints") < checkpointCount + 2) {
                fillOrders(trader, 1);
            }
        }
        runForMillis(500);
        return trader;
    }

    private void restartWithoutStartFiles() {
        getNode("a3").kill();
        List<SimulatedNode> survivors =
                SURVIVOR_NAMES.stream().map(this::getNode).toList();
        survivors.forEach(SimulatedNode::kill);
        survivors.forEach(node -> node.getDisk().removeFile("history/0-0/start"));
        survivors.forEach(SimulatedNode::start);
        runForMillis(3_000);
        SURVIVOR_NAMES.forEach(name -> runCommand("a", "node.attest", name));
        runForMillis(5_000);
    }

    private boolean isReady(String nodeName) {
        return getNode(nodeName).getNode().isReady();
    }

    private OriginLog getLog(String nodeName) {
        return getNode(nodeName).getShard(0).getHistory().getLog(0);
    }

    private List<String> listSegments(String nodeName) {
        return getNode(nodeName).getDisk().listPaths("history/0-0/0");
    }
}
