package dev.mulberry.node.runtime;

import dev.mulberry.clock.ClockGuard;
import java.util.concurrent.TimeUnit;

/** Whether this node is fit to lead and to serve clients. Thread-safe. */
public final class NodeHealth {
    /** Long enough for the load estimates of placement to forget a catch-up. */
    private static final long CATCH_UP_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long OVERLOAD_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final ClockGuard clockGuard;
    private final DiskSpaceState diskSpace;

    /** Written by {@code ServerProcess}. */
    private volatile boolean warmingUp;

    /** Written by {@code ServerProcess}. */
    private volatile boolean certificateExpired;

    /** Written by {@code ServerProcess}. */
    private volatile boolean shuttingDown;

    /** Written by {@code PlacementService}, and by {@code ServerProcess} before an exit. */
    private volatile boolean draining;

    /** Written by {@code SiteReachMonitor}. */
    private volatile boolean missingSiteLinks;

    /** Written by each shard's {@code ShardImporter}. */
    private volatile long catchUpEndNanos;

    /** Written by each gateway loop's {@code AdmissionControl}. */
    private volatile long overloadEndNanos = Long.MIN_VALUE;

    NodeHealth(ClockGuard clockGuard, DiskSpaceState diskSpace) {
        this.clockGuard = clockGuard;
        this.diskSpace = diskSpace;
    }

    /** Returns whether the node replicates already, but should not lead until its code is compiled. */
    public boolean isWarmingUp() {
        return warmingUp;
    }

    public void setWarmingUp(boolean warmingUp) {
        this.warmingUp = warmingUp;
    }

    public boolean isCertificateExpired() {
        return certificateExpired;
    }

    public void setCertificateExpired(boolean certificateExpired) {
        this.certificateExpired = certificateExpired;
    }

    /** Returns whether this node's code, disk space and clock are fit for leading. */
    public boolean isHealthy() {
        return !warmingUp && !diskSpace.isDiskNearlyFull() && clockGuard.mayStamp();
    }

    /** Returns whether another node of this site has for some time reached more of the other sites. */
    public boolean isMissingSiteLinks() {
        return missingSiteLinks;
    }

    public void setMissingSiteLinks(boolean missingSiteLinks) {
        this.missingSiteLinks = missingSiteLinks;
    }

    /** Returns whether a shard that this node leads has recently been importing another site's backlog. */
    public boolean isCatchingUp(long nowNanos) {
        return nowNanos < catchUpEndNanos;
    }

    public void recordCatchUp(long nowNanos) {
        catchUpEndNanos = nowNanos + CATCH_UP_MEMORY_NANOS;
    }

    /** Returns whether requests have recently waited for over a second at this node although their shard answers. */
    public boolean isOverloaded(long nowNanos) {
        return nowNanos < overloadEndNanos;
    }

    public void recordOverload(long nowNanos) {
        overloadEndNanos = nowNanos + OVERLOAD_MEMORY_NANOS;
    }

    /** Returns whether an operator has asked this node to hand over its leaderships. */
    public boolean isDraining() {
        return draining;
    }

    public void setDraining(boolean draining) {
        this.draining = draining;
    }

    public boolean isShuttingDown() {
        return shuttingDown;
    }

    /** Stops this node's replicas for good, shortly before its process exits. */
    public void beginShutdown() {
        shuttingDown = true;
    }
}
