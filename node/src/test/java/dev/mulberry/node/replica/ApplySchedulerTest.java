package dev.mulberry.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ApplySchedulerTest {
    private static final long STEP_NANOS = 200_000;

    private final List<FakeReplica> replicas = new ArrayList<>();
    private final List<Integer> polledIndexes = new ArrayList<>();
    private final ApplyScheduler scheduler = new ApplyScheduler(replicas, this::pollReplica, () -> this.clockNanos);
    private long clockNanos;
    private boolean reschedulesAsAwaited;

    @Test
    void awaitedEntriesOvertakeABurstOfImports() {
        FakeReplica importing = addReplica(50_000, /* awaited= */ false);
        FakeReplica awaited = addReplica(5_000, /* awaited= */ true);

        runIteration();

        assertThat(polledIndexes).containsExactly(1, 0);
        assertThat(awaited.unappliedBytes).isZero();
        assertThat(importing.unappliedBytes).isEqualTo(50_000 - 1024);
        assertThat(scheduler.hasScheduledEntries()).isTrue();
    }

    @Test
    void deferredReplicasTakeTurnsOfOneBatch() {
        FakeReplica first = addReplica(100_000, /* awaited= */ false);
        FakeReplica second = addReplica(100_000, /* awaited= */ false);

        for (int count = 0; count < 64; count++) {
            runIteration();
        }

        assertThat(first.unappliedBytes).isEqualTo(100_000 - 32 * 1024).isEqualTo(second.unappliedBytes);
        assertThat(polledIndexes.subList(0, 31)).containsOnly(0);
    }

    @Test
    void aLongPassYieldsAndReachesEveryReplicaBeforeRepeatingOne() {
        for (int index = 0; index < 3; index++) {
            addReplica(100, /* awaited= */ true);
        }
        FakeReplica deferred = addReplica(500, /* awaited= */ false);

        runIteration();
        assertThat(polledIndexes).containsExactly(0, 1);
        assertThat(deferred.unappliedBytes).isEqualTo(500);

        scheduler.scheduleReplica(0, /* awaited= */ true);
        runIteration();
        assertThat(scheduler.hasUnfinishedPass()).isFalse();
        runIteration();
        assertThat(polledIndexes).containsExactly(0, 1, 2, 3, 0);
        assertThat(scheduler.hasScheduledEntries()).isFalse();
    }

    @Test
    void aHotShardContinuesItsPassAfterTheOthersForFourSteps() {
        FakeReplica hot = addReplica(100_000, /* awaited= */ true);
        addReplica(100, /* awaited= */ true);
        reschedulesAsAwaited = true;

        do {
            runIteration();
        } while (scheduler.hasUnfinishedPass());

        assertThat(polledIndexes).containsExactly(0, 1, 0, 0, 0);
        assertThat(hot.unappliedBytes).isEqualTo(100_000 - 32 * 1024);
    }

    @Test
    void theBacklogStaysBoundedWhenOtherWorkMakesIterationsLong() {
        FakeReplica deferred = addReplica(0, /* awaited= */ false);

        for (int count = 0; count < 10_000; count++) {
            clockNanos += 5 * STEP_NANOS;
            deferred.unappliedBytes += 10 * 1024;
            scheduler.scheduleReplica(0, /* awaited= */ false);
            runIteration();
        }

        assertThat(deferred.unappliedBytes).isLessThan(5 << 20);
    }

    private void runIteration() {
        scheduler.applyAwaitedEntries();
        scheduler.applyDeferredEntries();
    }

    private FakeReplica addReplica(int unappliedBytes, boolean awaited) {
        scheduler.scheduleReplica(replicas.size(), awaited);
        replicas.add(new FakeReplica(unappliedBytes));
        return replicas.getLast();
    }

    private void pollReplica(int index) {
        polledIndexes.add(index);
        clockNanos += STEP_NANOS;
        if (replicas.get(index).unappliedBytes > 0) {
            scheduler.scheduleReplica(index, reschedulesAsAwaited);
        }
    }

    private static final class FakeReplica implements ApplyScheduler.Backlog {
        private int unappliedBytes;

        FakeReplica(int unappliedBytes) {
            this.unappliedBytes = unappliedBytes;
        }

        @Override
        public long getUnappliedBytes() {
            return unappliedBytes;
        }

        @Override
        public void applyCommittedEntries(int stepBytes) {
            unappliedBytes -= Math.min(stepBytes, unappliedBytes);
        }
    }
}
