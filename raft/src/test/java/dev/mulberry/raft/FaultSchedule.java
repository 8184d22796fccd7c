package dev.mulberry.raft;

import static dev.mulberry.raft.TestCluster.MILLISECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/**
 * One seeded run: a phase of load with random faults, then a heal after which every member must converge. The seed also
 * picks the group size, the buffer sizes, the speeds and which kinds of fault occur at all.
 *
 * <p>The only limit on faults is the one that the restart rule assumes: at most a minority of the disks is rolled back
 * and not yet recovered.
 */
final class FaultSchedule {
    enum Action {
        KILL,
        POWER_CUT,
        SITE_POWER_CUT,
        START,
        EMPTY_DISK,
        OLD_DISK,
        TRUNCATED_LOG,
        CORRUPT_RECORD,
        LOST_SNAPSHOT,
        HUNG_DISK,
        FULL_LOG,
        PAUSE,
        ISOLATION,
        ONE_WAY_CUT,
        MESSAGE_LOSS,
        MESSAGE_DELAY,
        MESSAGE_REPLAY,
        CONNECTION_RESET,
        HEAL,
        SNAPSHOT,
        PREFERENCE,
        TRANSFER,
        MEMBERSHIP,
        SHUTDOWN,
        START_ONE,
        ISOLATION_OF_ONE
    }

    private static final int STEP_COUNT = 120;
    private static final List<Action> WITNESS_ACTIONS = List.of(
            Action.SHUTDOWN, Action.START_ONE, Action.START_ONE, Action.ISOLATION_OF_ONE, Action.OLD_DISK, Action.HEAL);

    final TestCluster cluster;
    private final SplittableRandom random;
    private final boolean witnessed;
    private final int voterCount;
    private final List<Action> actions = new ArrayList<>(List.of(Action.START, Action.START, Action.HEAL, Action.HEAL));
    private final Map<Integer, List<TestDisk>> backupsByNodeId = new HashMap<>();
    private final Set<TestNode> rolledBackNodes = new HashSet<>();

    /**
     * @param witnessed whether to keep one of three voters down for long, so that the other two register with each
     *     other
     */
    FaultSchedule(long seed, boolean witnessed) {
        this.witnessed = witnessed;
        random = new SplittableRandom(seed);
        voterCount = witnessed ? 3 : pickElement(List.of(1, 3, 3, 3, 5, 5, 5));
        RaftSettings settings = RaftSettings.DEFAULTS.divideSizes(pickElement(List.of(64, 1024, 8192)));
        cluster = new TestCluster(random.nextLong(), settings, voterCount, voterCount + random.nextInt(3));
        cluster.jitterNanos = pickElement(List.of(0, 1, 20)) * MILLISECOND;
        cluster.maxSyncNanos = pickElement(List.of(1, 5, 40)) * MILLISECOND;
        for (Action action : EnumSet.range(Action.KILL, Action.MEMBERSHIP)) {
            for (int weight = pickElement(List.of(0, 0, 1, 1, 3)); weight > 0; weight--) {
                actions.add(action);
            }
        }
        if (witnessed) {
            actions.removeIf(action -> action == Action.START || action == Action.SITE_POWER_CUT);
            Collections.nCopies(4, WITNESS_ACTIONS).forEach(actions::addAll);
        }
        cluster.nodes.forEach(this::saveBackup);
    }

    void addWeight(Action action, int weight) {
        actions.addAll(Collections.nCopies(weight, action));
    }

    void run() {
        int maxGapMillis = pickElement(witnessed ? List.of(100, 400, 800) : List.of(3, 30, 100));
        for (int step = 0; step < STEP_COUNT; step++) {
            for (int burst = 0; burst < 3; burst++) {
                cluster.runForMillis(random.nextInt(maxGapMillis));
                cluster.nodes.stream().filter(TestNode::isServingLeader).forEach(cluster::propose);
            }
            cluster.runForMillis(random.nextLong(2 + 2 * (cluster.jitterNanos + cluster.maxSyncNanos) / MILLISECOND));
            rolledBackNodes.removeIf(node -> node.isRunning() && node.group.isRecovered());
            saveBackup(pickElement(cluster.nodes));
            performAction(pickElement(actions), pickElement(cluster.nodes));
        }
        cluster.healNetwork();
        startStoppedNodes();
        cluster.commitEverywhere();
    }

