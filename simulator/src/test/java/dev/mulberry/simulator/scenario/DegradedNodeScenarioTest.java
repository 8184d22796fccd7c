package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SimulatedNode;
import org.junit.jupiter.api.Test;

/** Other faults at a site where some nodes lack cross-site links. */
class DegradedNodeScenarioTest extends Scenario {
    @Test
    void leaderWithAHungDiskHandsOverToANodeThatReachesFewerSites() {
        startCluster();
        // Placement first spreads the leaderships.
        runForMillis(15_000);
        SimulatedNode leader = awaitLeader("b");
        dropMessages(Links.between("b", "c").and(Links.around(leader.getName()).negate()));
        runForMillis(9000);
        Fault hang = leader.hangDisk();
        postOffer(connectDealer("a"), 300);
        runForMillis(2000);
        assertThat(awaitLeader("b")).isNotEqualTo(leader);

        hang.heal();
        runForMillis(2000);
        assertThat(awaitLeader("b")).isEqualTo(leader);
    }
}
