package dev.mulberry.server.loop;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Measures the busiest of some threads, from their total busy times. Each reading thread needs its own meter. */
public final class BusyShareMeter {
    /** A little less than the interval at which the shards ask, so that each of their rounds gets a new value. */
    private static final long MIN_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

    private final List<LongSupplier> totalBusyNanos;
    private final long[] previousBusyNanos;
    private long windowStartNanos;
    private double maxBusyShare;

    BusyShareMeter(List<LongSupplier> totalBusyNanos) {
        this.totalBusyNanos = totalBusyNanos;
        previousBusyNanos = new long[totalBusyNanos.size()];
    }

    /** Returns the highest fraction of the latest window for which one of the threads had work. */
    public double measureMaxBusyShare(long nowNanos) {
        if (nowNanos - windowStartNanos >= MIN_WINDOW_NANOS) {
            long maxBusyNanos = 0;
            for (int index = 0; index < previousBusyNanos.length; index++) {
                long busyNanos = totalBusyNanos.get(index).getAsLong();
                maxBusyNanos = Math.max(maxBusyNanos, busyNanos - previousBusyNanos[index]);
                previousBusyNanos[index] = busyNanos;
            }
            maxBusyShare = Math.min(1, (double) maxBusyNanos / (double) (nowNanos - windowStartNanos));
            windowStartNanos = nowNanos;
        }
        return maxBusyShare;
    }
}
