package dev.mulberry.engine;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.ledger.Busts;
import dev.mulberry.engine.ledger.Escrow;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.SearchLimit;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.report.OpenRequests;
import dev.mulberry.engine.request.RequestHandlers;
import dev.mulberry.engine.state.SumTrees;
import dev.mulberry.protocol.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers reads. A read runs on one replica only, so it must not change the state, not even to apply a transition. */
public final class ShardQueries {
    /** As many as an order's search examines. */
    private static final int MAX_SCREENED_POSTINGS = SearchLimit.LONG_WALK_ROWS;

    private final ShardState state;
    private final WaitingOrders orders;
    private final RequestHandlers handlers;
    private final Postings postings;
    private final SumTrees trees;
    private final Escrow escrow;

    ShardQueries(ShardState state, WaitingOrders orders, RequestHandlers handlers) {
        this.state = state;
        this.orders = orders;
        this.handlers = handlers;
        postings = state.postings();
        trees = postings.getTrees();
        escrow = state.escrow();
    }

    /** Returns up to {@code maxLevelCount} levels of the postings on {@code side}, best price first. */
    public List<BookLevel> getBookLevels(int instrumentId, Side side, int maxLevelCount) {
        List<BookLevel> levels = new ArrayList<>();
        int book = state.books().findBook(instrumentId, side);
        long postingCount = 0;
        int posting = trees.findFirstWeighted(book, Postings.WEIGHT_OFFERED);
        while (posting != NO_ROW && levels.size() < maxLevelCount) {
            long rank = postings.getRank(posting);
            long venueQuantity = IntStream.range(0, MAX_SITE_COUNT)
                    .mapToLong(site -> sumAtRank(book, site, rank))
                    .sum();
            int levelCount = (int) sumAtRank(book, Postings.WEIGHT_OFFERED, rank);
            levels.add(new BookLevel(
                    postings.getPrice(posting),
                    sumAtRank(book, Postings.WEIGHT_TRADABLE, rank),
                    venueQuantity,
                    levelCount));
            postingCount += levelCount;
            posting = trees.findByPrefixSum(book, Postings.WEIGHT_OFFERED, postingCount);
        }
        return levels;
    }

    /**
     * Like {@link #getBookLevels}, without the postings that {@code clientFirmId} may not trade. It tells
     * {@code rowCountConsumer} how many postings it visited. If {@link #MAX_SCREENED_POSTINGS} do not reach the end of
     * a level, that level is the last and incomplete.
     */
    public List<BookLevel> getPermittedBookLevels(
            int instrumentId, Side side, int maxLevelCount, int clientFirmId, LongConsumer rowCountConsumer) {
        if (!state.mayBlockFirm(clientFirmId)) {
            return getBookLevels(instrumentId, side, maxLevelCount);
        }
        List<BookLevel> levels = new ArrayList<>();
        int posting = trees.findFirstWeighted(state.books().findBook(instrumentId, side), Postings.WEIGHT_OFFERED);
        int count = 0;
        for (; posting != NO_ROW && count < MAX_SCREENED_POSTINGS; count++) {
            if (!state.isBlocked(clientFirmId, posting)) {
                long price = postings.getPrice(posting);
                boolean startsLevel = levels.isEmpty() || levels.getLast().price() != price;
                if (startsLevel && levels.size() == maxLevelCount) {
                    break;
                }
                levels.add(addPosting(startsLevel ? new BookLevel(price, 0, 0, 0) : levels.removeLast(), posting));
            }
            posting = trees.findNextWeighted(posting, Postings.WEIGHT_OFFERED);
        }
        rowCountConsumer.accept(count);
        return levels;
    }

    /**
     * Returns one page of the instrument's postings: bids, then offers, each in priority order. A page shorter than
     * {@code maxCount} is the last.
     */
    public List<PostingQuota> getPostingQuotas(int instrumentId, int skipCount, int maxCount) {
        return describePostings(streamPostings(instrumentId).skip(skipCount).limit(maxCount));
    }

    /**
     * Adds to {@code quotas} the instrument's postings among {@code maxRowCount} rows from {@code cursor}, which starts
     * at 0. A posting keeps its row, on every replica, so a scan finds each one that stays live exactly once. An
     * instrument with up to {@code maxRowCount} postings takes one call, however many rows the shard has.
     *
     * @return the next cursor, or 0 at the end
     */
    public int scanPostingQuotas(int instrumentId, int cursor, int maxRowCount, List<PostingQuota> quotas) {
        if (cursor == 0) {
            int[] rows = streamPostings(instrumentId).limit(maxRowCount + 1L).toArray();
            if (rows.length <= maxRowCount) {
                quotas.addAll(describePostings(IntStream.of(rows).sorted()));
                return 0;
            }
        }
        int lastRow = (int) Math.min(postings.getLastRow(), (long) cursor + maxRowCount);
        quotas.addAll(describePostings(IntStream.rangeClosed(cursor + 1, lastRow)
                .filter(row -> postings.isLive(row) && postings.getInstrumentId(row) == instrumentId)));
        return lastRow == postings.getLastRow() ? 0 : lastRow;
    }

