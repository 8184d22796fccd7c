package dev.mulberry.simulator.scenario;

import static dev.mulberry.engine.EntryWriter.MAX_RULES_VERSION;
import static dev.mulberry.engine.EntryWriter.MIN_RULES_VERSION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.node.control.RulesVersionFile;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.search.RulesUpgrade;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.util.List;
import org.junit.jupiter.api.Test;

class RulesUpgradeScenarioTest extends Scenario {
    @Test
    void newClusterUsesTheNewestRulesWithoutASurvey() {
        simulation = new Simulation(ClusterSettings.DEFAULT, 1, null);
        dropVersionCallsOf("c3");
        startCluster(simulation);

        assertRulesVersion(MAX_RULES_VERSION, "a", "b", "c");
    }

    @Test
    void minimumFillQuantityIsRefusedUntilEverySiteIsUpgraded() {
        Fault oldRelease = startUpgradeExceptOn("c4");
        String[] row = {"BOND2", "", "", "", "10"};
        assertThatThrownBy(() -> simulation.awaitResult(
                        simulation.getOperator("a").sendCommand("instruments.define-all", List.of(List.of(row)))))
                .hasMessageContaining("min_fill_quantity of BOND2 needs rules version 6");
        oldRelease.heal();
        runForMillis(2_500);

        assertThat(runCommand("a", "instruments.define-all", row)).contains("set the rules of 1");
    }

    @Test
    void missedDisableRunsBeforeEverySiteIsUpgraded() {
        Fault oldRelease = startUpgradeExceptOn("c4");
        Fault cut = dropMessages(Links.around("b"));
        postOffer(connectDealer("b"), 90);
        runCommand("a", "accounts.disable", "dealer-1");
        runCommand("a", "accounts.enable", "dealer-1");
        cut.heal();
        runForMillis(4_000);
        long postingCount = getEngine("b").getQueries().getPostingCount();
        oldRelease.heal();
        runForMillis(2_500);

        assertThat(postingCount).isZero();
    }

    @Test
    void closeOnBothSidesRunsOnceBeforeEverySiteIsUpgraded() {
        Fault oldRelease = startUpgradeExceptOn("c4");
        Fault cut = dropMessages(Links.around("b"));
        for (String site : List.of("a", "b")) {
            runCommand(site, "close", "cancel-postings");
            runCommand(site, "resume", "");
        }
        postOffer(connectDealer("b"), 90);
        cut.heal();
        runForMillis(4_000);
        long postingCount = getEngine("b").getQueries().getPostingCount();
        oldRelease.heal();
        runForMillis(2_500);

        assertThat(postingCount).isOne();
    }

    @Test
    void idleShardsMoveToNewRulesOnlyOnceEveryNodeOfEverySiteAppliesThem() {
        Fault oldRelease = startUpgradeExceptOn("c4");
        postOffer(connectDealer("a"), 90);
        runForMillis(5_000);
        assertRulesVersion(MIN_RULES_VERSION, "a", "b", "c");

        oldRelease.heal();
        runForMillis(2_500);

        assertRulesVersion(MAX_RULES_VERSION, "a", "b", "c");
    }

    @Test
    void retiredSiteDoesNotDelayNewRules() {
        startUpgradeExceptOn("c1");
        destroySite("c");
        runForMillis(3_000);
        assertRulesVersion(MIN_RULES_VERSION, "a", "b");

        runCommand("a", "site.retire", "c");
        runForMillis(2_500);

        assertRulesVersion(MAX_RULES_VERSION, "a", "b");
    }

    @Test
    void decisionSurvivesRestartsAndAnEmptyDiskWhileANodeDoesNotAnswer() {
        startUpgradeExceptOn("c4").heal();
        runForMillis(2_500);
        dropVersionCallsOf("c4");

        simulation.getLiveSiteNames().forEach(this::cyclePower);
        runForMillis(3_000);
        restartOnDisk(getNode("a2"), new MemoryFileSystem());
        runForMillis(3_000);

        assertThat(simulation.getLiveNodes())
                .allMatch(
                        node -> node.getNode().getContext().getSiteState().getSiteRulesVersion() == MAX_RULES_VERSION);
    }

    /** Starts nodes whose directories are those of an older release, and of which one seems to run it still. */
    private Fault startUpgradeExceptOn(String nodeName) {
        simulation = new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3, 3, 4), 1, null);
        simulation.getLiveNodes().forEach(node -> node.getDisk().setContents(RulesVersionFile.PATH, new byte[0]));
        Fault oldRelease = dropVersionCallsOf(nodeName);
        startCluster(simulation);
        return oldRelease;
    }

    private void assertRulesVersion(int expectedVersion, String... sites) {
        assertThat(sites).extracting(site -> getEngine(site).getRulesVersion()).containsOnly(expectedVersion);
    }

    private Fault dropVersionCallsOf(String nodeName) {
        int nodeId = getNode(nodeName).getId();
        return dropMessages(message -> (message.getSourceNodeId() == nodeId || message.getDestinationNodeId() == nodeId)
                && RulesUpgrade.isVersionCall(message));
    }
}
