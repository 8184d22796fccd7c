package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.OpenRequest;
import dev.mulberry.client.model.Party;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.ReportFilter;
import dev.mulberry.client.model.Trade;
import dev.mulberry.client.report.TradeSelection;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.reference.Account;
import dev.mulberry.protocol.AccountRoles;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.PriceType;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.RequestKind;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TradeStatus;
import dev.mulberry.simulator.runtime.Violation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Checks the trades and open requests that one account reads, and an operator's cancels, against the committed logs.
 */
public final class ReportChecker {
    private static final Comparator<Trade> TIME_ORDER = Comparator.comparingLong(Trade::timestamp)
            .thenComparingInt(trade -> trade.fillId().shard())
            .thenComparingInt(trade -> trade.fillId().origin());

    private final List<Trade> followedTrades = new ArrayList<>();

    /** By the reports that the reader's session has received. */
    private final Map<RequestKey, EventId> startIdsByRequest = new LinkedHashMap<>();

    private final Map<RequestKey, CommittedEvent> endsByRequest = new HashMap<>();
    private final Set<RequestKey> cancelTargets = new HashSet<>();

    /** The checks that need the final logs. */
    private final List<Runnable> finalChecks = new ArrayList<>();

    private final Map<Integer, PriceType> priceTypesByInstrumentId = new HashMap<>();
    private final CommittedLogs logs;
    private final Account reader;
    private final List<Account> accounts;
    private final List<Instrument> instruments;
    private final int siteCount;

    /** Takes all accounts and all instruments, indexed by id. */
    public ReportChecker(
            CommittedLogs logs, Account reader, List<Account> accounts, List<Instrument> instruments, int siteCount) {
        this.logs = logs;
        this.reader = reader;
        this.accounts = accounts;
        this.instruments = instruments;
        this.siteCount = siteCount;
    }

    /** Records a price type that every site has before the instrument's first fill. The default is {@code UNIT}. */
    public void recordPriceType(Instrument instrument, PriceType priceType) {
        priceTypesByInstrumentId.put(instrument.id(), priceType);
    }

    public void recordReport(Report report) {
        switch (report.type()) {
            case POSTED, RESTING, QUEUED ->
                startIdsByRequest.put(new RequestKey(report.accountId(), report.requestId()), report.eventId());
            case CANCELLED, EXPIRED, FILL -> {
                CommittedEvent committed = logs.findEvent(report.eventId());
                // A cancel that finds nothing can precede the arrival of its target.
                if (committed != null && committed.event().getReason() == Reason.NONE) {
                    findEndedRequest(committed.event()).ifPresent(key -> endsByRequest.put(key, committed));
                }
            }
            default -> {}
        }
    }

    /**
     * Returns the check of a list that is asked for now. It must hold what the session knows to be open, and nothing
     * that it knows to have ended, unless that end was lost with its site.
     */
    public Consumer<List<OpenRequest>> beginList(ReportFilter filter) {
        Map<RequestKey, EventId> knownStarts = new LinkedHashMap<>(startIdsByRequest);
        Map<RequestKey, CommittedEvent> knownEnds = Map.copyOf(endsByRequest);
        return requests -> {
            Map<RequestKey, Event> starts = new HashMap<>();
            Set<RequestKey> ends = new HashSet<>();
            for (CommittedEvent committed : logs.getEvents()) {
                Event event = committed.event();
                if (RequestChecker.isStart(event)) {
                    starts.put(new RequestKey(event.getAccountId(), event.getRequestId()), event);
                }
                findEndedRequest(event).ifPresent(ends::add);
            }
            Set<RequestKey> listed = new HashSet<>();
            for (OpenRequest request : requests) {
                RequestKey key = new RequestKey(request.owner().accountId(), request.requestId());
                Event start = starts.get(key);
                require(listed.add(key), "%s is listed twice", request);
                require(
                        isSelected(filter, request.instrument().id(), key.accountId()),
                        "%s must not see %s with %s",
                        reader.name(),
                        request,
                        filter);
                require(request.owner().equals(describeParty(key.accountId())), "%s has a wrong owner", request);
                CommittedEvent end = knownEnds.get(key);
                require(end == null || !logs.mustSurvive(end), "%s is listed after the report of its end", request);
                require(
                        start != null
                                && start.getSide() == request.side()
                                && (start.getType() == EventType.POSTED) == (request.kind() == RequestKind.POSTING),
                        "%s differs from its first event %s",
                        request,
                        String.valueOf(start));
                require(
                        request.filledQuantity() + request.remainingQuantity() <= request.quantity(),
                        "%s exceeds its quantity",
                        request);
            }
            knownStarts.forEach((key, startId) -> {
                CommittedEvent start = Objects.requireNonNull(logs.findEvent(startId));
                require(
                        listed.contains(key)
                                || ends.contains(key)
                                || logs.isFromLostSite(start)
                                || !isSelected(filter, start.event().getInstrumentId(), key.accountId()),
                        "the list of %s lacks %s",
                        reader.name(),
                        start);
            });
        };
    }

