package dev.mulberry.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the {@code send} calls of one event loop to a second thread. With a connection per account they take half of a
 * gateway loop's time. See journal/measurements/gateway-capacity.md.
 *
 * <p>The loop <em>submits</em> ciphertext, the sender <em>completes</em> it, and the loop <em>reaps</em> it, all in one
 * order. What a socket does not take returns to its stream, and so do the stream's later sends until it has none left
 * here.
 */
public final class SendQueue {
    static final int SLOT_BYTES = 2048;
    private static final int SLOT_COUNT = 1024;

    /** The part of a stream that the queue uses. */
    interface Owner {
        /** Called on the sender's thread. Returns the number of bytes that the socket took. */
        int sendBytes(long address, int length) throws IOException;

        /** Called on the loop, once for each submission, with the bytes that remain. */
        void onSendReaped(DirectBuffer buffer, int offset, int unsentLength);
    }

    private final UnsafeBuffer bytes = new UnsafeBuffer(ByteBuffer.allocateDirect(SLOT_COUNT * SLOT_BYTES));
    private final List<@Nullable Owner> owners =
            new ArrayList<@Nullable Owner>(Collections.<@Nullable Owner>nCopies(SLOT_COUNT, null));
    private final int[] lengths = new int[SLOT_COUNT];
    private final int[] sentLengths = new int[SLOT_COUNT];
    private final boolean[] followsUnreapedSend = new boolean[SLOT_COUNT];

    /** The sender's record of the owners whose latest send was incomplete. */
    private final Set<Owner> blockedOwners = Collections.newSetFromMap(new WeakHashMap<>());

    private final AtomicLong publishedCount = new AtomicLong();
    private final AtomicLong completedCount = new AtomicLong();
    private final Runnable senderWakeup;
    private long submittedCount;
    private long reapedCount;

    /** {@code senderWakeup} must make the second thread call {@link #completeSends}. */
    public SendQueue(Runnable senderWakeup) {
        this.senderWakeup = senderWakeup;
    }

    public long countUnfinishedSends() {
        return submittedCount - completedCount.get();
    }

    public boolean hasPublishedSends() {
        return completedCount.get() < publishedCount.get();
    }

    /** Hands the submitted sends to the sender. Called on the loop. */
    public void publishSends() {
        if (publishedCount.getPlain() != submittedCount) {
            publishedCount.set(submittedCount);
            senderWakeup.run();
        }
    }

    /** Makes the published sends. Called by the sender, and by the loop if the queue is full. */
    public synchronized void completeSends() {
        for (long count = completedCount.get(); count < publishedCount.get(); completedCount.setRelease(++count)) {
            int slot = getSlot(count);
            Owner owner = Objects.requireNonNull(owners.get(slot));
            boolean blocked = !blockedOwners.isEmpty() && blockedOwners.remove(owner) && followsUnreapedSend[slot];
            sentLengths[slot] = blocked ? 0 : sendSlot(owner, slot);
            if (sentLengths[slot] < lengths[slot]) {
                blockedOwners.add(owner);
            }
        }
    }

    /** Reports the completed sends to their streams, and returns whether others remain. Called on the loop. */
    public boolean reapSends() {
        for (long endCount = reapedCount == submittedCount ? reapedCount : completedCount.get();
                reapedCount < endCount; ) {
            int slot = getSlot(reapedCount++);
            Owner owner = Objects.requireNonNull(owners.get(slot));
            owners.set(slot, null);
            owner.onSendReaped(bytes, slot * SLOT_BYTES + sentLengths[slot], lengths[slot] - sentLengths[slot]);
        }
        return reapedCount < submittedCount;
    }

    /** Makes room for one {@link #submitSend}, which may reap sends of any stream. */
    void reserveSlot() {
        if (submittedCount - reapedCount == SLOT_COUNT) {
            publishedCount.set(submittedCount);
            completeSends();
            reapSends();
        }
    }

    void submitSend(Owner owner, boolean hasUnreapedSend, DirectBuffer source, int offset, int length) {
        int slot = getSlot(submittedCount++);
        bytes.putBytes(slot * SLOT_BYTES, source, offset, length);
        owners.set(slot, owner);
        lengths[slot] = length;
        followsUnreapedSend[slot] = hasUnreapedSend;
    }

    private int sendSlot(Owner owner, int slot) {
        try {
            return owner.sendBytes(bytes.addressOffset() + (long) slot * SLOT_BYTES, lengths[slot]);
        } catch (IOException e) {
            // The loop retries, fails too, and closes the stream.
            return 0;
        }
    }

    private static int getSlot(long count) {
        return (int) (count % SLOT_COUNT);
    }
}