    private void performAction(Action action, TestNode node) {
        switch (action) {
            case KILL -> node.kill();
            case POWER_CUT -> node.restartOn(node.disk);
            case SITE_POWER_CUT -> cluster.nodes.forEach(each -> each.restartOn(each.disk));
            case START -> startStoppedNodes();
            case EMPTY_DISK, OLD_DISK, TRUNCATED_LOG, CORRUPT_RECORD, LOST_SNAPSHOT -> rollBackDisk(action, node);
            case HUNG_DISK -> runTemporarily(() -> node.diskHung = true, () -> node.diskHung = false);
            case FULL_LOG -> runTemporarily(() -> node.logFull = true, () -> node.logFull = false);
            case PAUSE -> runTemporarily(() -> node.paused = true, () -> node.paused = false);
            case ISOLATION -> cluster.isolate(node.nodeId, pickElement(cluster.nodes).nodeId);
            case ONE_WAY_CUT -> cluster.dropMessages(pickLinks(node));
            case MESSAGE_LOSS -> cluster.dropMessages(_ -> random.nextInt(10) == 0);
            case MESSAGE_DELAY -> deliverLate(pickLinks(node), true);
            case MESSAGE_REPLAY -> deliverLate(_ -> random.nextInt(20) == 0, false);
            case CONNECTION_RESET -> cluster.resetConnections(node.nodeId);
            case HEAL -> cluster.healNetwork();
            case SNAPSHOT -> node.schedule(0, node::takeSnapshot);
            case PREFERENCE -> node.schedule(0, () -> node.group.setPreferNotToLead(random.nextBoolean()));
            case TRANSFER -> callLeaders(action, group -> group.transferLeadership(node.nodeId));
            case MEMBERSHIP -> callLeaders(action, this::changeMembers);
            case SHUTDOWN -> node.shutDown();
            case START_ONE ->
                cluster.nodes.stream()
                        .filter(each -> !each.isRunning() && random.nextInt(4) > 0)
                        .findFirst()
                        .ifPresent(TestNode::start);
            case ISOLATION_OF_ONE -> {
                cluster.healNetwork();
                cluster.isolate(node.nodeId);
                cluster.resetConnections(node.nodeId);
            }
        }
    }

    private void rollBackDisk(Action action, TestNode node) {
        if (!rolledBackNodes.contains(node) && rolledBackNodes.size() >= voterCount / 2) {
            return;
        }
        if (node.disk.durableCount > 0) {
            rolledBackNodes.add(node);
            cluster.countEvent(action.name());
            node.restartOn(createFaultyDisk(action, node));
        }
    }

    private TestDisk createFaultyDisk(Action action, TestNode node) {
        TestDisk disk = node.disk.copyDurable();
        disk.damaged = random.nextBoolean();
        switch (action) {
            case OLD_DISK ->
                disk = pickElement(backupsByNodeId.get(node.nodeId)).copyDurable();
            case TRUNCATED_LOG -> disk.truncateLog(random.nextInt(disk.durableCount));
            case CORRUPT_RECORD -> disk.dropRecord(random.nextInt(disk.durableCount));
            case LOST_SNAPSHOT -> disk.snapshot = TestDisk.Snapshot.EMPTY;
            default -> disk = new TestDisk();
        }
        return disk;
    }

    /** Takes the next step of replacing a voter, as placement does: add a learner, promote it, remove a voter. */
    private boolean changeMembers(RaftGroup group) {
        Configuration configuration = group.getConfiguration();
        if (configuration.voters().size() > voterCount) {
            return group.removeMember(pickElement(configuration.voters()));
        }
        if (configuration.learners().isEmpty()) {
            return cluster.nodes.stream().anyMatch(node -> random.nextBoolean() && group.addLearner(node.nodeId));
        }
        int learnerId = configuration.learners().getFirst();
        return random.nextInt(5) == 0 ? group.removeMember(learnerId) : group.promoteLearner(learnerId);
    }

    private void callLeaders(Action action, Predicate<RaftGroup> call) {
        for (TestNode node : cluster.nodes) {
            if (node.isServingLeader() && call.test(node.group)) {
                cluster.countEvent(action.name());
                node.requestPoll();
            }
        }
    }

    /** Picks a random subset of the one-way links to and from {@code node}. */
    private Predicate<TestCluster.Message> pickLinks(TestNode node) {
        long mask = random.nextLong();
        return message ->
                message.involves(node.nodeId) && (mask >> (8 * message.senderId() + message.receiverId()) & 1) == 1;
    }

    private void deliverLate(Predicate<TestCluster.Message> rule, boolean dropOriginal) {
        cluster.dropMessages(message -> {
            boolean matched = rule.test(message);
            if (matched) {
                cluster.schedule(drawDurationNanos(), () -> cluster.deliver(message));
            }
            return matched && dropOriginal;
        });
    }

    private void runTemporarily(Runnable start, Runnable end) {
        start.run();
        cluster.schedule(drawDurationNanos(), end);
    }

    private void startStoppedNodes() {
        cluster.nodes.stream().filter(node -> !node.isRunning()).forEach(TestNode::start);
    }

    private void saveBackup(TestNode node) {
        backupsByNodeId.computeIfAbsent(node.nodeId, _ -> new ArrayList<>()).add(node.disk.copyDurable());
    }

    private long drawDurationNanos() {
        return random.nextLong(pickElement(List.of(20, 200, 2000)) * MILLISECOND);
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
