package dev.mulberry.server.loop;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.node.runtime.Transport;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.MessageHandler;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.ManyToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;

/** The ring through which the loops of a node send to one loop. A message that does not fit is dropped. */
final class Inbox {
    private static final int MESSAGE_TYPE = 1;
    private static final int DESTINATION_OFFSET = Integer.BYTES;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    /** Agrona limits a message to an eighth of the capacity. */
    private static final int CAPACITY_BYTES =
            BitUtil.findNextPositivePowerOfTwo(8 * (HEADER_BYTES + Transport.MAX_MESSAGE_BYTES));

    private static final int MESSAGES_PER_TIME_CHECK = 8;
    private static final long MIN_BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** The consumer's side. */
    @FunctionalInterface
    interface Receiver {
        void onMessage(int source, int destination, DirectBuffer buffer, int offset, int length);
    }

    private final UnsafeBuffer memory =
            new UnsafeBuffer(ByteBuffer.allocateDirect(CAPACITY_BYTES + RingBufferDescriptor.TRAILER_LENGTH));
    private final ManyToOneRingBuffer ring = new ManyToOneRingBuffer(memory);
    private final MessageHandler handler;

    /** When the previous batch ran out of time, or {@link Long#MAX_VALUE} if it emptied the ring. */
    private long interruptionNanos = Long.MAX_VALUE;

    Inbox(Receiver receiver) {
        handler = (_, buffer, index, length) -> receiver.onMessage(
                buffer.getInt(index),
                buffer.getInt(index + DESTINATION_OFFSET),
                buffer,
                index + HEADER_BYTES,
                length - HEADER_BYTES);
    }

    boolean offerMessage(int source, int destination, DirectBuffer buffer, int offset, int length) {
        int index = ring.tryClaim(MESSAGE_TYPE, HEADER_BYTES + length);
        if (index < 0) {
            return false;
        }
        memory.putInt(index, source);
        memory.putInt(index + DESTINATION_OFFSET, destination);
        memory.putBytes(index + HEADER_BYTES, buffer, offset, length);
        ring.commit(index);
        return true;
    }

    /**
     * Delivers messages until none is left, or for a bounded time. After a batch that left messages, that is as long as
     * the loop has since spent on other work. With a fixed time, the sockets of a saturated loop would starve the ring.
     */
    void deliverBatch(TimeSource timeSource) {
        long nowNanos = timeSource.getMonotonicNanos();
        long deadlineNanos = nowNanos + Math.max(MIN_BATCH_NANOS, nowNanos - Math.min(nowNanos, interruptionNanos));
        interruptionNanos = Long.MAX_VALUE;
        while (ring.read(handler, MESSAGES_PER_TIME_CHECK) == MESSAGES_PER_TIME_CHECK) {
            nowNanos = timeSource.getMonotonicNanos();
            if (nowNanos >= deadlineNanos) {
                interruptionNanos = nowNanos;
                return;
            }
        }
    }

    boolean isEmpty() {
        return ring.consumerPosition() == ring.producerPosition();
    }
}
