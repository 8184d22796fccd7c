package dev.mulberry.simulator.runtime;

import dev.mulberry.node.runtime.ApplyExecutor;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A shard loop's apply thread. It is preempted between steps, and on a busy node it is sometimes starved, so that the
 * loop revokes jobs.
 */
final class SimulatedApplyExecutor implements ApplyExecutor {
    private static final long TIME_SLICE_LATENCY_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
    private static final long MAX_STARVATION_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final double MAX_STARVATION_PROBABILITY = 0.02;
    private static final int MAX_STEPS_PER_TIME_SLICE = 8;

    private final Queue<SubmittedJob> jobs = new ArrayDeque<>();
    private final NodeProcess process;
    private final Scheduler scheduler;
    private final Consumer<Runnable> completionQueue;

    SimulatedApplyExecutor(NodeProcess process, Scheduler scheduler, Consumer<Runnable> completionQueue) {
        this.process = process;
        this.scheduler = scheduler;
        this.completionQueue = completionQueue;
    }

    @Override
    public Submission submitJob(Job job) {
        SubmittedJob submitted = new SubmittedJob(job);
        jobs.add(submitted);
        if (jobs.size() == 1) {
            scheduleTimeSlice();
        }
        return submitted;
    }

    private void scheduleTimeSlice() {
        boolean isStarved = scheduler.getRandom().nextDouble() < MAX_STARVATION_PROBABILITY * process.getBusyShare();
        long delayNanos = isStarved
                ? scheduler.getRandom().nextLong(MAX_STARVATION_NANOS)
                : scheduler.drawLatency(TIME_SLICE_LATENCY_NANOS);
        process.scheduleAt(scheduler.getNowNanos() + delayNanos, this::runTimeSlice);
    }

    private void runTimeSlice() {
        jobs.removeIf(job -> job.isRevoked);
        int stepCount =
                process.areApplyThreadsStarved() ? 0 : 1 + scheduler.getRandom().nextInt(MAX_STEPS_PER_TIME_SLICE);
        for (int step = 0; step < stepCount && !jobs.isEmpty(); step++) {
            if (!jobs.element().runStep()) {
                completionQueue.accept(jobs.remove()::reportCompletion);
            }
        }
        if (!jobs.isEmpty()) {
            scheduleTimeSlice();
        }
    }

    private static final class SubmittedJob implements Submission {
        private final Job job;
        private boolean isInStep;
        private boolean isRevoked;

        SubmittedJob(Job job) {
            this.job = job;
        }

        @Override
        public boolean revokeJob() {
            isRevoked |= !isInStep;
            return !isInStep;
        }

        boolean runStep() {
            isInStep = true;
            boolean hasSteps = !isRevoked && job.runStep();
            isInStep = false;
            return hasSteps;
        }

        void reportCompletion() {
            if (!isRevoked) {
                job.onCompleted();
            }
        }
    }
}
