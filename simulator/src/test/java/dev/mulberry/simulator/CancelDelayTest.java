package dev.mulberry.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Sessions move with a cancel to a site of five nodes, two of which have failed, while its clocks may be wrong. */
class CancelDelayTest {
    /** Below the 5 s of the guarantee, and counted from the move, so it includes the elections. */
    private static final Duration MAX_LATENCY = Duration.ofMillis(3500);

    private static final int SEED_COUNT = Integer.getInteger("seedCount", 2);
    private static final int DEALER_COUNT = 15;
    private static final ClusterSettings SETTINGS =
            ClusterSettings.DEFAULT.withNodeCounts(5, 5, 5).withReplicaCount(5).withShardCount(5);

    enum NodeFault {
        PAUSE,
        POWER_LOSS,
        RESTART,
        EMPTY_DISK,
        ISOLATION,
        OUTBOUND_CUT,
        INBOUND_CUT
    }

    @ParameterizedTest
    @EnumSource
    void cancelIsAnsweredInTime(NodeFault fault) {
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            assertThat(measureMaxLatency(fault, seed)).as("seed %d", seed).isLessThan(MAX_LATENCY);
        }
    }

    private static Duration measureMaxLatency(NodeFault fault, long seed) {
        Simulation simulation = new Simulation(SETTINGS, seed, null).startCluster();
        RandomGenerator random = simulation.getCluster().getScheduler().getRandom();
        List<SimulatedClient> dealers = Stream.generate(() -> simulation.connectDealer("a"))
                .limit(DEALER_COUNT)
                .toList();
        List<TrackedRequest<Post>> postings = dealers.stream()
                .map(dealer -> simulation.awaitOutcome(dealer.offer(90)))
                .toList();
        List<SimulatedNode> nodes = new ArrayList<>(simulation.getNodes("b"));
        nodes.forEach(node -> node.getClock().setOffset(Duration.ofSeconds(2)));
        simulation.runFor(Duration.ofSeconds(2));
        if (seed % 2 == 0) {
            nodes.forEach(node -> node.getClock().setOffset(Duration.ZERO));
        }
        Collections.shuffle(nodes, random);
        nodes.subList(0, 2).forEach(node -> applyFault(simulation, node, fault));
        simulation.runFor(Duration.ofMillis(random.nextInt(1000)));

        long startNanos = simulation.getCluster().getScheduler().getNowNanos();
        List<TrackedRequest<Cancel>> cancels = new ArrayList<>();
        for (int index = 0; index < DEALER_COUNT; index++) {
            dealers.get(index).moveToSite("b", MovePolicy.REQUIRE_SEEN_HISTORY);
            cancels.add(dealers.get(index).cancel(postings.get(index)));
        }
        simulation.runUntil("every cancel is answered", () -> cancels.stream().allMatch(TrackedRequest::isAnswered));
        return Duration.ofNanos(simulation.getCluster().getScheduler().getNowNanos() - startNanos);
    }

    private static void applyFault(Simulation simulation, SimulatedNode node, NodeFault fault) {
        switch (fault) {
            case PAUSE -> node.pause();
            case POWER_LOSS -> node.cutPower();
            case RESTART -> node.kill();
            case EMPTY_DISK -> node.replaceDisk(new MemoryFileSystem());
            case ISOLATION -> simulation.getNetwork().dropMessages(Links.around(node.getName()));
            case OUTBOUND_CUT -> simulation.getNetwork().dropMessages(Links.oneWay(node.getName(), "a b c"));
            case INBOUND_CUT -> simulation.getNetwork().dropMessages(Links.oneWay("a b c", node.getName()));
        }
        node.start();
    }
}
