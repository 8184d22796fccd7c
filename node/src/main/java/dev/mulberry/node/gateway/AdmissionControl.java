package dev.mulberry.node.gateway;

import dev.mulberry.node.runtime.NodeHealth;
import dev.mulberry.protocol.Reason;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether one shard's queue at a gateway takes another request. Refusing here costs the shard nothing.
 *
 * <p>A long delay is not proof of overload. After an election or a slow fsync it falls at once, and on a slow network
 * it stays level; refusals would help in neither case. Overload makes it <em>grow</em>. As in CoDel, the measure is the
 * least delay of each interval. Shedding starts when that has grown for several intervals, far above its long-term
 * minimum, the <em>base delay</em>. The queue is then limited to what the shard completes in the target delay, which
 * keeps the shard busy.
 *
 * <p>Fixed capacities bound the queues in every other case. Cancels are exempt; {@link SessionInput} bounds them.
 */
final class AdmissionControl {
    static final Rejection OVERLOADED = new Rejection(Reason.OVERLOADED, "the shard's request queue is full");

    /** The queueing delay, beyond the base delay, that shedding maintains. */
    private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Growth of the delay by less than this per interval is attributed to the network, and moves the base delay. */
    private static final long MAX_DRIFT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** A late queue that would take longer than this to drain is shed without waiting for more intervals. */
    private static final long MAX_DRAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

    /** With this delay for a whole interval, the node limits its handshakes; see {@link NodeHealth#isOverloaded}. */
    private static final long OVERDUE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int OVERLOADED_INTERVALS_UNTIL_SHEDDING = 3;
    private static final int SHARD_CAPACITY = 32 * 1024;
    private static final int LOOP_CAPACITY = 64 * 1024;
    private static final int POST_CAPACITY_FACTOR = 2;

    /** A shard always gets this many commands, however much the others have queued. */
    private static final int GUARANTEED_COUNT = 256;

    /** Other requests get this part of the memory limits, which leaves the rest to cancels. */
    private static final int MEMORY_DIVISOR = 2;

    private final CommandPool pool;
    private final NodeHealth health;
    private final int shardCapacity;
    private final int loopCapacity;
    private final int guaranteedCount;
    private int queueLimit;
    private int overloadedIntervalCount;
    private long baseDelayNanos;
    private long previousMinDelayNanos;

    /** Since when every sampled completion has been overdue. */
    private long overdueSinceNanos = Long.MAX_VALUE;

    // The current interval.
    private long intervalStartNanos;
    private long minDelayNanos;
    private long completedCount;
    private boolean hasRefused;

    AdmissionControl(GatewayContext context, CommandPool pool) {
        this.pool = pool;
        health = context.getNode().getHealth();
        shardCapacity = context.scaleSize(SHARD_CAPACITY, 64);
        loopCapacity = context.scaleSize(LOOP_CAPACITY, 128);
        guaranteedCount = context.scaleSize(GUARANTEED_COUNT, 16);
        queueLimit = shardCapacity;
    }

    /**
     * A post gets more room. Every cancel is accepted, so the book would run empty if the posts that replace the
     * cancelled ones were refused as often as orders.
     */
    boolean admitsRequest(AccountUsage account, int queuedCount, boolean isPost) {
        int factor = isPost ? POST_CAPACITY_FACTOR : 1;
        boolean admitted = queuedCount < factor * guaranteedCount
                || (queuedCount < factor * queueLimit
                        && pool.countCompetingCommands(account) < (long) factor * loopCapacity);
        hasRefused |= !admitted;
        return admitted && pool.getMemoryLimit().checkRoom(account, MEMORY_DIVISOR) == null;
    }

    void recordCompletion(int queuedCount, long arrivalNanos, long nowNanos) {
        if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
            updateQueueLimit(queuedCount, nowNanos - intervalStartNanos);
            previousMinDelayNanos = minDelayNanos;
            intervalStartNanos = nowNanos;
            minDelayNanos = Long.MAX_VALUE;
            completedCount = 0;
            hasRefused = false;
        }
        minDelayNanos = Math.min(minDelayNanos, nowNanos - arrivalNanos);
        completedCount++;
    }

    /** Marks the node as overloaded if the completion of {@code command} shows that all accounts wait. */
    void detectOverload(PendingCommand command, long nowNanos) {
        // A wait for the account's own window or cursor does not show that.
        if (command.waitedAtGateway) {
            return;
        }
        boolean isOverdue = nowNanos - command.arrivalNanos > OVERDUE_DELAY_NANOS;
        overdueSinceNanos = isOverdue ? Math.min(overdueSinceNanos, nowNanos) : Long.MAX_VALUE;
        // A shorter time is the end of a stall, after which sessions may have to reconnect.
        if (isOverdue && nowNanos - overdueSinceNanos >= INTERVAL_NANOS) {
            health.recordOverload(nowNanos);
        }
    }

    private void updateQueueLimit(int queuedCount, long elapsedNanos) {
        long allowedDelayNanos = baseDelayNanos + TARGET_DELAY_NANOS;
        boolean late = minDelayNanos > allowedDelayNanos;
        // The delay of a full queue cannot grow.
        boolean growing = hasRefused || minDelayNanos > previousMinDelayNanos + MAX_DRIFT_NANOS;
        overloadedIntervalCount = late && growing ? overloadedIntervalCount + 1 : 0;
        boolean shedding = overloadedIntervalCount >= OVERLOADED_INTERVALS_UNTIL_SHEDDING
                || (late && queuedCount * elapsedNanos > completedCount * MAX_DRAIN_NANOS)
                || (hasRefused && queueLimit < shardCapacity);
        queueLimit = shedding
                ? Math.clamp(completedCount * allowedDelayNanos / elapsedNanos, 0, shardCapacity)
                : shardCapacity;
        // A queue that shedding holds at the target must not raise the base delay.
        baseDelayNanos = Math.min(minDelayNanos, baseDelayNanos + (shedding && !late ? 0 : MAX_DRIFT_NANOS));
    }
}
