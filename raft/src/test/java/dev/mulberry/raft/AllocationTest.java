package dev.mulberry.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.MessageHandler;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.OneToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;
import org.junit.jupiter.api.Test;

class AllocationTest {
    private static final int COMMAND_COUNT = 100_000;
    private static final long STEP_NANOS = 100_000;

    private final Host[] hosts = {new Host(0), new Host(1), new Host(2)};
    private final UnsafeBuffer command = new UnsafeBuffer(new byte[100]);
    private long nowNanos;

    @Test
    void replicationAllocatesNothingInSteadyState() {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        replicateCommands();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        replicateCommands();
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

        assertThat(hosts[2].group.getAppliedIndex()).isGreaterThan(COMMAND_COUNT * 19L / 10);
        assertThat(allocatedBytes / COMMAND_COUNT).as("bytes per command").isZero();
    }

    private void replicateCommands() {
        for (int number = 0; number < COMMAND_COUNT; number++) {
            nowNanos += STEP_NANOS;
            hosts[0].group.propose(command, 0, command.capacity());
            for (Host host : hosts) {
                host.inbox.read(host);
                host.group.onDurable(host.position);
                host.group.poll(nowNanos);
                host.group.applyEntries(Integer.MAX_VALUE);
            }
        }
    }

    /** A host with an instant disk that allocates nothing itself. */
    private final class Host implements RaftHost, MessageHandler {
        final int nodeId;
        final RaftGroup group;
        final RingBuffer inbox = new OneToOneRingBuffer(
                new UnsafeBuffer(ByteBuffer.allocateDirect((1 << 20) + RingBufferDescriptor.TRAILER_LENGTH)));
        long position;

        Host(int nodeId) {
            this.nodeId = nodeId;
            group = new RaftGroup(
                    nodeId,
                    RaftSettings.DEFAULTS,
                    new RaftCodecs(),
                    this,
                    new SplittableRandom(nodeId),
                    SnapshotMetadata.EMPTY);
            byte[] record = RaftGroup.createBootstrapRecord(0, 1, 2);
            group.replayRecord(new UnsafeBuffer(record), 0, record.length);
        }

        @Override
        public void onMessage(int messageType, MutableDirectBuffer message, int offset, int length) {
            group.onMessage(messageType - 1, message, offset, length, nowNanos);
        }

        @Override
        public void send(int receiverId, DirectBuffer message, int offset, int length) {
            hosts[receiverId].inbox.write(nodeId + 1, message, offset, length);
        }

        @Override
        public boolean isDiskVerified() {
            return true;
        }

        @Override
        public boolean isDiskBootstrapped() {
            return false;
        }

        @Override
        public void setDiskVerified(boolean isVerified) {}

        @Override
        public List<Integer> getNodeIds() {
            return List.of();
        }

        @Override
        public boolean hasCapacityForEntries() {
            return true;
        }

        @Override
        public long persist(DirectBuffer record, int offset, int length) {
            return ++position;
        }

        @Override
        public void apply(long index, DirectBuffer appliedCommand, int offset, int length) {}

        @Override
        public void onLeadershipChanged(boolean servingLeader) {}

        @Override
        public void onSnapshotRequired(int leaderId, boolean majorityWaits) {}

        @Override
        public void onRemoved() {}
    }
}
