package dev.mulberry.node.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.PendingMassCancel;
import dev.mulberry.node.shipping.codec.EventBatchDecoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Messages of a site that runs release 0.6.0, encoded by hand because the generated encoders gain fields. */
class ShippingReaderTest implements ShippingReader.Handler {
    private static final short SCHEMA_ID = 6;
    private static final short PREVIOUS_SCHEMA_VERSION = 3;

    private final List<Object> receivedValues = new ArrayList<>();

    @Test
    void readsABatchOfThePreviousRelease() {
        ByteBuffer message = beginMessage(/* templateId= */ 2, /* blockLength= */ 40);
        message.put((byte) 1)
                .putShort((short) 0)
                .putLong(7)
                .putLong(8)
                .putLong(9)
                .put((byte) 0)
                .putInt(1)
                .putInt(2)
                .putInt(3);
        readMessage(message.putInt(Long.BYTES).putLong(10));

        assertThat(receivedValues).containsExactly(7L, 8L, 9L, 10L);
    }

    @Test
    void readsAHeartbeatOfThePreviousRelease() {
        ByteBuffer message = beginMessage(/* templateId= */ 1, /* blockLength= */ 268);
        readMessage(message.putLong(7).put(new byte[268 - Long.BYTES]));

        assertThat(receivedValues).containsExactly(7L);
    }

    @Test
    void readsAnEarlyMassCancelOfThePreviousRelease() {
        ByteBuffer message =
                beginMessage(/* templateId= */ 4, /* blockLength= */ 2).putShort((short) 0);
        message.putShort(/* row length */ (short) 25).putShort(/* row count */ (short) 1);
        readMessage(message.putInt(7).putInt(8).putLong(9).putLong(10).put((byte) 1));

        assertThat(receivedValues).containsExactly(new PendingMassCancel(7, 9, 8, /* senderId= */ 0, 10, true));
    }

    @Override
    public void onHeartbeat(int source, Heartbeat heartbeat) {
        receivedValues.add(heartbeat.term());
    }

    @Override
    public void onEventBatch(int source, EventBatchDecoder batch, DirectBuffer events) {
        assertThat(List.of(batch.restrictionSequenceA(), batch.restrictionSequenceB(), batch.restrictionSequenceC()))
                .containsExactly(1, 2, 3);
        receivedValues.addAll(List.of(
                batch.firstIndex(),
                batch.lastHash(),
                batch.importedPosition(),
                events.getLong(0, ByteOrder.LITTLE_ENDIAN)));
    }

    @Override
    public void onEarlyCancels(int source, int senderIncarnation, EarlyCancelBatch batch) {
        assertThat(batch.sequence()).isEqualTo(EarlyCancelBatch.NO_SEQUENCE);
        receivedValues.addAll(batch.cancels());
    }

    @Override
    public void onCancelAcknowledgement(int source, long sequence, boolean isFromScan) {
        receivedValues.add(sequence);
    }

    @Override
    public void onEarlyMassCancel(int source, int senderIncarnation, PendingMassCancel massCancel) {
        receivedValues.add(massCancel);
    }

    private static ByteBuffer beginMessage(int templateId, int blockLength) {
        return ByteBuffer.allocate(512)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putShort((short) blockLength)
                .putShort((short) templateId)
                .putShort(SCHEMA_ID)
                .putShort(PREVIOUS_SCHEMA_VERSION);
    }

    private void readMessage(ByteBuffer message) {
        new ShippingReader().readMessage(0, new UnsafeBuffer(message), 0, message.position(), this);
    }
}
