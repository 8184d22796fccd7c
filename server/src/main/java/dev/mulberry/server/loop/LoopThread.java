package dev.mulberry.server.loop;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.ApplyExecutor;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.LoopRole;
import dev.mulberry.node.runtime.Stage;
import dev.mulberry.node.runtime.Transport;
import dev.mulberry.server.os.Posix;
import dev.mulberry.server.os.PreferredCpu;
import dev.mulberry.server.os.SystemTimeSource;
import dev.mulberry.server.trace.LoopTracer;
import dev.mulberry.storage.BackgroundExecutor;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread of one {@link Loop}, which also owns that loop's sockets.
 *
 * <p>An iteration waits in one epoll call, delivers the input of sockets, rings and background tasks, polls the loop,
 * and then flushes: one wake-up for each loop that was sent to and is blocked, and one write for each connection. A
 * busy shard loop polls before it blocks ({@link SpinWait}). A gateway loop with frequent input first sleeps as its
 * {@link InputCoalescer} says.
 *
 * <p>Only {@link #wake}, {@link #execute}, {@link #getTimings} and {@link #getTracer} may be called from other threads.
 */
public final class LoopThread implements LoopContext, Transport {
    private static final Logger LOGGER = LoggerFactory.getLogger(LoopThread.class);

    /** The argument with which Netty does not block. */
    private static final long NO_WAIT = -1;

    private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /**
     * The busy shares of a gateway loop between which load pressure rises from 0 to 1. Its cost per request falls
     * little with batching, and a virtual CPU can lose half its speed for a second, so it needs more idle time than a
     * shard loop.
     */
    private static final double LOW_GATEWAY_BUSY_SHARE = 0.3;

    private static final double HIGH_GATEWAY_BUSY_SHARE = 0.45;

    private static final long SEND_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final int address;
    private final LoopGroup group;
    private final TimeSource timeSource;
    private final Thread thread;
    private final ManualIoEventLoop eventLoop;
    private final Inbox inbox = new Inbox(this::deliverMessage);
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final BackgroundQueue backgroundQueue;
    private final BackgroundQueue snapshotQueue;
    private final BackgroundQueue archiveQueue;
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    private final Queue<Runnable> pendingFlushes = new ArrayDeque<>();
    private final WanFlushes wanFlushes;
    private final LoopTimings timings = new LoopTimings();
    private final LoopTracer tracer = new LoopTracer(SystemTimeSource.ORIGIN_NANOS);
    private BusyShareMeter busyShareMeter = new BusyShareMeter(List.of());
    private BusyShareMeter gatewayMeter = new BusyShareMeter(List.of());
    private final @Nullable ApplyThreadPool applyPool;
    private final @Nullable SenderThread sender;
    private final @Nullable InputCoalescer coalescer;
    private @Nullable Loop loop;

    /** Null unless this is a shard loop with a CPU of its own. */
    private @Nullable SpinWait spinWait;

    private @Nullable RingLogWriter ringWriter;
    private Transport remoteTransport = (_, _, _, _, _) -> false;

    /** One bit for each loop of the group that was sent to in this iteration. */
    private long loopsToWake;

    /** When this iteration received its first input, or 0 while the thread waits. */
    private long busySinceNanos;

    private volatile boolean wakeRequested;
    private volatile boolean running = true;

    LoopThread(int address, LoopGroup group, TimeSource timeSource, IoHandlerFactory ioHandlerFactory) {
        this.address = address;
        this.group = group;
        this.timeSource = timeSource;
        wanFlushes = new WanFlushes(timeSource::getMonotonicNanos, this::getLoadPressure);
        String name = Address.formatAddress(address);
        thread = new FastThreadLocalThread(this::runLoop, name);
        eventLoop = new ManualIoEventLoop(thread, ioHandlerFactory) {
            // Netty asks again after it has announced that it blocks, so no wake-up is lost.
            @Override
            protected boolean canBlock() {
                return !wakeRequested;
            }
        };
        Function<String, BackgroundQueue> startQueue = suffix ->
                new BackgroundQueue(name + suffix, timeSource::getMonotonicNanos, this::execute, this::stopOnFailure);
        backgroundQueue = startQueue.apply("-io");
        // A loop without such work starts no thread for it.
        LoopRole role = Address.getRole(address);
        applyPool = role == LoopRole.SHARD ? new ApplyThreadPool(name + "-apply", this::stopOnFailure) : null;
        sender = role == LoopRole.GATEWAY ? new SenderThread(name.replace("gateway", "sender")) : null;
        coalescer = role == LoopRole.GATEWAY ? new InputCoalescer() : null;
        snapshotQueue = role != LoopRole.GATEWAY ? startQueue.apply("-snapshot") : backgroundQueue;
        archiveQueue = role == LoopRole.SHARD ? startQueue.apply("-archive") : backgroundQueue;
    }

    @Override
    public int getAddress() {
        return address;
    }

    @Override
    public TimeSource getTimeSource() {
        return timeSource;
    }

    @Override
    public Transport getTransport() {
        return this;
    }

    @Override
    public BackgroundExecutor getBackgroundExecutor() {
        return backgroundQueue;
    }

    @Override
    public BackgroundExecutor getSnapshotExecutor() {
        return snapshotQueue;
    }

    @Override
    public BackgroundExecutor getArchiveExecutor() {
        return archiveQueue;
    }

    @Override
    public ApplyExecutor getApplyExecutor() {
        return Objects.requireNonNull(applyPool, "only a shard loop has an apply thread");
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    public SenderThread getSender() {
        return Objects.requireNonNull(sender, "only a gateway loop has a sender");
    }

    public IoEventLoop getEventLoop() {
        return eventLoop;
    }

    public Loop getLoop() {
        return Objects.requireNonNull(loop, "the loop has not been started");
    }

    /** Sets the transport to other nodes. Call before the thread starts. */
    public void setRemoteTransport(Transport remoteTransport) {
        this.remoteTransport = remoteTransport;
    }

    public LoopTimings getTimings() {
        return timings;
    }

    @Override
    public void recordDuration(Stage stage, long durationNanos) {
        timings.recordStage(stage, durationNanos);
        tracer.recordStage(stage, durationNanos);
    }

    @Override
    public void traceEntry(
            int shard, long firstIndex, long lastIndex, long arrivalNanos, long proposalNanos, long appliedNanos) {
        tracer.recordEntry(shard, firstIndex, lastIndex, arrivalNanos, proposalNanos, appliedNanos);
    }

    @Override
    public void traceFill(int shard, long index, long arrivalNanos, long reportNanos) {
        tracer.recordFill(shard, index, arrivalNanos, reportNanos);
    }

    public LoopTracer getTracer() {
        return tracer;
    }

    @Override
    public double getNodeBusyShare() {
        return busyShareMeter.measureMaxBusyShare(timeSource.getMonotonicNanos());
    }

    @Override
    public double getLoadPressure() {
        double gatewayShare = gatewayMeter.measureMaxBusyShare(timeSource.getMonotonicNanos());
        return Math.clamp(
                (gatewayShare - LOW_GATEWAY_BUSY_SHARE) / (HIGH_GATEWAY_BUSY_SHARE - LOW_GATEWAY_BUSY_SHARE),
                LoopContext.super.getLoadPressure(),
                1);
    }

    @Override
    public void wake() {
        wakeRequested = true;
        eventLoop.wakeup();
    }

    /** Runs {@code task} on this thread before the next poll. Callers bound their outstanding tasks. */
    public void execute(Runnable task) {
        tasks.add(task);
        wake();
    }

    @Override
    public boolean send(int source, int destination, DirectBuffer buffer, int offset, int length) {
        if (length <= 0 || length > MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException("message length " + length + " is outside 1.." + MAX_MESSAGE_BYTES);
        }
        return Address.getNodeId(destination) == Address.getNodeId(address)
                ? sendLocally(source, destination, buffer, offset, length)
                : remoteTransport.send(source, destination, buffer, offset, length);
    }

    /** Takes a message from a peer. One for other loops, which a sender may not know of yet, is passed on to them. */
    public void receiveMessage(int source, int destination, DirectBuffer buffer, int offset, int length) {
        if (Address.getIndex(destination) != Address.ALL && group.getThread(destination).address == address) {
            deliverMessage(source, destination, buffer, offset, length);
        } else {
            sendLocally(source, destination, buffer, offset, length);
        }
    }

    /** Marks the start of input from a socket. Returns false if the loop has stopped and must receive nothing. */
    public boolean beginInput() {
        if (busySinceNanos == 0) {
            busySinceNanos = timeSource.getMonotonicNanos();
        }
        return running;
    }

    /** Runs {@code flush} in the next {@link #flush}, at the latest at the end of this iteration. */
    public void scheduleFlush(Runnable flush) {
        pendingFlushes.add(flush);
    }

    /**
     * Like {@link #scheduleFlush} for a connection to another site, which may wait for the next tick of
     * {@link WanFlushes}.
     */
    public void scheduleWanFlush(Runnable flush) {
        if (applyPool == null || !wanFlushes.tryDeferFlush(flush)) {
            scheduleFlush(flush);
        }
    }

    /** Wakes the loops and writes to the peers that were sent to, and then starts the log's next write if it is due. */
    @Override
    public void flush() {
        for (; loopsToWake != 0; loopsToWake &= loopsToWake - 1) {
            group.getThreads().get(Long.numberOfTrailingZeros(loopsToWake)).wake();
        }
        for (Runnable flush = pendingFlushes.poll(); flush != null; flush = pendingFlushes.poll()) {
            flush.run();
        }
        if (ringWriter != null) {
            ringWriter.pollCompletion();
            ringWriter.submitDueBatch();
        }
    }

    /** Stops the loop without sending what it has produced. Netty would only log an exception from a handler. */
    public void stopOnFailure(Throwable failure) {
        running = false;
        group.reportFailure(failure);
    }

    /** Returns the total busy time of the loop, and of each background thread that must keep up with it. */
    Stream<LongSupplier> streamBusyNanos() {
        LongSupplier applyNanos = applyPool == null ? () -> 0 : applyPool::getBusyNanos;
        return Stream.of(timings::getBusyNanos, backgroundQueue::getBusyNanos, applyNanos);
    }

    /** Call before the thread starts. */
    void attachRingWriter(RingLogWriter newRingWriter) {
        ringWriter = newRingWriter;
        execute(newRingWriter::registerRing);
    }

    /** Makes a {@link #flush} follow, without an additional iteration if the caller is this loop. Thread-safe. */
    void requestFlush() {
        if (!eventLoop.inEventLoop()) {
            wake();
        }
    }

    void startThread(Loop newLoop) {
        loop = newLoop;
        busyShareMeter = group.createBusyShareMeter();
        gatewayMeter = group.createGatewayMeter();
        thread.start();
    }

    /**
     * Moves the thread to {@code cpu}, and its apply threads to the idle time of {@code applyCpuSets}. Call on this
     * thread.
     */
    void dedicateCpu(int cpu, List<Integer> backgroundCpus, List<List<Integer>> applyCpuSets) {
        if (!PreferredCpu.assignToCurrentThread(cpu, backgroundCpus)) {
            LOGGER.warn("CPU {} is not available to this process, so this loop shares the others", cpu);
        } else if (applyPool != null) {
            applyPool.useIdleTime(cpu, applyCpuSets);
            spinWait = new SpinWait(timeSource::getMonotonicNanos, () -> eventLoop.run(NO_WAIT) > 0 || wakeRequested);
        }
    }

    void stopThread() throws InterruptedException {
        running = false;
        wake();
        if (loop == null) {
            // Only the thread itself can release its epoll instance.
            thread.start();
        }
        thread.join();
        backgroundQueue.close();
        snapshotQueue.close();
        if (applyPool != null) {
            applyPool.stopThreads();
        }
        archiveQueue.close();
    }

    private boolean sendLocally(int source, int destination, DirectBuffer buffer, int offset, int length) {
        boolean toAll = Address.getIndex(destination) == Address.ALL;
        int firstIndex = toAll ? group.getFirstIndex(Address.getRole(destination)) : group.getThreadIndex(destination);
        int endIndex = firstIndex + (toAll ? group.getLoopCounts().getCount(Address.getRole(destination)) : 1);
        boolean accepted = true;
        for (int index = firstIndex; index < endIndex; index++) {
            accepted &= group.getThreads().get(index).inbox.offerMessage(source, destination, buffer, offset, length);
            loopsToWake |= 1L << index;
        }
        return accepted;
    }

    private void deliverMessage(int source, int destination, DirectBuffer buffer, int offset, int length) {
        getLoop().onMessage(source, destination, buffer, offset, length);
    }

    private void runLoop() {
        try {
            Posix.requestPreciseTimers();
            long waitNanos = NO_WAIT;
            while (running) {
                waitNanos = runIteration(waitNanos);
            }
        } catch (Throwable failure) {
            stopOnFailure(failure);
        }
        tracer.close();
        if (sender != null) {
            sender.stopThread();
        }
        var _ = eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        while (!eventLoop.isTerminated()) {
            eventLoop.runNow();
        }
    }

    private void waitForInput(long waitNanos) {
        if (spinWait == null || waitNanos == NO_WAIT) {
            eventLoop.run(waitNanos);
            return;
        }
        long startNanos = timeSource.getMonotonicNanos();
        long remainingNanos = spinWait.spinForInput(waitNanos);
        // The tracer must not count the spin's CPU time towards the next stall.
        tracer.recordIteration(0, startNanos, busySinceNanos != 0 ? busySinceNanos : timeSource.getMonotonicNanos());
        if (remainingNanos > 0) {
            eventLoop.run(remainingNanos);
        }
        spinWait.recordWait(timeSource.getMonotonicNanos() - startNanos);
    }

    /** Returns how long the next iteration may wait. */
    private long runIteration(long waitNanos) {
        long waitStartNanos = timeSource.getMonotonicNanos();
        waitForInput(waitNanos);
        if (ringWriter != null) {
            // This wakes the loops of a durable batch, so it precedes the reset of this loop's flag.
            ringWriter.pollCompletion();
        }
        wakeRequested = false;
        if (!beginInput()) {
            return NO_WAIT;
        }
        inbox.deliverBatch(timeSource);
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            task.run();
        }
        if (applyPool != null) {
            applyPool.runCompletions();
        }
        recordDuration(Stage.RECEIVE, timeSource.getMonotonicNanos() - busySinceNanos);
        long deadlineNanos = getLoop().poll();
        flush();
        deadlineNanos = Math.min(deadlineNanos, wanFlushes.runDueFlushes());
        if (ringWriter != null) {
            deadlineNanos = Math.min(deadlineNanos, ringWriter.getDeadlineNanos());
        }
        boolean hasUnfinishedSends = sender != null && sender.endIteration();

        long nowNanos = timeSource.getMonotonicNanos();
        if (applyPool != null) {
            deadlineNanos = Math.min(deadlineNanos, applyPool.getDeadlineNanos(nowNanos));
        }
        if (hasUnfinishedSends) {
            deadlineNanos = Math.min(deadlineNanos, nowNanos + SEND_CHECK_INTERVAL_NANOS);
        }
        long startNanos = busySinceNanos;
        busySinceNanos = 0;
        timings.recordIteration(nowNanos - startNanos);
        tracer.recordIteration(waitNanos, startNanos, nowNanos);
        // The sleep is short, and every timer that ended it early would cost another wake-up.
        if (coalescer != null && deadlineNanos > nowNanos) {
            long sleepNanos = coalescer.computeSleepEndNanos(waitStartNanos, startNanos, nowNanos) - nowNanos;
            if (sleepNanos > 0) {
                LockSupport.parkNanos(sleepNanos);
                nowNanos = timeSource.getMonotonicNanos();
                tracer.recordIteration(sleepNanos, nowNanos, nowNanos);
            }
        }
        return deadlineNanos <= nowNanos || !inbox.isEmpty()
                ? NO_WAIT
                : Math.min(deadlineNanos - nowNanos, MAX_WAIT_NANOS);
    }
}
