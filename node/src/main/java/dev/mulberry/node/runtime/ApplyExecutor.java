package dev.mulberry.node.runtime;

/**
 * The threads on which a shard loop's followers apply their entries. They may get no CPU time, so a job consists of
 * short steps, and the loop can take it back between any two of them.
 */
@FunctionalInterface
public interface ApplyExecutor {
    /** Work whose state belongs to the executor from {@link #submitJob} until its completion or revocation. */
    interface Job {
        /** Runs on one of the executor's threads, and returns whether steps remain. */
        boolean runStep();

        /** Runs on the loop after the last step, unless the job has been revoked. */
        void onCompleted();
    }

    /** A submitted job. */
    @FunctionalInterface
    interface Submission {
        /**
         * Waits for a step that is running, and prevents all further calls to the job. Returns false, and has no
         * effect, if the caller is that step.
         */
        boolean revokeJob();
    }

    /** Jobs start in the order of their submission, and may run concurrently. Call on the loop. */
    Submission submitJob(Job job);
}