    /**
     * Returns whether the CANCEL_PENDING event {@code cancelPending} names an open posting and has no final answer yet.
     */
    public boolean isPostingCancelPending(Event cancelPending) {
        // A copy of the cancel at another site may be final already, but that would have closed the posting.
        int posting = state.postings()
                .findAtSite(
                        cancelPending.getAccountId(),
                        cancelPending.getTargetRequestId(),
                        cancelPending.getInstrumentId(),
                        cancelPending.getInt(EventField.POSTING_SITE));
        return posting != NO_ROW && state.pending().containsRequest(cancelPending);
    }

    /**
     * Passes to {@code consumer} the instrument of each {@linkplain #isFillable fillable} posting and order of the
     * account, and of its orders at other sites.
     */
    public void visitLiveInstruments(int accountId, IntConsumer consumer) {
        handlers.getTargets().visitLiveInstruments(accountId, consumer);
    }

    /** Returns whether a cancel would stop something here, or is the first for an order that waits at another site. */
    public boolean isLiveTarget(int accountId, long requestId, int instrumentId) {
        return isFillable(accountId, requestId, instrumentId)
                || handlers.getTargets().isUncancelledRemoteOrder(accountId, requestId, instrumentId);
    }

    /** Returns whether a cancel would stop something: a posting that this site fills, or a waiting order. */
    public boolean isFillable(int accountId, long requestId, int instrumentId) {
        return handlers.getTargets().isFillable(accountId, requestId, instrumentId);
    }

    /** Returns the first bust of a fill that this site knows, or null. */
    public Busts.@Nullable Bust findBust(int fillOrigin, long fillPosition) {
        return state.busts().findBust(fillOrigin, fillPosition);
    }

    public OpenRequests getOpenRequests() {
        return handlers.getOpenRequests();
    }

    /** Returns the index of the first event of a request that this site ran and still remembers, or 0. */
    public long findFirstEventIndex(int accountId, long requestId, int instrumentId) {
        return state.requests().findFirstEventIndex(accountId, requestId, instrumentId);
    }

    /** Returns whether a post, amend or order with this name would be answered as a repeat, and not run. */
    public boolean mayHaveRun(int accountId, long requestId, int instrumentId) {
        return state.requests().mayHaveRun(accountId, requestId, instrumentId);
    }

    /** Returns an id above which {@link #mayHaveRun} is false for the account. */
    public long getHighestRequestId(int accountId) {
        return state.requests().getHighestId(accountId);
    }

    public int getPostingCount() {
        return state.postings().getCount();
    }

    /** Returns the number of queued and resting orders at this site. */
    public int getWaitingOrderCount() {
        return orders.getCount();
    }

    /** Returns the number of cancels and amends, of all sites, that have no final answer. */
    public int getPendingRequestCount() {
        return state.pending().getCount();
    }

    private BookLevel addPosting(BookLevel level, int posting) {
        long venueQuantity = level.venueQuantity();
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            venueQuantity += trees.getWeight(posting, site);
        }
        return new BookLevel(
                level.price(),
                level.localQuantity() + trees.getWeight(posting, Postings.WEIGHT_TRADABLE),
                venueQuantity,
                level.postingCount() + 1);
    }

    private long sumAtRank(int book, int weight, long rank) {
        return trees.sumThrough(book, weight, rank) - trees.sumThrough(book, weight, rank - 1);
    }

    /** Returns the rows of the instrument's bids, then of its offers, each in priority order. */
    private IntStream streamPostings(int instrumentId) {
        return IntStream.concat(streamBook(instrumentId, Side.BUY), streamBook(instrumentId, Side.SELL));
    }

    private IntStream streamBook(int instrumentId, Side side) {
        return IntStream.iterate(
                trees.findFirst(state.books().findBook(instrumentId, side)), row -> row != NO_ROW, trees::findNext);
    }

    private List<PostingQuota> describePostings(IntStream rows) {
        Map<Integer, long[]> inFlight = state.recentTransfers().sumInFlight();
        return rows.mapToObj(row -> describePosting(row, inFlight.getOrDefault(row, new long[MAX_SITE_COUNT])))
                .toList();
    }

    private PostingQuota describePosting(int posting, long[] inFlightByRecipient) {
        List<Long> shares = new ArrayList<>();
        List<Long> reserves = new ArrayList<>();
        long inFlight = 0;
        long stranded = 0;
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            long arriving = Math.min(inFlightByRecipient[site], escrow.getShare(posting, site));
            inFlight += arriving;
            shares.add(escrow.getShare(posting, site) - arriving);
            reserves.add(escrow.getReserve(posting, site));
            stranded += state.contacts().isReachable(site) ? 0 : escrow.getHolding(posting, site);
        }
        return new PostingQuota(
                postings.getAccountId(posting),
                postings.getRequestId(posting),
                postings.getHome(posting),
                postings.getSide(posting),
                state.getPostingState(posting),
                postings.getPrice(posting),
                escrow.getIssued(posting),
                escrow.getFilled(posting),
                escrow.getRetired(posting),
                List.copyOf(shares),
                List.copyOf(reserves),
                inFlight,
                escrow.getInDoubt(posting),
                stranded);
    }
}
