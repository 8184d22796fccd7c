package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.model.BustStatus;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.FillBust;
import dev.mulberry.client.model.Trade;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.event.Trailer;
import dev.mulberry.node.reference.Account;
import dev.mulberry.protocol.TradeStatus;
import dev.mulberry.simulator.runtime.Violation;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the busts of one operator, and what readers and parties learn of them. {@link EscrowChecker} shows that none
 * returns quantity.
 */
public final class BustChecker {
    private static final Comparator<CommittedEvent> HISTORY_ORDER = Comparator.comparingLong(
                    (CommittedEvent committed) -> committed.event().getTimestamp())
            .thenComparingInt(committed -> committed.id().origin());

    private record Request(EventId fillId, String reason) {}

    private record SiteFill(int site, EventId fillId) {}

    private final Set<Request> requests = new HashSet<>();

    /** For each accepted bust, whether the incarnation of the site that accepted it has been lost. */
    private final Map<SiteFill, IntPredicate> lossTestsByAcceptance = new HashMap<>();

    private final Map<EventId, CommittedEvent> followedBustsByFillId = new HashMap<>();
    private final CommittedLogs logs;
    private final Account reader;
    private final int siteCount;

    public BustChecker(CommittedLogs logs, Account reader, int siteCount) {
        this.logs = logs;
        this.reader = reader;
        this.siteCount = siteCount;
    }

    public void recordRequest(EventId fillId, String reason) {
        requests.add(new Request(fillId, reason));
    }

    public void recordAnswer(BustStatus status, int site) {
        CommittedEvent bust = requireBust(logs, status.bustId(), status.fillId());
        require(
                !status.confirmed() || siteCount == 1 || logs.isImported(bust.id()),
                "no second site has the confirmed %s",
                bust);
        if (!logs.isFromLostSite(bust)) {
            lossTestsByAcceptance.putIfAbsent(new SiteFill(site, status.fillId()), logs.createLossTest());
        }
    }

    /** Returns the check of a read of trades that starts now at {@code site}. */
    public Consumer<List<Trade>> beginRead(int site) {
        Map<SiteFill, IntPredicate> accepted = Map.copyOf(lossTestsByAcceptance);
        return trades -> trades.forEach(trade -> {
            if (trade.status() == TradeStatus.BUSTED) {
                requireBust(logs, trade.bustId(), trade.fillId());
            } else {
                IntPredicate isLost = accepted.get(new SiteFill(site, trade.fillId()));
                require(
                        isLost == null || isLost.test(site),
                        "%s is not busted at the site that accepted its bust",
                        trade);
            }
        });
    }

    public void recordFollowedBust(Trade trade) {
        CommittedEvent bust = requireBust(logs, trade.bustId(), trade.fillId());
        require(followedBustsByFillId.put(trade.fillId(), bust) == null, "the follower got a second bust of %s", trade);
    }

    /** Describes a bust that the follower has yet to get, if there is one. Only an operator's run has busts. */
    public Optional<String> findUnfollowedBust() {
        return streamBusts()
                .filter(bust -> logs.mustSurvive(bust) && !followedBustsByFillId.containsKey(getFillId(bust)))
                .findFirst()
                .map(bust -> "the follower lacks " + bust);
    }

    public void checkFinalLogs() {
        Set<List<Object>> loggedBusts = new HashSet<>();
        streamBusts().forEach(bust -> {
            Event event = bust.event();
            require(
                    requests.contains(new Request(
                                    getFillId(bust), Trailer.decode(event).note()))
                            && event.get(EventField.SENDER_ID) == reader.id(),
                    "no operator asked for %s",
                    bust);
            require(
                    loggedBusts.add(List.of(bust.id().origin(), bust.getIncarnation(), getFillId(bust))),
                    "one site busted a fill twice: %s",
                    bust);
            CommittedEvent fill = logs.findEvent(getFillId(bust));
            require(
                    fill != null
                            && fill.event().getType() == EventType.FILL
                            && EventType.FILL.getFields().stream()
                                    .filter(EventType.FILL_BUSTED::hasField)
                                    .allMatch(field ->
                                            event.get(field) == fill.event().get(field)),
                    "%s differs from its fill",
                    bust);
            CommittedEvent followed = followedBustsByFillId.get(getFillId(bust));
            require(
                    followed == null
                            || (logs.mustSurvive(followed)
                                    && (!logs.mustSurvive(bust) || HISTORY_ORDER.compare(followed, bust) <= 0)),
                    "the follower got %s, which is not the first surviving bust of its fill",
                    followed);
        });
    }

    /** Checks what the session of {@code accountId} is told. */
    static void checkNotice(CommittedLogs logs, int accountId, FillBust notice) {
        Event bust = requireBust(logs, notice.eventId(), notice.fillId()).event();
        FillBust traderView = new FillBust(
                notice.eventId(),
                bust.getTimestamp(),
                notice.fillId(),
                bust.get(EventField.FILL_TIMESTAMP),
                /* maker= */ false,
                bust.getAccountId(),
                bust.getInstrumentId(),
                bust.getRequestId(),
                bust.getSide(),
                bust.get(EventField.PRICE),
                bust.get(EventField.QUANTITY),
                bust.getPostingAccountId(),
                bust.get(EventField.POSTING_REQUEST_ID),
                Trailer.decode(bust).note());
        require(
                notice.accountId() == accountId
                        && notice.equals(notice.maker() ? traderView.toCounterpartyView() : traderView),
                "account %d was told %s of %s",
                accountId,
                notice,
                bust);
    }

    static EventId getFillId(CommittedEvent bust) {
        return new EventId(
                bust.id().shard(),
                bust.event().getInt(EventField.SITE),
                bust.event().get(EventField.FILL_POSITION));
    }

    private Stream<CommittedEvent> streamBusts() {
        return logs.getEvents().stream().filter(committed -> committed.event().getType() == EventType.FILL_BUSTED);
    }

    static CommittedEvent requireBust(CommittedLogs logs, @Nullable EventId bustId, EventId fillId) {
        CommittedEvent bust = bustId == null ? null : logs.findEvent(bustId);
        if (bust == null
                || bust.event().getType() != EventType.FILL_BUSTED
                || !getFillId(bust).equals(fillId)) {
            throw new Violation(bustId + " is no committed bust of " + fillId);
        }
        return bust;
    }
}
