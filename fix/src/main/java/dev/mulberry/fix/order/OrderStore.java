package dev.mulberry.fix.order;

import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.fix.recovery.RestoreGuard;
import dev.mulberry.fix.store.Database;
import dev.mulberry.fix.store.JsonObject;
import dev.mulberry.fix.store.RecentRows;
import dev.mulberry.fix.store.RowKey;
import dev.mulberry.fix.store.Statement;
import dev.mulberry.fix.store.Store;
import dev.mulberry.protocol.Side;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** One FIX session's requests and orders. Only the latest changes are in memory. */
public final class OrderStore implements RestoreGuard.RequestLog {
    static final Duration RETENTION = Duration.ofDays(7);

    /**
     * The JSON field with the time of an ended order's last change. Only {@link Statement#DELETE_EXPIRED_ORDERS} reads
     * it.
     */
    static final String END_MICROS = "endMicros";

    private record RequestRow(FixRequest request, boolean open) {}

    /** The ClOrdIDs above {@code lower}, and below {@code upper} unless that is null. */
    private record Interval(String lower, @Nullable String upper) {
        boolean contains(String clOrdId) {
            return clOrdId.compareTo(lower) > 0 && (upper == null || clOrdId.compareTo(upper) < 0);
        }
    }

    private record QuoteRow(String sideAndSymbol, long orderId) {}

    private final Store store;
    private final String session;
    private final RecentRows<Long, RequestRow> requestsById;
    private final RecentRows<String, RequestRow> requestsByClOrdId;
    private final RecentRows<Long, FixOrder> ordersById;
    private final RecentRows<String, QuoteRow> quotesBySideAndSymbol;
    private final UnconfirmedFills unconfirmedFills;

    /** The orders saved since the start whose replace is pending, so that a mass cancel need not search for them. */
    private final Set<Long> pendingReplaceIds = new HashSet<>();

    /** No request has one of these. Most clients count upwards, so their next ClOrdIDs need no query. */
    private Interval unusedClOrdIds = new Interval("", "");

    private long lastRequestId;

    public OrderStore(Store store, String session) {
        this.store = store;
        this.session = session;
        this.requestsById = new RecentRows<>(store, row -> row.request().id());
        this.requestsByClOrdId = new RecentRows<>(store, row -> row.request().clOrdId());
        this.ordersById = new RecentRows<>(store, FixOrder::id);
        this.quotesBySideAndSymbol = new RecentRows<>(store, QuoteRow::sideAndSymbol);
        this.unconfirmedFills = new UnconfirmedFills(store, session);
        this.lastRequestId = store.getReader()
                .queryRows(row -> row.getLong(1), "SELECT max(id) FROM requests WHERE session = ?", session)
                .getFirst();
    }

    UnconfirmedFills getUnconfirmedFills() {
        return unconfirmedFills;
    }

    void addRequest(FixRequest request) {
        RequestRow row = new RequestRow(request, /* open= */ true);
        lastRequestId = Math.max(lastRequestId, request.id());
        writeRequest(row);
        if (!request.clOrdId().isEmpty()) {
            requestsByClOrdId.putRow(row);
            if (unusedClOrdIds.contains(request.clOrdId())) {
                unusedClOrdIds = new Interval(request.clOrdId(), unusedClOrdIds.upper());
            }
        }
    }

    /** Records that {@code requestId} need never be sent again. */
    void closeRequest(long requestId) {
        findOpenRequest(requestId).ifPresent(request -> writeRequest(new RequestRow(request, /* open= */ false)));
    }

    /** Closes {@code request}, and keeps its answer for a repeat of its ClOrdID, or for its quote. */
    void saveRefusal(FixRequest request, RequestRefusal refusal) {
        addRequest(request.withRefusal(refusal));
        closeRequest(request.id());
    }

    Optional<FixRequest> findOpenRequest(long requestId) {
        return findRequestRow(requestId).filter(RequestRow::open).map(RequestRow::request);
    }

    Optional<FixRequest> findRequest(long requestId) {
        return findRequestRow(requestId).map(RequestRow::request);
    }

