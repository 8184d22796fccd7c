package dev.mulberry.node.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.clock.ClockGuard;
import dev.mulberry.clock.NtpSamples;
import dev.mulberry.clock.TimeSource;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.FixedLoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.node.runtime.Transport;
import dev.mulberry.protocol.Secrets;
import dev.mulberry.storage.ManualExecutor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TimeServiceTest {
    private static final Topology TOPOLOGY = new Topology(
            3,
            1,
            3,
            IntStream.range(0, 9)
                    .mapToObj(index -> NodeId.of(index / 3, index % 3 + 1))
                    .toList());

    private record Message(long dueMillis, int source, int destination, DirectBuffer bytes) {}

    private final RandomGenerator random = new SplittableRandom(1);
    private final Map<Integer, TestNode> nodesById = new TreeMap<>();
    private final List<Message> sentMessages = new ArrayList<>();
    private long nowMillis;

    @BeforeEach
    void startNodes() {
        TOPOLOGY.getNodeIds()
                .forEach(nodeId -> nodesById.put(nodeId, new TestNode(nodeId, 75L * nodesById.size() - 300)));
    }

    @Test
    void clocksSpreadOver600MillisecondsAllStampAfterOneProbeInterval() {
        assertThat(nodesById.values()).noneMatch(node -> node.guard.mayStamp());
        advanceMillis(101);
        assertThat(nodesById.values()).allMatch(node -> node.guard.mayStamp());
    }

    @Test
    void onlyTheNodeThatStartsWithABadClockCountsAFailure() {
        TestNode fastNode = new TestNode(1, 2_000);
        nodesById.put(1, fastNode);

        advanceMillis(300);
        assertThat(fastNode.failureCounter.sum()).isOne();
        advanceMillis(1_000);

        assertThat(nodesById.values()).allMatch(node -> node.failureCounter.sum() == (node.equals(fastNode) ? 1 : 0));
    }

    @Test
    void nodeWithoutReferenceTimeCountsAFailureAfterTheStartupTimeout() {
        TestNode node = nodesById.get(1);
        nodesById.values().retainAll(List.of(node));
        node.isSending = false;

        advanceMillis(29_000);
        assertThat(node.failureCounter.sum()).isZero();
        advanceMillis(2_000);
        assertThat(node.failureCounter.sum()).isOne();
    }

    @Test
    void repliesToAnEarlierProcessAreIgnored() {
        advanceMillis(50);
        TestNode restarted = new TestNode(1, 0);
        nodesById.put(1, restarted);
        restarted.isSending = false;
        advanceMillis(1_000);

        assertThat(restarted.guard.hasReference()).isFalse();
    }

    @Test
    void nodeThatResumesWithFrozenClocksStopsOnTheQueuedProbesOfMostOfItsSite() {
        advanceMillis(1_000);
        TestNode node = nodesById.get(1);
        for (int step = 0; step < 2_000; step++) {
            node.suspendedMillis++;
            nowMillis++;
            nodesById.values().forEach(peer -> peer.service.poll());
        }

        deliverMessage(findLastMessage(2, 1));
        assertThat(node.guard.mayStamp()).isTrue();
        deliverMessage(findLastMessage(3, 1));
        assertThat(node.guard.mayStamp()).isFalse();
    }

    @Test
    void corruptedMessagesNeverThrowAndHaveNoLastingEffect() {
        advanceMillis(200);
        List<Message> samples = List.copyOf(sentMessages);
        for (int iteration = 0; iteration < 20_000; iteration++) {
            Message sample = samples.get(random.nextInt(samples.size()));
            byte[] bytes = Arrays.copyOf(sample.bytes().byteArray(), random.nextInt(8, 80));
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            deliverMessage(new Message(0, sample.source(), sample.destination(), new UnsafeBuffer(bytes)));
            advanceMillis(iteration % 40 == 0 ? 1 : 0);
        }
        advanceMillis(2_000);

        assertThat(nodesById.values()).allMatch(node -> node.guard.mayStamp());
    }

    private void advanceMillis(int durationMillis) {
        for (int step = 0; step < durationMillis; step++) {
            nowMillis++;
            sentMessages.stream()
                    .filter(message -> message.dueMillis() == nowMillis)
                    .toList()
                    .forEach(this::deliverMessage);
            nodesById.values().forEach(node -> node.service.poll());
        }
    }

    private Message findLastMessage(int senderId, int receiverId) {
        return sentMessages.stream()
                .filter(message -> message.source() == Address.ofControl(senderId)
                        && message.destination() == Address.ofControl(receiverId))
                .toList()
                .getLast();
    }

    private void deliverMessage(Message message) {
        nodesById
                .get(Address.getNodeId(message.destination()))
                .service
                .onMessage(
                        message.source(),
                        message.destination(),
                        message.bytes(),
                        0,
                        message.bytes().capacity());
    }

    private final class TestNode implements TimeSource, Transport {
        private final long offsetMillis;
        private final ClockGuard guard = new ClockGuard(this);
        private final TimeService service;
        private final LongAdder failureCounter;
        private boolean isSending = true;
        private long suspendedMillis;

        TestNode(int nodeId, long offsetMillis) {
            this.offsetMillis = offsetMillis;
            NodeContext node = new NodeContext(
                    nodeId,
                    TOPOLOGY,
                    new NodeSettings(1, 1, 1 << 20, 1),
                    guard,
                    ReferenceData.createInitial(3, SecretHash.hashSecret(Secrets.generateSecret())));
            failureCounter = node.getCounters().getCounter("clock_check_failures");
            service = new TimeService(
                    node,
                    new FixedLoopContext(Address.ofControl(nodeId), this, this, new ManualExecutor(), random),
                    new NtpSamples(0));
        }

        @Override
        public long getWallNanos() {
            return TimeUnit.MILLISECONDS.toNanos(1_800_000_000_000L + nowMillis - suspendedMillis + offsetMillis);
        }

        @Override
        public long getMonotonicNanos() {
            return TimeUnit.MILLISECONDS.toNanos(nowMillis - suspendedMillis);
        }

        @Override
        public boolean send(int source, int destination, DirectBuffer buffer, int offset, int length) {
            byte[] bytes = new byte[length];
            buffer.getBytes(offset, bytes);
            int delayMillis = Address.getSite(source) == Address.getSite(destination) ? 1 : 35;
            return isSending
                    && sentMessages.add(
                            new Message(nowMillis + delayMillis, source, destination, new UnsafeBuffer(bytes)));
        }
    }
}
