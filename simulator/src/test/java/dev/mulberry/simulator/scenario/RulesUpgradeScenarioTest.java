package dev.mulberry.simulator.scenario;

import static dev.mulberry.engine.EntryWriter.MAX_RULES_VERSION;
import static dev.mulberry.engine.EntryWriter.MIN_RULES_VERSION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.control.RulesNegotiator;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import org.junit.jupiter.api.Test;

class RulesUpgradeScenarioTest extends Scenario {
    @Test
    void idleShardMovesToNewRulesOnlyOnceEveryNodeOfItsSiteAppliesThem() {
        simulation = new Simulation(ClusterSettings.DEFAULT.withNodeCounts(4, 3, 3), 1, null);
        Fault oldRelease = dropVersionCallsTo("a4");
        startCluster(simulation);
        postOffer(connectDealer("a"), 90);
        runForMillis(5_000);
        assertThat(getEngine("a").getRulesVersion()).isEqualTo(MIN_RULES_VERSION);
        assertThat(getEngine("b").getRulesVersion()).isEqualTo(MAX_RULES_VERSION);

        oldRelease.heal();
        runForMillis(2_000);

        assertThat(getEngine("a").getRulesVersion()).isEqualTo(MAX_RULES_VERSION);
    }

    @Test
    void restartedLeaderKeepsTheLoggedRulesWhileANodeDoesNotAnswer() {
        startCluster();
        dropVersionCallsTo("a3");
        cyclePower("a");
        runForMillis(3_000);

        postOffer(connectDealer("a"), 90);

        assertThat(getEngine("a").getRulesVersion()).isEqualTo(MAX_RULES_VERSION);
    }

    private Fault dropVersionCallsTo(String nodeName) {
        int nodeId = getNode(nodeName).getId();
        return dropMessages(message -> message.getDestinationNodeId() == nodeId
                && message.bytes()
                        .getStringWithoutLengthAscii(0, message.bytes().capacity())
                        .contains(RulesNegotiator.VERSION_COMMAND));
    }
}
