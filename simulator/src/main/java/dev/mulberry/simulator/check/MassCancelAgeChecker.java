package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.simulator.check.TimestampChecker.ViewKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks the ages on which {@link WithdrawalChecker} relies. No copy of a mass cancel dates from before the client sent it, and a copy
 * that no client sent to its site dates from another site's.
 */
final class MassCancelAgeChecker {
    private record MassCancelKey(int shard, RequestKey request) {}

    private record Deferral(ViewKey view, RequestKey request) {}

    private final Map<RequestKey, Long> sendNanosByRequest = new HashMap<>();
    private final Map<MassCancelKey, List<Long>> acceptanceTimestamps = new HashMap<>();
    private final Set<Deferral> deferrals = new HashSet<>();
    private final ClockOffsets clockOffsets;

    /** This entry's copies that have their own acceptance time. The end of a client's command accounts for one. */
    private final Deque<CommittedEvent> copiesWithoutSource = new ArrayDeque<>();

    MassCancelAgeChecker(ClockOffsets clockOffsets) {
        this.clockOffsets = clockOffsets;
    }

    void recordSend(RequestKey request, long trueWallNanos) {
        sendNanosByRequest.putIfAbsent(request, trueWallNanos);
    }

    void recordDeferral(ViewKey view, RequestKey request) {
        deferrals.add(new Deferral(view, request));
    }

    void recordRequestEnd() {
        copiesWithoutSource.pollLast();
    }

    /** Runs after each entry, and after each control command, so that the next request does not account for that command's copy. */
    void checkCopySources() {
        require(
                copiesWithoutSource.isEmpty(),
                "the early copy %s does not date from another site's copy",
                copiesWithoutSource);
    }

    void checkCommit(ViewKey view, CommittedEvent committed) {
        Event event = committed.event();
        if (event.getType() != EventType.MASS_CANCELLED) {
            return;
        }
        RequestKey request = new RequestKey(event.getAccountId(), event.getRequestId());
        long timestamp = WithdrawalChecker.computeAcceptanceTimestamp(event);
        boolean hasAge = event.get(EventField.AGE_MILLIS) > 0;
        Long sendNanos = sendNanosByRequest.get(request);
        require(!hasAge || sendNanos != null, "%s has an age, but no client has sent it", committed);
        if (hasAge && sendNanos != null) {
            long excessNanos =
                    sendNanos + clockOffsets.computeRangeSince(sendNanos).minNanos() - timestamp;
            require(
                    excessNanos <= WithdrawalChecker.MAX_AGE_ROUNDING_NANOS,
                    "%s dates from %d ns before it was sent",
                    committed,
                    excessNanos);
        }
        List<Long> sources =
                acceptanceTimestamps.computeIfAbsent(new MassCancelKey(view.shard(), request), _ -> new ArrayList<>());
        // An age is never negative, so a site whose clock is behind the source's dates its copy earlier.
        boolean hasSource = sources.stream()
                .anyMatch(source -> (hasAge ? Math.abs(timestamp - source) : timestamp - source)
                        <= WithdrawalChecker.MAX_AGE_ROUNDING_NANOS);
        if (!hasSource && !deferrals.contains(new Deferral(view, request))) {
            copiesWithoutSource.add(committed);
        }
        sources.add(timestamp);
    }
}
