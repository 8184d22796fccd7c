package dev.mulberry.server.loop;

import dev.mulberry.node.runtime.ApplyExecutor;
import dev.mulberry.server.os.CpuAffinity;
import dev.mulberry.server.os.Posix;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ApplyExecutor} of one shard loop. It starts with one thread. On a node whose loops have their own CPUs, it
 * has a {@code SCHED_IDLE} thread for each set of CPUs with idle time, because Linux does not move such a thread to a
 * CPU that is idle only between a loop's iterations. See journal/decisions/apply-thread-pool.md.
 *
 * <p>Such a thread can be preempted for long at any instruction. So it shares no lock with the loop except that of the
 * current step, and does not wake the loop, which polls for completions instead. Methods are called on the loop unless
 * they say otherwise.
 */
final class ApplyThreadPool implements ApplyExecutor {
    /** The longest time between two calls of {@link #runCompletions} while jobs are unfinished. */
    static final long POLL_INTERVAL_NANOS = 500_000;

    /** A step that has a CPU ends within this time. */
    private static final long STEP_TIMEOUT_NANOS = 200_000;

    /** @param loopCpu the CPU of the pool's loop */
    private record IdlePlacement(int loopCpu, List<Integer> workerCpus) {}

    private final Queue<SubmittedJob> pendingJobs = new ConcurrentLinkedQueue<>();
    private final Queue<SubmittedJob> completedJobs = new ConcurrentLinkedQueue<>();
    private final List<Worker> workers = new CopyOnWriteArrayList<>();
    private final AtomicLong busyNanos = new AtomicLong();
    private final String name;
    private final FailureHandler failureHandler;

    /** The jobs that have been neither reported as completed nor revoked. */
    private int openJobCount;

    private volatile boolean running = true;

    ApplyThreadPool(String name, FailureHandler failureHandler) {
        this.name = name;
        this.failureHandler = failureHandler;
        startWorker(null);
    }

    @Override
    public Submission submitJob(Job job) {
        SubmittedJob submitted = new SubmittedJob(job);
        openJobCount++;
        pendingJobs.add(submitted);
        for (Worker worker : workers) {
            if (worker.tryUnpark()) {
                break;
            }
        }
        return submitted;
    }

    /** Reports at most one completed job, so that the loop's iteration stays short. */
    void runCompletions() {
        for (SubmittedJob submitted = completedJobs.poll(); submitted != null; submitted = completedJobs.poll()) {
            if (submitted.closeJob()) {
                submitted.job.onCompleted();
                return;
            }
        }
    }

    /** Returns when {@link #runCompletions} must be called next. */
    long getDeadlineNanos(long nowNanos) {
        return openJobCount == 0 ? Long.MAX_VALUE : nowNanos + (completedJobs.isEmpty() ? POLL_INTERVAL_NANOS : 0);
    }

    /**
     * Runs one thread in the idle time of each of {@code cpuSets}, of which earlier ones are preferred. The loop must
     * be alone on {@code loopCpu}. Call once.
     */
    void useIdleTime(int loopCpu, List<List<Integer>> cpuSets) {
        workers.getFirst().requestedPlacement = new IdlePlacement(loopCpu, cpuSets.getFirst());
        cpuSets.stream().skip(1).forEach(cpus -> startWorker(new IdlePlacement(loopCpu, cpus)));
    }

    /** Returns the mean of the times for which the threads had a job, with or without a CPU. Thread-safe. */
    long getBusyNanos() {
        return busyNanos.get();
    }

    /** Waits for the running steps and skips the rest. Call after the loop has stopped. */
    void stopThreads() throws InterruptedException {
        running = false;
        for (Worker worker : workers) {
            LockSupport.unpark(worker.thread);
            worker.thread.join();
        }
    }

    private void startWorker(@Nullable IdlePlacement placement) {
        Worker worker = new Worker(placement);
        workers.add(worker);
        worker.thread.start();
    }

    private final class Worker {
        private final AtomicBoolean parked = new AtomicBoolean();
        private final Thread thread = Thread.ofPlatform().daemon().name(name).unstarted(this::runJobs);
        private volatile @Nullable IdlePlacement requestedPlacement;

        /** Null while the thread has normal priority. */
        private volatile @Nullable IdlePlacement placement;

        private volatile int threadId;

        Worker(@Nullable IdlePlacement requestedPlacement) {
            this.requestedPlacement = requestedPlacement;
        }

        /** A second call to unpark a thread that is still waking would block the loop on that thread's mutex. */
        boolean tryUnpark() {
            boolean wasParked = parked.getAndSet(false);
            if (wasParked) {
                LockSupport.unpark(thread);
            }
            return wasParked;
        }

        /** Priority inheritance: the thread moves to the loop's CPU, which is idle while the loop waits. */
        void acquireLockOfPreemptedStep(ReentrantLock stepLock) {
            IdlePlacement current = placement;
            if (current == null) {
                stepLock.lock();
                return;
            }
            CpuAffinity.restrictThread(threadId, List.of(current.loopCpu()));
            stepLock.lock();
            CpuAffinity.restrictThread(threadId, current.workerCpus());
        }

        private void runJobs() {
            try {
                while (running) {
                    runNextJob();
                }
            } catch (Throwable failure) {
                failureHandler.onFailure(failure);
            }
        }

        private void applyRequestedPlacement() throws IOException {
            IdlePlacement requested = requestedPlacement;
            if (requested != null) {
                requestedPlacement = null;
                threadId = Posix.getCurrentThreadId();
                if (Posix.setIdlePolicy(threadId)) {
                    CpuAffinity.restrictThread(threadId, requested.workerCpus());
                    placement = requested;
                }
            }
        }

        @SuppressWarnings("ThreadPriorityCheck")
        private void runNextJob() throws IOException {
            SubmittedJob submitted = pendingJobs.poll();
            if (submitted == null) {
                parked.set(true);
                if (pendingJobs.isEmpty()) {
                    LockSupport.park();
                }
                parked.set(false);
                return;
            }
            applyRequestedPlacement();
            long startNanos = System.nanoTime();
            submitted.worker = this;
            while (running && submitted.runStep()) {
                // Linux sometimes prefers even this thread to a runnable loop, and would not reconsider before its next
                // tick. At normal priority, a yield would give the CPU to other programs.
                if (placement != null) {
                    Thread.yield();
                }
            }
            busyNanos.addAndGet((System.nanoTime() - startNanos) / workers.size());
        }
    }

    private final class SubmittedJob implements Submission {
        private final Job job;
        private final ReentrantLock stepLock = new ReentrantLock();

        /** Set before the first step. */
        private volatile @Nullable Worker worker;

        private volatile boolean closed;

        SubmittedJob(Job job) {
            this.job = job;
        }

        @Override
        public boolean revokeJob() {
            if (stepLock.isHeldByCurrentThread()) {
                return false;
            }
            closeJob();
            if (!tryLockStep()) {
                Worker owner = worker;
                if (owner == null) {
                    stepLock.lock();
                } else {
                    owner.acquireLockOfPreemptedStep(stepLock);
                }
            }
            stepLock.unlock();
            return true;
        }

        /** Prevents further steps and the completion. Returns false if the job was already closed. */
        boolean closeJob() {
            if (closed) {
                return false;
            }
            closed = true;
            openJobCount--;
            return true;
        }

        /** Called on a worker. Returns whether steps remain. */
        boolean runStep() {
            stepLock.lock();
            try {
                if (closed) {
                    return false;
                }
                if (job.runStep()) {
                    return true;
                }
                completedJobs.add(this);
                return false;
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
    }
}
