package dev.mulberry.simulator.search;

import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.node.runtime.Zones;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Crashes, power cuts and pauses. None loses synced data, so any number may overlap. */
record ProcessFaults(Simulation simulation, RandomChoices choices) {
    private static final Duration SLOW_DISK_LATENCY = Duration.ofMillis(40);
    private static final int MAX_DISK_CHANGE_COUNT = 150;

    List<FaultKind> listKinds() {
        return List.of(
                new FaultKind("kill", () -> stopNodes(List.of(choices.chooseNode()), SimulatedNode::kill)),
                new FaultKind("shutdown", () -> shutDownNode(choices.chooseNode())),
                new FaultKind("power_loss", () -> stopNodes(List.of(choices.chooseNode()), SimulatedNode::cutPower)),
                new FaultKind(
                        "site_power_loss",
                        () -> stopNodes(simulation.getNodes(choices.chooseSiteName()), SimulatedNode::cutPower)),
                new FaultKind("zone_power_loss", () -> stopNodes(chooseZone(), SimulatedNode::cutPower)),
                new FaultKind(
                        "power_loss_during_disk_access", () -> interruptDiskAccess(List.of(choices.chooseNode()))),
                new FaultKind(
                        "site_power_loss_during_disk_access",
                        () -> interruptDiskAccess(simulation.getNodes(choices.chooseSiteName()))),
                new FaultKind("site_power_loss_during_sync", this::interruptSlowSyncs),
                new FaultKind("pause", () -> choices.chooseNode().pause()),
                new FaultKind("loop_count_change", this::changeLoopCounts));
    }

    private List<SimulatedNode> chooseZone() {
        Zones zones = simulation.getCluster().getSettings().createTopology().getZones();
        SimulatedNode chosen = choices.chooseNode();
        return simulation.getNodes(NodeId.formatSiteName(NodeId.getSite(chosen.getId()))).stream()
                .filter(node -> node.equals(chosen) || zones.countNeighbors(chosen.getId(), List.of(node.getId())) > 0)
                .toList();
    }

    private static Fault shutDownNode(SimulatedNode node) {
        node.shutDown();
        return () -> {
            node.kill();
            node.start();
        };
    }

    private Fault stopNodes(List<SimulatedNode> nodes, Consumer<SimulatedNode> stop) {
        nodes.forEach(stop);
        return () -> nodes.forEach(SimulatedNode::start);
    }

    /** A background task or a start-up is one simulated step, so only the disk can stop a node in the middle of one. */
    private Fault interruptDiskAccess(List<SimulatedNode> nodes) {
        boolean isDuringRecovery = choices.getRandom().nextBoolean();
        for (SimulatedNode node : nodes) {
            node.getDisk().failAfterChanges(choices.getRandom().nextInt(MAX_DISK_CHANGE_COUNT));
            if (isDuringRecovery) {
                node.cutPower();
                node.start();
            }
        }
        return () -> cyclePower(nodes);
    }

    /** Slow disks widen the interval between a write and its sync, which a power loss would otherwise rarely hit. */
    private Fault interruptSlowSyncs() {
        List<SimulatedNode> nodes = simulation.getNodes(choices.chooseSiteName());
        nodes.forEach(node -> node.setDiskLatency(SLOW_DISK_LATENCY));
        return () -> cyclePower(nodes);
    }

    private static void cyclePower(List<SimulatedNode> nodes) {
        nodes.forEach(SimulatedNode::cutPower);
        nodes.forEach(SimulatedNode::healAll);
    }

    private Fault changeLoopCounts() {
        SimulatedNode node = choices.chooseNode();
        NodeSettings settings = simulation.getCluster().getSettings().nodeSettings();
        RandomGenerator random = choices.getRandom();
        node.setSettings(new NodeSettings(
                random.nextInt(1, 4),
                random.nextInt(1, 3),
                settings.logBytes(),
                settings.bufferScale(),
                settings.historyRetention(),
                settings.fastFailureDetection()));
        return stopNodes(List.of(node), SimulatedNode::kill);
    }
}
