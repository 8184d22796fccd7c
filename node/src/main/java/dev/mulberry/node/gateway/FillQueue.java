package dev.mulberry.node.gateway;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A growing ring of unconfirmed fills in log order, each a position and the session that was told of it. */
final class FillQueue {
    private static final int INITIAL_CAPACITY = 16;

    private long[] positions = new long[INITIAL_CAPACITY];
    private @Nullable Session[] sessions = new Session[INITIAL_CAPACITY];
    private int headIndex;
    private int size;

    /** A copy that saves most feed batches a cache miss. */
    private long oldestPosition = Long.MAX_VALUE;

    int getSize() {
        return size;
    }

    /** Returns {@link Long#MAX_VALUE} if the queue is empty. */
    long getOldestPosition() {
        return oldestPosition;
    }

    void addFill(Session session, long position) {
        if (size == positions.length) {
            doubleCapacity();
        }
        int index = (headIndex + size++) & (positions.length - 1);
        positions[index] = position;
        sessions[index] = session;
        oldestPosition = Math.min(oldestPosition, position);
    }

    Session removeOldest() {
        Session session = Objects.requireNonNull(sessions[headIndex]);
        sessions[headIndex] = null;
        headIndex = (headIndex + 1) & (positions.length - 1);
        oldestPosition = --size == 0 ? Long.MAX_VALUE : positions[headIndex];
        return session;
    }

    void removeClosedSessions() {
        for (int remainingCount = size; remainingCount > 0; remainingCount--) {
            long position = positions[headIndex];
            Session session = removeOldest();
            if (!session.isClosed()) {
                addFill(session, position);
            }
        }
        oldestPosition = size == 0 ? Long.MAX_VALUE : positions[headIndex];
    }

    private void doubleCapacity() {
        long[] newPositions = new long[2 * size];
        @Nullable Session[] newSessions = new Session[2 * size];
        for (int offset = 0; offset < size; offset++) {
            newPositions[offset] = positions[(headIndex + offset) & (size - 1)];
            newSessions[offset] = sessions[(headIndex + offset) & (size - 1)];
        }
        positions = newPositions;
        sessions = newSessions;
        headIndex = 0;
    }
}
