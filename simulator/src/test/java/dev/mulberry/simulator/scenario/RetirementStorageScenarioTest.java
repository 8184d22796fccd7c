package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.session.Queries;
import dev.mulberry.simulator.runtime.SimulatedNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A survivor that cannot import the other's vote cannot close a log, so no retirement may be decided. */
class RetirementStorageScenarioTest extends Scenario {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void siteWithFullOrHungDisksIsNoSurvivor(boolean isHung) {
        startCluster();
        for (SimulatedNode node : simulation.getNodes("b")) {
            if (isHung) {
                node.hangDisk();
            } else {
                node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + 256 * 1024);
            }
        }
        postOffer(connectDealer("a"), 300);
        runForMillis(4000);

        assertThatThrownBy(() -> simulation.awaitResult(simulation
                        .getOperator("a")
                        .sendQuery(Queries.runOperatorCommand("site.retire", List.of(List.of("c"))))))
                .hasMessageContaining("cannot vote")
                .hasMessageContaining("Nothing changed");
    }
}
