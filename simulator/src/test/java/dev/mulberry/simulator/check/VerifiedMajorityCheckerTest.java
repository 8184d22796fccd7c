package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.ReplacedHost;
import dev.mulberry.simulator.runtime.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The checker is told of reboots that the nodes' records do not show. */
class VerifiedMajorityCheckerTest {
    private final Simulation simulation = new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3), 1, null);

    @Test
    void rejectsARecoveryFromOneVerifiedDiskOfThree() {
        assertThatThrownBy(() -> restartWithHiddenReboots(2, /* witnessCount= */ 0))
                .hasMessageContaining("from a majority of unverified disks");
    }

    @Test
    void acceptsARecoveryFromTwoVerifiedDisksOfThree() {
        assertThatCode(() -> restartWithHiddenReboots(1, /* witnessCount= */ 0)).doesNotThrowAnyException();
    }

    @Test
    void oneWitnessJustifiesOnlyOneGroupOfItsNode() {
        assertThatThrownBy(() -> restartWithHiddenReboots(2, /* witnessCount= */ 1))
                .hasMessageContaining("from a majority of unverified disks");
    }

    @Test
    void acceptsARecoveryWithAWitnessForEachGroup() {
        assertThatCode(() -> restartWithHiddenReboots(2, /* witnessCount= */ 2)).doesNotThrowAnyException();
    }

    @Test
    void rejectsARecoveryThatCountsAFrozenReplacedHost() {
        assertThatThrownBy(() -> restartBesideReplacedHost(/* wasVerified= */ true, /* resumes= */ false))
                .hasMessageContaining("from a majority of unverified disks");
    }

    @Test
    void rejectsARecoveryThatCountsAReplacedHostWhichWasNeverVerified() {
        assertThatThrownBy(() -> restartBesideReplacedHost(/* wasVerified= */ false, /* resumes= */ true))
                .hasMessageContaining("from a majority of unverified disks");
    }

    @Test
    void acceptsARecoveryThatCountsAVerifiedReplacedHostWhichRuns() {
        assertThatCode(() -> restartBesideReplacedHost(/* wasVerified= */ true, /* resumes= */ true))
                .doesNotThrowAnyException();
    }

    /** The first node's host is replaced, and the second restarts with a hidden reboot, beside one verified disk. */
    private void restartBesideReplacedHost(boolean wasVerified, boolean resumes) {
        VerifiedMajorityChecker checker = new VerifiedMajorityChecker(simulation.getCluster());
        simulation.getCluster().setHostListeners(checker);
        List<SimulatedNode> nodes = simulation.startCluster().getNodes("a");
        simulation.runFor(Duration.ofSeconds(1));
        if (!wasVerified) {
            checker.onContinuityLost(nodes.getFirst());
        }
        ReplacedHost host = nodes.getFirst().replaceHost();
        nodes.getFirst().kill();
        nodes.get(1).kill();
        simulation.runFor(Duration.ofMillis(100));
        checker.onContinuityLost(nodes.get(1));
        if (resumes) {
            host.resumeProcess();
        } else {
            nodes.getFirst().start();
        }
        nodes.get(1).start();
        simulation.runUntil(
                "a2 has recovered", () -> nodes.get(1).getRaftGroup(0).isRecovered());
        simulation.runFor(Duration.ofMillis(100));
    }

    /** The first node claims {@code witnessCount} witnesses for its two groups. */
    private void restartWithHiddenReboots(int rebootCount, int witnessCount) {
        VerifiedMajorityChecker checker = new VerifiedMajorityChecker(simulation.getCluster());
        simulation.getCluster().setHostListeners(checker);
        List<SimulatedNode> nodes = simulation.startCluster().getNodes("a");
        nodes.forEach(SimulatedNode::kill);
        nodes.subList(0, rebootCount).forEach(checker::onContinuityLost);
        nodes.forEach(SimulatedNode::start);
        nodes.getFirst()
                .getNode()
                .getContext()
                .getCounters()
                .getCounter("witnessed_recoveries")
                .add(witnessCount);
        simulation.runFor(Duration.ofSeconds(2));
        simulation.awaitReadiness();
    }
}
