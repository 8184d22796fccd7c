package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Protocol;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Checks that a site applies each close and disable before any event that followed it at another site. */
final class OperatorChangeChecker {
    private static final int ORDERED_CHANGES_RULES_VERSION = 5;

    private record EventKey(int shardId, int origin, long runningHash) {}

    /** What an event's origin had applied when it logged the event. */
    private record Restrictions(int closeCount, List<Integer> disabledAccountIds) {}

    /** A shard had no live order from its last close through {@code endTimestamp}. */
    private record ClosedPeriod(long endTimestamp, boolean hasEnded) {}

    private final Map<EventKey, Restrictions> restrictionsByEvent = new HashMap<>();
    private final Map<TimestampChecker.ViewKey, Set<Integer>> withdrawnAccountIds = new HashMap<>();
    private final Map<TimestampChecker.ViewKey, Set<Integer>> remotelyDisabledAccountIds = new HashMap<>();
    private final Map<TimestampChecker.ViewKey, ClosedPeriod> closedPeriods = new HashMap<>();
    private final Map<Integer, Long> timestampsByCloseCount = new HashMap<>();

    void checkCommit(TimestampChecker.ViewKey view, CommittedEvent committed, ShardEngine engine) {
        Event event = committed.event();
        Set<Integer> withdrawn = withdrawnAccountIds.computeIfAbsent(view, _ -> new HashSet<>());
        if (event.getType() == EventType.ACCOUNT_WITHDRAWN) {
            withdrawn.add(event.getAccountId());
        } else if (event.getType() == EventType.VENUE_CLOSED) {
            timestampsByCloseCount.merge(engine.getCloseCount(), event.getTimestamp(), Math::min);
            closedPeriods.put(view, new ClosedPeriod(event.getTimestamp(), false));
        } else if (event.getType() == EventType.TRADING_RESUMED && !engine.isHalted(Protocol.ALL_INSTRUMENTS)) {
            closedPeriods.computeIfPresent(
                    view, (_, period) -> period.hasEnded() ? period : new ClosedPeriod(event.getTimestamp(), true));
        } else if (event.getType() == EventType.FILL && committed.getIncarnation() == 0) {
            // A replacement has no orders from before a disable that had ended when it started.
            Set<Integer> disabled = remotelyDisabledAccountIds.getOrDefault(view, Set.of());
            require(
                    withdrawn.containsAll(disabled),
                    "%s follows the disables of accounts %s, but its site has withdrawn only %s",
                    committed,
                    disabled,
                    withdrawn);
        }
        if (engine.getRulesVersion() >= ORDERED_CHANGES_RULES_VERSION) {
            restrictionsByEvent.put(
                    new EventKey(committed.id().shard(), committed.id().origin(), committed.runningHash()),
                    new Restrictions(
                            engine.getCloseCount(),
                            IntStream.of(engine.getDisabledAccountIds()).boxed().toList()));
        }
    }

    void checkApplication(
            TimestampChecker.ViewKey view, int shardId, int origin, long runningHash, Event event, ShardEngine engine) {
        Restrictions expected = restrictionsByEvent.get(new EventKey(shardId, origin, runningHash));
        if (expected != null && engine.getRulesVersion() >= ORDERED_CHANGES_RULES_VERSION) {
            require(
                    engine.getCloseCount() >= expected.closeCount() || wasStillClosed(view, expected.closeCount()),
                    "%s applied %s before close %d, which preceded it",
                    view,
                    event,
                    expected.closeCount());
            remotelyDisabledAccountIds
                    .computeIfAbsent(view, _ -> new HashSet<>())
                    .addAll(expected.disabledAccountIds());
        }
    }

    /** Returns whether the shard's previous close lasted until another site ran close {@code closeCount}, which so had nothing to end. */
    private boolean wasStillClosed(TimestampChecker.ViewKey view, int closeCount) {
        ClosedPeriod period = closedPeriods.get(view);
        return period != null
                && period.endTimestamp() > timestampsByCloseCount.getOrDefault(closeCount, Long.MAX_VALUE);
    }
}
