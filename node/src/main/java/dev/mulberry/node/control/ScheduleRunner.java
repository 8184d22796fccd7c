package dev.mulberry.node.control;

import static dev.mulberry.node.runtime.Loop.NO_DEADLINE;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.node.reference.ScheduleState;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.PeriodicService;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** On a site's control leader, commits each transition of the schedule at its reference time. It asks no other site. */
final class ScheduleRunner implements PeriodicService {
    /** Bounds the effect of a corrected reference time, and spaces the attempts of a commit that fails. */
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long MAX_ON_TIME_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /**
     * A site that was down may have an outdated schedule, so it lets the other sites' changes arrive before it catches
     * up.
     */
    private static final long CATCH_UP_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final NodeContext node;
    private final LoopContext loop;
    private final ControlGroup group;
    private final ReferenceState state;
    private final ChangeWriter writer;
    private CompletableFuture<Long> commit = CompletableFuture.completedFuture(0L);
    private long nextCheckNanos;
    private long catchUpNanos = NO_DEADLINE;

    ScheduleRunner(NodeContext node, LoopContext loop, ControlGroup group, ReferenceState state, ChangeWriter writer) {
        this.node = node;
        this.loop = loop;
        this.group = group;
        this.state = state;
        this.writer = writer;
    }

    @Override
    public long poll() {
        ScheduleState current = state.getData().getScheduleState();
        if (current == null || !group.isLeader() || !isSiteActive()) {
            catchUpNanos = NO_DEADLINE;
            return NO_DEADLINE;
        }
        long nowNanos = loop.getTimeSource().getMonotonicNanos();
        if (nowNanos >= nextCheckNanos) {
            nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
            long referenceNanos = node.getClockGuard().readReachedNanos();
            if (referenceNanos != HybridTimestamp.UNSTAMPED && commit.isDone()) {
                checkTransition(current, referenceNanos, nowNanos);
            }
        }
        return nextCheckNanos;
    }

    private boolean isSiteActive() {
        return state.isInstallationComplete()
                && !node.getSiteState().isSiteReplaced()
                && !state.getData().isOwnInstallationRetired();
    }

    private void checkTransition(ScheduleState current, long referenceNanos, long nowNanos) {
        Instant dueTime =
                current.schedule().findNextTransition(current.throughTime()).time();
        long delayNanos = referenceNanos - ScheduleChanges.toNanos(dueTime);
        if (delayNanos < 0) {
            catchUpNanos = NO_DEADLINE;
            nextCheckNanos = Math.min(nextCheckNanos, nowNanos - delayNanos);
            return;
        }
        catchUpNanos = Math.min(catchUpNanos, nowNanos + CATCH_UP_DELAY_NANOS);
        if (delayNanos <= MAX_ON_TIME_DELAY_NANOS || nowNanos >= catchUpNanos) {
            commit = writer.commitEdit(/* writerOnly= */ false, changes -> addTransitions(changes, referenceNanos));
        }
    }

    /** Reads the state again, because another site's copy or a new schedule may have arrived. */
    private void addTransitions(ChangeSet changes, long referenceNanos) {
        ScheduleState current = changes.getData().getScheduleState();
        if (current != null) {
            changes.setAuthor(Invocation.NO_OPERATOR, referenceNanos, node.getSite());
            var _ = ScheduleChanges.addDueTransitions(changes, current, Instant.EPOCH.plusNanos(referenceNanos));
        }
    }
}
