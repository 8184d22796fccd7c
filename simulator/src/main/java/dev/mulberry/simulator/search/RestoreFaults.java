package dev.mulberry.simulator.search;

import dev.mulberry.node.replica.ReplicaStatus;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.raft.RaftGroup;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reboots, and starts of whole majorities on old disks. The operator attests only disks that are current. */
final class RestoreFaults {
    private static final int MAX_REMOVAL_SECONDS = 25;

    /** Each puts the current disks of some restored nodes back. */
    private final List<Fault> activeRestores = new ArrayList<>();

    private final Simulation simulation;
    private final Cluster cluster;
    private final RandomChoices choices;
    private final DiskFaults diskFaults;

    RestoreFaults(Simulation simulation, RandomChoices choices, DiskFaults diskFaults) {
        this.simulation = simulation;
        this.choices = choices;
        this.diskFaults = diskFaults;
        cluster = simulation.getCluster();
    }

    List<FaultKind> listKinds() {
        int minorityCount = cluster.getSettings().replicaCount() / 2;
        return List.of(
                new FaultKind("reboot_of_minority", () -> rebootNodes(chooseVoters(minorityCount))),
                new FaultKind("reboot_of_majority", () -> rebootNodes(chooseVoters(minorityCount + 1))),
                new FaultKind("restored_majority", () -> restoreLater(chooseVoters(minorityCount + 1))),
                new FaultKind("restored_site_after_cut", this::restoreSiteAfterCut));
    }

    /** Puts all current disks back. */
    void endRestores() {
        List.copyOf(activeRestores).forEach(this::endRestore);
    }

    /**
     * If a site has enough spare nodes, removes most voters of a group, and starts them on their earlier disks where
     * they reach only each other. Then they return as empty nodes. No fault may be active.
     */
    void startFormerMembers() {
        int replicaCount = cluster.getSettings().replicaCount();
        String siteName = choices.chooseSiteName();
        List<SimulatedNode> siteNodes = simulation.getNodes(siteName);
        int formerCount = Math.min(replicaCount, siteNodes.size() - replicaCount);
        if (formerCount <= replicaCount / 2) {
            return;
        }
        List<SimulatedNode> nodes = chooseVoters(choices.chooseElement(siteNodes), formerCount);
        Map<SimulatedNode, MemoryFileSystem> backups = copyDisks(nodes);
        for (int second = 0;
                second < MAX_REMOVAL_SECONDS && nodes.stream().anyMatch(RestoreFaults::hasReplica);
                second++) {
            sendNodeCommand("node.remove", nodes);
            simulation.runFor(Duration.ofSeconds(1));
        }
        if (!nodes.isEmpty() && nodes.stream().noneMatch(RestoreFaults::hasReplica)) {
            String names = nodes.stream().map(SimulatedNode::getName).collect(Collectors.joining(" "));
            cluster.getRecorder().recordOccurrence("fault.former_members_" + nodes.size(), names);
            Fault cut = simulation.getNetwork().dropMessages(Links.around(names));
            Fault restore = startOnBackups(backups);
            simulation.runFor(Duration.ofSeconds(2));
            cut.heal();
            simulation.runFor(choices.chooseDuration(2000));
            restore.heal();
        }
        sendNodeCommand("node.add", nodes);
    }

    /** The operator returns at the heal. */
    private Fault rebootNodes(List<SimulatedNode> nodes) {
        List<Fault> holds =
                nodes.stream().map(SimulatedNode::withholdAttestation).toList();
        nodes.forEach(SimulatedNode::reboot);
        nodes.forEach(SimulatedNode::start);
        return () -> holds.forEach(Fault::heal);
    }

    /** The other sites get nothing of what the site does after the copy, so only the start rule can stop it. */
    private Fault restoreSiteAfterCut() {
        String siteName = choices.chooseSiteName();
        Fault cut = simulation.getNetwork().dropMessages(Links.around(siteName));
        Fault restore = restoreLater(simulation.getNodes(siteName));
        return () -> {
            restore.heal();
            cut.heal();
        };
    }

