package dev.mulberry.simulator.search;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.node.replica.ReplicaStatus;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.ReplacedHost;
import dev.mulberry.simulator.runtime.Scheduler;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.storage.file.MemoryFileSystem;
import dev.mulberry.storage.history.ShardHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Disk errors, stalls and data loss. The promises cover the loss of a minority's data, so a site has at most that many
 * nodes that have lost data and not yet caught up.
 */
final class DiskFaults {
    private final Map<SimulatedNode, MemoryFileSystem> backups = new HashMap<>();
    private final Set<SimulatedNode> damagedNodes = new LinkedHashSet<>();
    /** Nodes that do not know of their damage yet. A node appears once for each such fault. */
    private final List<SimulatedNode> latentlyDamagedNodes = new ArrayList<>();

    private final Simulation simulation;
    private final RandomChoices choices;
    private int discardCount;
    private int foreignDiskCount;

    DiskFaults(Simulation simulation, RandomChoices choices) {
        this.simulation = simulation;
        this.choices = choices;
    }

    List<FaultKind> listKinds() {
        return List.of(
                new FaultKind("disk_hang", () -> choices.chooseNode().hangDisk()),
                new FaultKind("disk_slow", () -> slowDisk(choices.chooseNode())),
                new FaultKind("disk_sync_failure", () -> failSync(choices.chooseNode())),
                new FaultKind("disk_full", () -> fillDisk(choices.chooseNode())),
                new FaultKind("disk_empty", () -> loseData(node -> node.replaceDisk(new MemoryFileSystem()))),
                new FaultKind("disk_empty_with_slow_history", this::rebuildWithSlowHistory),
                new FaultKind("disk_old", this::restoreBackupLater),
                new FaultKind("replaced_host_returns", this::replaceHost),
                new FaultKind("damaged_log", () -> damageFiles("wal/", 8)),
                new FaultKind("damaged_snapshot", () -> damageFiles("snapshots/", 1)),
                new FaultKind("damaged_identity", () -> damageFiles("site-identity", 1)),
                new FaultKind("damaged_history", () -> damageFiles("history/", 2)),
                new FaultKind("missing_log_file", () -> loseData(node -> deleteFile(node, "wal/"))),
                new FaultKind("missing_snapshot", () -> loseData(node -> deleteFile(node, "snapshots/"))),
                new FaultKind("missing_history_file", () -> loseData(node -> deleteFile(node, "history/"))),
                new FaultKind("second_start_after_damage", this::startTwiceAfterDamage),
                new FaultKind("scattered_history_damage", this::scatterHistoryDamage),
                new FaultKind("damaged_history_while_running", this::flipHistoryBit));
    }

    private Fault slowDisk(SimulatedNode node) {
        node.setDiskLatency(Duration.ofMillis(choices.getRandom().nextInt(2, 50)));
        return () -> node.setDiskLatency(SimulatedNode.NORMAL_DISK_LATENCY);
    }

    private static Fault failSync(SimulatedNode node) {
        node.getDisk().setFailNextSync(true);
        return node::healAll;
    }

    private Fault fillDisk(SimulatedNode node) {
        node.getDisk()
                .setCapacityBytes(node.getDisk().getUsedBytes()
                        + (1L << choices.getRandom().nextInt(20)));
        return node::healAll;
    }

    /** The node votes, and may lead, while it lacks history. Its power fails during the fetch. */
    private @Nullable Fault rebuildWithSlowHistory() {
        SimulatedNode node = choices.chooseNode();
        if (!reserveDataLoss(node)) {
            return null;
        }
        node.replaceDisk(new MemoryFileSystem());
        node.start();
        Fault slowHistory = simulation
                .getNetwork()
                .limitBandwidth(
                        message -> message.isHistoryPage() && message.getDestinationNodeId() == node.getId(),
                        1L << choices.getRandom().nextInt(12, 18));
        boolean cutsPower = choices.getRandom().nextBoolean();
        return () -> {
            if (cutsPower) {
                node.cutPower();
                node.start();
            }
            slowHistory.heal();
        };
    }

    /** Copies a disk now, unless an older copy is kept, and returns to the copy when the fault ends. */
    private Fault restoreBackupLater() {
        SimulatedNode node = choices.chooseNode();
        if (choices.getRandom().nextBoolean()) {
            backups.remove(node);
        }
        MemoryFileSystem backup =
                backups.computeIfAbsent(node, _ -> node.getDisk().copy());
        int discardCountAtCopy = discardCount;
        return () -> {
            if (discardCount == discardCountAtCopy && reserveDataLoss(node)) {
                simulation.getCluster().getRecorder().recordOccurrence("fault.disk_old.restored", node);
                node.replaceDisk(backup.copy());
                node.start();
            }
        };
    }

