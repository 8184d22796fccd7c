package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.FillBust;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.ReportMatcher;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;
import dev.mulberry.simulator.runtime.Recorder;
import dev.mulberry.simulator.runtime.Violation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks what one client receives: only committed events, each once and in order, no confirmation before a second site
 * has the event, no refused cancel, and no read that is older than what the client has seen.
 */
public final class SessionChecker implements SessionListener {
    private static final Set<EventType> REPORTED_TYPES = EnumSet.of(
            EventType.POSTED,
            EventType.FILL,
            EventType.REJECTED,
            EventType.ORDER_EXPIRED,
            EventType.ORDER_CANCELLED,
            EventType.CANCELLED,
            EventType.AMENDED,
            EventType.REPRICED);

    private static final Set<ReportType> POSTING_STATE_TYPES =
            EnumSet.of(ReportType.SUSPENDED, ReportType.RESUMED, ReportType.IN_DOUBT);

    /** A mass cancel names only this many of the requests that were refused, but that another process may have sent. */
    private static final int MAX_NAMED_REFUSAL_COUNT = 256;

    private final NavigableSet<Long> unknownOutcomeIds = new TreeSet<>();
    private final Map<Long, TrackedRequest<?>> requestsById = new LinkedHashMap<>();
    private final List<ResendChecker> resendCheckers = new ArrayList<>();
    private final List<CollisionChecker> collisionCheckers = new ArrayList<>();
    private final Set<Request> repeatedMassCancels = new HashSet<>();
    private final Set<EventId> reportedIds = new HashSet<>();
    private final Map<EventId, EventId> bustIdsByFill = new HashMap<>();

    private final long[][] confirmedPositions = createPositionTable();
    private final Checkers checkers;
    private final CommittedLogs logs;
    private final Recorder recorder;
    private final int accountId;
    /** The newest state that reports and reads have shown. It is replaced when the client agrees to go backwards. */
    private long[][] seenPositions = createPositionTable();

    private long[][] reportedPositions = createPositionTable();
    private Consumer<Report> reportObserver = _ -> {};
    private long firstIdOfSession;
    private int connectedSite;
    private int seenResetCount;
    private boolean hasMissedReports;
    private boolean isConnected;

    SessionChecker(Checkers checkers, Recorder recorder, int accountId) {
        this.checkers = checkers;
        this.recorder = recorder;
        this.accountId = accountId;
        logs = checkers.getLogs();
    }

    /** A repeat inherits the loss test of its first copy, whose run is void if that incarnation of the site is lost. */
    public <R extends Request> TrackedRequest<R> trackRequest(R request, int site) {
        TrackedRequest<?> earlierCopy = requestsById.get(request.requestId());
        IntPredicate isSiteLost = earlierCopy == null ? logs.createLossTest() : earlierCopy.getLossTest();
        TrackedRequest<R> tracked = new TrackedRequest<>(request, accountId, site, isSiteLost);
        recorder.recordOccurrence("client.requests", tracked);
        requestsById.put(request.requestId(), tracked);
        checkers.getDeadlineChecker().clearExpiry(new RequestKey(accountId, request.requestId()));
        firstIdOfSession = firstIdOfSession == 0 ? request.requestId() : firstIdOfSession;
        checkers.recordRequest(tracked, firstIdOfSession);
        return tracked;
    }

    /**
     * Returns the listener for another session that resends {@code requests}. The client is then owed their outcomes
     * too.
     */
    public ResendChecker trackResends(List<Request> requests) {
        for (Request request : requests) {
            recorder.recordOccurrence("resend.requests", accountId, request);
            checkers.getMassCancelChecker().recordResend(new RequestKey(accountId, request.requestId()));
            checkers.getDeadlineChecker().clearExpiry(new RequestKey(accountId, request.requestId()));
        }
        resendCheckers.add(new ResendChecker(recorder, requests, request -> checkers.isRemembered(accountId, request)));
        return resendCheckers.getLast();
    }

    /**
     * Records that this session repeats {@code massCancel} of another session at {@code site}. It hears of an
     * acceptance only after a move.
     */
    public void trackRepeat(MassCancel massCancel, int site) {
        TrackedRequest<MassCancel> tracked = new TrackedRequest<>(massCancel, accountId, site, logs.createLossTest());
        recorder.recordOccurrence("client.mass_cancel_repeats", tracked);
        tracked.markFinal(Reason.NONE);
        repeatedMassCancels.add(massCancel);
        requestsById.putIfAbsent(massCancel.requestId(), tracked);
    }

