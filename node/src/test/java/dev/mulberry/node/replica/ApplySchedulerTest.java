package dev.mulberry.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ApplySchedulerTest {
    private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final List<FakeReplica> replicas = new ArrayList<>();
    private final List<Integer> polledIndexes = new ArrayList<>();
    private final ApplyScheduler scheduler = new ApplyScheduler(replicas, this::pollReplica, () -> this.clockNanos);
    private long clockNanos;

    @Test
    void awaitedEntriesOvertakeABurstOfImports() {
        FakeReplica importing = addReplica(true, 50_000);
        FakeReplica awaited = addReplica(true, 5_000);
        scheduler.scheduleReplica(0, /* awaited= */ false);
        scheduler.scheduleReplica(1, /* awaited= */ true);

        assertThat(runIteration(0)).isZero();

        assertThat(polledIndexes).containsExactly(1, 0);
        assertThat(awaited.unappliedBytes).isZero();
        assertThat(importing.unappliedBytes).isBetween(49_000, 49_999);
    }

    @Test
    void leadersWithImportsTakeTurnsAheadOfFollowers() {
        addReplica(true, 50_000);
        addReplica(true, 50_000);
        FakeReplica follower = addReplica(false, 500);
        scheduler.scheduleReplica(0, /* awaited= */ false);
        scheduler.scheduleReplica(1, /* awaited= */ false);

        for (int count = 0; count < 4; count++) {
            runIteration(0);
        }

        assertThat(polledIndexes).containsExactly(1, 0, 1, 0);
        assertThat(follower.unappliedBytes).isEqualTo(500);
    }

    @Test
    void aLongPassYieldsAndReachesEveryReplicaBeforeRepeatingOne() {
        for (int index = 0; index < 3; index++) {
            addReplica(true, 100);
            scheduler.scheduleReplica(index, /* awaited= */ true);
        }
        FakeReplica follower = addReplica(false, 500);

        assertThat(runIteration(0)).isZero();
        assertThat(polledIndexes).containsExactly(0, 1);
        assertThat(follower.unappliedBytes).isEqualTo(500);

        scheduler.scheduleReplica(0, /* awaited= */ true);
        runIteration(0);
        assertThat(scheduler.hasUnfinishedPass()).isFalse();
        runIteration(0);
        assertThat(polledIndexes).containsExactly(0, 1, 2, 0);
    }

    @Test
    void aFollowerWaitsForTheNextRound() {
        FakeReplica follower = addReplica(false, 500);
        assertThat(runIteration(0)).isEqualTo(ROUND_NANOS);
        follower.unappliedBytes = 300;

        runIteration(ROUND_NANOS - 1);
        assertThat(follower.unappliedBytes).isEqualTo(300);

        runIteration(ROUND_NANOS);
        assertThat(follower.unappliedBytes).isZero();
    }

    @Test
    void theBacklogStaysBoundedWhenIterationsAreFew() {
        FakeReplica follower = addReplica(false, 0);

        for (int millis = 0; millis < 10_000; millis++) {
            follower.unappliedBytes += 16 * 1024;
            runIteration(TimeUnit.MILLISECONDS.toNanos(millis));
        }

        assertThat(follower.unappliedBytes).isLessThan(5 << 20);
    }

    private long runIteration(long nowNanos) {
        scheduler.applyAwaitedEntries();
        return scheduler.applyOtherEntries(nowNanos);
    }

    private FakeReplica addReplica(boolean leader, int unappliedBytes) {
        replicas.add(new FakeReplica(leader, unappliedBytes));
        return replicas.getLast();
    }

    private void pollReplica(int index) {
        polledIndexes.add(index);
        clockNanos += 200_000;
        if (replicas.get(index).unappliedBytes > 0) {
            scheduler.scheduleReplica(index, /* awaited= */ false);
        }
    }

    private static final class FakeReplica implements ApplyScheduler.Backlog {
        private final boolean leader;
        private int unappliedBytes;

        FakeReplica(boolean leader, int unappliedBytes) {
            this.leader = leader;
            this.unappliedBytes = unappliedBytes;
        }

        @Override
        public boolean isLeader() {
            return leader;
        }

        @Override
        public long getUnappliedBytes() {
            return unappliedBytes;
        }

        @Override
        public int applyDeferredEntries(int budgetBytes) {
            int appliedBytes = Math.min(budgetBytes, unappliedBytes);
            unappliedBytes -= appliedBytes;
            return appliedBytes;
        }
    }
}
