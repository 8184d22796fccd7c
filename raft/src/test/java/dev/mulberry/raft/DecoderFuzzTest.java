package dev.mulberry.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Mutates the messages and records of a real run. A mutant may be accepted or rejected, but must never throw. */
class DecoderFuzzTest {
    private static final int SEED_COUNT = 300;
    private static final int MUTANT_COUNT = 200;

    @Test
    void survivesMutatedMessagesInEveryRole() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<TestCluster.Message> messages = new ArrayList<>();
            TestCluster cluster = recordRun(messages);
            for (int mutant = 0; mutant < MUTANT_COUNT; mutant++) {
                TestCluster.Message message = messages.get(random.nextInt(messages.size()));
                RaftGroup receiver = cluster.getNode(message.receiverId()).group;
                UnsafeBuffer bytes = mutateBytes(message.bytes().byteArray(), random);
                assertThatCode(() -> {
                            receiver.onMessage(message.senderId(), bytes, 0, bytes.capacity(), cluster.nowNanos);
                            receiver.poll(cluster.nowNanos);
                        })
                        .as("seed %d", seed)
                        .doesNotThrowAnyException();
            }
        }
    }

    @Test
    void survivesMutatedRecords() {
        TestNode node = recordRun(new ArrayList<>()).getNode(1);
        for (int seed = 0; seed < SEED_COUNT * MUTANT_COUNT / 10; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            RaftGroup group = new RaftGroup(
                    1, RaftSettings.DEFAULTS.divideSizes(256), new RaftCodecs(), node, random, SnapshotMetadata.EMPTY);
            for (byte[] record : node.disk.records) {
                UnsafeBuffer bytes = random.nextInt(4) == 0 ? mutateBytes(record, random) : new UnsafeBuffer(record);
                assertThatCode(() -> group.replayRecord(bytes, 0, bytes.capacity()))
                        .as("seed %d", seed)
                        .doesNotThrowAnyException();
            }
        }
    }

    @Test
    void rejectsTruncatedSnapshotMetadata() {
        SnapshotMetadata metadata = new SnapshotMetadata(7, 3, new Configuration(List.of(258, 257), List.of(259)));
        byte[] bytes = metadata.toBytes();
        assertThat(SnapshotMetadata.fromBytes(bytes)).isEqualTo(metadata);

        for (int length = 0; length < bytes.length; length++) {
            byte[] truncated = Arrays.copyOf(bytes, length);
            assertThatIllegalArgumentException().isThrownBy(() -> SnapshotMetadata.fromBytes(truncated));
        }
    }

    /** Runs a schedule that sends every kind of message, and ends with a leader, a follower and a pre-candidate. */
    private static TestCluster recordRun(List<TestCluster.Message> messages) {
        TestCluster cluster = TestCluster.startGroup(3, 4);
        cluster.dropMessages(message -> !messages.add(message));
        cluster.replaceVoter(3, 4);
        cluster.transferLeadership(2);
        cluster.isolate(4);
        cluster.runForMillis(300);
        cluster.commitCommand();
        cluster.healNetwork();
        return cluster;
    }

    private static UnsafeBuffer mutateBytes(byte[] original, SplittableRandom random) {
        byte[] bytes = Arrays.copyOf(
                original, random.nextInt(4) == 0 ? random.nextInt(1, original.length + 8) : original.length);
        for (int count = random.nextInt(3); count > 0; count--) {
            bytes[random.nextInt(bytes.length)] =
                    (byte) (random.nextBoolean() ? random.nextInt(-2, 10) : random.nextInt());
        }
        return new UnsafeBuffer(bytes);
    }
}