    /** Records that {@code request} must not start after {@code trueWallNanos}. */
    public void trackExpiry(Request request, long trueWallNanos) {
        recorder.recordOccurrence("client.requests_with_expiry", accountId, request.requestId(), trueWallNanos);
        checkers.getDeadlineChecker().recordExpiry(new RequestKey(accountId, request.requestId()), trueWallNanos);
    }

    /**
     * Returns the checker for other processes of this account that send {@code requests}, which share an id, to
     * {@code site}.
     */
    public CollisionChecker trackCollision(List<Request> requests, int site) {
        Request request = requests.getFirst();
        requests.forEach(copy -> checkers.getOrderRecordChecker().recordRequest(accountId, copy));
        TrackedRequest<Request> tracked = new TrackedRequest<>(request, accountId, site, logs.createLossTest());
        recorder.recordOccurrence("collision.requests", tracked);
        checkers.recordRequest(tracked, /* firstIdOfSession= */ request.requestId());
        collisionCheckers.add(new CollisionChecker(tracked, logs, recorder));
        return collisionCheckers.getLast();
    }

    public void setReportObserver(Consumer<Report> observer) {
        reportObserver = observer;
    }

    /** Returns the check for the cursor that answers a read of {@code shard} which is sent now. */
    public Consumer<Cursor> beginRead(int shard) {
        int resetCountAtStart = seenResetCount;
        long[] minPositions = seenPositions[shard].clone();
        return cursor -> {
            recorder.recordOccurrence("client.reads", accountId, cursor);
            for (int origin = 0; origin < minPositions.length && resetCountAtStart == seenResetCount; origin++) {
                require(
                        cursor.getPosition(origin) >= minPositions[origin],
                        "account %d read shard %d at %s after it had seen position %d of origin %d",
                        accountId,
                        shard,
                        cursor,
                        minPositions[origin],
                        origin);
                recordSeen(new EventId(shard, origin, cursor.getPosition(origin)));
            }
        };
    }

    /**
     * Checks that the first page of a shard's stable history is this account's oldest retained events, in merged order.
     */
    public void checkStableHistory(int shard, HistoryPage page) {
        recorder.recordOccurrence("client.history_reads", accountId, page.nextCursor());
        List<EventId> actual =
                page.events().stream().map(HistoryPage.Event::eventId).toList();
        List<EventId> expected = logs.getAccountEvents(accountId).stream()
                .filter(committed -> committed.id().shard() == shard)
                .filter(committed -> logs.mustSurvive(committed) || actual.contains(committed.id()))
                .sorted(Comparator.<CommittedEvent>comparingLong(
                                committed -> committed.event().getTimestamp())
                        .thenComparingInt(committed -> committed.id().origin()))
                .map(CommittedEvent::id)
                .dropWhile(id -> checkers.hasRetention() && !actual.contains(id))
                .limit(actual.size())
                .toList();
        require(
                actual.equals(expected),
                "account %d read the stable history %s, expected %s",
                accountId,
                actual,
                expected);
    }

    /** Records the client's choice to continue on a state that may be older than what it has seen. */
    public void allowOlderState() {
        seenResetCount++;
        seenPositions = createPositionTable();
    }

    public boolean isConnected() {
        return isConnected;
    }

    /** Returns whether the client has been told that the event survives the loss of a site. */
    public boolean isConfirmed(EventId id) {
        return id.position() <= confirmedPositions[id.shard()][id.origin()];
    }

    /** No two simulated requests of an account share an id, so the library must recognize every answer. */
    @Override
    public void onEncodedReport(ExecutionReportDecoder report) {
        boolean endsOrder = report.reportType() == ReportType.CANCELLED && report.side() != Side.NULL_VAL;
        TrackedRequest<?> tracked = requestsById.get(endsOrder ? report.targetRequestId() : report.requestId());
        if (tracked != null
                && !(tracked.getRequest() instanceof MassCancel)
                && !report.flags().maker()
                && !POSTING_STATE_TYPES.contains(report.reportType())) {
            require(
                    ReportMatcher.answersRequest(report, tracked.getRequest(), tracked.getSite()),
                    "%s does not match its report %s",
                    tracked,
                    Report.copyOf(report));
        }
        onReport(Report.copyOf(report));
    }

    @Override
    public void onReport(Report report) {
        recorder.recordOccurrence("report." + report.type(), report);
        if (report.eventId().position() != LogPosition.START) {
            checkReportedEvent(report);
            checkers.getCounterpartyChecker().checkReport(report);
        }
        addReport(report);
        reportObserver.accept(report);
    }