    /** Copies the disks now. The heal starts the nodes on the copies, and later puts their current disks back. */
    private Fault restoreLater(List<SimulatedNode> nodes) {
        Map<SimulatedNode, MemoryFileSystem> backups = copyDisks(nodes);
        int discardCount = diskFaults.getDiscardCount();
        List<Long> batchNumbers =
                nodes.stream().map(SimulatedNode::getNextBatchNumber).toList();
        return () -> {
            // A copy can include one batch that was not synced yet. One that lacks nothing is the current disk.
            boolean areCopiesOld = nodes.stream()
                    .allMatch(node -> node.getNextBatchNumber() > batchNumbers.get(nodes.indexOf(node)) + 1);
            Fault reservation =
                    areCopiesOld && discardCount == diskFaults.getDiscardCount() ? reserveSite(nodes) : null;
            if (reservation != null) {
                cluster.getRecorder().recordOccurrence("fault.majority_on_backups", nodes);
                Fault swaps = startOnBackups(backups);
                Fault restore = () -> {
                    swaps.heal();
                    reservation.heal();
                };
                activeRestores.add(restore);
                cluster.getScheduler().schedule(choices.chooseDuration(4000), () -> endRestore(restore));
            }
        };
    }

    /** A witness could repair the copies. Neither they nor the current disks would then be complete for all groups. */
    private @Nullable Fault reserveSite(List<SimulatedNode> nodes) {
        if (nodes.isEmpty()) {
            return null;
        }
        List<SimulatedNode> siteNodes = cluster.getNodes(nodes.getFirst().getSite());
        boolean mayHaveWitness = nodes.size() < siteNodes.size()
                && siteNodes.stream()
                        .anyMatch(node -> !node.isRunning()
                                || !node.getNode().isReady()
                                || node.getNode().getContext().getHealth().isShuttingDown()
                                || Arrays.stream(node.getGroups())
                                        .anyMatch(group ->
                                                node.getRaftGroup(group).getWitnessId() != RaftGroup.NO_NODE));
        return mayHaveWitness ? null : diskFaults.reserveSite(nodes);
    }

    /** Restores the directories within the same boot, or the volumes with a reboot. */
    private Fault startOnBackups(Map<SimulatedNode, MemoryFileSystem> backups) {
        List<Fault> swaps = new ArrayList<>();
        backups.forEach((node, backup) -> swaps.add(node.swapDisk(backup, /* isForeign= */ false)));
        if (choices.getRandom().nextBoolean()) {
            backups.keySet().forEach(SimulatedNode::reboot);
        }
        backups.keySet().forEach(SimulatedNode::start);
        return () -> {
            swaps.forEach(Fault::heal);
            backups.keySet().forEach(SimulatedNode::start);
        };
    }

    private void endRestore(Fault restore) {
        if (activeRestores.remove(restore)) {
            restore.heal();
        }
    }

    private List<SimulatedNode> chooseVoters(int count) {
        return chooseVoters(choices.chooseNode(), count);
    }

    /** Returns up to {@code count} voters of one group, as {@code node} knows them. */
    private List<SimulatedNode> chooseVoters(SimulatedNode node, int count) {
        if (!node.isRunning()) {
            return List.of();
        }
        int group =
                choices.chooseElement(Arrays.stream(node.getGroups()).boxed().toList());
        List<Integer> voterIds =
                new ArrayList<>(node.getRaftGroup(group).getConfiguration().voters());
        Collections.shuffle(voterIds, choices.getRandom());
        return voterIds.stream().limit(count).map(cluster::getNode).toList();
    }

    private void sendNodeCommand(String command, List<SimulatedNode> nodes) {
        nodes.forEach(node -> simulation
                .getOperator(NodeId.formatSiteName(node.getSite()))
                .tryCommand(command, List.of(List.of(node.getName()))));
    }

    private static boolean hasReplica(SimulatedNode node) {
        return node.getNode().getReplicaStatuses().getStatuses().stream().anyMatch(ReplicaStatus::member);
    }

    private static Map<SimulatedNode, MemoryFileSystem> copyDisks(List<SimulatedNode> nodes) {
        Map<SimulatedNode, MemoryFileSystem> backups = new LinkedHashMap<>();
        nodes.forEach(node -> backups.put(node, node.getDisk().copy()));
        return backups;
    }
}
