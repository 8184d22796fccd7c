package dev.mulberry.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.ApplyExecutor;
import dev.mulberry.server.os.CpuAffinity;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(60)
class ApplyThreadPoolTest {
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final ApplyThreadPool pool = new ApplyThreadPool("test-apply", failure::complete);
    private final List<String> completedNames = new ArrayList<>();

    @AfterEach
    void stopThreads() throws InterruptedException {
        pool.stopThreads();
    }

    @Test
    void jobsRunAllTheirStepsAndCompleteInOrder() {
        AtomicInteger stepCount = new AtomicInteger();
        submitJob("first", () -> stepCount.incrementAndGet() < 5);
        submitJob("second", () -> stepCount.incrementAndGet() < 8);

        runAllCompletions();

        assertThat(stepCount).hasValue(8);
        assertThat(completedNames).containsExactly("first", "second");
    }

    @Test
    void revocationWaitsForTheRunningStepAndPreventsTheRest() {
        CompletableFuture<Boolean> stepStarted = new CompletableFuture<>();
        AtomicInteger activeStepCount = new AtomicInteger();
        AtomicInteger finishedStepCount = new AtomicInteger();
        ApplyExecutor.Submission endless = submitJob("endless", () -> {
            activeStepCount.incrementAndGet();
            stepStarted.complete(true);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
            finishedStepCount.incrementAndGet();
            return activeStepCount.decrementAndGet() == 0;
        });
        submitJob("next", () -> false);
        stepStarted.join();

        assertThat(endless.revokeJob()).isTrue();

        assertThat(activeStepCount).hasValue(0);
        int expectedStepCount = finishedStepCount.get();
        runAllCompletions();
        assertThat(finishedStepCount).hasValue(expectedStepCount);
        assertThat(completedNames).containsExactly("next");
    }

    @Test
    void revocationOfAQueuedJobDoesNotWaitForAnotherJob() {
        CompletableFuture<Boolean> blockedStep = new CompletableFuture<>();
        AtomicInteger stepCount = new AtomicInteger();
        submitJob("blocked", blockedStep::join);

        assertThat(submitJob("queued", () -> stepCount.incrementAndGet() < 0).revokeJob())
                .isTrue();

        blockedStep.complete(false);
        runAllCompletions();
        assertThat(stepCount).hasValue(0);
        assertThat(completedNames).containsExactly("blocked");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aStepThatDelaysTheLoopRunsOnTheLoopsCpu() {
        List<Integer> nodeCpus = CpuAffinity.getCurrentCpus();
        submitJob("first", () -> false);
        runAllCompletions();
        pool.useIdleTime(nodeCpus.getLast(), List.of(nodeCpus));
        CompletableFuture<Boolean> stepStarted = new CompletableFuture<>();
        ApplyExecutor.Submission preempted = submitJob("preempted", () -> {
            stepStarted.complete(true);
            while (!CpuAffinity.getCurrentCpus().equals(List.of(nodeCpus.getLast()))) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
            }
            return true;
        });
        stepStarted.join();

        assertThat(preempted.revokeJob()).isTrue();

        CompletableFuture<List<Integer>> laterCpus = new CompletableFuture<>();
        submitJob("later", () -> !laterCpus.complete(CpuAffinity.getCurrentCpus()));
        assertThat(laterCpus.join()).isEqualTo(nodeCpus);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aThreadWithoutCpuTimeDoesNotDelayTheJobsOfTheOtherCpuSet() {
        List<Integer> nodeCpus = CpuAffinity.getCurrentCpus();
        List<List<Integer>> cpuSets = List.of(List.of(nodeCpus.getFirst()), List.of(nodeCpus.getLast()));
        pool.useIdleTime(nodeCpus.getLast(), cpuSets);
        CompletableFuture<List<Integer>> blockedCpus = new CompletableFuture<>();
        CompletableFuture<List<Integer>> laterCpus = new CompletableFuture<>();
        CompletableFuture<Boolean> blockedStep = new CompletableFuture<>();
        submitJob("blocked", () -> blockedCpus.complete(CpuAffinity.getCurrentCpus()) && blockedStep.join());
        submitJob("later", () -> !laterCpus.complete(CpuAffinity.getCurrentCpus()));

        while (completedNames.isEmpty()) {
            LockSupport.parkNanos(pool.getDeadlineNanos(0));
            pool.runCompletions();
        }
        blockedStep.complete(false);
        runAllCompletions();

        assertThat(completedNames).containsExactly("later", "blocked");
        assertThat(List.of(blockedCpus.join(), laterCpus.join())).containsExactlyInAnyOrderElementsOf(cpuSets);
    }

    @Test
    void aStepCannotRevokeItsOwnJob() {
        CompletableFuture<ApplyExecutor.Submission> submission = new CompletableFuture<>();
        submission.complete(submitJob("reentrant", () -> submission.join().revokeJob()));

        runAllCompletions();

        assertThat(completedNames).containsExactly("reentrant");
    }

    @Test
    void anExceptionInAStepReachesTheFailureHandler() {
        submitJob("failing", () -> {
            throw new IllegalStateException("the step failed");
        });

        assertThat(failure.join()).hasMessage("the step failed");
    }

    private ApplyExecutor.Submission submitJob(String name, BooleanSupplier step) {
        return pool.submitJob(new ApplyExecutor.Job() {
            @Override
            public boolean runStep() {
                return step.getAsBoolean();
            }

            @Override
            public void onCompleted() {
                completedNames.add(name);
            }
        });
    }

    private void runAllCompletions() {
        while (pool.getDeadlineNanos(0) != Long.MAX_VALUE) {
            LockSupport.parkNanos(pool.getDeadlineNanos(0));
            pool.runCompletions();
        }
    }
}
