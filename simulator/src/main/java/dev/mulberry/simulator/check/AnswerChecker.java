package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.simulator.runtime.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that each final answer means what docs/integrating/protocol.md says: its reason and its filled total are true
 * when it is logged, and no later event contradicts it. A site that has been declared lost continues from events that
 * no other site has, so its later events are recorded but not checked.
 */
final class AnswerChecker {
    /** The events that concern one request. */
    private static final class History {
        /** The request's own events, other than a rejection. */
        final List<CommittedEvent> executions = new ArrayList<>();

        final List<CommittedEvent> fills = new ArrayList<>();
        final List<CommittedEvent> amends = new ArrayList<>();

        /** The answers that said that it can fill no more. */
        final List<CommittedEvent> endings = new ArrayList<>();

        /** The answers that said that it changed nothing. */
        final List<CommittedEvent> denials = new ArrayList<>();

        boolean isRejected;
        boolean isClosedOrCancelled;
    }

    private final Map<RequestKey, History> histories = new HashMap<>();
    private final CommittedLogs logs;

    AnswerChecker(CommittedLogs logs) {
        this.logs = logs;
    }

    void checkCommit(CommittedEvent committed) {
        Event event = committed.event();
        History request = getHistory(event.getAccountId(), event.getRequestId());
        History target = getHistory(event.getAccountId(), event.getTargetRequestId());
        switch (event.getType()) {
            case POSTED, ORDER_QUEUED, ORDER_RESTING, AMEND_REQUESTED -> checkExecution(request, committed);
            case REDUCTION_STARTED, REPRICED, AMENDED -> {
                checkExecution(request, committed);
                target.amends.add(committed);
            }
            case FILL -> {
                checkExecution(request, committed);
                checkFill(request, committed);
                checkTotal(request, committed);
                checkFill(getHistory(event.getPostingAccountId(), event.get(EventField.POSTING_REQUEST_ID)), committed);
            }
            case ORDER_EXPIRED -> {
                checkExecution(request, committed);
                checkEnding(request, committed);
            }
            case POSTING_CLOSED -> checkEnding(request, committed);
            case ORDER_CANCELLED -> checkEnding(target, committed);
            case CANCEL_PENDING -> target.isClosedOrCancelled = true;
            case CANCELLED -> {
                checkCancelReason(target, committed);
                checkEnding(target, committed);
            }
            case REJECTED, REDUCTION_REJECTED -> checkRejection(request, target, committed);
            default -> {}
        }
    }

    private void checkExecution(History request, CommittedEvent execution) {
        for (CommittedEvent denial : request.denials) {
            verifyEvent(execution, !logs.mustSurvive(denial), "request ran after " + denial);
        }
        request.executions.add(execution);
    }

    private void checkFill(History request, CommittedEvent fill) {
        for (CommittedEvent ending : request.endings) {
            verifyEvent(fill, !logs.mustSurvive(ending), "fill follows the final answer " + ending);
        }
        request.fills.add(fill);
    }

    private void checkEnding(History request, CommittedEvent ending) {
        checkTotal(request, ending);
        request.endings.add(ending);
        request.isClosedOrCancelled = true;
    }

    private void checkTotal(History request, CommittedEvent answer) {
        long statedQuantity = answer.event().get(EventField.FILLED_QUANTITY);
        long filledQuantity = request.fills.stream()
                .filter(logs::mustSurvive)
                .mapToLong(fill -> fill.event().get(EventField.QUANTITY))
                .sum();
        boolean mayOmitTotal = answer.event().getType() == EventType.CANCELLED
                && answer.event().getReason() != Reason.NONE;
        verifyEvent(
                answer,
                statedQuantity == filledQuantity || (mayOmitTotal && statedQuantity == Protocol.UNKNOWN_QUANTITY),
                "answer does not state the filled total " + filledQuantity);
    }

    private void checkCancelReason(History target, CommittedEvent answer) {
        switch (answer.event().getReason()) {
            case NONE, TARGET_CLOSED ->
                verifyEvent(answer, target.isRejected || !target.executions.isEmpty(), "target never ran");
            case UNKNOWN_TARGET -> {
                // Without a total it is from rules version 3 or older, and is reported as OUTCOME_UNKNOWN.
                if (answer.event().get(EventField.FILLED_QUANTITY) != Protocol.UNKNOWN_QUANTITY) {
                    verifyEvent(answer, target.executions.stream().noneMatch(logs::mustSurvive), "target did run");
                    target.denials.add(answer);
                }
            }
            case OUTCOME_UNKNOWN -> {}
            default -> throw new Violation("final cancel has an undocumented reason: " + answer);
        }
    }

    private void checkRejection(History request, History target, CommittedEvent answer) {
        verifyEvent(
                answer,
                request.executions.stream()
                        .filter(logs::mustSurvive)
                        .map(execution -> execution.event().getType())
                        .allMatch(type -> type == EventType.AMEND_REQUESTED || type == EventType.REDUCTION_STARTED),
                "rejected request did run");
        if (answer.event().getTargetRequestId() != 0) {
            checkTargetReason(request, target, answer);
        }
        request.isRejected = true;
        request.denials.add(answer);
    }

    private void checkTargetReason(History request, History target, CommittedEvent answer) {
        switch (answer.event().getReason()) {
            case TARGET_CLOSED ->
                verifyEvent(
                        answer,
                        target.isClosedOrCancelled || target.isRejected || request.isClosedOrCancelled,
                        "target has not ended");
            case UNKNOWN_TARGET ->
                verifyEvent(
                        answer,
                        target.isClosedOrCancelled
                                || target.executions.stream()
                                        .filter(logs::mustSurvive)
                                        .noneMatch(posted -> posted.id().origin()
                                                == answer.id().origin()),
                        "target is live at this site");
            case STALE_AMEND ->
                // A reduction is rejected just before the amend that supersedes it is logged.
                verifyEvent(
                        answer,
                        answer.event().getType() == EventType.REDUCTION_REJECTED
                                || target.amends.stream()
                                        .anyMatch(amend -> amend.event().getRequestId()
                                                > answer.event().getRequestId()),
                        "no later amend ran");
            default -> {}
        }
    }

    private void verifyEvent(CommittedEvent committed, boolean condition, String problem) {
        require(condition || logs.isFromLostSite(committed), "%s: %s", problem, committed);
    }

    private History getHistory(int accountId, long requestId) {
        return histories.computeIfAbsent(new RequestKey(accountId, requestId), _ -> new History());
    }
}
