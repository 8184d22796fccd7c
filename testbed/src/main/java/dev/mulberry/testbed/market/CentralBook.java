package dev.mulberry.testbed.market;

import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.testbed.market.BookSide.Entry;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One order book that executes every request at its intended send time, with no sites, quotas or latency. It defines
 * what traders would get from an ideal venue. Invalid requests change nothing. Not thread-safe.
 */
public final class CentralBook {
    /** Receives each fill with the {@code requestIndex} that was passed with the order. */
    @FunctionalInterface
    public interface FillListener {
        void onFill(int orderIndex, long price, long quantity);
    }

    /** The postings on one side of an instrument, and the opposite orders that wait for them. */
    private record Market(BookSide postings, BookSide restingOrders) {}

    private final Relationships relationships;
    private final FillListener listener;
    private final Int2ObjectHashMap<Market> markets = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Long2ObjectHashMap<Entry>> openEntriesByAccount = new Int2ObjectHashMap<>();

    public CentralBook(FillListener listener) {
        this(Relationships.ALL_ALLOWED, listener);
    }

    public CentralBook(Relationships relationships, FillListener listener) {
        this.relationships = relationships;
        this.listener = listener;
    }

    public static Side getOppositeSide(Side side) {
        return side == Side.BUY ? Side.SELL : Side.BUY;
    }

    public void applyRequest(int requestIndex, Request request) {
        Terms terms = request.terms();
        if (terms.action().hasTarget()) {
            Entry target = findEntry(request.account(), terms.targetId());
            if (target == null || target.request.instrument() != request.instrument()) {
                return;
            }
            if (terms.action() == Action.CANCEL) {
                closeEntry(target);
            } else if (target.request.terms().action() == Action.POST && terms.price() >= 0 && terms.quantity() >= 0) {
                amendPosting(target, terms);
            }
        } else if (terms.price() > 0 && terms.quantity() > 0 && terms.minQuantity() <= terms.quantity()) {
            if (terms.action() == Action.POST) {
                Market market = getMarket(request.instrument(), terms.side());
                openEntry(new Entry(requestIndex, request, market.postings()));
                matchRestingOrders(market);
            } else {
                executeOrder(requestIndex, request);
            }
        }
    }

    /** Returns the unfilled quantity of a posting or resting order, or 0 once it is filled or cancelled. */
    public long getOpenQuantity(int account, long requestId) {
        Entry entry = findEntry(account, requestId);
        return entry == null ? 0 : entry.getOpenQuantity();
    }

    private void executeOrder(int requestIndex, Request request) {
        Market market =
                getMarket(request.instrument(), getOppositeSide(request.terms().side()));
        Entry order = new Entry(requestIndex, request, market.restingOrders());
        matchOrder(order, market.postings());
        if (order.getOpenQuantity() > 0 && request.terms().timeInForce() == TimeInForce.DAY) {
            openEntry(order);
        }
    }

    private void amendPosting(Entry posting, Terms terms) {
        long price = terms.price() == Protocol.UNCHANGED ? posting.price : terms.price();
        long totalQuantity = terms.quantity() == Protocol.UNCHANGED ? posting.totalQuantity : terms.quantity();
        if (totalQuantity <= posting.filledQuantity) {
            closeEntry(posting);
            return;
        }
        if (price != posting.price || totalQuantity > posting.totalQuantity) {
            posting.bookSide.removeEntry(posting);
            posting.price = price;
            posting.bookSide.insertEntry(posting);
        }
        posting.totalQuantity = totalQuantity;
        matchRestingOrders(
                getMarket(posting.request.instrument(), posting.request.terms().side()));
    }

    private void matchRestingOrders(Market market) {
        for (Entry order = market.restingOrders().getFirst(); order != null; order = order.next) {
            Entry bestPosting = market.postings().getFirst();
            if (bestPosting == null || !order.request.terms().acceptsPrice(bestPosting.price)) {
                return;
            }
            matchOrder(order, market.postings());
            if (order.getOpenQuantity() == 0) {
                closeEntry(order);
            }
        }
    }

    private void matchOrder(Entry order, BookSide postings) {
        long requiredQuantity = order.request.terms().getRequiredQuantity() - order.filledQuantity;
        if (requiredQuantity <= 1 || sweepPostings(order, postings, /* execute= */ false) >= requiredQuantity) {
            order.filledQuantity += sweepPostings(order, postings, /* execute= */ true);
        }
    }

    /** Returns the quantity that {@code order} can fill now, and fills it if {@code execute} is set. */
    private long sweepPostings(Entry order, BookSide postings, boolean execute) {
        long remaining = order.getOpenQuantity();
        Entry posting = postings.getFirst();
        while (posting != null && remaining > 0 && order.request.terms().acceptsPrice(posting.price)) {
            long quantity = Math.min(remaining, posting.getOpenQuantity());
            if ((quantity == posting.getOpenQuantity()
                            || quantity >= posting.request.terms().minQuantity())
                    && !relationships.isBlocked(posting.request.account(), order.request.account())) {
                remaining -= quantity;
                if (execute) {
                    fillPosting(order, posting, quantity);
                }
            }
            posting = posting.next;
        }
        return order.getOpenQuantity() - remaining;
    }

    private void fillPosting(Entry order, Entry posting, long quantity) {
        posting.filledQuantity += quantity;
        listener.onFill(order.requestIndex, posting.price, quantity);
        if (posting.getOpenQuantity() == 0) {
            closeEntry(posting);
        }
    }

    private Market getMarket(int instrument, Side postingSide) {
        int key = 2 * instrument + postingSide.value();
        Market market = markets.get(key);
        if (market == null) {
            market = new Market(new BookSide(postingSide), new BookSide(getOppositeSide(postingSide)));
            markets.put(key, market);
        }
        return market;
    }

    private Long2ObjectHashMap<Entry> getOpenEntries(int account) {
        return openEntriesByAccount.computeIfAbsent(account, _ -> new Long2ObjectHashMap<>());
    }

    private @Nullable Entry findEntry(int account, long requestId) {
        return getOpenEntries(account).get(requestId);
    }

    private void openEntry(Entry entry) {
        entry.bookSide.insertEntry(entry);
        getOpenEntries(entry.request.account()).put(entry.request.requestId(), entry);
    }

    private void closeEntry(Entry entry) {
        entry.bookSide.removeEntry(entry);
        getOpenEntries(entry.request.account()).remove(entry.request.requestId());
    }
}
