package dev.mulberry.simulator.search;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.CommittedEvent;
import dev.mulberry.simulator.check.CommittedLogs;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.runtime.Recorder;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The loss of one site while trading and other faults go on. It is partitioned, and may also lose its disks or return
 * to old copies of them. The operator retires it, its clients move, and it may be replaced. A second site may be lost
 * during that join.
 */
final class SiteLoss {
    /** Long enough for a healthy site to commit everything that is in its backups. */
    private static final Duration BACKUP_COMMIT_TIME = Duration.ofMillis(100);

    private static final Duration ATTESTATION_DELAY = Duration.ofMillis(500);
    private static final int MAX_RETIREMENT_SECONDS = 10;
    private static final String IDENTITY_PATH = "site-identity";

    private final Map<SimulatedNode, MemoryFileSystem> backups = new LinkedHashMap<>();
    private final Simulation simulation;
    private final RandomChoices choices;
    private final DiskFaults diskFaults;
    private final RestoreFaults restoreFaults;
    private final Recorder recorder;
    private final String siteName;
    private final int backupEventCount;

    /** Chooses the site and copies its disks. No fault may be active. */
    SiteLoss(Simulation simulation, RandomChoices choices, DiskFaults diskFaults, RestoreFaults restoreFaults) {
        this.simulation = simulation;
        this.choices = choices;
        this.diskFaults = diskFaults;
        this.restoreFaults = restoreFaults;
        recorder = simulation.getCluster().getRecorder();
        siteName = choices.chooseSiteName();
        simulation
                .getNodes(siteName)
                .forEach(node -> backups.put(node, node.getDisk().copy()));
        simulation.runFor(BACKUP_COMMIT_TIME);
        backupEventCount = simulation.getCommittedLogs().getEvents().size();
    }

    void loseSite() {
        // With one link cut first, the two survivors hold different lengths of the lost site's logs.
        Fault linkCut = simulation.getNetwork().dropMessages(Links.between(siteName, choices.chooseSiteName()));
        simulation.runFor(choices.chooseDuration(3000));
        Fault siteCut = simulation.getNetwork().dropMessages(Links.around(siteName));
        simulation.getCluster().getScheduler().schedule(choices.chooseDuration(8000), siteCut::heal);
        linkCut.heal();
        simulation.declareSiteLost(siteName);
        damageSite();
        simulation.runFor(choices.chooseDuration(4000));
        boolean isReplacedEarly = choices.getRandom().nextInt(6) == 0;
        if (isReplacedEarly) {
            recorder.recordOccurrence("fault.site_replaced_before_retirement", siteName);
            startReplacement();
            simulation.runFor(choices.chooseDuration(3000));
        }
        String operatorSiteName = choices.chooseSiteName();
        CompletableFuture<String> retirement =
                simulation.getOperator(operatorSiteName).retireSite(siteName);
        simulation.runFor(choices.chooseDuration(2000));
        simulation.getClients().stream()
                .filter(client -> client.getSiteName().equals(siteName))
                .forEach(client -> client.moveToSite(choices.chooseSiteName(), MovePolicy.ACCEPT_OLDER_STATE));
        if (isReplacedEarly || choices.getRandom().nextBoolean()) {
            replaceSiteAfter(retirement, operatorSiteName, isReplacedEarly);
        }
    }

    private void damageSite() {
        int choice = choices.getRandom().nextInt(3);
        diskFaults.discardBackups();
        if (choice == 0) {
            recorder.recordOccurrence("fault.site_retired_while_running", siteName);
        } else if (choice == 1) {
            rollBackSite();
        } else {
            recorder.recordOccurrence("fault.site_destroyed", siteName);
            backups.keySet().forEach(node -> node.replaceDisk(new MemoryFileSystem()));
            backups.keySet().stream()
                    .filter(_ -> choices.getRandom().nextBoolean())
                    .forEach(SimulatedNode::start);
        }
    }

    /** If the other sites can tell, the operator may also give a false attestation. */
    private void rollBackSite() {
        recorder.recordOccurrence("fault.site_rolled_back", siteName);
        backups.forEach(SimulatedNode::replaceDisk);
        if (choices.getRandom().nextInt(4) > 0) {
            backups.keySet().forEach(SimulatedNode::reboot);
        }
        backups.keySet().forEach(SimulatedNode::start);
        if (isRollbackDetectable()) {
            recorder.recordOccurrence("fault.false_attestation", siteName);
            simulation.runFor(ATTESTATION_DELAY);
            backups.keySet().stream().filter(SimulatedNode::isRunning).forEach(SimulatedNode::attestDisk);
        }
    }