    @Override
    public boolean containsRequest(long requestId) {
        return findRequestRow(requestId).isPresent();
    }

    Optional<FixRequest> findRequest(String clOrdId) {
        if (!isClOrdIdUsed(clOrdId)) {
            return Optional.empty();
        }
        return requestsByClOrdId
                .findRow(
                        clOrdId,
                        () -> queryRequests(
                                "SELECT json, open FROM requests WHERE session = ? AND cl_ord_id = ?",
                                session,
                                clOrdId))
                .map(RequestRow::request);
    }

    /** Returns a task that visits the open requests in id order, except those that are added after this call. */
    PagedTask scanOpenRequests(Consumer<FixRequest> visitor) {
        return scanRows(
                requestsById,
                firstId -> queryRequests(
                        "SELECT json, open FROM requests INDEXED BY open_requests WHERE session = ? AND open AND id >= ? ORDER BY id LIMIT ?",
                        session,
                        firstId,
                        PagedTask.PAGE_ROW_COUNT),
                row -> {
                    if (row.open()) {
                        visitor.accept(row.request());
                    }
                });
    }

    /** Returns the highest id of any request or order. */
    @Override
    public long getLastRequestId() {
        return lastRequestId;
    }

    FixOrder saveOrder(FixOrder order) {
        lastRequestId = Math.max(lastRequestId, order.id());
        if (order.state() == FixOrder.State.PENDING_REPLACE) {
            pendingReplaceIds.add(order.id());
        } else {
            pendingReplaceIds.remove(order.id());
        }
        ordersById.putRow(order);
        store.addWrite(
                new RowKey(Statement.PUT_ORDER, session, order.id()),
                Statement.PUT_ORDER,
                session,
                order.id(),
                order.canFill() ? 1L : 0L,
                order.canFill() ? order : appendEndTime(order));
        return order;
    }

    Optional<FixOrder> findOrder(long orderId) {
        return ordersById.findRow(
                orderId, () -> queryOrders("SELECT json FROM orders WHERE session = ? AND id = ?", session, orderId));
    }

    /** Finds the order that has, or once had, {@code clOrdId}. */
    Optional<FixOrder> findOrder(String clOrdId) {
        return findRequest(clOrdId).flatMap(request -> findOrder(request.orderId()));
    }

    /** Returns a task that visits the open orders in id order, except those that are added after this call. */
    PagedTask scanOpenOrders(Consumer<FixOrder> visitor) {
        return scanRows(
                ordersById,
                firstId -> queryOrders(
                        "SELECT json FROM orders INDEXED BY open_orders WHERE session = ? AND open AND id >= ? ORDER BY id LIMIT ?",
                        session,
                        firstId,
                        PagedTask.PAGE_ROW_COUNT),
                order -> {
                    if (order.canFill()) {
                        visitor.accept(order);
                    }
                });
    }

    /** Finds the unanswered replace of a trader's order whose replacement has been sent to the venue. */
    Optional<FixRequest> findPlacedReplace(FixOrder order) {
        if (order.liveRequestId() == order.id() || order.state() == FixOrder.State.ACCEPTED || !order.canFill()) {
            return Optional.empty();
        }
        return findRequest(order.liveRequestId())
                .flatMap(replacement -> findRequest(replacement.targetRequestId()))
                .filter(replace -> replace.kind() == FixRequest.Kind.REPLACE
                        && !replace.clOrdId().equals(order.clOrdId()));
    }

    int countPendingReplaces() {
        return pendingReplaceIds.size();
    }

    List<FixOrder> listPendingReplaces() {
        return pendingReplaceIds.stream()
                .flatMap(orderId -> findOrder(orderId).stream())
                .toList();
    }

    /** Saves {@code order} as the session's quote for its instrument and side. */
    void saveQuote(FixOrder order) {
        QuoteRow row = new QuoteRow(
                formatQuoteKey(
                        order.terms().instrument().symbol(), order.terms().side()),
                saveOrder(order).id());
        quotesBySideAndSymbol.putRow(row);
        store.addWrite(
                new RowKey(Statement.PUT_QUOTE, session, row.sideAndSymbol()),
                Statement.PUT_QUOTE,
                session,
                row.sideAndSymbol(),
                row.orderId());
    }

