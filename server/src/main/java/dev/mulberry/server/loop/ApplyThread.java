package dev.mulberry.server.loop;

import dev.mulberry.node.runtime.ApplyExecutor;
import dev.mulberry.server.os.CpuAffinity;
import dev.mulberry.server.os.Posix;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ApplyExecutor} of one shard loop. On a node whose loops have their own CPUs, it runs as {@code SCHED_IDLE}
 * on all of the node's CPUs, and so uses the time for which the loops sleep. See journal/decisions/loop-scheduling.md.
 *
 * <p>Such a thread can be preempted for long at any instruction. So it shares no lock with the loop except that of the
 * current step, and does not wake the loop, which polls for completions instead. Methods are called on the loop unless
 * they say otherwise.
 */
final class ApplyThread implements ApplyExecutor {
    /** The longest time between two calls of {@link #runCompletions} while jobs are unfinished. */
    static final long POLL_INTERVAL_NANOS = 500_000;

    /** A step that has a CPU ends within this time. */
    private static final long STEP_TIMEOUT_NANOS = 200_000;

    /** @param loopCpu the CPU of this thread's loop, which is one of {@code nodeCpus} */
    private record IdlePlacement(int loopCpu, List<Integer> nodeCpus) {}

    private final Queue<SubmittedJob> pendingJobs = new ConcurrentLinkedQueue<>();
    private final Queue<SubmittedJob> unreportedJobs = new ArrayDeque<>();
    private final AtomicBoolean parked = new AtomicBoolean();
    private final AtomicLong busyNanos = new AtomicLong();
    private final FailureHandler failureHandler;
    private final Thread thread;
    private @Nullable IdlePlacement idlePlacement;
    private volatile int threadId;

    /** Until the thread has a placement, a yield would give its CPU to other programs. */
    private volatile boolean yieldsAfterStep;

    private volatile boolean running = true;

    ApplyThread(String name, FailureHandler failureHandler) {
        this.failureHandler = failureHandler;
        thread = Thread.ofPlatform().daemon().name(name).unstarted(this::runJobs);
        thread.start();
    }

    @Override
    public Submission submitJob(Job job) {
        SubmittedJob submitted = new SubmittedJob(job);
        unreportedJobs.add(submitted);
        pendingJobs.add(submitted);
        // A second call to unpark a thread that is still waking would block the loop on that thread's mutex.
        if (parked.getAndSet(false)) {
            LockSupport.unpark(thread);
        }
        return submitted;
    }

    /** Reports at most one completed job, so that the loop's iteration stays short. */
    void runCompletions() {
        while (hasFinishedJob()) {
            SubmittedJob submitted = unreportedJobs.remove();
            if (!submitted.revoked) {
                submitted.job.onCompleted();
                return;
            }
        }
    }

    /** Returns when {@link #runCompletions} must be called next. */
    long getDeadlineNanos(long nowNanos) {
        return unreportedJobs.isEmpty() ? Long.MAX_VALUE : nowNanos + (hasFinishedJob() ? 0 : POLL_INTERVAL_NANOS);
    }

    /** Confines the thread to the idle time of {@code nodeCpus}. The loop must be alone on {@code loopCpu}. */
    void useIdleTime(int loopCpu, List<Integer> nodeCpus) {
        if (threadId != 0 && Posix.setIdlePolicy(threadId)) {
            idlePlacement = new IdlePlacement(loopCpu, nodeCpus);
            CpuAffinity.restrictThread(threadId, nodeCpus);
            yieldsAfterStep = true;
        }
    }

    /** Returns the total time for which the thread had a job, with or without a CPU. Thread-safe. */
    long getBusyNanos() {
        return busyNanos.get();
    }

    /** Waits for the running step and skips the rest. Call after the loop has stopped. */
    void stopThread() throws InterruptedException {
        running = false;
        LockSupport.unpark(thread);
        thread.join();
    }

    private boolean hasFinishedJob() {
        SubmittedJob oldest = unreportedJobs.peek();
        return oldest != null && (oldest.completed || oldest.revoked);
    }

    private void runJobs() {
        try {
            threadId = Posix.getCurrentThreadId();
            while (running) {
                runNextJob();
            }
        } catch (Throwable failure) {
            failureHandler.onFailure(failure);
        }
    }

    @SuppressWarnings("ThreadPriorityCheck")
    private void runNextJob() {
        SubmittedJob submitted = pendingJobs.poll();
        if (submitted == null) {
            parked.set(true);
            if (pendingJobs.isEmpty()) {
                LockSupport.park();
            }
            parked.set(false);
            return;
        }
        long startNanos = System.nanoTime();
        while (running && submitted.runStep()) {
            // Linux sometimes prefers even this thread to a runnable loop, and would not reconsider before its next
            // tick.
            if (yieldsAfterStep) {
                Thread.yield();
            }
        }
        busyNanos.setRelease(busyNanos.getPlain() + System.nanoTime() - startNanos);
    }

    private final class SubmittedJob implements Submission {
        private final Job job;
        private final ReentrantLock stepLock = new ReentrantLock();
        private volatile boolean revoked;
        private volatile boolean completed;

        SubmittedJob(Job job) {
            this.job = job;
        }

        @Override
        public boolean revokeJob() {
            if (stepLock.isHeldByCurrentThread()) {
                return false;
            }
            revoked = true;
            if (!tryLockStep()) {
                lockStepOfPreemptedThread();
            }
            stepLock.unlock();
            return true;
        }

        /** Called on the apply thread. Returns whether steps remain. */
        boolean runStep() {
            stepLock.lock();
            try {
                completed = revoked || !job.runStep();
                return !completed;
            } finally {
                stepLock.unlock();
            }
        }

        private boolean tryLockStep() {
            try {
                return stepLock.tryLock(STEP_TIMEOUT_NANOS, TimeUnit.NANOSECONDS);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                return false;
            }
        }

        /** Priority inheritance: the thread moves to the loop's CPU, which is idle while the loop waits. */
        private void lockStepOfPreemptedThread() {
            IdlePlacement placement = idlePlacement;
            if (placement == null) {
                stepLock.lock();
                return;
            }
            CpuAffinity.restrictThread(threadId, List.of(placement.loopCpu()));
            stepLock.lock();
            CpuAffinity.restrictThread(threadId, placement.nodeCpus());
        }
    }
}