    /**
     * Checks all trades of one reader. They must be complete up to {@code completeThroughTimestamp}, once the logs are
     * final.
     */
    public void checkTrades(TradeSelection selection, List<Trade> trades, long completeThroughTimestamp) {
        for (int index = 0; index < trades.size(); index++) {
            Trade trade = trades.get(index);
            checkTrade(selection, trade, /* isBustRow= */ false);
            require(
                    index == 0 || TIME_ORDER.compare(trades.get(index - 1), trade) < 0,
                    "%s is repeated or out of order",
                    trade);
            require(
                    completeThroughTimestamp == 0
                            || (trade.status() != TradeStatus.ACCEPTED && isConfirmed(trade.fillId())),
                    "a complete read has the unconfirmed %s",
                    trade);
        }
        Set<EventId> fillIds = trades.stream().map(Trade::fillId).collect(Collectors.toSet());
        finalChecks.add(() -> listSurvivingFills(selection)
                .forEach(fill -> require(
                        fill.event().getTimestamp() > completeThroughTimestamp || fillIds.contains(fill.id()),
                        "the trades through %d lack %s",
                        completeThroughTimestamp,
                        fill)));
    }

    /** Records a follower's row. A bust is a further row of its trade, with the bust's timestamp. */
    public void recordFollowedTrade(Trade trade) {
        boolean isBustRow = trade.status() == TradeStatus.BUSTED;
        checkTrade(TradeSelection.ALL, trade, isBustRow);
        if (isBustRow) {
            require(
                    followedTrades.stream().anyMatch(earlier -> earlier.fillId().equals(trade.fillId())),
                    "the followed bust %s precedes its trade",
                    trade);
        } else {
            followedTrades.add(trade);
        }
    }

    /** Checks the followed trades so far, and describes one that has yet to arrive, if there is one. */
    public Optional<String> findUnfollowedTrade() {
        Map<EventId, CommittedEvent> remaining = new LinkedHashMap<>();
        listSurvivingFills(TradeSelection.ALL).forEach(fill -> remaining.put(fill.id(), fill));
        followedTrades.forEach(trade ->
                require(remaining.remove(trade.fillId()) != null, "the followed %s is repeated or void", trade));
        return remaining.values().stream().findFirst().map(fill -> "the follower " + reader.name() + " lacks " + fill);
    }

    public void recordCancel(OpenRequest target) {
        cancelTargets.add(new RequestKey(target.owner().accountId(), target.requestId()));
    }

    /**
     * Records that {@code site} has accepted an operator's cancel or, if {@code isFinal}, that no site may fill its
     * target.
     */
    public void recordCancelAnswer(OpenRequest target, int site, boolean isFinal) {
        int eventCount = logs.getEvents().size();
        IntPredicate isLost = logs.createLossTest();
        RequestKey key = new RequestKey(target.owner().accountId(), target.requestId());
        finalChecks.add(() -> logs.getEvents().stream()
                .skip(eventCount)
                .forEach(committed -> require(
                        !isFillOf(committed.event(), key)
                                || isLost.test(site)
                                || logs.isFromLostSite(committed)
                                || !(isFinal || committed.id().origin() == site),
                        "%s follows the operator's cancel at site %d",
                        committed,
                        site)));
    }

    public void checkFinalLogs() {
        finalChecks.forEach(Runnable::run);
        for (CommittedEvent committed : logs.getEvents()) {
            Event event = committed.event();
            require(
                    event.getType() != EventType.OPERATOR_CANCEL
                            || (cancelTargets.contains(new RequestKey(event.getAccountId(), event.getTargetRequestId()))
                                    && event.get(EventField.SENDER_ID) == reader.id()),
                    "no operator asked for %s",
                    committed);
        }
    }

