package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.reference.RestrictionVersion;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.simulator.check.OperatorCommand.Scope;
import dev.mulberry.simulator.check.TimestampChecker.ViewKey;
import dev.mulberry.simulator.runtime.Scheduler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks that a site runs each close and disable, even one that has ended, and before any event that followed it at another site. */
final class OperatorChangeChecker {
    static final int FIRST_RULES_VERSION = 5;
    static final long MAX_CLOCK_DIFFERENCE_NANOS = 1_000_000_000;

    private record EventKey(int shardId, int origin, long runningHash) {}

    /** What an event's origin had applied when it logged the event. */
    private record Restrictions(int closeCount, List<Integer> disabledAccountIds, RestrictionVersion version) {}

    /** The true times at which a shard ran a change and lifted it. It logs a close before it applies the halt of {@code controlVersion}. */
    private record Run(long startNanos, long endNanos, long controlVersion) {}

    /** One shard at one site. */
    private static final class View {
        final Map<Scope, Run> lastRuns = new HashMap<>();
        final Set<Integer> remotelyDisabledAccountIds = new HashSet<>();

        /** The site's version when the shard last lifted each restriction. A change that it had by then prolonged that restriction. */
        final Map<Scope, RestrictionVersion> versionsAtEnd = new HashMap<>();

        RestrictionVersion expectedVersion = RestrictionVersion.INITIAL;

        /** The changes that preceded the shard's first request, and so had nothing to end. A replacement starts with some. */
        @Nullable
        RestrictionVersion initialVersion;
    }

    private final Map<EventKey, Restrictions> restrictionsByEvent = new HashMap<>();
    private final Map<ViewKey, View> views = new HashMap<>();
    private final OperatorCommands commands;
    private final ClockOffsets clockOffsets;
    private final Scheduler scheduler;

    OperatorChangeChecker(OperatorCommands commands, ClockOffsets clockOffsets, Scheduler scheduler) {
        this.commands = commands;
        this.clockOffsets = clockOffsets;
        this.scheduler = scheduler;
    }

    void checkCommit(ViewKey key, CommittedEvent committed, Shard shard) {
        View view = getView(key);
        Event event = committed.event();
        ShardEngine engine = shard.getEngine();
        recordRun(view, event, shard);
        if (engine.getRulesVersion() < FIRST_RULES_VERSION) {
            return;
        }
        view.expectedVersion = OperatorCommand.mergeVersions(view.expectedVersion, commands.getAppliedVersion(key));
        if (view.initialVersion == null && RequestChecker.isStart(event)) {
            view.initialVersion = commands.readVersion(key.site());
        }
        if (event.getType() == EventType.FILL) {
            checkFill(key, committed);
        }
        restrictionsByEvent.put(
                new EventKey(key.shard(), committed.id().origin(), committed.runningHash()),
                new Restrictions(
                        engine.getCloseCount(),
                        IntStream.of(engine.getDisabledAccountIds()).boxed().toList(),
                        commands.getAppliedVersion(key)));
    }

    void checkApplication(ViewKey key, int origin, long runningHash, Event event, ShardEngine engine) {
        Restrictions expected = restrictionsByEvent.get(new EventKey(key.shard(), origin, runningHash));
        if (expected != null && engine.getRulesVersion() >= FIRST_RULES_VERSION) {
            require(
                    engine.getCloseCount() >= expected.closeCount() || maySkipClose(key, expected.closeCount()),
                    "%s applied %s before close %d, which preceded it",
                    key,
                    event,
                    expected.closeCount());
            View view = getView(key);
            view.remotelyDisabledAccountIds.addAll(expected.disabledAccountIds());
            view.expectedVersion = OperatorCommand.mergeVersions(view.expectedVersion, expected.version());
        }
    }

    /** Sees every replica after each entry, because an enable logs no event. */
    void recordEntry(ViewKey key, ShardEngine engine) {
        View view = getView(key);
        for (Map.Entry<Scope, Run> entry : view.lastRuns.entrySet()) {
            Run run = entry.getValue();
            if (run.endNanos() == Long.MAX_VALUE
                    && engine.getControlVersion() >= run.controlVersion()
                    && !isRestricted(engine, entry.getKey())) {
                entry.setValue(new Run(run.startNanos(), scheduler.getWallNanos(), run.controlVersion()));
                view.versionsAtEnd.put(entry.getKey(), commands.readVersion(key.site()));
            }
        }
    }

