package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Request;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.simulator.check.MassCancelModel.Scope;
import dev.mulberry.simulator.check.MassCancelModel.Start;
import dev.mulberry.simulator.check.TimestampChecker.ViewKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Checks four properties against the {@link MassCancelModel}:
 *
 * <ul>
 *   <li>Complete: a site that has a mass cancel fills nothing whose own site had not received it, and stops such a
 *       posting at its import.
 *   <li>Sparing: a mass cancel ends nothing that a site accepted after receiving it, or that its own session sent after
 *       it.
 *   <li>Converged: after the heal, nothing is live that a surviving mass cancel must end.
 *   <li>Withdrawn: what a session sent before a mass cancel neither starts nor fills at a site that has accepted that
 *       mass cancel from it, and is not live anywhere after the heal.
 * </ul>
 */
final class MassCancelChecker {
    /** The site {@code view} has answered the session that sent the mass cancel {@code id}. */
    private record Acceptance(ViewKey view, long id, int instrumentId) {}

    private final Map<Integer, List<Acceptance>> acceptancesByAccount = new HashMap<>();
    private final Set<RequestKey> massCancelRequests = new HashSet<>();
    private final Set<RequestKey> massCancelsWithStatedSender = new HashSet<>();
    private final Set<RequestKey> forgottenRequests = new HashSet<>();
    private final Set<RequestKey> resentRequests = new HashSet<>();
    private final Set<RequestKey> liveRequests = new LinkedHashSet<>();
    private final MassCancelModel model;
    private final CommittedLogs logs;

    MassCancelChecker(MassCancelModel model, CommittedLogs logs) {
        this.model = model;
        this.logs = logs;
    }

    void recordSend(int accountId, Request request, long sessionId) {
        RequestKey key = new RequestKey(accountId, request.requestId());
        model.recordSend(key, sessionId);
        if (model.hasSeveralSessions(key) && model.findStart(key).isEmpty()) {
            recordResend(key);
        }
        if (request instanceof MassCancel massCancel) {
            massCancelRequests.add(key);
            if (massCancel.senderId() != Protocol.NO_SENDER_ID) {
                massCancelsWithStatedSender.add(key);
            }
        }
    }

    /** Records that another process has resent {@code request}. */
    void recordResend(RequestKey request) {
        resentRequests.add(request);
    }

    /** Records an answer. Only the session that first sent {@code massCancel} has named its earlier requests. */
    void recordAcceptance(ViewKey view, RequestKey massCancel, int instrumentId, boolean isFromSender) {
        model.recordAcceptance(
                view, new Scope(view.shard(), massCancel.accountId(), instrumentId), massCancel.requestId());
        if (isFromSender) {
            acceptancesByAccount
                    .computeIfAbsent(massCancel.accountId(), _ -> new ArrayList<>())
                    .add(new Acceptance(view, massCancel.requestId(), instrumentId));
        }
    }

    /** Records that the session of {@code request} has had too many unknown outcomes since to name it. */
    void forgetRequest(RequestKey request) {
        forgottenRequests.add(request);
    }

    /** Sees each event once, after the model has applied it at its origin. */
    void checkCommit(ViewKey view, CommittedEvent committed) {
        Event event = committed.event();
        RequestKey request = new RequestKey(event.getAccountId(), event.getRequestId());
        RequestKey target = new RequestKey(event.getAccountId(), event.getTargetRequestId());
        if (RequestChecker.isStart(event)) {
            liveRequests.add(request);
            checkNotWithdrawn(view, request, committed);
        }
        switch (event.getType()) {
            case FILL -> {
                checkFill(view, request, committed);
                checkFill(
                        view,
                        new RequestKey(event.getPostingAccountId(), event.get(EventField.POSTING_REQUEST_ID)),
                        committed);
                if (event.get(EventField.REMAINING_QUANTITY) == 0) {
                    liveRequests.remove(request);
                }
            }
            case ORDER_EXPIRED, POSTING_CLOSED -> liveRequests.remove(request);
            case CANCEL_PENDING -> checkSparing(request, target, committed);
            case CANCELLED, ORDER_CANCELLED -> {
                checkSparing(request, target, committed);
                liveRequests.remove(target);
            }
            default -> {}
        }
    }

    /**
     * Checks a posting after the entry that imported it at {@code view}. A fill would need quota there, which is rare.
     */
    void checkImport(ViewKey view, CommittedEvent posted, BooleanSupplier isUnstopped) {
        model.findStart(new RequestKey(
                        posted.event().getAccountId(), posted.event().getRequestId()))
                .flatMap(start -> model.findAppliedMassCancels(view, start)
                        .filter(massCancel -> model.mustEnd(massCancel, start))
                        .findFirst())
                .ifPresent(massCancel -> require(
                        !isUnstopped.getAsBoolean(), "%s has not stopped %s, which %s ends", view, posted, massCancel));
    }

