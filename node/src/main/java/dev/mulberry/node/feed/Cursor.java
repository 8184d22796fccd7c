package dev.mulberry.node.feed;

import dev.mulberry.protocol.LogPosition;
import java.util.function.IntToLongFunction;

/** A mutable cut through a shard's history: one {@link LogPosition} per origin log. */
public final class Cursor {
    // Three fields instead of an array: a gateway holds one cursor per session and shard, and touches one per report.
    private long positionA;
    private long positionB;
    private long positionC;

    /** The setter of a cursor field in an SBE encoder. */
    @FunctionalInterface
    public interface FieldSetter {
        void putPositions(long positionA, long positionB, long positionC);
    }

    public static Cursor of(IntToLongFunction positionByOrigin) {
        return new Cursor().setAll(positionByOrigin);
    }

    public long get(int origin) {
        return origin == 0 ? positionA : origin == 1 ? positionB : positionC;
    }

    public Cursor set(int origin, long position) {
        switch (origin) {
            case 0 -> positionA = position;
            case 1 -> positionB = position;
            default -> positionC = position;
        }
        return this;
    }

    public Cursor setAll(IntToLongFunction positionByOrigin) {
        return setAll(
                positionByOrigin.applyAsLong(0), positionByOrigin.applyAsLong(1), positionByOrigin.applyAsLong(2));
    }

    public Cursor setAll(long newPositionA, long newPositionB, long newPositionC) {
        positionA = newPositionA;
        positionB = newPositionB;
        positionC = newPositionC;
        return this;
    }

    /** Raises each position to that of {@code other}. */
    public Cursor advanceTo(Cursor other) {
        positionA = Math.max(positionA, other.positionA);
        positionB = Math.max(positionB, other.positionB);
        positionC = Math.max(positionC, other.positionC);
        return this;
    }

    /** Returns whether no position of {@code other} is ahead of this cursor. */
    public boolean covers(Cursor other) {
        return positionA >= other.positionA && positionB >= other.positionB && positionC >= other.positionC;
    }

    /** Returns whether this cursor has reached at least one position of {@code other}. */
    public boolean reachesAnyOf(Cursor other) {
        return positionA >= other.positionA || positionB >= other.positionB || positionC >= other.positionC;
    }

    public boolean hasNegativePosition() {
        return (positionA | positionB | positionC) < 0;
    }

    /** Returns the number of events up to this cursor. */
    public long countEvents() {
        return LogPosition.getIndex(positionA) + LogPosition.getIndex(positionB) + LogPosition.getIndex(positionC);
    }

    public Cursor copy() {
        return of(this::get);
    }

    public void writeTo(FieldSetter field) {
        field.putPositions(positionA, positionB, positionC);
    }

    @Override
    public String toString() {
        return "[" + positionA + ", " + positionB + ", " + positionC + "]";
    }
}