    /**
     * The earlier process is a stale copy of the node for as long as it runs. Some peers may hear only one of the two.
     */
    private @Nullable Fault replaceHost() {
        SimulatedNode node = choices.chooseNode();
        if (!node.isRunning() || !reserveDataLoss(node)) {
            return null;
        }
        ReplacedHost replaced = node.replaceHost();
        latentlyDamagedNodes.add(node);
        long peerMask =
                choices.getRandom().nextBoolean() ? 0 : choices.getRandom().nextLong();
        Scheduler scheduler = simulation.getCluster().getScheduler();
        Duration delay = choices.chooseDuration(2000);
        long resumeNanos = scheduler.getNowNanos() + delay.toNanos();
        scheduler.schedule(delay, replaced::resumeProcess);
        Fault cut = simulation
                .getNetwork()
                .dropMessages(message -> peerMask != 0
                        && scheduler.getNowNanos() >= resumeNanos
                        && message.getSourceNodeId() == node.getId()
                        && message.isFromReplacedHost()
                                == (((peerMask >>> NodeId.getNumber(message.getDestinationNodeId())) & 1) == 0));
        return () -> {
            cut.heal();
            replaced.killProcess();
            latentlyDamagedNodes.remove(node);
        };
    }

    /** Starts {@code node} on a disk of another incarnation of its site. The heal puts its own disk back. */
    Fault mountForeignDisk(SimulatedNode node, MemoryFileSystem foreignDisk) {
        foreignDiskCount++;
        Fault swap = node.swapDisk(foreignDisk, /* isForeign= */ true);
        node.start();
        return () -> {
            swap.heal();
            node.healAll();
            discardBackups();
            foreignDiskCount--;
        };
    }

    /**
     * Counts {@code nodes} as having lost data until the heal, so that no other disk of their site does. Returns null
     * if one already has.
     */
    @Nullable
    Fault reserveSite(List<SimulatedNode> nodes) {
        damagedNodes.removeIf(node -> foreignDiskCount == 0 && hasCaughtUp(node));
        int site = nodes.getFirst().getSite();
        if (foreignDiskCount > 0 || damagedNodes.stream().anyMatch(node -> node.getSite() == site)) {
            return null;
        }
        damagedNodes.addAll(nodes);
        latentlyDamagedNodes.addAll(nodes);
        return () -> nodes.forEach(latentlyDamagedNodes::remove);
    }

    /** Returns a number that changes whenever earlier backups become unusable. */
    int getDiscardCount() {
        return discardCount;
    }

    /** Forgets all backups. One of another incarnation would keep its node isolated for the rest of the run. */
    void discardBackups() {
        backups.clear();
        discardCount++;
    }

    private @Nullable Fault damageFiles(String prefix, int damageCount) {
        return loseData(node -> IntStream.range(0, damageCount)
                .forEach(_ -> node.getDisk().damageRandomFile(prefix, choices.getRandom())));
    }

    private void deleteFile(SimulatedNode node, String prefix) {
        List<String> paths = node.getDisk().listPaths(prefix);
        if (!paths.isEmpty()) {
            node.getDisk().removeFile(choices.chooseElement(paths));
        }
    }

    /** The second start comes before the node has heard from a peer, and a third one at the end of the fault. */
    private @Nullable Fault startTwiceAfterDamage() {
        SimulatedNode node = choices.chooseNode();
        if (!reserveDataLoss(node)) {
            return null;
        }
        node.kill();
        String prefix = choices.chooseElement(List.of("wal/", "snapshots/", "history/"));
        IntStream.range(0, 8).forEach(_ -> node.getDisk().damageRandomFile(prefix, choices.getRandom()));
        node.start();
        List<Integer> lostShardIds = node.isRunning() ? listLostShardIds(node) : List.of();
        node.cutPower();
        node.start();
        require(
                !node.isRunning() || listLostShardIds(node).containsAll(lostShardIds),
                "the second start of %s forgot that shards %s lost their logs",
                node,
                lostShardIds);
        return () -> restartNode(node);
    }

    private List<Integer> listLostShardIds(SimulatedNode node) {
        return IntStream.range(0, simulation.getCluster().getSettings().shardCount())
                .filter(shardId ->
                        node.getShard(shardId).getRaftGroup().getStatus().logLost())
                .boxed()
                .toList();
    }

