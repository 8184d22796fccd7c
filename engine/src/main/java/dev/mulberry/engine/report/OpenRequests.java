package dev.mulberry.engine.report;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.ledger.Escrow;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.state.CircularLists;
import dev.mulberry.engine.state.RequestRows;
import dev.mulberry.protocol.PostingState;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.RequestKind;
import dev.mulberry.protocol.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Lists the live postings and the waiting orders of all sites. It never changes the state. */
public final class OpenRequests {
    public static final int ALL_ACCOUNTS = -1;

    /** The cursor after the last page. The first page has the cursor 0. */
    public static final long END = -1;

    /**
     * The requests to list.
     *
     * @param accountId one account, or {@link #ALL_ACCOUNTS}
     * @param instrumentId one instrument, or {@link Protocol#ALL_INSTRUMENTS}
     */
    public record Selection(int accountId, IntPredicate accountFilter, int instrumentId) {
        boolean matchesRow(RequestRows rows, int row) {
            return (accountId == ALL_ACCOUNTS || accountId == rows.getAccountId(row))
                    && (instrumentId == Protocol.ALL_INSTRUMENTS || instrumentId == rows.getInstrumentId(row))
                    && accountFilter.test(rows.getAccountId(row));
        }
    }

    public record Page(List<OpenRequest> requests, long nextCursor, int visitedRowCount) {}

    private record Source(RequestRows rows, @Nullable CircularLists accountLists, IntFunction<OpenRequest> describer) {}

    private final ShardState state;
    private final WaitingOrders orders;
    private final List<Source> sources;

    /** Takes the other sites' orders as a table, and a function that describes one of its rows. */
    public OpenRequests(
            ShardState state,
            WaitingOrders orders,
            RequestRows remoteOrders,
            IntFunction<OpenRequest> remoteOrderDescriber) {
        this.state = state;
        this.orders = orders;
        sources = List.of(
                new Source(state.postings(), state.postings().getAccountLists(), this::describePosting),
                new Source(orders, orders.getAccountLists(), this::describeOrder),
                new Source(remoteOrders, null, remoteOrderDescriber));
    }

    /** Returns the requests with one name. There are several only if a client has sent its id to several sites. */
    public List<OpenRequest> findRequests(int accountId, long requestId, int instrumentId) {
        List<OpenRequest> requests = new ArrayList<>();
        for (Source source : sources) {
            for (int row = source.rows().findFirst(accountId, requestId, instrumentId);
                    row != NO_ROW;
                    row = source.rows().findNext(row)) {
                requests.add(source.describer().apply(row));
            }
        }
        return requests;
    }

    /**
     * Reads the page at {@code cursor}, which holds a table's index and a row of it. Rows never move, so a request that
     * stays open is in exactly one page. An account's rows come from its list, if they fit into the page, and otherwise
     * from a scan.
     *
     * @param maxRowCount at least {@code maxRequestCount}
     */
    public Page readPage(Selection selection, long cursor, int maxRowCount, int maxRequestCount) {
        List<OpenRequest> requests = new ArrayList<>();
        int visitedRowCount = 0;
        int row = (int) cursor & Integer.MAX_VALUE;
        for (int index = (int) (cursor >>> Integer.SIZE); index < sources.size(); index++, row = NO_ROW) {
            Source source = sources.get(index);
            IntConsumer collector = liveRow -> {
                if (selection.matchesRow(source.rows(), liveRow)) {
                    requests.add(source.describer().apply(liveRow));
                }
            };
            CircularLists lists = source.accountLists();
            if (selection.accountId() != ALL_ACCOUNTS && row == NO_ROW) {
                int listSize =
                        lists == null ? countOtherRows(selection.accountId()) : lists.getSize(selection.accountId());
                if (listSize == 0) {
                    continue;
                }
                if (lists != null && listSize <= maxRequestCount) {
                    if (requests.size() + listSize > maxRequestCount) {
                        return new Page(requests, (long) index << Integer.SIZE, visitedRowCount);
                    }
                    lists.visitRows(selection.accountId(), collector);
                    visitedRowCount += listSize;
                    continue;
                }
            }
            for (; row < source.rows().getLastRow(); visitedRowCount++) {
                if (visitedRowCount >= maxRowCount || requests.size() >= maxRequestCount) {
                    return new Page(requests, ((long) index << Integer.SIZE) | row, visitedRowCount);
                }
                if (source.rows().isLive(++row)) {
                    collector.accept(row);
                }
            }
        }
        return new Page(requests, END, visitedRowCount);
    }

    /** Returns an upper bound of the account's orders at other sites, which have no list. */
    private int countOtherRows(int accountId) {
        return state.store().getRowMeter().getAccountRowCount(accountId)
                - state.postings().getAccountLists().getSize(accountId)
                - orders.getAccountLists().getSize(accountId);
    }

    private OpenRequest describePosting(int posting) {
        Postings postings = state.postings();
        Escrow escrow = state.escrow();
        return new OpenRequest(
                RequestKind.POSTING,
                postings.getAccountId(posting),
                postings.getRequestId(posting),
                postings.getInstrumentId(posting),
                postings.getHome(posting),
                postings.getSide(posting),
                state.getPostingState(posting),
                postings.getPrice(posting),
                escrow.getPostedQuantity(posting),
                escrow.getFilled(posting),
                escrow.getRemaining(posting));
    }

    private OpenRequest describeOrder(int row) {
        Order order = orders.loadOrder(row, new Order());
        return new OpenRequest(
                RequestKind.ORDER,
                order.getAccountId(),
                order.getRequestId(),
                order.getInstrumentId(),
                state.getLocalSite(),
                order.getLimitRank() > 0 ? Side.BUY : Side.SELL,
                orders.isWithdrawn(row, state.withdrawals()) ? PostingState.CANCEL_PENDING : PostingState.ACTIVE,
                order.getPrice(),
                order.getFilled() + order.getRemaining(),
                order.getFilled(),
                order.getRemaining());
    }
}
