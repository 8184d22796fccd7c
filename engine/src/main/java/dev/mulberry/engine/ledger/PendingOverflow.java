package dev.mulberry.engine.ledger;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.state.CircularLists;
import dev.mulberry.engine.state.KeyHash;
import dev.mulberry.engine.state.RequestRows;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.Table;

/**
 * Keeps every operation of {@link PendingRequests} constant, however many requests name one target. A request whose
 * target already has a row there <em>overflows</em>: it gets a key of its own instead of lengthening that hash chain.
 * This table has one row for each target of such requests, with what a walk over them would find. See
 * journal/decisions/pending-requests.md.
 */
final class PendingOverflow extends RequestRows {
    /** A target has one list of waiting cancels for each posting site that they can name. */
    static final int LISTS_PER_TARGET = Event.UNKNOWN_SITE + 1;

    private static final RowLayout LAYOUT = createLayout();
    private static final int REQUEST_COUNT = LAYOUT.addInt();
    private static final int TOMBSTONE_COUNT = LAYOUT.addInt();

    private static final RowLayout LINK_LAYOUT = new RowLayout();
    private static final int TARGET_ROW = LINK_LAYOUT.addInt();
    private static final int LIST = LINK_LAYOUT.addInt();
    private static final int PREVIOUS_IN_LIST = LINK_LAYOUT.addInt();
    private static final int NEXT_IN_LIST = LINK_LAYOUT.addInt();

    /** Rows start at 1, so no target has this list. */
    private static final int NO_LIST = 0;

    /** Indexed by the row of the request. */
    private final Table links;

    private final CircularLists waitingCancels;

    PendingOverflow(StateStore store) {
        super(store, "pendingOverflow", LAYOUT);
        links = store.createTable("pendingOverflow.links", LINK_LAYOUT.getWidth());
        waitingCancels =
                new CircularLists(store, "pendingOverflow.waitingCancels", links, PREVIOUS_IN_LIST, NEXT_IN_LIST);
    }

    /** Returns the second key of an overflowed request. It is negative, unlike a target's id. */
    static long computeKey(long requestId, long targetRequestId) {
        return KeyHash.combine(requestId, targetRequestId) | Long.MIN_VALUE;
    }

    long getTargetRequestId(int request) {
        return getSecondKey(links.getInt(request, TARGET_ROW));
    }

    boolean hasTombstone(int accountId, long targetRequestId, int instrumentId) {
        int target = findFirst(accountId, targetRequestId, instrumentId);
        return target != NO_ROW && table.getInt(target, TOMBSTONE_COUNT) > 0;
    }

    /**
     * Returns the oldest waiting cancel of the row {@code target} that names {@code postingSite}, or {@code NO_ROW}.
     */
    int findOldestWaitingCancel(int target, int postingSite) {
        int list = target * LISTS_PER_TARGET + postingSite;
        return waitingCancels.getSize(list) == 0 ? NO_ROW : waitingCancels.getHead(list);
    }

    void addRequest(int request, Event event, boolean isTombstone) {
        int target = findFirst(event.getAccountId(), event.getTargetRequestId(), event.getInstrumentId());
        if (target == NO_ROW) {
            target = insertRequest(event.getAccountId(), event.getTargetRequestId(), event.getInstrumentId());
        }
        links.setInt(request, TARGET_ROW, target);
        table.addInt(target, REQUEST_COUNT, 1);
        table.addInt(target, TOMBSTONE_COUNT, isTombstone ? 1 : 0);
    }

    /** Lists a cancel that this site owns and cannot answer yet, unless it is listed already. */
    void addWaitingCancel(int request, int postingSite) {
        if (links.getInt(request, LIST) == NO_LIST) {
            int list = links.getInt(request, TARGET_ROW) * LISTS_PER_TARGET + postingSite;
            links.setInt(request, LIST, list);
            waitingCancels.append(list, request);
        }
    }

    void removeWaitingCancel(int request) {
        if (links.getInt(request, LIST) != NO_LIST) {
            waitingCancels.remove(links.getInt(request, LIST), request);
            links.setInt(request, LIST, NO_LIST);
        }
    }

    void removeRequest(int request, boolean isTombstone) {
        removeWaitingCancel(request);
        int target = links.getInt(request, TARGET_ROW);
        table.addInt(target, REQUEST_COUNT, -1);
        table.addInt(target, TOMBSTONE_COUNT, isTombstone ? -1 : 0);
        if (table.getInt(target, REQUEST_COUNT) == 0) {
            deleteRow(target);
        }
    }
}
