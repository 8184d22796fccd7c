package dev.mulberry.server.network;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The accepted client connections of one handshake thread that have cost no cryptography yet. Confined to that thread.
 *
 * <p>A few start in each iteration of the event loop, so peers and the handshakes in progress do not wait behind
 * thousands of new ones. A connection whose client has left, or is about to time out, is dropped without a handshake.
 * See journal/decisions/handshake-queue.md.
 */
final class HandshakeQueue {
    /** Well below the 10 s after which a client abandons a handshake. */
    static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(4);

    static final int STARTS_PER_ITERATION = 8;

    /** The interval between starts at an overloaded node. A handshake and its subscription take about 2 ms there. */
    static final long OVERLOAD_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private record Entry(Channel channel, Runnable handshakeStarter, long deadlineNanos) {}

    private final Queue<Entry> entries = new ArrayDeque<>();
    private final EventLoop loop;
    private final LongSupplier nanoClock;
    private final Runnable timeoutListener;
    private final BooleanSupplier overloadCheck;
    private long lastStartNanos = Long.MIN_VALUE;

    /** @param overloadCheck tells whether the node is too slow to answer the sessions that it has */
    HandshakeQueue(EventLoop loop, LongSupplier nanoClock, BooleanSupplier overloadCheck, Runnable timeoutListener) {
        this.overloadCheck = overloadCheck;
        this.loop = loop;
        this.nanoClock = nanoClock;
        this.timeoutListener = timeoutListener;
    }

    /** Stops reading {@code channel} until {@code handshakeStarter} has added its handlers. */
    void addChannel(Channel channel, Runnable handshakeStarter) {
        channel.config().setAutoRead(false);
        entries.add(new Entry(channel, handshakeStarter, nanoClock.getAsLong() + MAX_WAIT_NANOS));
        if (entries.size() == 1) {
            scheduleStarts();
        }
    }

    /** Unlike an ordinary task, a scheduled one runs only after the loop has served its sockets again. */
    private void scheduleStarts() {
        long nowNanos = nanoClock.getAsLong();
        long startNanos =
                overloadCheck.getAsBoolean() ? Math.max(nowNanos, lastStartNanos + OVERLOAD_INTERVAL_NANOS) : nowNanos;
        var _ = loop.schedule(this::startHandshakes, startNanos - nowNanos, TimeUnit.NANOSECONDS);
    }

    private void startHandshakes() {
        long nowNanos = nanoClock.getAsLong();
        int startCount = 0;
        int maxStartCount = overloadCheck.getAsBoolean() ? 1 : STARTS_PER_ITERATION;
        while (startCount < maxStartCount && !entries.isEmpty()) {
            Entry entry = entries.remove();
            if (!entry.channel().isOpen()) {
                continue;
            }
            if (nowNanos - entry.deadlineNanos() >= 0) {
                timeoutListener.run();
                var _ = entry.channel().close();
            } else {
                startCount++;
                lastStartNanos = nowNanos;
                startHandshake(entry);
            }
        }
        if (!entries.isEmpty()) {
            scheduleStarts();
        }
    }

    /** A failure must not end the chain of tasks that serves the queue. */
    private static void startHandshake(Entry entry) {
        try {
            entry.handshakeStarter().run();
            entry.channel().config().setAutoRead(true);
        } catch (RuntimeException e) {
            var _ = entry.channel().pipeline().fireExceptionCaught(e).close();
        }
    }
}