    /** Returns whether another site holds a lost event of every shard. */
    private boolean isRollbackDetectable() {
        CommittedLogs logs = simulation.getCommittedLogs();
        long shardCount = logs.getEvents().stream()
                .skip(backupEventCount)
                .map(CommittedEvent::id)
                .filter(id -> id.origin() == NodeId.parseSiteName(siteName) && logs.isImported(id))
                .map(EventId::shard)
                .distinct()
                .count();
        return shardCount == simulation.getCluster().getSettings().shardCount();
    }

    private void replaceSiteAfter(CompletableFuture<String> retirement, String operatorSiteName, boolean isStarted) {
        for (int second = 0; second < MAX_RETIREMENT_SECONDS && !retirement.isDone(); second++) {
            simulation.runFor(Duration.ofSeconds(1));
        }
        if (retirement.isDone()) {
            recorder.recordOccurrence("fault.site_replaced", siteName);
            var _ = simulation.getOperator(operatorSiteName).joinSite(siteName);
            if (!isStarted) {
                startReplacement();
            }
            simulation.declareSiteReplaced(siteName);
            if (choices.getRandom().nextBoolean()) {
                runOnRetiredDisks();
            } else if (isClosedAt(operatorSiteName)) {
                loseSecondSite(operatorSiteName);
            }
        }
    }

    private boolean isClosedAt(String survivorName) {
        int site = NodeId.parseSiteName(siteName);
        return IntStream.range(0, simulation.getCluster().getSettings().shardCount())
                .allMatch(shardId -> simulation
                        .getCluster()
                        .findLeader(NodeId.parseSiteName(survivorName), shardId)
                        .map(leader -> leader.getShard(shardId).getEngine())
                        .filter(engine ->
                                engine.getCutoffIndex(site, engine.getIncarnation(site)) != ShardEngine.NO_CUTOFF)
                        .isPresent());
    }

    /** Cuts the other survivor off for good, before or after its vote for the join. It goes on trading. */
    private void loseSecondSite(String survivorName) {
        String secondName = NodeId.formatSiteName(
                Sites.getThirdSite(NodeId.parseSiteName(siteName), NodeId.parseSiteName(survivorName)));
        simulation.runFor(choices.chooseDuration(500));
        recorder.recordOccurrence("fault.site_lost_during_join", secondName);
        simulation.getNetwork().dropMessages(Links.around(secondName));
        simulation.declareSiteLost(secondName);
        var _ = simulation.getOperator(survivorName).retireSite(secondName);
    }

    private void startReplacement() {
        diskFaults.discardBackups();
        simulation.startReplacement(siteName);
        if (choices.getRandom().nextBoolean()) {
            // The replacement then trades, and suffers the other faults, while it lacks the history before its
            // snapshot.
            recorder.recordOccurrence("fault.replacement_with_slow_history", siteName);
            simulation
                    .getNetwork()
                    .disorderMessages(
                            Links.around(siteName).and(Message::isHistoryPage),
                            choices.getRandom().nextDouble(0.3, 1),
                            Duration.ofSeconds(1));
        }
    }

    /** Starts some or all nodes of the replacement on their predecessors' disks, until the operator corrects that. */
    private void runOnRetiredDisks() {
        simulation.runFor(choices.chooseDuration(3000));
        // The disks that return afterwards must be the current ones.
        restoreFaults.endRestores();
        List<Fault> faults = new ArrayList<>();
        backups.forEach((node, retiredDisk) -> {
            if (choices.getRandom().nextBoolean()) {
                faults.add(diskFaults.mountForeignDisk(node, retiredDisk));
            }
        });
        recorder.recordOccurrence("fault.retired_disks_" + faults.size(), siteName);
        simulation.runFor(choices.chooseDuration(4000));
        faults.forEach(Fault::heal);
        backups.keySet().stream().filter(this::hasRetiredIdentity).forEach(this::emptyDisk);
    }

    /**
     * An empty disk adopts the retired identity if it hears only retired disks. The operator must then empty it again.
     */
    private boolean hasRetiredIdentity(SimulatedNode node) {
        MemoryFileSystem disk = node.getDisk();
        return disk.exists(IDENTITY_PATH)
                && backups.values().stream()
                        .anyMatch(backup ->
                                Arrays.equals(backup.getContents(IDENTITY_PATH), disk.getContents(IDENTITY_PATH)));
    }

    private void emptyDisk(SimulatedNode node) {
        recorder.recordOccurrence("fault.retired_identity_adopted", node);
        node.replaceDisk(new MemoryFileSystem());
        node.start();
    }
}