    private void addReport(Report report) {
        TrackedRequest<?> tracked = requestsById.get(report.requestId());
        if (tracked != null) {
            tracked.addReport(report);
        }
        TrackedRequest<?> target = requestsById.get(report.targetRequestId());
        if (target != null && report.type() == ReportType.CANCELLED && report.reason() == Reason.NONE) {
            target.markFinal(Reason.NONE);
        }
    }

    @Override
    public void onFillBusted(FillBust bust) {
        recorder.recordOccurrence("client.busts", bust);
        BustChecker.checkNotice(logs, accountId, bust);
        EventId earlierId = bustIdsByFill.put(bust.fillId(), bust.eventId());
        CommittedEvent earlier = earlierId == null ? null : logs.findEvent(earlierId);
        require(
                earlier == null || hasMissedReports || logs.isFromLostSite(earlier),
                "account %d was told twice of %s",
                accountId,
                bust);
        recordSeen(bust.eventId());
    }

    @Override
    public void onRepeatedAnswer(Report report) {
        recorder.recordOccurrence("client.repeated_answers", report);
        require(
                requestsById.containsKey(report.requestId()) || requestsById.containsKey(report.targetRequestId()),
                "repeated answer to a request that was never sent: %s",
                report);
        addReport(report);
    }

    @Override
    public void onConfirmed(int shard, int origin, long position) {
        EventId id = new EventId(shard, origin, position);
        recorder.recordOccurrence("client.confirmations", accountId, id);
        require(
                LogPosition.getIndex(position) == 0 || logs.isImported(id),
                "account %d got a confirmation of %s, which no second site has",
                accountId,
                id);
        confirmedPositions[shard][origin] = Math.max(confirmedPositions[shard][origin], position);
    }

    @Override
    public void onRejected(Request request, Reason reason, String detail) {
        recorder.recordOccurrence("rejection." + reason, accountId, request, detail);
        getRequest(request.requestId()).markFinal(reason);
        if (reason == Reason.OUTCOME_UNKNOWN && (request instanceof Post || request instanceof Order)) {
            unknownOutcomeIds.add(request.requestId());
            if (unknownOutcomeIds.size() > MAX_NAMED_REFUSAL_COUNT) {
                checkers.getMassCancelChecker()
                        .forgetRequest(new RequestKey(accountId, unknownOutcomeIds.removeFirst()));
            }
        }
        // A closing session abandons its cancels, and onClosed then checks why it closed.
        // Only rules version 5 refuses the resend of an evicted mass cancel id.
        boolean mayRefuseCancel = reason == Reason.SITE_RETIRED
                || (reason == Reason.OUTCOME_UNKNOWN
                        && logs.hasEventsOfEarlierRules()
                        && detail.contains("older than the mass cancels that the shard remembers"))
                || Stream.of(Reason.SITE_RETIRED.name(), "has already run", "the session is closed")
                        .anyMatch(detail::contains);
        require(!request.isCancel() || mayRefuseCancel, "cancel was refused as %s: %s", reason, request);
        // A posting's fills answer no copy of it, and can arrive while a repeat is refused for its cursor.
        List<Report> reports = getRequest(request.requestId()).getReports().stream()
                .filter(report -> !report.maker())
                .toList();
        if (reason == Reason.HISTORY_LOST && !reports.isEmpty()) {
            CommittedEvent first = logs.findEvent(reports.getFirst().eventId());
            require(first != null && !logs.mustSurvive(first), "%s was reported lost after %s", request, first);
        } else if (reason != Reason.OUTCOME_UNKNOWN) {
            checkers.getRequestChecker().checkRefusal(accountId, request, reason);
        }
    }

    @Override
    public void onMassCancelAccepted(Request request) {
        recorder.recordOccurrence("client.mass_cancels_accepted", accountId, request);
        checkers.recordMassCancelAcceptance(connectedSite, accountId, request, !repeatedMassCancels.contains(request));
        getRequest(request.requestId()).markFinal(Reason.NONE);
    }

    @Override
    public void onHistoryLost(EventId lastSurvivor) {
        recorder.recordOccurrence("client.history_lost", accountId, lastSurvivor);
        EventId firstLost = new EventId(lastSurvivor.shard(), lastSurvivor.origin(), lastSurvivor.position() + 1);
        CommittedEvent event = logs.findEvent(firstLost);
        require(event == null || !logs.mustSurvive(event), "account %d was told that %s is lost", accountId, event);
        allowOlderState();
    }

    @Override
    public void onConnected(LogonDetails logon) {
        recorder.recordOccurrence("client.connections", logon);
        isConnected = true;
        connectedSite = logon.getSite();
    }

