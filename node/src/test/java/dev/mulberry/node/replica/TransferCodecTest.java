package dev.mulberry.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.reference.RestrictionVersion;
import dev.mulberry.node.replica.TransferMessage.ArchiveMissing;
import dev.mulberry.node.replica.TransferMessage.ArchiveRequest;
import dev.mulberry.node.replica.TransferMessage.CoverageAnswer;
import dev.mulberry.node.replica.TransferMessage.CoverageRequest;
import dev.mulberry.node.replica.TransferMessage.HistoryData;
import dev.mulberry.node.replica.TransferMessage.HistoryExpired;
import dev.mulberry.node.replica.TransferMessage.HistoryRequest;
import dev.mulberry.node.replica.TransferMessage.HistoryUnavailable;
import dev.mulberry.node.replica.TransferMessage.SnapshotData;
import dev.mulberry.node.replica.TransferMessage.SnapshotOffer;
import dev.mulberry.node.replica.TransferMessage.SnapshotRequest;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.IndexAndHash;
import dev.mulberry.storage.snapshot.SnapshotChunk;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class TransferCodecTest {
    private static final List<TransferMessage> MESSAGES = List.of(
            new SnapshotRequest(7, 4096),
            new SnapshotOffer(9),
            new SnapshotData(new SnapshotChunk(3, 100, 50, new byte[] {1, 2, 3}), 8, new RestrictionVersion(4, 5, 6)),
            new HistoryRequest(new HistoryRange(2, 11, 40), 3),
            new HistoryUnavailable(2, 11, new IndexAndHash(30, -7)),
            new ArchiveRequest(new HistoryRange(1, 12, 12)),
            new ArchiveMissing(1),
            new CoverageRequest(),
            new CoverageAnswer(
                    List.of(new HistoryRange(0, 1, 9), new HistoryRange(2, 5, 5)),
                    List.of(new HistoryRange(2, 1, 4)),
                    new CrossSiteSources(List.of(65, 130), true)),
            new HistoryData(1, List.of(createEvent(5), createEvent(6))),
            new HistoryExpired(0, new IndexAndHash(40, -2)));

    @Test
    void decodesWhatItEncodes() {
        for (TransferMessage message : MESSAGES) {
            byte[] bytes = encode(message);
            TransferMessage decoded = decode(bytes, bytes.length);

            assertThat(decoded).hasSameClassAs(message);
            assertThat(encode(decoded)).isEqualTo(bytes);
        }
    }

    @Test
    void rejectsEveryTruncation() {
        for (TransferMessage message : MESSAGES) {
            byte[] bytes = encode(message);
            for (int length = 0; length < bytes.length; length++) {
                assertThat(decode(bytes, length))
                        .as("%s cut to %d bytes", message, length)
                        .isNull();
            }
        }
    }

    @Test
    void decodesOrRejectsMutatedMessagesWithoutThrowing() {
        SplittableRandom random = new SplittableRandom(1);
        int rejectedCount = 0;
        for (int iteration = 0; iteration < 20_000; iteration++) {
            byte[] bytes = encode(MESSAGES.get(random.nextInt(MESSAGES.size())));
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            rejectedCount += decode(bytes, bytes.length) == null ? 1 : 0;
        }
        assertThat(rejectedCount).isBetween(1, 19_999);
    }

    private static HistoryEvent createEvent(long index) {
        return new HistoryEvent()
                .setPosition(index, index * 31)
                .setTimestamp(1000 + index)
                .setKeys(1, 2, 3)
                .setBytes(new UnsafeBuffer(new byte[] {9, 8, 7, 6}), 1, 3);
    }

    private static byte[] encode(TransferMessage message) {
        ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
        int length = TransferCodec.encode(message, buffer);
        return Arrays.copyOf(buffer.byteArray(), length);
    }

    private static TransferMessage decode(byte[] bytes, int length) {
        return TransferCodec.decode(new UnsafeBuffer(bytes), 0, length);
    }
}
