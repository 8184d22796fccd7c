package dev.mulberry.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The replicas of one group, numbered from 1, on a seeded virtual clock and network. Safety is checked throughout. */
final class TestCluster {
    static final long MILLISECOND = 1_000_000;
    private static final long TIMEOUT_NANOS = 30_000 * MILLISECOND;

    record Message(int senderId, int receiverId, DirectBuffer bytes) {
        boolean hasTemplate(int templateId) {
            return new MessageBounds().readTemplateId(bytes, 0, bytes.capacity()) == templateId;
        }

        boolean involves(int nodeId) {
            return senderId == nodeId || receiverId == nodeId;
        }
    }

    private record Event(long timeNanos, long sequence, Runnable task) {}

    final SplittableRandom random;
    final RaftSettings settings;

    /** Shared by all replicas, as by the groups of a loop. */
    final RaftCodecs codecs = new RaftCodecs();

    final List<TestNode> nodes;
    final SafetyChecker checker = new SafetyChecker();
    final Map<String, Integer> eventCounts = new HashMap<>();
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
    private final List<Predicate<Message>> dropRules = new ArrayList<>();

    long nowNanos = MILLISECOND;
    long maxSyncNanos = MILLISECOND / 2;
    long delayNanos = MILLISECOND / 10;
    long jitterNanos;
    private long eventCount;
    private long commandCount;

    /** Starts {@code nodeCount} nodes, of which the first {@code voterCount} form the group. */
    TestCluster(long seed, RaftSettings settings, int voterCount, int nodeCount) {
        this.settings = settings;
        random = new SplittableRandom(seed);
        nodes = IntStream.rangeClosed(1, nodeCount)
                .mapToObj(nodeId -> new TestNode(this, nodeId))
                .toList();
        for (TestNode node : nodes.subList(0, voterCount)) {
            node.disk.records.add(RaftGroup.createBootstrapRecord(
                    IntStream.rangeClosed(1, voterCount).toArray()));
            node.disk.durableCount = 1;
        }
        nodes.forEach(TestNode::start);
    }

    /** Returns a group with small buffers that node 1 leads, in which every voter has applied one command. */
    static TestCluster startGroup(int voterCount, int nodeCount) {
        TestCluster cluster = new TestCluster(1, RaftSettings.DEFAULTS.divideSizes(256), voterCount, nodeCount);
        cluster.commitEverywhere();
        assertThat(cluster.awaitLeader().nodeId).isEqualTo(1);
        return cluster;
    }

    static TestCluster startGroup(int voterCount) {
        return startGroup(voterCount, voterCount);
    }

    /** A command is its id, repeated to a length that varies with the id. */
    static long decodeCommand(DirectBuffer command, int offset, int length) {
        long commandId = command.getLong(offset);
        if (!encodeCommand(commandId).equals(new UnsafeBuffer(command, offset, length))) {
            throw new AssertionError("command " + commandId + " of " + length + " bytes is corrupt");
        }
        return commandId;
    }

    private static UnsafeBuffer encodeCommand(long commandId) {
        UnsafeBuffer command = new UnsafeBuffer(new byte[Long.BYTES * (1 + Math.floorMod(commandId, 12))]);
        for (int offset = 0; offset < command.capacity(); offset += Long.BYTES) {
            command.putLong(offset, commandId);
        }
        return command;
    }

    TestNode getNode(int nodeId) {
        return nodes.get(nodeId - 1);
    }

    Optional<TestNode> findLeader() {
        return nodes.stream()
                .filter(TestNode::isServingLeader)
                .max(Comparator.comparingLong(node -> node.group.getTerm()));
    }

    TestNode awaitLeader() {
        runUntil(() -> findLeader().isPresent());
        return findLeader().orElseThrow();
    }

    TestNode awaitLeaderOtherThan(int nodeId) {
        runUntil(() -> findLeader().filter(leader -> leader.nodeId != nodeId).isPresent());
        return awaitLeader();
    }

    /** Proposes a new command at a serving leader and returns its id. */
    long propose(TestNode leader) {
        UnsafeBuffer command = encodeCommand(++commandCount);
        if (!leader.group.propose(command, 0, command.capacity())) {
            throw new AssertionError("node " + leader.nodeId + " refused a proposal");
        }
        leader.requestPoll();
        return commandCount;
    }

