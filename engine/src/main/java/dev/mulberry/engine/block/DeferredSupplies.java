package dev.mulberry.engine.block;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.state.KeyedRows;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.RowQueue;
import dev.mulberry.engine.state.StateStore;

/** The books and recipients whose claims wait for the policy's next transfer time, each at most once. */
final class DeferredSupplies {
    private static final RowLayout LAYOUT = KeyedRows.createLayout();
    private static final int DUE_NANOS = LAYOUT.addLong();

    private final KeyedRows rows;
    private final RowQueue queue;

    /** Derived from the queue, because it is read after every command. */
    private long nextDueNanos = Long.MAX_VALUE;

    DeferredSupplies(StateStore store) {
        rows = new KeyedRows(store, "deferredSupplies", LAYOUT);
        queue = new RowQueue(store, "deferredSupplies.queue", 1);
        store.addRestoreListener(this::updateNextDueTime);
    }

    void addSupply(int book, int recipient, long dueNanos) {
        if (rows.findRow(book, recipient) == NO_ROW) {
            int row = rows.insertRow(book, recipient);
            rows.getTable().set(row, DUE_NANOS, dueNanos);
            queue.append(row);
            updateNextDueTime();
        }
    }

    long getNextDueNanos() {
        return nextDueNanos;
    }

    int getNextBook() {
        return (int) rows.getFirstKey(getNextRow());
    }

    /** Removes the next supply, and returns its recipient. */
    int takeNextRecipient() {
        int row = (int) queue.removeHead();
        int recipient = (int) rows.getSecondKey(row);
        rows.deleteRow(row);
        updateNextDueTime();
        return recipient;
    }

    private int getNextRow() {
        return queue.getInt(queue.getHead(), 0);
    }

    private void updateNextDueTime() {
        nextDueNanos = queue.isEmpty() ? Long.MAX_VALUE : rows.getTable().get(getNextRow(), DUE_NANOS);
    }
}
