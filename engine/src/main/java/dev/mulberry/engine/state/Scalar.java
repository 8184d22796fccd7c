package dev.mulberry.engine.state;

/** One replicated {@code long}, initially 0. It is a plain field, which the store copies when it takes a snapshot. */
public final class Scalar {
    private long value;

    Scalar() {}

    public long get() {
        return value;
    }

    public int getInt() {
        return (int) value;
    }

    public void set(long newValue) {
        value = newValue;
    }

    /** Adds {@code delta} and returns the new value. */
    public long add(long delta) {
        value += delta;
        return value;
    }
}
