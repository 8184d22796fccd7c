package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.RequestIdOrder;
import dev.mulberry.simulator.check.TimestampChecker.ViewKey;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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

    /** An age is rounded down to a millisecond at each of the two sites that a copy can be sent ahead to. */
    static final long MAX_AGE_ROUNDING_NANOS = 2_100_000;

    /** Under earlier rules a deferred mass cancel dates from its event. */
    private static final int DEFERRAL_AGE_RULES_VERSION = 5;

    /** The engine understates a deferral by 0.1%, and a monotonic clock may run slow. */
    private static final double MIN_MEASURED_FRACTION = 0.998;

    /** The entry that deferred a mass cancel. A client sends an age only after it has received an acceptance. */
    private record Deferral(long shardNanos, long wallNanos, boolean mayHaveClientAge) {}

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

        /** The sources of the copies that the site has applied, in that order. */
        final Map<MassCancel, Set<Copy>> sourcesByMassCancel = new HashMap<>();

        final Map<MassCancel, Deferral> deferralsByMassCancel = new HashMap<>();

        long closeSequence;
    }

    private record Copy(long timestamp, long ageMillis, long acceptanceTimestamp) {}

    private record Start(View view, long sequence, long timestamp, boolean isPosting) {}

    private final Map<ViewKey, View> views = new HashMap<>();
    private final Map<RequestKey, Start> starts = new HashMap<>();
    private final Map<MassCancel, Long> firstSequencesByMassCancel = new HashMap<>();
    private final Map<RequestKey, Long> acceptanceSequences = new HashMap<>();
    private final Map<RequestKey, Long> sendSequences = new HashMap<>();
    private final Map<MassCancel, Set<Copy>> copiesByMassCancel = new HashMap<>();
    private final Set<MassCancel> deferredMassCancels = new HashSet<>();

    /** The highest timestamp that any copy of each mass cancel may cover. */
    private final Map<MassCancel, Long> limitsByMassCancel = new HashMap<>();

    private final RequestChecker requests;
    private long sequence;

    WithdrawalChecker(RequestChecker requests) {
        this.requests = requests;
    }

    void recordSend(RequestKey request) {
        sendSequences.putIfAbsent(request, ++sequence);
    }

    /** Sees, at every replica, a mass cancel that the site accepts while it can log no event. */
    void recordDeferral(ViewKey viewKey, RequestKey key, int instrumentId, ShardEngine engine) {
        if (engine.getRulesVersion() >= DEFERRAL_AGE_RULES_VERSION) {
            MassCancel massCancel = new MassCancel(viewKey.shard(), key.accountId(), instrumentId, key.requestId());
            deferredMassCancels.add(massCancel);
            getView(viewKey)
                    .deferralsByMassCancel
                    .putIfAbsent(
                            massCancel,
                            new Deferral(
                                    engine.getShardTimeNanos(),
                                    engine.getEntryWallNanos(),
                                    acceptanceSequences.containsKey(key)));
        }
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
    void checkCommit(ViewKey viewKey, CommittedEvent committed, ShardEngine engine, long trueWallNanos) {
        View view = getView(viewKey);
        Event event = committed.event();
        RequestKey key = new RequestKey(event.getAccountId(), event.getRequestId());
        if (RequestChecker.isStart(event)) {
            starts.put(key, new Start(view, ++sequence, event.getTimestamp(), event.getType() == EventType.POSTED));
            checkNotCovered(view, key, key.accountId(), committed);
        }
        switch (event.getType()) {
            case FILL -> checkFill(view, key, committed, engine);
            case CANCEL_PENDING, CANCELLED, ORDER_CANCELLED -> checkTargetPrecedes(committed);
            case MASS_CANCELLED -> checkAge(view, committed, engine, trueWallNanos);
            case VENUE_CLOSED -> view.closeSequence = ++sequence;
            default -> {}
        }
    }

    private void checkAge(View view, CommittedEvent committed, ShardEngine engine, long trueWallNanos) {
        Event event = committed.event();
        MassCancel massCancel = new MassCancel(
                committed.id().shard(), event.getAccountId(), event.getInstrumentId(), event.getRequestId());
        long acceptanceTimestamp = computeAcceptanceTimestamp(event);
        limitsByMassCancel.merge(massCancel, acceptanceTimestamp + MAX_LEAD_NANOS, Math::max);

        Deferral deferral = view.deferralsByMassCancel.get(massCancel);
        long deferralNanos = deferral == null ? 0 : engine.getShardTimeNanos() - deferral.shardNanos();
        // MassCancelAgeChecker bounds every other age.
        if (deferral != null && !deferral.mayHaveClientAge() && deferral.wallNanos() != HybridTimestamp.UNSTAMPED) {
            long maxAgeNanos = Math.max(event.getTimestamp(), engine.getEntryWallNanos()) - deferral.wallNanos();
            require(
                    event.getTimestamp() - acceptanceTimestamp <= Math.max(0, maxAgeNanos),
                    "the age of %s exceeds its deferral of %d ns",
                    committed,
                    maxAgeNanos);
        }
        require(
                acceptanceTimestamp
                        <= trueWallNanos
                                - (long) (deferralNanos * MIN_MEASURED_FRACTION)
                                + TimestampChecker.MAX_ERROR_NANOS,
                "the age of %s omits its deferral of %d ns",
                committed,
                deferralNanos);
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

    /** A mass cancel covers what a site accepted before it applied any copy, and what its own session had sent. */
    private void checkNotCovered(View view, RequestKey target, int scopeAccountId, CommittedEvent committed) {
        for (MassCancel massCancel : view.sequencesByMassCancel.keySet()) {
            if (massCancel.hasScope(scopeAccountId, committed.event().getInstrumentId())) {
                boolean wasLive =
                        precedesApplication(getStart(target), massCancel) && isWithinLimit(view, massCancel, target);
                boolean wasInFlight =
                        scopeAccountId != ALL_ACCOUNTS && requests.precedesInSession(target, massCancel.requestId());
                require(!wasLive && !wasInFlight, "%s follows %s, which covers %s", committed, massCancel, target);
            }
        }
    }

    /** A site that has applied a repeat first resumes a held posting once it has applied the earlier copy. */
    private boolean isWithinLimit(View view, MassCancel massCancel, RequestKey target) {
        Start start = getStart(target);
        boolean mayBeHeld = massCancel.accountId() != ALL_ACCOUNTS
                && start.isPosting()
                && RequestIdOrder.isEarlier(massCancel.requestId(), target.requestId());
        return view.sourcesByMassCancel.getOrDefault(massCancel, Set.of()).stream()
                .limit(mayBeHeld ? Long.MAX_VALUE : 1)
                .allMatch(copy -> start.timestamp() - copy.timestamp() <= computeMaxLeadNanos(massCancel, copy, start));
    }

    static long computeAcceptanceTimestamp(Event massCancel) {
        return massCancel.getTimestamp() - TimeUnit.MILLISECONDS.toNanos(massCancel.get(EventField.AGE_MILLIS));
    }

    /** A site can open again before it imports another's close, so a close covers only what precedes its first event. */
    private boolean precedesApplication(Start start, MassCancel massCancel) {
        Map<MassCancel, Long> sequences = massCancel.accountId() == ALL_ACCOUNTS
                ? firstSequencesByMassCancel
                : start.view().sequencesByMassCancel;
        return start.sequence() < sequences.getOrDefault(massCancel, Long.MAX_VALUE);
    }

    /** An age spares only what started after the client had received the acceptance or, for a deferral, had sent the mass cancel. */
    private long computeMaxLeadNanos(MassCancel massCancel, Copy copy, Start start) {
        RequestKey key = new RequestKey(massCancel.accountId(), massCancel.requestId());
        Map<RequestKey, Long> sequences =
                deferredMassCancels.contains(massCancel) ? sendSequences : acceptanceSequences;
        boolean followsAcceptance = start.sequence() > sequences.getOrDefault(key, Long.MAX_VALUE);
        long ageMillis = followsAcceptance ? copy.ageMillis() : 0;
        return MAX_LEAD_NANOS - TimeUnit.MILLISECONDS.toNanos(ageMillis);
    }

    private void checkTargetPrecedes(CommittedEvent committed) {
        Event event = committed.event();
        Start start = starts.get(new RequestKey(event.getAccountId(), event.getTargetRequestId()));
        if (start == null) {
            return;
        }
        RequestKey target = new RequestKey(event.getAccountId(), event.getTargetRequestId());
        for (int instrumentId : new int[] {event.getInstrumentId(), Protocol.ALL_INSTRUMENTS}) {
            Long limit = limitsByMassCancel.get(
                    new MassCancel(committed.id().shard(), event.getAccountId(), instrumentId, event.getRequestId()));
            require(
                    limit == null
                            || start.timestamp() <= limit
                            || requests.precedesInSession(target, event.getRequestId()),
                    "%s ends a request that is stamped over 1 s after that mass cancel",
                    committed);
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
        getView(viewKey)
                .sourcesByMassCancel
                .computeIfAbsent(massCancel, _ -> new LinkedHashSet<>())
                .add(findSourceCopy(massCancel, event));
        firstSequencesByMassCancel.putIfAbsent(massCancel, ++sequence);
        getView(viewKey).sequencesByMassCancel.putIfAbsent(massCancel, sequence);
    }

    /** A copy that was sent ahead of a backlog stands for the one from which it has its acceptance time. */
    private Copy findSourceCopy(MassCancel massCancel, Event event) {
        Copy copy = new Copy(event.getTimestamp(), event.get(EventField.AGE_MILLIS), computeAcceptanceTimestamp(event));
        Set<Copy> copies = copiesByMassCancel.computeIfAbsent(massCancel, _ -> new LinkedHashSet<>());
        copies.add(copy);
        return copies.stream()
                .filter(source ->
                        Math.abs(source.acceptanceTimestamp() - copy.acceptanceTimestamp()) <= MAX_AGE_ROUNDING_NANOS)
                .findFirst()
                .orElseThrow();
    }

    private Start getStart(RequestKey key) {
        return Objects.requireNonNull(starts.get(key), "request has no first event");
    }

    private View getView(ViewKey viewKey) {
        return views.computeIfAbsent(viewKey, _ -> new View());
    }
}
