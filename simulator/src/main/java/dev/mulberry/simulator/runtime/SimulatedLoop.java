package dev.mulberry.simulator.runtime;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.ApplyExecutor;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.Transport;
import dev.mulberry.storage.BackgroundExecutor;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The thread of one event loop. It polls only after input, a wake-up or the deadline, so a missing wake-up in the node
 * shows as missing progress, and a deadline that never advances shows as a busy loop.
 */
final class SimulatedLoop implements LoopContext, Transport {
    private static final long WAKE_LATENCY_NANOS = TimeUnit.MICROSECONDS.toNanos(60);
    private static final int MAX_BUSY_POLL_COUNT = 2000;

    private final Queue<Runnable> inputs = new ArrayDeque<>();
    private final NodeProcess process;
    private final Scheduler scheduler;
    private final TimeSource clock;
    private final int address;
    private final BackgroundExecutor backgroundExecutor;
    private final BackgroundExecutor snapshotExecutor;
    private final BackgroundExecutor archiveExecutor;
    private final ApplyExecutor applyExecutor;
    private @Nullable Loop loop;
    private boolean isWakePending;
    private boolean isPaused;
    private long deadlineNanos = Loop.NO_DEADLINE;
    /** The time of the scheduled timer. A later deadline reuses it, which keeps the event queue short. */
    private long timerNanos = Loop.NO_DEADLINE;

    private int busyPollCount;
    private long busyUntilNanos;

    SimulatedLoop(NodeProcess process, Scheduler scheduler, TimeSource clock, int address) {
        this.process = process;
        this.scheduler = scheduler;
        this.clock = clock;
        this.address = address;
        backgroundExecutor = new SimulatedExecutor(process::scheduleDiskAccess, this::addInput);
        snapshotExecutor = new SimulatedExecutor(process::scheduleDiskAccess, this::addInput);
        archiveExecutor = new SimulatedExecutor(process::scheduleArchiveAccess, this::addInput);
        applyExecutor = new SimulatedApplyExecutor(process, scheduler, this::addInput);
    }

    @Override
    public int getAddress() {
        return address;
    }

    @Override
    public TimeSource getTimeSource() {
        return clock;
    }

    @Override
    public Transport getTransport() {
        return this;
    }

    @Override
    public BackgroundExecutor getBackgroundExecutor() {
        return backgroundExecutor;
    }

    @Override
    public BackgroundExecutor getSnapshotExecutor() {
        return snapshotExecutor;
    }

    @Override
    public BackgroundExecutor getArchiveExecutor() {
        return archiveExecutor;
    }

    @Override
    public ApplyExecutor getApplyExecutor() {
        return applyExecutor;
    }

    @Override
    public RandomGenerator getRandom() {
        return scheduler.getRandom();
    }

    @Override
    public double getNodeBusyShare() {
        return process.getBusyShare();
    }

    @Override
    public void wake() {
        if (!isWakePending) {
            isWakePending = true;
            process.scheduleAt(scheduler.getNowNanos() + scheduler.drawLatency(WAKE_LATENCY_NANOS), this::runIteration);
        }
    }

    @Override
    public boolean send(int source, int destination, DirectBuffer buffer, int offset, int length) {
        Objects.checkIndex(length, MAX_MESSAGE_BYTES + 1);
        return process.send(process.createMessage(source, destination, Message.copyBytes(buffer, offset, length)));
    }

    void addInput(Runnable input) {
        inputs.add(input);
        wake();
    }

    /** Delays the next iteration by {@code costNanos}. */
    void spendTime(long costNanos) {
        busyUntilNanos = Math.max(busyUntilNanos, scheduler.getNowNanos()) + costNanos;
        busyPollCount = 0;
    }

    Loop getLoop() {
        if (loop == null) {
            loop = process.getNode().getLoop(address);
        }
        return loop;
    }

    void setPaused(boolean paused) {
        isPaused = paused;
        wake();
    }

    private void runIteration() {
        if (scheduler.getNowNanos() < busyUntilNanos) {
            process.scheduleAt(busyUntilNanos, this::runIteration);
            return;
        }
        isWakePending = false;
        if (isPaused) {
            return;
        }
        for (int count = inputs.size(); count > 0; count--) {
            inputs.remove().run();
        }
        long monotonicDeadlineNanos = getLoop().poll();
        if (monotonicDeadlineNanos <= clock.getMonotonicNanos()) {
            if (++busyPollCount > MAX_BUSY_POLL_COUNT) {
                throw new Violation(Address.formatAddress(address) + " polls continuously and never blocks");
            }
            wake();
            return;
        }
        busyPollCount = 0;
        long delayNanos = monotonicDeadlineNanos - clock.getMonotonicNanos();
        deadlineNanos = scheduler.getNowNanos() + Math.min(delayNanos, Loop.NO_DEADLINE - scheduler.getNowNanos());
        scheduleTimer();
    }

    private void scheduleTimer() {
        if (deadlineNanos < timerNanos) {
            timerNanos = deadlineNanos;
            scheduler.scheduleAt(timerNanos, this::onTimer);
        }
    }

    private void onTimer() {
        if (timerNanos == scheduler.getNowNanos()) {
            timerNanos = Loop.NO_DEADLINE;
            if (deadlineNanos <= scheduler.getNowNanos()) {
                wake();
            } else {
                scheduleTimer();
            }
        }
    }
}