    /**
     * Damages one log on every node of a site, but each event on one node at most. Reads or the final restarts find it.
     */
    private @Nullable Fault scatterHistoryDamage() {
        SimulatedNode firstNode = choices.chooseNode();
        List<SimulatedNode> nodes = simulation.getCluster().getNodes(firstNode.getSite());
        damagedNodes.removeIf(node -> foreignDiskCount == 0 && hasCaughtUp(node));
        if (nodes.stream().anyMatch(damagedNodes::contains) || !reserveDataLoss(firstNode)) {
            return null;
        }
        String directory = ShardHistory.formatDirectory(
                choices.getRandom()
                        .nextInt(simulation.getCluster().getSettings().shardCount()),
                choices.chooseNode().getSite());
        List<StoredBlock> damagedBlocks = new ArrayList<>();
        nodes.forEach(node -> damageOtherBlocks(node.getDisk(), directory, damagedBlocks));
        damagedNodes.addAll(nodes);
        latentlyDamagedNodes.addAll(nodes);
        return () -> {
            nodes.forEach(DiskFaults::restartNode);
            nodes.forEach(latentlyDamagedNodes::remove);
        };
    }

    /** Flips a bit in up to two blocks that share no event with {@code damagedBlocks}, and adds them to it. */
    private void damageOtherBlocks(MemoryFileSystem disk, String directory, List<StoredBlock> damagedBlocks) {
        List<StoredBlock> blocks = StoredBlock.listBlocks(disk, directory);
        for (int count = 0; count < 2; count++) {
            blocks.removeIf(block -> damagedBlocks.stream().anyMatch(block::sharesEventsWith));
            if (!blocks.isEmpty()) {
                StoredBlock block = choices.chooseElement(blocks);
                disk.flipBit(
                        block.path(),
                        choices.getRandom().nextInt(Byte.SIZE * block.startOffset(), Byte.SIZE * block.endOffset()));
                damagedBlocks.add(block);
            }
        }
    }

    private static void restartNode(SimulatedNode node) {
        node.kill();
        node.start();
    }

    /** A read may find the damage. If none does, the restart at the end of the fault will. */
    private @Nullable Fault flipHistoryBit() {
        SimulatedNode node = choices.chooseNode();
        MemoryFileSystem disk = node.getDisk();
        List<String> paths = disk.listPaths("history/").stream()
                .filter(path -> disk.getContents(path).length > 0)
                .toList();
        if (paths.isEmpty() || !reserveDataLoss(node)) {
            return null;
        }
        String path = choices.chooseElement(paths);
        disk.flipBit(path, choices.getRandom().nextInt(Byte.SIZE * disk.getContents(path).length));
        latentlyDamagedNodes.add(node);
        return () -> {
            restartNode(node);
            latentlyDamagedNodes.remove(node);
        };
    }

    private @Nullable Fault loseData(Consumer<SimulatedNode> damage) {
        SimulatedNode node = choices.chooseNode();
        if (!reserveDataLoss(node)) {
            return null;
        }
        node.kill();
        damage.accept(node);
        return node::start;
    }

    private boolean reserveDataLoss(SimulatedNode node) {
        // A node on a foreign disk does not show whether its own disk has caught up.
        if (foreignDiskCount > 0) {
            return false;
        }
        damagedNodes.removeIf(this::hasCaughtUp);
        long otherCount = damagedNodes.stream()
                .filter(other -> other.getSite() == node.getSite() && !other.equals(node))
                .count();
        boolean isAllowed = otherCount < simulation.getCluster().getSettings().replicaCount() / 2;
        if (isAllowed) {
            damagedNodes.add(node);
        }
        return isAllowed;
    }

    /** An empty disk belongs to no group as far as it knows, so only each group's leader can tell what it owes. */
    private boolean hasCaughtUp(SimulatedNode node) {
        if (latentlyDamagedNodes.contains(node)
                || !node.isRunning()
                || !node.getNode().isReady()) {
            return false;
        }
        return node.getNode().getReplicaStatuses().getStatuses().stream()
                .allMatch(status -> status.member() || isKnownNonMember(node, status.group()));
    }

    private boolean isKnownNonMember(SimulatedNode node, int group) {
        List<ReplicaStatus> leaders = simulation.getCluster().getNodes(node.getSite()).stream()
                .filter(SimulatedNode::isRunning)
                .flatMap(peer -> peer.getNode().getReplicaStatuses().getStatuses().stream())
                .filter(status -> status.group() == group && status.leader())
                .toList();
        return !leaders.isEmpty()
                && leaders.stream()
                        .noneMatch(leader -> leader.raft().configuration().isMember(node.getId()));
    }
}
