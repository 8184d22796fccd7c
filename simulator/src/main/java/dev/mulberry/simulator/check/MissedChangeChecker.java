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
    private record Start(long trueWallNanos, boolean isPosting) {}

    private final Map<RequestKey, Start> starts = new HashMap<>();
    private final OperatorCommands commands;

    MissedChangeChecker(OperatorCommands commands) {
        this.commands = commands;
    }

    void checkCommit(ViewKey view, CommittedEvent committed, int rulesVersion, long trueWallNanos) {
        Event event = committed.event();
        RequestKey request = new RequestKey(event.getAccountId(), event.getRequestId());
        if (RequestChecker.isStart(event) && rulesVersion >= OperatorChangeChecker.FIRST_RULES_VERSION) {
            starts.put(request, new Start(trueWallNanos, event.getType() == EventType.POSTED));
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
                    start.trueWallNanos() >= change.sendNanos,
                    "%s fills %s, which was accepted before %s",
                    fill,
                    target,
                    change);
        }
    }
}
