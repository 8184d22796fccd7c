package dev.mulberry.fix;

import dev.mulberry.client.model.EventId;
import dev.mulberry.protocol.Side;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** One FIX session's requests, orders and unconfirmed fills. Nothing is cached, so memory does not grow with them. */
final class OrderStore {
    /** A fill that awaits confirmation. Stored as JSON. */
    record Fill(
            EventId eventId,
            int accountId,
            long orderId,
            String clOrdId,
            String symbol,
            Side side,
            long price,
            long quantity,
            long timestamp) {}

    private static final Duration RETENTION = Duration.ofDays(7);

    private final Database database;
    private final String session;

    OrderStore(Database database, String session) {
        this.database = database;
        this.session = session;
    }

    void addRequest(FixRequest request) {
        database.update(
                "INSERT INTO requests VALUES (?, ?, NULLIF(?, ''), TRUE, ?)",
                session,
                request.id(),
                request.clOrdId(),
                request);
    }

    /** Records that {@code requestId} need never be sent again. */
    void closeRequest(long requestId) {
        database.update("UPDATE requests SET open = FALSE WHERE session = ? AND id = ?", session, requestId);
    }

    boolean isRequestOpen(long requestId) {
        return !database.queryTexts("SELECT id FROM requests WHERE session = ? AND id = ? AND open", session, requestId)
                .isEmpty();
    }

    Optional<FixRequest> findRequest(long requestId) {
        return database
                .queryRecords(
                        FixRequest.class, "SELECT json FROM requests WHERE session = ? AND id = ?", session, requestId)
                .stream()
                .findAny();
    }

    Optional<FixRequest> findRequest(String clOrdId) {
        return database
                .queryRecords(
                        FixRequest.class,
                        "SELECT json FROM requests WHERE session = ? AND cl_ord_id = ?",
                        session,
                        clOrdId)
                .stream()
                .findAny();
    }

    List<FixRequest> listOpenRequests() {
        return database.queryRecords(
                FixRequest.class,
                "SELECT json FROM requests INDEXED BY open_requests WHERE session = ? AND open ORDER BY id",
                session);
    }

    long readLastRequestId() {
        return Long.parseLong(database.queryTexts("SELECT IFNULL(MAX(id), 0) FROM requests WHERE session = ?", session)
                .getFirst());
    }

    FixOrder saveOrder(FixOrder order) {
        database.update(
                "INSERT INTO orders VALUES (?, ?, ?, ?) ON CONFLICT DO UPDATE SET open = excluded.open, json = excluded.json",
                session,
                order.id(),
                order.canFill(),
                order);
        return order;
    }

    Optional<FixOrder> findOrder(long orderId) {
        return database
                .queryRecords(FixOrder.class, "SELECT json FROM orders WHERE session = ? AND id = ?", session, orderId)
                .stream()
                .findAny();
    }

    /** Finds the order that has, or once had, {@code clOrdId}. */
    Optional<FixOrder> findOrder(String clOrdId) {
        return findRequest(clOrdId).flatMap(request -> findOrder(request.orderId()));
    }

    List<FixOrder> listOpenOrders() {
        return database.queryRecords(
                FixOrder.class,
                "SELECT json FROM orders INDEXED BY open_orders WHERE session = ? AND open ORDER BY id",
                session);
    }

    void addUnconfirmedFill(Fill fill) {
        EventId eventId = fill.eventId();
        database.update(
                "INSERT INTO unconfirmed_fills VALUES (?, ?, ?, ?, ?)",
                session,
                eventId.shard(),
                eventId.origin(),
                eventId.position(),
                fill);
    }

    /** Removes and returns the unconfirmed fills of one origin log up to {@code last}. */
    List<Fill> removeFillsThrough(EventId last) {
        String rows = " FROM unconfirmed_fills WHERE session = ? AND shard = ? AND origin = ? AND position <= ?";
        List<Fill> fills = database.queryRecords(
                Fill.class,
                "SELECT json" + rows + " ORDER BY position",
                session,
                last.shard(),
                last.origin(),
                last.position());
        database.update("DELETE" + rows, session, last.shard(), last.origin(), last.position());
        return fills;
    }

    /** Deletes the ended orders and the requests that are older than the retention. Ids are times in microseconds. */
    void deleteExpiredRows() {
        long limitId = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis() - RETENTION.toMillis());
        database.update("DELETE FROM orders WHERE session = ? AND id < ? AND NOT open", session, limitId);
        database.update(
                "DELETE FROM requests WHERE session = ?1 AND id < ?2 AND NOT open AND json ->> 'orderId' NOT IN (SELECT id FROM orders WHERE session = ?1 AND id < ?2)",
                session,
                limitId);
    }
}
