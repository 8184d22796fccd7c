package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.simulator.check.TimestampChecker.ViewKey;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Checks that a site fills nothing after it has applied a mass cancel, close, halt or disable that covers it, and that a mass cancel
 * spares what follows it. It uses the true order of all commits, which no site knows.
 */
final class WithdrawalChecker {
    /** In place of an account, marks a close that cancels all postings. */
    private static final int ALL_ACCOUNTS = -1;

    /** A mass cancel can commit seconds after it was stamped, and spares what was stamped over this much later. */
    private static final long MAX_LEAD_NANOS = 1_000_000_000;

    private record MassCancel(int shard, int accountId, int instrumentId, long requestId) {
        boolean hasScope(int otherAccountId, int otherInstrumentId) {
            return accountId == otherAccountId
                    && (instrumentId == Protocol.ALL_INSTRUMENTS || instrumentId == otherInstrumentId);
        }
    }

    /** One shard at one site. */
    private static final class View {
        /** The sequence number at which the site first applied each mass cancel. */
        final Map<MassCancel, Long> sequencesByMassCancel = new LinkedHashMap<>();

        final Map<MassCancel, Long> timestampsByMassCancel = new HashMap<>();
        final Map<MassCancel, Long> ageMillisByMassCancel = new HashMap<>();

        long closeSequence;
    }

    private record Start(View view, long sequence, long timestamp) {}

    private final Map<ViewKey, View> views = new HashMap<>();
    private final Map<RequestKey, Start> starts = new HashMap<>();
    private final Map<MassCancel, Long> firstSequencesByMassCancel = new HashMap<>();
    private final Map<RequestKey, Long> acceptanceSequences = new HashMap<>();
    private final RequestChecker requests;
    private long sequence;

    WithdrawalChecker(RequestChecker requests) {
        this.requests = requests;
    }

    void recordAcceptance(RequestKey massCancel) {
        acceptanceSequences.putIfAbsent(massCancel, ++sequence);
    }

    /** Sees each event of any origin at every replica that applies it. */
    void recordApplication(ViewKey viewKey, int shard, Event event) {
        if (event.getType() == EventType.MASS_CANCELLED) {
            addMassCancel(
                    viewKey,
                    event,
                    new MassCancel(shard, event.getAccountId(), event.getInstrumentId(), event.getRequestId()));
        } else if (event.getType() == EventType.POSTINGS_WITHDRAWN) {
            addMassCancel(
                    viewKey,
                    event,
                    new MassCancel(shard, ALL_ACCOUNTS, Protocol.ALL_INSTRUMENTS, event.get(EventField.EPOCH)));
        }
    }

    /** Sees each event once, while {@code engine} of its origin logs it. */
    void checkCommit(ViewKey viewKey, CommittedEvent committed, ShardEngine engine) {
        View view = getView(viewKey);
        Event event = committed.event();
        RequestKey key = new RequestKey(event.getAccountId(), event.getRequestId());
        if (RequestChecker.isStart(event)) {
            starts.put(key, new Start(view, ++sequence, event.getTimestamp()));
            checkNotCovered(view, key, key.accountId(), committed);
        }
        switch (event.getType()) {
            case FILL -> checkFill(view, key, committed, engine);
            case CANCEL_PENDING, CANCELLED, ORDER_CANCELLED -> checkTargetPrecedes(committed);
            case VENUE_CLOSED -> view.closeSequence = ++sequence;
            default -> {}
        }
    }

    private void checkFill(View view, RequestKey order, CommittedEvent fill, ShardEngine engine) {
        Event event = fill.event();
        RequestKey posting = new RequestKey(event.getPostingAccountId(), event.get(EventField.POSTING_REQUEST_ID));
        checkNotCovered(view, order, order.accountId(), fill);
        checkNotCovered(view, posting, posting.accountId(), fill);
        checkNotCovered(view, posting, ALL_ACCOUNTS, fill);
        require(getStart(order).sequence() > view.closeSequence, "order filled after the close: %s", fill);
        require(!engine.isHalted(event.getInstrumentId()), "fill during a halt: %s", fill);
        require(
                Arrays.stream(engine.getDisabledAccountIds())
                        .noneMatch(accountId -> accountId == order.accountId() || accountId == posting.accountId()),
                "fill of a disabled account: %s",
                fill);
    }

    /** A mass cancel covers what any site had accepted by then, and what its own session had sent. */
    private void checkNotCovered(View view, RequestKey target, int scopeAccountId, CommittedEvent committed) {
        for (MassCancel massCancel : view.sequencesByMassCancel.keySet()) {
            if (massCancel.hasScope(scopeAccountId, committed.event().getInstrumentId())) {
                boolean wasLive = getStart(target).sequence() < firstSequencesByMassCancel.getOrDefault(massCancel, 0L)
                        && getStart(target).timestamp() - view.timestampsByMassCancel.getOrDefault(massCancel, 0L)
                                <= computeMaxLeadNanos(view, massCancel, getStart(target));
                boolean wasInFlight =
                        scopeAccountId != ALL_ACCOUNTS && requests.precedesInSession(target, massCancel.requestId());
                require(!wasLive && !wasInFlight, "%s follows %s, which covers %s", committed, massCancel, target);
            }
        }
    }

    /** The age of a repeat spares only what started after the client had received the acceptance. */
    private long computeMaxLeadNanos(View view, MassCancel massCancel, Start start) {
        RequestKey key = new RequestKey(massCancel.accountId(), massCancel.requestId());
        boolean followsAcceptance = start.sequence() > acceptanceSequences.getOrDefault(key, Long.MAX_VALUE);
        long ageMillis = followsAcceptance ? view.ageMillisByMassCancel.getOrDefault(massCancel, 0L) : 0;
        return MAX_LEAD_NANOS - TimeUnit.MILLISECONDS.toNanos(ageMillis);
    }

    private void checkTargetPrecedes(CommittedEvent committed) {
        Event event = committed.event();
        Start start = starts.get(new RequestKey(event.getAccountId(), event.getTargetRequestId()));
        if (start == null) {
            return;
        }
        start.view()
                .sequencesByMassCancel
                .forEach((massCancel, appliedSequence) -> require(
                        massCancel.requestId() != event.getRequestId()
                                || !massCancel.hasScope(event.getAccountId(), event.getInstrumentId())
                                || appliedSequence > start.sequence(),
                        "%s ends a request that its site accepted after that mass cancel",
                        committed));
    }

    private void addMassCancel(ViewKey viewKey, Event event, MassCancel massCancel) {
        getView(viewKey).timestampsByMassCancel.putIfAbsent(massCancel, event.getTimestamp());
        getView(viewKey).ageMillisByMassCancel.putIfAbsent(massCancel, event.get(EventField.AGE_MILLIS));
        firstSequencesByMassCancel.putIfAbsent(massCancel, ++sequence);
        getView(viewKey).sequencesByMassCancel.putIfAbsent(massCancel, sequence);
    }

    private Start getStart(RequestKey key) {
        return Objects.requireNonNull(starts.get(key), "request has no first event");
    }

    private View getView(ViewKey viewKey) {
        return views.computeIfAbsent(viewKey, _ -> new View());
    }
}
