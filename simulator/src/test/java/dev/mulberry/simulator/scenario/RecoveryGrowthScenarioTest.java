package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/**
 * The two recoveries whose work still grows with the age of the venue. See
 * journal/bugs/nodes/recovery-grows-with-history.md.
 */
class RecoveryGrowthScenarioTest extends Scenario {
    private static final ClusterSettings SETTINGS =
            ClusterSettings.DEFAULT.withNodeSettings(new NodeSettings(1, 1, 256 << 10, 1024));

    @Test
    @ExpectedToFail(
            value = "the state of rules version 5 has no conversion for another site",
            withExceptions = MultipleFailuresError.class)
    void replacementOfAnUpgradedVenueFillsWithoutImportingTheHistory() {
        int burstCount = 200;
        startUpgradedCluster(SETTINGS);
        postOffer(connectDealer("a"), 90_000);
        fillOrders(connectTrader("a"), burstCount);
        runForMillis(500);
        destroySite("c");
        simulation.awaitResult(simulation.getOperator("a").retireSite("c"));

        runCommand("a", "site.join", "c");
        simulation.replaceSite("c");
        simulation.awaitReadiness();
        assertThat(buy(connectTrader("c"), 5)).isEqualTo(5);

        long importedEventCount = simulation.getNodes("c").stream()
                .mapToLong(node -> getCounter(node.getName(), "shipping_imported_events"))
                .sum();
        assertAll(() -> assertThat(importedEventCount).isLessThan(5L * burstCount));
    }

    @Test
    @ExpectedToFail(
            value = "the control group's snapshot is the list of all changes",
            withExceptions = MultipleFailuresError.class)
    void startLoadsNoMoreAfterTenTimesAsManyHaltsThatHaveEnded() {
        startCluster(new Simulation(SETTINGS.withNodeCounts(3), 1, null));
        postOffer(connectDealer("a"), 90_000);
        SimulatedClient trader = connectTrader("a");

        haltAndResume(30);
        int earlierBytes = measureControlSnapshot(trader);
        haltAndResume(270);
        int laterBytes = measureControlSnapshot(trader);

        assertAll(() -> assertThat(laterBytes).isLessThan(2 * earlierBytes));
    }

    private void haltAndResume(int haltCount) {
        for (int count = 0; count < haltCount; count++) {
            runCommand("a", "halt", "BOND1");
            runCommand("a", "resume", "BOND1");
        }
    }

    /**
     * Trades until a checkpoint covers every change so far, and returns the size of the file that a start loads and
     * replays.
     */
    private int measureControlSnapshot(SimulatedClient trader) {
        SimulatedNode node = getNode("a1");
        long appliedIndex = node.getRaftGroup(Topology.CONTROL_GROUP).getAppliedIndex();
        while (node.getNode().getReplicaStatuses().getStatuses().stream()
                .anyMatch(
                        status -> status.group() == Topology.CONTROL_GROUP && status.snapshotIndex() < appliedIndex)) {
            fillOrders(trader, 10);
        }
        return node.getDisk().getContents("snapshots/" + Topology.CONTROL_GROUP + ".snapshot").length;
    }
}
