package dev.mulberry.engine.matching;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.state.CircularLists;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.Table;

/**
 * For each book, the waiting orders whose attempts are postponed because one of them awaits allowance, in the order in
 * which they would have matched. The rows are those of {@link WaitingOrders}.
 */
public final class AllowanceQueues {
    private static final RowLayout LAYOUT = new RowLayout();
    private static final int PREVIOUS = LAYOUT.addInt();
    private static final int NEXT = LAYOUT.addInt();

    /** The order's remaining quantity, or 0 if it is in no queue. */
    private static final int QUANTITY = LAYOUT.addLong();

    private static final int END_NANOS = LAYOUT.addLong();

    private final Table rows;
    private final Table quantitiesByBook;
    private final CircularLists lists;

    /** Lets the orders of a shard without queues read no table. */
    private int orderCount;

    AllowanceQueues(StateStore store) {
        rows = store.createTable("allowanceQueues.rows", LAYOUT.getWidth());
        quantitiesByBook = store.createTable("allowanceQueues.quantitiesByBook", 1);
        lists = new CircularLists(store, "allowanceQueues.books", rows, PREVIOUS, NEXT);
        store.addScalar("allowanceQueues.orderCount", () -> orderCount, value -> orderCount = (int) value);
    }

    /** Returns the first order of the book's queue, or {@code NO_ROW}. */
    public int findHead(int book) {
        return orderCount == 0 || lists.getSize(book) == 0 ? NO_ROW : lists.getHead(book);
    }

    /** Returns the order after {@code row} in the book's queue, or {@code NO_ROW}. */
    public int findNext(int book, int row) {
        int next = lists.getNext(row);
        return next == lists.getHead(book) ? NO_ROW : next;
    }

    public long getQuantity(int book) {
        return quantitiesByBook.get(book, 0);
    }

    public boolean containsOrder(int row) {
        return orderCount != 0 && row != NO_ROW && rows.get(row, QUANTITY) != 0;
    }

    /** Returns the shard time at which the order leaves its queue at the latest. */
    public long getEndNanos(int row) {
        return rows.get(row, END_NANOS);
    }

    public void addOrder(int book, int row, long quantity, long endNanos) {
        lists.append(book, row);
        rows.set(row, QUANTITY, quantity);
        rows.set(row, END_NANOS, endNanos);
        quantitiesByBook.add(book, 0, quantity);
        orderCount++;
    }

    void removeOrder(int book, int row) {
        lists.remove(book, row);
        quantitiesByBook.add(book, 0, -rows.get(row, QUANTITY));
        rows.set(row, QUANTITY, 0);
        orderCount--;
    }
}
