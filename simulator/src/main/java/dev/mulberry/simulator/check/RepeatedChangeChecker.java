package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.reference.RestrictionVersion;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.Reason;
import dev.mulberry.simulator.check.TimestampChecker.ViewKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that a close or disable runs once: it spares what a site accepts after it has run there, even if it was given on both sides of a cut. */
final class RepeatedChangeChecker {
    private record Start(CommittedEvent committed, RestrictionVersion version) {}

    private final Map<RequestKey, Start> starts = new HashMap<>();
    private final OperatorCommands commands;
    private final ClockOffsets clockOffsets;
    private final CommittedLogs logs;

    RepeatedChangeChecker(OperatorCommands commands, ClockOffsets clockOffsets, CommittedLogs logs) {
        this.commands = commands;
        this.clockOffsets = clockOffsets;
        this.logs = logs;
    }

    void checkCommit(ViewKey view, CommittedEvent committed, Shard shard) {
        Event event = committed.event();
        if (RequestChecker.isStart(event)) {
            if (shard.getEngine().getRulesVersion() >= OperatorChangeChecker.FIRST_RULES_VERSION) {
                starts.put(
                        new RequestKey(event.getAccountId(), event.getRequestId()),
                        new Start(committed, commands.getAppliedVersion(view)));
            }
        } else if (event.getType() == EventType.ORDER_EXPIRED) {
            // A halt alone expires a queued order.
            if (event.getReason() == Reason.HALTED && !shard.getEngine().isHalted(event.getInstrumentId())) {
                checkEnd(committed, event.getRequestId(), shard);
            }
        } else if ((event.getType() == EventType.CANCEL_PENDING || event.getType() == EventType.ORDER_CANCELLED)
                && event.getRequestId() == 0) {
            checkEnd(committed, event.getTargetRequestId(), shard);
        }
    }

    private void checkEnd(CommittedEvent end, long targetRequestId, Shard shard) {
        Start start = starts.get(new RequestKey(end.event().getAccountId(), targetRequestId));
        if (start == null || hasOtherCause(start.committed(), shard)) {
            return;
        }
        Event target = start.committed().event();
        List<OperatorCommand> changes = commands.getChanges().stream()
                .filter(change ->
                        change.scope.coversRequest(target.getAccountId(), target.getType() == EventType.POSTED))
                .toList();
        List<OperatorCommand> newChanges = changes.stream()
                .filter(change -> !change.isIncludedIn(start.version()))
                .toList();
        require(
                changes.isEmpty() || !newChanges.isEmpty(),
                "%s ends a request that follows every close and disable",
                end);
        require(
                newChanges.size() != 1 || !hasRunAsConcurrentChange(newChanges.getFirst(), start),
                "%s ends a request that follows a change given on both sides of a cut",
                end);
    }

    /** A delisting ends requests too, and so does the retirement of the site of a posting that has a suspension timeout. */
    private boolean hasOtherCause(CommittedEvent start, Shard shard) {
        Event event = start.event();
        return shard.getNodeContext().getReferenceData().isDelisted(event.getInstrumentId())
                || (event.getType() == EventType.POSTED
                        && event.get(EventField.SUSPEND_AFTER_MILLIS) > 0
                        && logs.isFromLostSite(start));
    }

    /** Returns whether {@code start} follows the same change from the other side of a cut, and is stamped over 1 s after this one. */
    private boolean hasRunAsConcurrentChange(OperatorCommand change, Start start) {
        OperatorCommand.Answer answer = change.answer;
        return answer != null
                && start.committed().event().getTimestamp() - OperatorChangeChecker.MAX_CLOCK_DIFFERENCE_NANOS
                        > answer.wallNanos()
                                + clockOffsets
                                        .computeRangeSince(change.sendNanos)
                                        .maxNanos()
                && commands.getChanges().stream()
                        .anyMatch(other -> !other.hasFailed
                                && other.isIncludedIn(start.version())
                                && other.scope.includesScope(change.scope)
                                && other.versionAtSend.equals(change.versionAtSend)
                                && commands.findEnds(change).anyMatch(end -> endsDuringCut(change, end, start)));
    }

    /** A change that is still in force at the heal wins over the other side's resume. */
    private static boolean endsDuringCut(OperatorCommand change, OperatorCommand end, Start start) {
        if (end.answer == null || end.site != change.site) {
            return false;
        }
        List<RestrictionVersion> versions = end.answer.versionsBySite();
        RestrictionVersion ownVersion = versions.get(change.site);
        return ownVersion.equals(change.versionAtSend.withChange(
                        change.site, OperatorCommand.getSequence(ownVersion, change.site)))
                && change.isAbsentFrom(versions.get(start.committed().id().origin()))
                && versions.stream().allMatch(version -> change.isAbsentFrom(version) || end.isIncludedIn(version));
    }
}
