package dev.mulberry.fix.loop;

import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * Limits the heap that connections hold in queues and buffers. A connection above its own limit is evicted, and so is
 * the largest one whenever all together exceed the gateway's. Thread-safe.
 */
public final class MemoryBudget {
    public static final long MAX_CONNECTION_BYTES = 64L << 20;

    /** The part of the budget that each admitted connection can count on, whatever the others hold. */
    private static final long GUARANTEED_CONNECTION_BYTES = 64L << 10;

    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final Set<Share> shares = ConcurrentHashMap.newKeySet();

    public MemoryBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public long getMaxConnectionCount() {
        return limitBytes / GUARANTEED_CONNECTION_BYTES;
    }

    public boolean canAdmitConnection() {
        return shares.size() < getMaxConnectionCount();
    }

    /**
     * Opens a share. {@code evictionAction} receives the bytes that it held, once and on any thread, and must not
     * block.
     */
    public Share openShare(LongConsumer evictionAction) {
        Share share = new Share(evictionAction);
        shares.add(share);
        return share;
    }

    private synchronized void evictLargestShare() {
        if (usedBytes.get() > limitBytes) {
            shares.stream().max(Comparator.comparingLong(Share::getHeldBytes)).ifPresent(Share::evictConnection);
        }
    }

    /** What one connection holds. */
    public final class Share {
        /** So far below 0 that no later charge makes a closed share positive, or an open one this low. */
        private static final long CLOSED = Long.MIN_VALUE / 2;

        private final LongConsumer evictionAction;
        private final AtomicLong heldBytes = new AtomicLong();

        private Share(LongConsumer evictionAction) {
            this.evictionAction = evictionAction;
        }

        public void chargeBytes(long byteCount) {
            long newHeldBytes = heldBytes.addAndGet(byteCount);
            if (newHeldBytes < CLOSED / 2) {
                return;
            }
            long newUsedBytes = usedBytes.addAndGet(byteCount);
            if (newHeldBytes > MAX_CONNECTION_BYTES) {
                evictConnection();
            } else if (newUsedBytes > limitBytes) {
                evictLargestShare();
            }
        }

        public void releaseBytes(long byteCount) {
            chargeBytes(-byteCount);
        }

        /** Releases everything, and ignores later charges. Returns whether the share was open. */
        public boolean close() {
            synchronized (MemoryBudget.this) {
                boolean wasOpen = shares.remove(this);
                if (wasOpen) {
                    usedBytes.addAndGet(-heldBytes.getAndSet(CLOSED));
                }
                return wasOpen;
            }
        }

        private long getHeldBytes() {
            return heldBytes.get();
        }

        private void evictConnection() {
            long lastHeldBytes = getHeldBytes();
            if (close()) {
                evictionAction.accept(lastHeldBytes);
            }
        }
    }
}