    @Override
    public void onDisconnected(MulberryException cause) {
        recorder.recordOccurrence("disconnection." + cause.getReason(), accountId, cause);
        isConnected = false;
    }

    @Override
    public void onClosed(@Nullable MulberryException cause) {
        boolean isExpired = cause != null && cause.getReason() == Reason.HISTORY_EXPIRED;
        require(isExpired && checkers.hasRetention(), "session of account %d ended: %s", accountId, cause);
        recorder.recordOccurrence("client.history_expired", accountId);
        hasMissedReports = true;
        firstIdOfSession = 0;
        reportedPositions = createPositionTable();
        allowOlderState();
    }

    /** Describes an answer, report or confirmation that the client is still owed, if there is one. */
    Optional<String> findMissingDelivery(boolean expectsConfirmations) {
        Optional<String> missingOutcome = resendCheckers.stream()
                .flatMap(checker -> checker.findMissingOutcome().stream())
                .findFirst()
                .or(() -> collisionCheckers.stream()
                        .flatMap(checker -> checker.findMissingOutcome().stream())
                        .findFirst());
        if (missingOutcome.isPresent() || hasMissedReports) {
            return missingOutcome;
        }
        for (TrackedRequest<?> tracked : requestsById.values()) {
            if (tracked.getRequest() instanceof Order
                    ? !hasOrderOutcome(tracked)
                    : !tracked.isSettled() && !mayBeLost(tracked)) {
                return Optional.of("no final answer to " + tracked);
            }
        }
        for (CommittedEvent committed : logs.getAccountEvents(accountId)) {
            Event event = committed.event();
            if (event.getType() == EventType.FILL_BUSTED
                    && logs.mustSurvive(committed)
                    && !bustIdsByFill.containsKey(BustChecker.getFillId(committed))) {
                return Optional.of("no notice to account " + accountId + " of " + committed);
            }
            if (REPORTED_TYPES.contains(event.getType()) && logs.mustSurvive(committed)) {
                if (!reportedIds.contains(committed.id())) {
                    return Optional.of("no report to account " + accountId + " of " + committed);
                }
                if (expectsConfirmations && event.getType() == EventType.FILL && !isConfirmed(committed.id())) {
                    return Optional.of("no confirmation to account " + accountId + " of " + committed);
                }
            }
        }
        return Optional.empty();
    }

    /** An order may rest, but not at a lost site. */
    private boolean hasOrderOutcome(TrackedRequest<?> order) {
        return order.isFinal()
                || order.getReports().stream()
                        .filter(report -> report.type() == ReportType.RESTING)
                        .map(report -> logs.findEvent(report.eventId()))
                        .anyMatch(event -> event != null && !logs.isFromLostSite(event));
    }

    private boolean mayBeLost(TrackedRequest<?> tracked) {
        return tracked.mayHaveReachedLostSite()
                && !(tracked.getRequest() instanceof Amend)
                && tracked.getReports().stream()
                        .map(report -> logs.findEvent(report.eventId()))
                        .allMatch(event -> event == null || logs.isFromLostSite(event));
    }

    private void checkReportedEvent(Report report) {
        EventId id = report.eventId();
        CommittedEvent committed = logs.findEvent(id);
        if (committed == null) {
            throw new Violation("report of an event that is not committed: " + report);
        }
        Event event = committed.event();
        int owner = report.maker() ? event.getPostingAccountId() : event.getAccountId();
        require(owner == accountId && report.accountId() == accountId, "account %d received %s", accountId, report);
        boolean hasSameTerms =
                report.quantity() == event.get(EventField.QUANTITY) && report.price() == event.get(EventField.PRICE);
        require(
                report.timestamp() == event.getTimestamp() && (hasSameTerms || !report.isFill()),
                "%s differs from %s",
                report,
                committed);
        require(
                id.position() > reportedPositions[id.shard()][id.origin()],
                "report is repeated or out of order: %s",
                report);
        reportedPositions[id.shard()][id.origin()] = id.position();
        reportedIds.add(id);
        recordSeen(id);
    }

    private void recordSeen(EventId id) {
        seenPositions[id.shard()][id.origin()] = Math.max(seenPositions[id.shard()][id.origin()], id.position());
    }

    private TrackedRequest<?> getRequest(long requestId) {
        return Objects.requireNonNull(requestsById.get(requestId), "answer to a request that was never sent");
    }

    private static long[][] createPositionTable() {
        return new long[Topology.MAX_SHARD_COUNT][NodeId.MAX_SITE_COUNT];
    }
}
