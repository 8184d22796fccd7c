package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.client.model.Order;
import dev.mulberry.engine.PostingQuota;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.PostingState;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks that no fill passes over a price within its order's reach, that each entry's work is bounded, and finds
 * crossed books.
 */
final class MatchingChecker {
    private static final int FIRST_RULES_VERSION = 4;

    /** About 3 ms of work: the budget, and one long search by which each kind of step may exceed it. */
    private static final long MAX_ROWS_PER_ENTRY = 40_000;

    private static final long MAX_ROWS_PER_INPUT = 256;
    private static final int MAX_EXAMINED_POSTINGS = 1000;
    private static final long FORECAST_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final double BPS_PER_UNIT = 10_000;

    private record SiteBook(int site, int instrumentId, Side orderSide) {}

    private static final class OrderState {
        final int accountId;
        final Order order;
        long startNanos;
        long remaining;

        OrderState(int accountId, Order order) {
            this.accountId = accountId;
            this.order = order;
            remaining = order.quantity();
        }

        boolean acceptsAnyQuantity() {
            return order.timeInForce() != TimeInForce.FOK && order.minQuantity() <= 1;
        }
    }

    private final Map<RequestKey, OrderState> orders = new LinkedHashMap<>();
    private final Set<RequestKey> postingsWithMinimum = new HashSet<>();
    private final Map<SiteBook, Long> filledQuantities = new HashMap<>();

    private final CounterpartyChecker counterparties;

    MatchingChecker(CounterpartyChecker counterparties) {
        this.counterparties = counterparties;
    }

    void recordRequest(TrackedRequest<?> tracked) {
        if (tracked.getRequest() instanceof Order order) {
            orders.putIfAbsent(
                    new RequestKey(tracked.getAccountId(), order.requestId()),
                    new OrderState(tracked.getAccountId(), order));
        }
    }

    static void checkEntryWork(ShardEngine engine, int inputCount, long rowCount) {
        require(
                engine.getRulesVersion() < FIRST_RULES_VERSION
                        || rowCount <= MAX_ROWS_PER_ENTRY + MAX_ROWS_PER_INPUT * inputCount,
                "an entry with %d inputs visits %d rows",
                inputCount,
                rowCount);
    }

    /** Checks an event that {@code engine}, which is its origin's, has just applied. */
    void checkCommit(CommittedEvent committed, ShardEngine engine) {
        Event event = committed.event();
        RequestKey key = new RequestKey(event.getAccountId(), event.getRequestId());
        if (event.getType() == EventType.POSTED && event.get(EventField.MIN_QUANTITY) > 0) {
            postingsWithMinimum.add(key);
        }
        OrderState state = orders.get(key);
        if (state == null) {
            return;
        }
        if (event.hasFlag(Event.FLAG_FIRST)) {
            state.startNanos = engine.getShardTimeNanos();
        }
        if (event.getType() == EventType.FILL) {
            state.remaining = event.get(EventField.REMAINING_QUANTITY);
            filledQuantities.merge(
                    new SiteBook(committed.id().origin(), event.getInstrumentId(), event.getSide()),
                    event.get(EventField.QUANTITY),
                    Long::sum);
            checkPrice(state, committed, engine);
        }
    }

    /**
     * Describes an order that waits at the site of {@code engine} although a posting could fill it, if there is one.
     */
    Optional<String> findCrossedOrder(ShardEngine engine) {
        return orders.entrySet().stream()
                .filter(entry ->
                        entry.getValue().remaining > 0 && entry.getValue().acceptsAnyQuantity())
                .filter(entry -> engine.getQueries()
                        .isFillable(
                                entry.getKey().accountId(),
                                entry.getKey().requestId(),
                                entry.getValue().order.instrument().id()))
                .map(Map.Entry::getValue)
                .flatMap(state -> streamPostings(state, engine)
                        .filter(posting -> computeExcess(state.order, state.order.price(), posting) >= 0)
                        .map(posting -> state.order + " rests against " + posting))
                .findFirst();
    }

    private void checkPrice(OrderState state, CommittedEvent fill, ShardEngine engine) {
        Order order = state.order;
        long waitNanos = TimeUnit.MILLISECONDS.toNanos(order.quotaWaitMillis());
        if (engine.getRulesVersion() < FIRST_RULES_VERSION
                || !state.acceptsAnyQuantity()
                || order.priceProtectionBps() == Protocol.NO_PRICE_PROTECTION_BPS
                || engine.getShardTimeNanos() >= state.startNanos + waitNanos
                || streamPeers(engine).anyMatch(peer -> engine.getShipping().getRoundTripNanos(peer) > waitNanos)) {
            return;
        }
        Optional<PostingQuota> betterPosting = streamPostings(state, engine)
                .filter(posting -> computeExcess(order, fill.event().get(EventField.PRICE), posting)
                        > posting.price() / BPS_PER_UNIT * order.priceProtectionBps())
                .filter(posting -> isWithinReach(order, posting, engine))
                .findFirst();
        require(betterPosting.isEmpty(), "trade-through: %s of %s passes over %s", fill, order, betterPosting);
    }

    private boolean isWithinReach(Order order, PostingQuota posting, ShardEngine engine) {
        if (engine.getShipping().isReserveUsable()
                && posting.reserves().get(engine.getSettings().site()) > 0) {
            return true;
        }
        return engine.getControls().getPolicySettings().policy() != PolicyKind.STATIC
                && streamPeers(engine)
                        .filter(peer -> engine.getShipping().isReachable(peer)
                                && !engine.getShipping().isRetired(peer, 0))
                        .anyMatch(peer ->
                                posting.shares().get(peer) + posting.reserves().get(peer)
                                        > computeMaxForecast(order, peer, engine));
    }

    /** Bounds the sales that may be forecast for a peer, by assuming that all of its fills were in the last window. */
    private long computeMaxForecast(Order order, int peer, ShardEngine engine) {
        long filled = filledQuantities.getOrDefault(
                new SiteBook(peer, order.instrument().id(), order.side()), 0L);
        return filled * Math.ceilDiv(3 * engine.getShipping().getRoundTripNanos(peer), FORECAST_WINDOW_NANOS);
    }

    /** Returns the active postings without a minimum that the order may certainly trade. */
    private Stream<PostingQuota> streamPostings(OrderState state, ShardEngine engine) {
        Order order = state.order;
        return engine.getQueries().getPostingQuotas(order.instrument().id(), 0, MAX_EXAMINED_POSTINGS).stream()
                .filter(posting -> posting.side() != order.side()
                        && posting.state() == PostingState.ACTIVE
                        && !counterparties.mayBeBlocked(
                                engine.getSettings().site(), posting.accountId(), state.accountId)
                        && !postingsWithMinimum.contains(new RequestKey(posting.accountId(), posting.requestId())));
    }

    /** Returns by how much {@code price} is worse for the order than the posting's price. */
    private static long computeExcess(Order order, long price, PostingQuota posting) {
        return order.side() == Side.BUY ? price - posting.price() : posting.price() - price;
    }

    private static IntStream streamPeers(ShardEngine engine) {
        return IntStream.range(0, engine.getSettings().siteCount())
                .filter(site -> site != engine.getSettings().site());
    }
}
