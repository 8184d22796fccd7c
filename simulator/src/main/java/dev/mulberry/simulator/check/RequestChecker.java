package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.simulator.runtime.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks that each request runs at most once, at its own site, within its terms, and not at all if it was refused. */
final class RequestChecker {
    private static final class Execution {
        final TrackedRequest<?> tracked;
        final long sentWallNanos;

        /** The value of {@link #entryCount} when it was sent. */
        final int sendIndex;

        final List<CommittedEvent> fills = new ArrayList<>();

        @Nullable
        Reason refusal;

        boolean hasStarted;
        long filledQuantity;

        Execution(TrackedRequest<?> tracked, long sentWallNanos, int sendIndex) {
            this.sendIndex = sendIndex;
            this.tracked = tracked;
            this.sentWallNanos = sentWallNanos;
        }
    }

    private final Map<RequestKey, Execution> executions = new HashMap<>();
    private final Set<RequestKey> cancelTargets = new HashSet<>();
    private final CommittedLogs logs;

    /** The requests and the targets of pending cancels so far, each of which can take an entry of a request table. */
    private int entryCount;

    RequestChecker(CommittedLogs logs) {
        this.logs = logs;
    }

    void recordRequest(TrackedRequest<?> tracked, long trueWallNanos) {
        executions.putIfAbsent(
                new RequestKey(tracked.getAccountId(), tracked.getRequest().requestId()),
                new Execution(tracked, trueWallNanos, entryCount++));
    }

    /** Checks a rejection that tells the client that the request changed nothing. */
    void checkRefusal(int accountId, Request request, Reason reason) {
        Execution execution = getExecution(accountId, request.requestId());
        execution.refusal = reason;
        require(!execution.hasStarted, "executed request was refused as %s: %s", reason, execution.tracked);
    }

    void checkCommit(CommittedEvent committed) {
        Event event = committed.event();
        // Rules version 5 takes an entry for each deferred withdrawal of a target.
        if (event.getType() == EventType.CANCEL_PENDING
                && (cancelTargets.add(new RequestKey(event.getAccountId(), event.getTargetRequestId()))
                        || logs.hasEventsOfEarlierRules())) {
            entryCount++;
        }
        if (isStart(event)) {
            checkStart(getExecution(event.getAccountId(), event.getRequestId()), committed);
        }
        if (event.getType() == EventType.FILL || event.getType() == EventType.ORDER_EXPIRED) {
            checkOrderTerms(getExecution(event.getAccountId(), event.getRequestId()), committed);
        }
    }

    boolean isPosting(Event answer) {
        Execution execution = executions.get(new RequestKey(answer.getAccountId(), answer.getRequestId()));
        return execution != null && execution.tracked.getRequest() instanceof Post;
    }

    /** Returns whether {@code event} is the first of a posting or an order. */
    static boolean isStart(Event event) {
        return event.getType() == EventType.POSTED
                || (event.hasFlag(Event.FLAG_FIRST) && event.getType() != EventType.ORDER_CANCELLED);
    }

    /**
     * Returns whether {@code request} has started, was sent after {@code minWallNanos}, and is among the last
     * {@code requestCount} entries.
     */
    boolean hasRecentlyStarted(int accountId, Request request, long minWallNanos, int requestCount) {
        Execution execution = getExecution(accountId, request.requestId());
        return execution.hasStarted
                && !execution.tracked.mayHaveReachedLostSite()
                && execution.sentWallNanos > minWallNanos
                && entryCount - execution.sendIndex < requestCount;
    }

    private static void checkStart(Execution execution, CommittedEvent committed) {
        require(!execution.hasStarted, "request ran twice: %s", committed);
        require(execution.refusal == null, "request ran after it was refused as %s: %s", execution.refusal, committed);
        require(committed.id().origin() == execution.tracked.getSite(), "request ran at another site: %s", committed);
        long behindNanos = execution.sentWallNanos - committed.event().getWallNanos();
        require(
                behindNanos <= TimestampChecker.MAX_ERROR_NANOS,
                "event is stamped %d ns before its request was sent: %s",
                behindNanos,
                committed);
        execution.hasStarted = true;
    }

    private void checkOrderTerms(Execution execution, CommittedEvent committed) {
        Order order = (Order) execution.tracked.getRequest();
        Event event = committed.event();
        if (event.getType() == EventType.FILL) {
            long price = event.get(EventField.PRICE);
            execution.fills.add(committed);
            execution.filledQuantity += event.get(EventField.QUANTITY);
            require(execution.filledQuantity <= order.quantity(), "%s is overfilled by %s", order, committed);
            require(
                    order.side() == Side.BUY ? price <= order.price() : price >= order.price(),
                    "%s is filled beyond its limit by %s",
                    order,
                    committed);
        } else if (event.getReason() == Reason.SITE_RETIRED) {
            long survivingQuantity = execution.fills.stream()
                    .filter(logs::mustSurvive)
                    .mapToLong(fill -> fill.event().get(EventField.QUANTITY))
                    .sum();
            require(
                    execution.tracked.mayHaveReachedLostSite()
                            && event.get(EventField.FILLED_QUANTITY) == survivingQuantity,
                    "%s, of which %d survived, is ended by %s",
                    execution.tracked,
                    survivingQuantity,
                    committed);
        } else if (execution.filledQuantity > 0) {
            require(
                    order.timeInForce() != TimeInForce.FOK && execution.filledQuantity >= order.minQuantity(),
                    "%s ends below its minimum with %s",
                    order,
                    committed);
        }
    }

    private Execution getExecution(int accountId, long requestId) {
        Execution execution = executions.get(new RequestKey(accountId, requestId));
        if (execution == null) {
            throw new Violation("account " + accountId + " never sent request " + requestId);
        }
        return execution;
    }
}
