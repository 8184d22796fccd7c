package dev.mulberry.engine.cancel;

import static dev.mulberry.engine.cancel.AppliedMassCancels.NO_SENDER;
import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.state.CircularLists;
import dev.mulberry.engine.state.KeyedRows;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.Table;

/**
 * Stores the slots of {@link AppliedMassCancels}. A slot is a row with one mass cancel, and is found by its id, by its
 * sender, or in the order of arrival in its scope.
 */
final class MassCancelSlots {
    private static final RowLayout LAYOUT = KeyedRows.createLayout();
    private static final int IS_RECENT = LAYOUT.addInt();
    private static final int PREVIOUS_IN_SCOPE = LAYOUT.addInt();
    private static final int NEXT_IN_SCOPE = LAYOUT.addInt();
    private static final int PREVIOUS_RECENT = LAYOUT.addInt();
    private static final int NEXT_RECENT = LAYOUT.addInt();
    private static final int SENDER_ID = LAYOUT.addLong();

    /** By origin: the index of its first copy, or 0. */
    private static final int COPY_INDEXES = LAYOUT.addLongs(MAX_SITE_COUNT);

    private static final RowLayout SENDER_LAYOUT = KeyedRows.createLayout();
    private static final int SENDER_SLOT = SENDER_LAYOUT.addInt();

    private static final int RECENT_LIST = 0;

    /** By scope and request id. */
    private final KeyedRows rows;

    /** By scope and sender. */
    private final KeyedRows senders;

    private final Table table;
    private final CircularLists scopeLists;

    /** The latest {@link #maxRecentCount} slots of all scopes. */
    private final CircularLists recentLists;

    private final int maxRecentCount;

    MassCancelSlots(StateStore store, int maxRecentCount) {
        rows = new KeyedRows(store, "massCancelSlots", LAYOUT);
        senders = new KeyedRows(store, "massCancelSlots.senders", SENDER_LAYOUT);
        table = rows.getTable();
        scopeLists = new CircularLists(store, "massCancelSlots.scopes", table, PREVIOUS_IN_SCOPE, NEXT_IN_SCOPE);
        recentLists = new CircularLists(store, "massCancelSlots.recent", table, PREVIOUS_RECENT, NEXT_RECENT);
        this.maxRecentCount = maxRecentCount;
    }

    /** Appends a slot without a sender or copies to {@code scope}. */
    int addSlot(int scope, long requestId) {
        int slot = rows.insertRow(scope, requestId);
        scopeLists.append(scope, slot);
        recentLists.append(RECENT_LIST, slot);
        table.setInt(slot, IS_RECENT, 1);
        return slot;
    }

    void deleteSlot(int slot) {
        if (getSenderId(slot) != NO_SENDER) {
            senders.deleteRow(senders.findRow(getScope(slot), getSenderId(slot)));
        }
        if (table.getInt(slot, IS_RECENT) != 0) {
            recentLists.remove(RECENT_LIST, slot);
        }
        scopeLists.remove(getScope(slot), slot);
        rows.deleteRow(slot);
    }

    /** Returns a slot that {@code maxRecentCount} others now follow, or {@code NO_ROW}. Each is returned once. */
    int takeAgedSlot() {
        if (recentLists.getSize(RECENT_LIST) <= maxRecentCount) {
            return NO_ROW;
        }
        int slot = recentLists.getHead(RECENT_LIST);
        recentLists.remove(RECENT_LIST, slot);
        table.setInt(slot, IS_RECENT, 0);
        return slot;
    }

    int findById(int scope, long requestId) {
        return rows.findRow(scope, requestId);
    }

    int findBySender(int scope, long senderId) {
        int row = senders.findRow(scope, senderId);
        return row == NO_ROW ? NO_ROW : senders.getTable().getInt(row, SENDER_SLOT);
    }

    int countSlots(int scope) {
        return scopeLists.getSize(scope);
    }

    /** Returns the oldest of the latest {@code maxCount} slots of {@code scope}, or {@code NO_ROW}. */
    int findOldestOfLatest(int scope, int maxCount) {
        int slot = findOldest(scope);
        for (int count = 0; countSlots(scope) > maxCount && count < maxCount; count++) {
            slot = table.getInt(slot, PREVIOUS_IN_SCOPE);
        }
        return slot;
    }

    int findOldest(int scope) {
        return countSlots(scope) == 0 ? NO_ROW : scopeLists.getHead(scope);
    }

    /** Returns the slot that follows {@code slot} in its scope, or {@code NO_ROW}. */
    int findNext(int slot) {
        int next = table.getInt(slot, NEXT_IN_SCOPE);
        return next == scopeLists.getHead(getScope(slot)) ? NO_ROW : next;
    }

    int getScope(int slot) {
        return (int) rows.getFirstKey(slot);
    }

    long getRequestId(int slot) {
        return rows.getSecondKey(slot);
    }

    long getSenderId(int slot) {
        return table.get(slot, SENDER_ID);
    }

    /** Requires that {@code slot} has no sender, and that {@code senderId} has no slot in its scope. */
    void setSenderId(int slot, long senderId) {
        table.set(slot, SENDER_ID, senderId);
        senders.getTable().setInt(senders.insertRow(getScope(slot), senderId), SENDER_SLOT, slot);
    }

    long getCopyIndex(int slot, int origin) {
        return table.get(slot, COPY_INDEXES + origin);
    }

    void setCopyIndex(int slot, int origin, long index) {
        table.set(slot, COPY_INDEXES + origin, index);
    }
}
