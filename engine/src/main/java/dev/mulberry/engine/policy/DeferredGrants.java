package dev.mulberry.engine.policy;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.state.KeyedRows;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.RowQueue;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.Table;

/** The quota requests that wait for the policy's next transfer time, merged per book, requester and client firm. */
final class DeferredGrants {
    private static final RowLayout LAYOUT = KeyedRows.createLayout();
    private static final int DUE_NANOS = LAYOUT.addLong();
    private static final int LIMIT_RANK = LAYOUT.addLong();
    private static final int ORDER_QUANTITY = LAYOUT.addLong();
    private static final int QUANTITY = LAYOUT.addLong();
    private static final int TIMESTAMP = LAYOUT.addLong();

    /** What a peer is to be granted. The instance is reused. */
    static final class Grant {
        int book;
        int requester;
        int firmId;
        long limitRank;
        long orderQuantity;
        long quantity;
        long timestamp;
    }

    private final KeyedRows rows;
    private final Table table;
    private final RowQueue queue;

    DeferredGrants(StateStore store, String name) {
        rows = new KeyedRows(store, name, LAYOUT);
        table = rows.getTable();
        queue = new RowQueue(store, name + ".queue", 1);
    }

    void add(Grant grant, long dueNanos) {
        long key = ((long) grant.firmId << Integer.SIZE) | grant.requester;
        int row = rows.findRow(grant.book, key);
        if (row == NO_ROW) {
            row = rows.insertRow(grant.book, key);
            table.set(row, DUE_NANOS, dueNanos);
            table.set(row, LIMIT_RANK, grant.limitRank);
            table.set(row, TIMESTAMP, grant.timestamp);
            queue.append(row);
        }
        table.set(row, LIMIT_RANK, Math.max(table.get(row, LIMIT_RANK), grant.limitRank));
        table.set(row, ORDER_QUANTITY, Math.max(table.get(row, ORDER_QUANTITY), grant.orderQuantity));
        table.set(row, QUANTITY, Math.min(table.get(row, QUANTITY) + grant.quantity, Long.MAX_VALUE / 2));
        table.set(row, TIMESTAMP, Math.min(table.get(row, TIMESTAMP), grant.timestamp));
    }

    long getNextDueNanos() {
        return queue.isEmpty() ? Long.MAX_VALUE : table.get(queue.getInt(queue.getHead(), 0), DUE_NANOS);
    }

    void removeNext(Grant grant) {
        int row = (int) queue.removeHead();
        grant.book = (int) rows.getFirstKey(row);
        grant.requester = (int) rows.getSecondKey(row);
        grant.firmId = (int) (rows.getSecondKey(row) >>> Integer.SIZE);
        grant.limitRank = table.get(row, LIMIT_RANK);
        grant.orderQuantity = table.get(row, ORDER_QUANTITY);
        grant.quantity = table.get(row, QUANTITY);
        grant.timestamp = table.get(row, TIMESTAMP);
        rows.deleteRow(row);
    }
}