    /** Finds the posting of the last quote on one side of an instrument, which may have ended. */
    Optional<FixOrder> findQuote(String symbol, Side side) {
        String key = formatQuoteKey(symbol, side);
        return quotesBySideAndSymbol
                .findRow(
                        key,
                        () -> store.getReader()
                                .queryRows(
                                        row -> new QuoteRow(key, row.getLong(1)),
                                        "SELECT order_id FROM quotes WHERE session = ? AND side_and_symbol = ?",
                                        session,
                                        key))
                .flatMap(row -> findOrder(row.orderId()));
    }

    /**
     * Deletes the orders that ended before the retention period, and the older requests that have no order. Ids are
     * times in microseconds.
     */
    void deleteExpiredRows(Instant now) {
        long limitId = TimeUnit.MILLISECONDS.toMicros(now.minus(RETENTION).toEpochMilli());
        for (Statement statement : List.of(Statement.DELETE_EXPIRED_ORDERS, Statement.DELETE_EXPIRED_REQUESTS)) {
            store.addCleanup(statement, session, limitId);
        }
    }

    private boolean isClOrdIdUsed(String clOrdId) {
        if (unusedClOrdIds.contains(clOrdId)) {
            return false;
        }
        if (requestsByClOrdId.findRow(clOrdId, List::of).isPresent()) {
            return true;
        }
        List<String> storedIds = store.getReader()
                .queryRows(
                        row -> row.getString(1),
                        "SELECT cl_ord_id FROM requests WHERE session = ? AND cl_ord_id >= ? ORDER BY cl_ord_id LIMIT 1",
                        session,
                        clOrdId);
        String nextUsedId =
                requestsByClOrdId.mergeCeilingKey(storedIds.isEmpty() ? null : storedIds.getFirst(), clOrdId);
        if (clOrdId.equals(nextUsedId)) {
            return true;
        }
        unusedClOrdIds = new Interval(clOrdId, nextUsedId);
        return false;
    }

    private <V> PagedTask scanRows(
            RecentRows<Long, V> recentRows, LongFunction<List<V>> pageQuery, Consumer<V> visitor) {
        long lastId = lastRequestId;
        return new PagedTask() {
            private long nextId;

            @Override
            public boolean runPage() {
                List<V> page = recentRows.mergePage(pageQuery.apply(nextId), nextId, lastId, PAGE_ROW_COUNT);
                for (V row : page) {
                    visitor.accept(row);
                    nextId = recentRows.getKey(row) + 1;
                }
                return page.size() == PAGE_ROW_COUNT;
            }
        };
    }

    private static JsonObject.Source appendEndTime(FixOrder order) {
        long endMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
        return json -> order.addFields(json.addNumber(END_MICROS, endMicros));
    }

    private static String formatQuoteKey(String symbol, Side side) {
        return side.name() + " " + symbol;
    }

    private void writeRequest(RequestRow row) {
        FixRequest request = row.request();
        requestsById.putRow(row);
        store.addWrite(
                new RowKey(Statement.PUT_REQUEST, session, request.id()),
                Statement.PUT_REQUEST,
                session,
                request.id(),
                request.clOrdId(),
                row.open() ? 1L : 0L,
                request);
    }

    private Optional<RequestRow> findRequestRow(long requestId) {
        return requestsById.findRow(
                requestId,
                () -> queryRequests(
                        "SELECT json, open FROM requests WHERE session = ? AND id = ?", session, requestId));
    }

    private List<RequestRow> queryRequests(String sql, Object... parameters) {
        return store.getReader()
                .queryRows(
                        row -> new RequestRow(
                                Database.parseJson(row.getString(1), FixRequest.class), row.getBoolean(2)),
                        sql,
                        parameters);
    }

    private List<FixOrder> queryOrders(String sql, Object... parameters) {
        return store.getReader()
                .queryRows(row -> Database.parseJson(row.getString(1), FixOrder.class), sql, parameters);
    }
}
