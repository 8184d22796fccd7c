package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.simulator.check.TimestampChecker.ViewKey;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that a site which has a close or disable fills nothing that was accepted before the operator sent it. It uses the operator's
 * commands and the true time, and so does not depend on how the sites number the changes.
 */
final class MissedChangeChecker {
    private static final long MAX_OFFSET_NANOS = 500_000_000;

    private record Start(int site, long trueWallNanos, long timestamp, boolean isPosting) {}

    private final Map<RequestKey, Start> starts = new HashMap<>();
    private final OperatorCommands commands;
    private final ClockOffsets clockOffsets;

    MissedChangeChecker(OperatorCommands commands, ClockOffsets clockOffsets) {
        this.commands = commands;
        this.clockOffsets = clockOffsets;
    }

    void checkCommit(ViewKey view, CommittedEvent committed, int rulesVersion, long trueWallNanos) {
        Event event = committed.event();
        RequestKey request = new RequestKey(event.getAccountId(), event.getRequestId());
        if (RequestChecker.isStart(event) && rulesVersion >= OperatorChangeChecker.FIRST_RULES_VERSION) {
            starts.put(
                    request,
                    new Start(view.site(), trueWallNanos, event.getTimestamp(), event.getType() == EventType.POSTED));
        }
        if (event.getType() != EventType.FILL) {
            return;
        }
        RequestKey posting = new RequestKey(event.getPostingAccountId(), event.get(EventField.POSTING_REQUEST_ID));
        for (OperatorCommand change : commands.getChanges()) {
            if (!change.hasFailed && change.isIncludedIn(commands.getAppliedVersion(view))) {
                checkNotCovered(committed, request, change);
                checkNotCovered(committed, posting, change);
            }
        }
    }

    private void checkNotCovered(CommittedEvent fill, RequestKey target, OperatorCommand change) {
        Start start = starts.get(target);
        if (start != null && change.scope.coversRequest(target.accountId(), start.isPosting())) {
            require(
                    start.trueWallNanos() >= change.sendNanos
                            || (start.site() != fill.id().origin() && mayFollowEnd(start, change)),
                    "%s fills %s, which was accepted before %s",
                    fill,
                    target,
                    change);
        }
    }

    /** Returns whether a posting is stamped under 1 s before the end of {@code change}. That needs a change shorter than the required 2 s. */
    private boolean mayFollowEnd(Start start, OperatorCommand change) {
        long minOffsetNanos = Math.max(
                -MAX_OFFSET_NANOS,
                clockOffsets.computeRangeSince(change.sendNanos).minNanos());
        return commands.findEnds(change)
                .anyMatch(end -> start.timestamp() + OperatorChangeChecker.MAX_CLOCK_DIFFERENCE_NANOS
                        >= Math.max(change.sendNanos, end.sendNanos) + minOffsetNanos);
    }
}