    private void checkTrade(TradeSelection selection, Trade trade, boolean isBustRow) {
        CommittedEvent fill = logs.findEvent(trade.fillId());
        if (fill == null || !isSelectedFill(selection, fill.event())) {
            throw new Violation(reader.name() + " must not see " + trade + " with " + selection);
        }
        Event event = fill.event();
        CommittedEvent bust =
                trade.status() == TradeStatus.BUSTED ? BustChecker.requireBust(logs, trade.bustId(), fill.id()) : null;
        List<RequestKey> sides = List.of(
                new RequestKey(event.getAccountId(), event.getRequestId()),
                new RequestKey(event.getPostingAccountId(), event.get(EventField.POSTING_REQUEST_ID)));
        RequestKey buyer = event.getSide() == Side.BUY ? sides.getFirst() : sides.getLast();
        RequestKey seller = event.getSide() == Side.BUY ? sides.getLast() : sides.getFirst();
        Trade expected = new Trade(
                fill.id(),
                (bust != null && isBustRow ? bust : fill).event().getTimestamp(),
                trade.status(),
                instruments.get(event.getInstrumentId()),
                event.getSide(),
                event.get(EventField.PRICE),
                event.get(EventField.QUANTITY),
                describeParty(buyer.accountId()),
                buyer.requestId(),
                describeParty(seller.accountId()),
                seller.requestId(),
                priceTypesByInstrumentId.getOrDefault(event.getInstrumentId(), PriceType.UNIT),
                bust == null ? null : bust.id());
        require(trade.equals(expected), "%s differs from %s, expected %s", trade, fill, expected);
        require(trade.status() != TradeStatus.CONFIRMED || isConfirmed(fill.id()), "no second site has %s", trade);
    }

    private boolean isConfirmed(EventId fillId) {
        return siteCount == 1 || logs.isImported(fillId);
    }

    private List<CommittedEvent> listSurvivingFills(TradeSelection selection) {
        return logs.getEvents().stream()
                .filter(committed -> isSelectedFill(selection, committed.event()) && logs.mustSurvive(committed))
                .toList();
    }

    private boolean isSelectedFill(TradeSelection selection, Event event) {
        return event.getType() == EventType.FILL
                && event.getTimestamp() >= selection.minTimestamp()
                && event.getTimestamp() <= selection.maxTimestamp()
                && isSelected(
                        selection.filter(), event.getInstrumentId(), event.getAccountId(), event.getPostingAccountId());
    }

    private boolean isSelected(ReportFilter filter, int instrumentId, int... accountIds) {
        List<Account> parties = IntStream.of(accountIds).mapToObj(accounts::get).toList();
        return (filter.instrument() == null || filter.getInstrumentId() == instrumentId)
                && parties.stream().anyMatch(party -> isVisible(party.id()))
                && parties.stream()
                        .anyMatch(party ->
                                filter.account().isEmpty() || filter.account().equals(party.name()))
                && parties.stream()
                        .anyMatch(party -> filter.firm().isEmpty()
                                || filter.firm().equals(party.firm().name()));
    }

    private boolean isVisible(int accountId) {
        return AccountRoles.readsAllAccounts(reader.role()) || accountId == reader.id();
    }

    private Party describeParty(int accountId) {
        Account account = accounts.get(accountId);
        return new Party(
                accountId,
                isVisible(accountId) ? account.name() : "",
                account.firm().name());
    }

    private static boolean isFillOf(Event event, RequestKey request) {
        return event.getType() == EventType.FILL
                && (request.equals(new RequestKey(event.getAccountId(), event.getRequestId()))
                        || request.equals(
                                new RequestKey(event.getPostingAccountId(), event.get(EventField.POSTING_REQUEST_ID))));
    }

    private static Optional<RequestKey> findEndedRequest(Event event) {
        long requestId = switch (event.getType()) {
            case CANCELLED, ORDER_CANCELLED -> event.getTargetRequestId();
            case ORDER_EXPIRED, POSTING_CLOSED -> event.getRequestId();
            case FILL -> event.get(EventField.REMAINING_QUANTITY) == 0 ? event.getRequestId() : 0;
            default -> 0;
        };
        return requestId == 0 ? Optional.empty() : Optional.of(new RequestKey(event.getAccountId(), requestId));
    }
}
