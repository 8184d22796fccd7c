package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.EntryWriter;
import dev.mulberry.node.control.RulesVersionFile;
import dev.mulberry.node.recovery.SiteIdentity;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.search.RulesUpgrade;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An operator bootstraps a replaced disk while one node of the cluster still runs an earlier release. */
class MistakenBootstrapScenarioTest extends Scenario {
    @Test
    void bootstrapOfOneNodeStartsNoNewRules() {
        simulation = new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3, 3, 4), 1, null);
        simulation.getLiveNodes().forEach(node -> node.getDisk().setContents(RulesVersionFile.PATH, new byte[0]));
        Fault oldRelease = dropMessages(Links.around("c4").and(RulesUpgrade::isVersionCall));
        startCluster(simulation);

        getNode("a2").bootstrap(SiteIdentity.ofIncarnation(0));
        getNode("a2").start();
        simulation.awaitReadiness();
        runForMillis(3000);
        assertRulesVersion(EntryWriter.MIN_RULES_VERSION);

        oldRelease.heal();
        runForMillis(3000);
        assertRulesVersion(EntryWriter.MAX_RULES_VERSION);
    }

    /** A node of the previous release has its own newest version in force, which does not make the cluster new. */
    @Test
    void bootstrapOfAWholeSiteStartsNoNewRules() {
        simulation = new Simulation(ClusterSettings.DEFAULT, 1, null);
        Stream.of("b", "c")
                .flatMap(site -> simulation.getNodes(site).stream())
                .forEach(node -> node.getDisk().setContents(RulesVersionFile.PATH, new byte[0]));
        dropMessages(Links.around("c3").and(RulesUpgrade::isVersionCall));

        startCluster(simulation);
        runForMillis(3000);

        assertRulesVersion(EntryWriter.MIN_RULES_VERSION);
    }

    private void assertRulesVersion(int expectedVersion) {
        assertThat(simulation.getLiveNodes())
                .extracting(node -> node.getNode().getContext().getSiteState().getSiteRulesVersion())
                .containsOnly(expectedVersion);
    }
}