    /** Proposes commands until a leader applies one, and returns its id. */
    long commitCommand() {
        long deadlineNanos = nowNanos + TIMEOUT_NANOS;
        while (nowNanos < deadlineNanos) {
            TestNode leader = awaitLeader();
            long commandId = propose(leader);
            runUntil(() -> !leader.isServingLeader() || hasAppliedLast(leader, commandId));
            if (hasAppliedLast(leader, commandId)) {
                return commandId;
            }
        }
        throw new AssertionError("no leader lasted until a commit: " + formatStatuses());
    }

    /** Commits a command and waits until every member has recovered and applied all commands ever committed. */
    void commitEverywhere() {
        commitCommand();
        runUntil(() -> findLeader()
                .filter(leader -> leader.group.getConfiguration().getMembers().stream()
                        .map(this::getNode)
                        .allMatch(node ->
                                node.commands.size() == checker.committedCommands.size() && node.group.isRecovered()))
                .isPresent());
    }

    void transferLeadership(int targetId) {
        TestNode leader = awaitLeader();
        runUntil(() -> leader.group.transferLeadership(targetId));
        leader.requestPoll();
        runUntil(getNode(targetId)::isServingLeader);
    }

    /** Replaces a follower with a node outside the group. */
    void replaceVoter(int oldId, int newId) {
        RaftGroup leader = awaitLeader().group;
        runUntil(() -> leader.addLearner(newId));
        runUntil(() -> leader.promoteLearner(newId));
        runUntil(() -> leader.removeMember(oldId));
        commitCommand();
    }

    void dropMessages(Predicate<Message> rule) {
        dropRules.add(rule);
    }

    /** Diverts matching messages into the returned list, from which the test may {@link #deliver} them late. */
    List<Message> holdMessages(Predicate<Message> rule) {
        List<Message> heldMessages = new ArrayList<>();
        dropMessages(message -> rule.test(message) && heldMessages.add(message));
        return heldMessages;
    }

    /** Cuts every link between the given nodes and the others. */
    void isolate(int... nodeIds) {
        List<Integer> side = Arrays.stream(nodeIds).boxed().toList();
        dropMessages(message -> side.contains(message.senderId()) != side.contains(message.receiverId()));
    }

    void healNetwork() {
        dropRules.clear();
    }

    void transmit(Message message) {
        countEvent("message");
        if (dropRules.stream().noneMatch(rule -> rule.test(message))) {
            schedule(drawDelayNanos(), () -> deliver(message));
        }
    }

    void deliver(Message message) {
        TestNode receiver = getNode(message.receiverId());
        receiver.schedule(0, () -> {
            if (!receiver.group.onMessage(
                    message.senderId(), message.bytes(), 0, message.bytes().capacity(), nowNanos)) {
                throw new AssertionError("node " + message.senderId() + " sent a malformed message");
            }
        });
    }

    void resetConnections(int nodeId) {
        nodes.forEach(peer -> peer.schedule(drawDelayNanos(), () -> peer.group.onPeerDisconnected(nodeId, nowNanos)));
    }

    long drawSyncNanos() {
        return random.nextLong(maxSyncNanos / 2, maxSyncNanos);
    }

    void countEvent(String name) {
        eventCounts.merge(name, 1, Integer::sum);
    }

    void schedule(long delayNanos, Runnable task) {
        events.add(new Event(nowNanos + delayNanos, eventCount++, task));
    }

    void runForMillis(long millis) {
        long endNanos = nowNanos + millis * MILLISECOND;
        while (!events.isEmpty() && events.peek().timeNanos() <= endNanos) {
            runNextEvent();
        }
        nowNanos = endNanos;
    }

    void runUntil(BooleanSupplier condition) {
        long deadlineNanos = nowNanos + TIMEOUT_NANOS;
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || nowNanos > deadlineNanos) {
                throw new AssertionError("no progress: " + formatStatuses());
            }
            runNextEvent();
        }
    }

    /** Returns the virtual time that {@code action} takes. */
    long measureMillis(Runnable action) {
        long startNanos = nowNanos;
        action.run();
        return Math.ceilDiv(nowNanos - startNanos, MILLISECOND);
    }

    private void runNextEvent() {
        Event event = events.remove();
        nowNanos = event.timeNanos();
        event.task().run();
    }

    private long drawDelayNanos() {
        return delayNanos + random.nextLong(jitterNanos + 1);
    }

    private List<String> formatStatuses() {
        return nodes.stream()
                .map(node -> "\n" + node.nodeId + ": " + (node.isRunning() ? node.getStatus() : "stopped"))
                .toList();
    }

    private static boolean hasAppliedLast(TestNode node, long commandId) {
        return !node.commands.isEmpty() && node.commands.getLast() == commandId;
    }
}