    /** Describes a posting or order that a mass cancel has yet to end, if there is one. */
    Optional<String> findUnendedRequest() {
        return streamLiveStarts()
                .flatMap(start -> findSurvivingCause(start).map(cause -> start + " is live after " + cause).stream())
                .findFirst();
    }

    /** Returns the postings and orders that no event has ended, and that were not lost with their site. */
    Stream<Start> streamLiveStarts() {
        return liveRequests.stream()
                .flatMap(request -> model.findStart(request).stream())
                .filter(start -> start.isPosting()
                        ? logs.mustSurvive(start.committed())
                        : !logs.isFromLostSite(start.committed()));
    }

    private Optional<String> findSurvivingCause(Start start) {
        Event event = start.committed().event();
        return model.findMassCancels(start)
                .filter(massCancel ->
                        massCancel.arrivalSequences.keySet().stream().anyMatch(this::isSurvivor))
                .filter(massCancel -> model.mustEnd(massCancel, start))
                .map(Object::toString)
                .findFirst()
                .or(() -> findAcceptances(new RequestKey(event.getAccountId(), event.getRequestId()), start.committed())
                        .filter(acceptance -> isSurvivor(acceptance.view()))
                        .map(acceptance -> "its session's later mass cancel " + acceptance)
                        .findFirst());
    }

    private void checkFill(ViewKey view, RequestKey party, CommittedEvent fill) {
        Start start = model.findStart(party).orElseThrow();
        model.findMassCancels(start)
                .filter(massCancel -> massCancel.arrivalSequences.containsKey(view))
                .forEach(massCancel -> require(
                        !model.mustEnd(massCancel, start), "%s follows %s, which ends %s", fill, massCancel, start));
        checkNotWithdrawn(view, party, fill);
    }

    private void checkNotWithdrawn(ViewKey view, RequestKey request, CommittedEvent committed) {
        findAcceptances(request, committed)
                .forEach(acceptance -> require(
                        !acceptance.view().equals(view),
                        "%s follows mass cancel %d, which its session sent after %s",
                        committed,
                        acceptance.id(),
                        request));
    }

    private void checkSparing(RequestKey cancel, RequestKey target, CommittedEvent committed) {
        if (!massCancelRequests.contains(cancel) || model.mayBeNamed(target, cancel.requestId())) {
            return;
        }
        Start start = model.findStart(target).orElse(null);
        require(
                start != null
                        && model.findMassCancels(start)
                                .anyMatch(massCancel ->
                                        massCancel.id == cancel.requestId() && model.mayEnd(massCancel, start)),
                "%s ends a request that follows that mass cancel, or is outside of its scope: %s",
                committed,
                start);
        require(
                !mustSpareInSession(cancel, target),
                "%s ends a request that its session sent after that mass cancel: %s",
                committed,
                start);
    }

    /**
     * A session repeats its latest mass cancel of each scope before its next request. Another process's copy of that
     * request has no such order, and no site can attribute its copy of an earlier mass cancel to the session unless the
     * application has stated the sender.
     */
    private boolean mustSpareInSession(RequestKey cancel, RequestKey target) {
        Start start = model.findStart(target).orElseThrow();
        return model.precedesInSession(cancel, target.requestId())
                && !resentRequests.contains(target)
                && model.findMassCancels(start)
                        .filter(massCancel -> massCancel.id == cancel.requestId())
                        .allMatch(massCancel -> !model.mayEndBeyondLimits(massCancel, start)
                                && massCancel.copies.stream()
                                        .map(CommittedEvent::event)
                                        .allMatch(copy -> copy.getType() == EventType.MASS_CANCEL_APPLIED
                                                && (hasSender(copy)
                                                        || massCancelsWithStatedSender.contains(cancel)
                                                        || !model.isReplacedBefore(massCancel, target))));
    }

    private static boolean hasSender(Event copy) {
        return copy.get(EventField.SENDER_ID) != Protocol.NO_SENDER_ID;
    }

    /**
     * Returns the accepted mass cancels that the session of {@code request} sent after it, for the instrument of
     * {@code committed}.
     */
    private Stream<Acceptance> findAcceptances(RequestKey request, CommittedEvent committed) {
        return acceptancesByAccount.getOrDefault(request.accountId(), List.of()).stream()
                .filter(acceptance ->
                        acceptance.view().shard() == committed.id().shard()
                                && (acceptance.instrumentId() == Protocol.ALL_INSTRUMENTS
                                        || acceptance.instrumentId()
                                                == committed.event().getInstrumentId())
                                && !forgottenRequests.contains(request)
                                && model.precedesInSession(request, acceptance.id()));
    }

    private boolean isSurvivor(ViewKey view) {
        return !logs.isLost(view.site(), view.siteIncarnation());
    }
}