    private void checkFill(ViewKey key, CommittedEvent fill) {
        View view = getView(key);
        // Unlike the next rule, this one covers a command without an answer. It cannot tell what preceded a
        // replacement.
        for (int accountId : view.remotelyDisabledAccountIds) {
            require(
                    view.lastRuns.containsKey(new Scope(accountId, true)) || fill.getIncarnation() > 0,
                    "%s follows a disable of account %d, which its site has not withdrawn",
                    fill,
                    accountId);
        }
        for (OperatorCommand change : commands.getChanges()) {
            boolean isDue = !change.hasFailed
                    && !change.mayBeRepeat
                    && change.isIncludedIn(view.expectedVersion)
                    && view.initialVersion != null
                    && change.isAbsentFrom(view.initialVersion);
            require(!isDue || isCompleted(key, change), "%s follows %s, which its site has not run", fill, change);
        }
    }

    /** Returns whether the shard has run or may skip {@code change}, or the same one from the other side of a cut. */
    private boolean isCompleted(ViewKey key, OperatorCommand change) {
        Run run = getView(key).lastRuns.get(change.scope);
        if (run == null) {
            return false;
        }
        return run.endNanos() == Long.MAX_VALUE
                || !change.isAbsentFrom(
                        getView(key).versionsAtEnd.getOrDefault(change.scope, RestrictionVersion.INITIAL))
                || commands.getChanges().stream()
                        .filter(other -> other.equals(change)
                                || (other.scope.includesScope(change.scope)
                                        && !other.isIncludedIn(change.versionAtSend)))
                        .anyMatch(other ->
                                run.startNanos() >= other.sendNanos || maySkipChange(key, other, change.scope, run));
    }

    private boolean maySkipClose(ViewKey key, int closeCount) {
        Run run = getView(key).lastRuns.get(Scope.CLOSE);
        return run != null
                && commands.getChanges().stream()
                        .anyMatch(close -> close.scope.includesScope(Scope.CLOSE)
                                && (close.answer == null || close.answer.closeCount() >= closeCount)
                                && maySkipChange(key, close, Scope.CLOSE, run));
    }

    /** A site may skip a change whose end it has, if {@code earlierRun} was in force for over 1 s after it on the two sites' clocks. */
    private boolean maySkipChange(ViewKey key, OperatorCommand change, Scope scope, Run earlierRun) {
        ClockOffsets.Range offsets = clockOffsets.computeRangeSince(change.sendNanos);
        long marginNanos = isGivenOnBothSides(key, change, scope, earlierRun)
                ? 0
                : Math.max(0, MAX_CLOCK_DIFFERENCE_NANOS - (offsets.maxNanos() - offsets.minNanos()));
        return Math.min(earlierRun.endNanos(), scheduler.getWallNanos()) > change.sendNanos + marginNanos
                && commands.findEnds(change).anyMatch(end -> !end.isAbsentFrom(commands.readVersion(key.site())));
    }

    /** Such a change runs once, and {@code earlierRun} is that run if it was still in force. */
    private boolean isGivenOnBothSides(ViewKey key, OperatorCommand change, Scope scope, Run earlierRun) {
        return commands.getChanges().stream()
                .anyMatch(other -> other.site != change.site
                        && other.scope.includesScope(scope)
                        && other.sendNanos < earlierRun.endNanos()
                        && !other.isIncludedIn(change.versionAtSend)
                        && !other.isAbsentFrom(commands.readVersion(key.site())));
    }

    private void recordRun(View view, Event event, Shard shard) {
        Scope startedScope = switch (event.getType()) {
            case VENUE_CLOSED -> Scope.CLOSE;
            case POSTINGS_WITHDRAWN -> new Scope(OperatorCommand.ALL_ACCOUNTS, true);
            case ACCOUNT_WITHDRAWN -> new Scope(event.getAccountId(), true);
            default -> null;
        };
        if (startedScope != null) {
            long controlVersion = Math.max(
                    shard.getEngine().getControlVersion(),
                    shard.getNodeContext().getReferenceData().getVersion());
            view.lastRuns.put(startedScope, new Run(scheduler.getWallNanos(), Long.MAX_VALUE, controlVersion));
        }
    }

    private static boolean isRestricted(ShardEngine engine, Scope scope) {
        return scope.accountId() == OperatorCommand.ALL_ACCOUNTS
                ? engine.isHalted(Protocol.ALL_INSTRUMENTS)
                : IntStream.of(engine.getDisabledAccountIds()).anyMatch(accountId -> accountId == scope.accountId());
    }

    private View getView(ViewKey key) {
        return views.computeIfAbsent(key, _ -> new View());
    }
}
