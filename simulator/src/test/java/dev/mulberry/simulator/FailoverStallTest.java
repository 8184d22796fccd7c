package dev.mulberry.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Bounds, in virtual time, how long any order waits when a node that leads shards and serves sessions fails under load.
 */
class FailoverStallTest {
    private static final Duration SETTLING_TIME = Duration.ofSeconds(5);
    private static final Duration UNNOTICED_LATENCY = Duration.ofMillis(20);

    enum NodeFault {
        KILL,
        POWER_LOSS,
        PAUSE,
        PARTITIONED_FROM_PEERS,
        DRAIN
    }

    private Simulation simulation;
    private SimulatedNode node;
    private StallProbe probe;

    @AfterEach
    void verifyPromises() {
        probe.stop();
        simulation.healAndVerify();
    }

    @ParameterizedTest
    @CsvSource({
        "false, KILL, 20",
        "false, POWER_LOSS, 300",
        "false, PAUSE, 300",
        "false, PARTITIONED_FROM_PEERS, 300",
        "false, DRAIN, 20",
        "true, KILL, 20",
        "true, POWER_LOSS, 110",
        "true, PAUSE, 110",
        "true, PARTITIONED_FROM_PEERS, 200",
        "true, DRAIN, 20"
    })
    void faultDelaysNoOrderBeyondItsBound(boolean fastFailureDetection, NodeFault fault, int maxMillis) {
        startLoad(fastFailureDetection);
        switch (fault) {
            case KILL -> node.kill();
            case POWER_LOSS -> node.cutPower();
            case PAUSE -> node.pause();
            case PARTITIONED_FROM_PEERS -> simulation.getNetwork().dropMessages(Links.around(node.getName()));
            case DRAIN -> runCommand("node.drain", node.getName());
        }

        assertThat(measureMaxLatency()).isLessThan(Duration.ofMillis(maxMillis));
    }

    @ParameterizedTest
    @CsvSource({"false, 300", "true, 150"})
    void powerLossWhileReplicasMoveDelaysNoOrderBeyondItsBound(boolean fastFailureDetection, int maxMillis) {
        startLoad(fastFailureDetection);
        runCommand("node.add", "a4");
        simulation.runUntil(
                "a group has four voters",
                () -> IntStream.range(0, 4)
                        .anyMatch(shardId -> node.getShard(shardId)
                                        .getRaftGroup()
                                        .getConfiguration()
                                        .voters()
                                        .size()
                                == 4));

        node.cutPower();

        assertThat(measureMaxLatency()).isLessThan(Duration.ofMillis(maxMillis));
    }

    @Test
    void rebuildOfAWipedNodeDelaysNoOrder() {
        startLoad(/* fastFailureDetection= */ false);
        node.replaceDisk(new MemoryFileSystem());
        measureMaxLatency();

        node.start();
        simulation.awaitReadiness();

        assertThat(measureMaxLatency()).isLessThan(UNNOTICED_LATENCY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neitherAPauseOfTheWholeHostNorTheEndOfTheLoadCausesAnElection(boolean fastFailureDetection) {
        startLoad(fastFailureDetection);
        long leadershipCount = countLeaderships();

        for (int pauseMillis = 60; pauseMillis < 500; pauseMillis += 35) {
            List<Fault> pauses =
                    simulation.getNodes("a").stream().map(SimulatedNode::pause).toList();
            simulation.runFor(Duration.ofMillis(pauseMillis));
            pauses.forEach(Fault::heal);
            simulation.runFor(SETTLING_TIME);
        }
        probe.stop();
        simulation.runFor(SETTLING_TIME);

        assertThat(countLeaderships()).isEqualTo(leadershipCount);
    }

    @Test
    void pauseOfOneNodeFor200MillisecondsCausesNoElection() {
        startLoad(/* fastFailureDetection= */ false);
        long leadershipCount = countLeaderships();
        for (SimulatedNode pausedNode : simulation.getNodes("a")) {
            Fault pause = pausedNode.pause();
            simulation.runFor(Duration.ofMillis(200));
            pause.heal();
            simulation.runFor(SETTLING_TIME);
        }

        assertThat(countLeaderships()).isEqualTo(leadershipCount);
    }

    @Test
    void leaderThatResumesLastAfterAPauseOfTheWholeHostKeepsLeading() {
        startLoad(/* fastFailureDetection= */ false);
        long leadershipCount = countLeaderships();
        List<Fault> pauses =
                simulation.getNodes("a").stream().map(SimulatedNode::pause).toList();
        simulation.runFor(Duration.ofMillis(900));
        for (Fault pause : pauses) {
            pause.heal();
            simulation.runFor(Duration.ofMillis(20));
        }
        simulation.runFor(SETTLING_TIME);

        assertThat(countLeaderships()).isEqualTo(leadershipCount);
    }

    @Test
    void sessionsReturnUnnoticedToARestartedNodeOnceItIsWarm() {
        startLoad(/* fastFailureDetection= */ false);
        node.kill();
        measureMaxLatency();
        node.start();
        NodeContext context = node.getNode().getContext();
        LongAdder resumedSessions = context.getCounters().getCounter("gateway_sessions_resumed");

        context.getHealth().setWarmingUp(true);
        simulation.runFor(Duration.ofSeconds(40));
        assertThat(resumedSessions.sum()).isZero();
        context.getHealth().setWarmingUp(false);
        simulation.runFor(Duration.ofSeconds(20));

        assertThat(measureMaxLatency()).isLessThan(UNNOTICED_LATENCY);
        assertThat(resumedSessions.sum()).isPositive();
    }

    private void startLoad(boolean fastFailureDetection) {
        NodeSettings settings = new NodeSettings(1, 1, 4 << 20, 32, Duration.ZERO, fastFailureDetection);
        simulation = Simulation.start(new ClusterSettings(List.of(4), 3, 4, false, settings));
        node = simulation.getNode("a1");
        runCommand("node.remove", "a4");
        simulation.runFor(Duration.ofSeconds(20));
        probe = new StallProbe(simulation);
        measureMaxLatency();
    }

    private long countLeaderships() {
        return simulation.getCluster().getCoverage().getOrDefault("node.leaderships_gained", 0L);
    }

    private Duration measureMaxLatency() {
        simulation.runFor(SETTLING_TIME);
        return probe.takeMaxLatency();
    }

    private void runCommand(String command, String nodeName) {
        simulation.awaitResult(simulation.getOperator("a").runCommand(command, nodeName));
    }
}
