package dev.mulberry.simulator.search;

import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Gives every node a legal clock offset, and then makes one node's or one site's clock wrong at a time. */
final class ClockFaults {
    private static final List<Duration> ERRORS =
            List.of(Duration.ofMillis(550), Duration.ofSeconds(1), Duration.ofSeconds(2), Duration.ofHours(8));

    /** Outlasts a node's samples of the previous fault. Two wrong sites of three would be a majority. */
    private static final Duration FAULT_SPACING = Duration.ofMillis(2500);

    private final Simulation simulation;
    private final RandomChoices choices;
    private boolean isFaultActive;

    ClockFaults(Simulation simulation, RandomChoices choices) {
        this.simulation = simulation;
        this.choices = choices;
    }

    /** Spreads the offsets over the legal 300 ms either way, but keeps each within 500 ms of any median of them. */
    static void assignLegalOffsets(Cluster cluster) {
        RandomGenerator random = cluster.getScheduler().getRandom();
        int centerMillis = random.nextInt(-100, 101);
        for (SimulatedNode node : cluster.getNodes()) {
            int offsetMillis = cluster.getSettings().hasNtp()
                    ? random.nextInt(-300, 301)
                    : centerMillis + random.nextInt(-200, 201);
            node.getClock().setOffset(Duration.ofMillis(offsetMillis));
        }
    }

    List<FaultKind> listKinds() {
        return List.of(
                new FaultKind("clock_step", () -> shiftClocks(List.of(choices.chooseNode()), Duration.ZERO)),
                new FaultKind(
                        "clock_drift", () -> shiftClocks(List.of(choices.chooseNode()), choices.chooseDuration(4000))),
                new FaultKind("site_clock_step", this::stepSiteClocks));
    }

    private @Nullable Fault stepSiteClocks() {
        boolean isDetectable = simulation.getLiveSiteNames().size() > 1
                || simulation.getCluster().getSettings().hasNtp();
        return isDetectable ? shiftClocks(simulation.getNodes(choices.chooseSiteName()), Duration.ZERO) : null;
    }

    private @Nullable Fault shiftClocks(List<SimulatedNode> nodes, Duration driftDuration) {
        if (isFaultActive) {
            return null;
        }
        isFaultActive = true;
        Duration error =
                choices.chooseElement(ERRORS).multipliedBy(choices.getRandom().nextBoolean() ? 1 : -1);
        simulation.getCluster().getRecorder().recordOccurrence("clock.shifts", nodes, error);
        List<Runnable> corrections = new ArrayList<>();
        for (SimulatedNode node : nodes) {
            Duration legalOffset = Duration.ofNanos(node.getClock().getOffsetNanos());
            node.getClock().driftToOffset(legalOffset.plus(error), driftDuration);
            corrections.add(() -> node.getClock().setOffset(legalOffset));
        }
        return () -> {
            corrections.forEach(Runnable::run);
            simulation.getCluster().getScheduler().schedule(FAULT_SPACING, () -> isFaultActive = false);
        };
    }
}
