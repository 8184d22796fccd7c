package dev.mulberry.engine.request;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.Books;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.report.OpenRequest;
import dev.mulberry.engine.state.RequestRows;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.RowScan;
import dev.mulberry.protocol.PostingState;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.RequestKind;
import dev.mulberry.protocol.Side;
import java.util.function.IntConsumer;

/**
 * The unfinished orders of the other sites, as their events describe them. Only its own site can fill or end an order,
 * so one whose site is lost would never get a final report. Once that site's log is closed, the survivor that inherits
 * its roles logs ORDER_EXPIRED for each, with the reason SITE_RETIRED.
 *
 * <p>A log can close between two events of one command, so an order counts from its first partial fill. Each site's
 * limit on its own waiting orders bounds the table.
 */
final class RemoteOrders extends RequestRows {
    private static final int FIRST_RULES_VERSION = 2;

    /** Under earlier rules every partial fill allocates a row, which affects the length of a scan. */
    private static final int DEFERRED_ROW_RULES_VERSION = 4;

    private static final RowLayout LAYOUT = createLayout();
    private static final int ORIGIN = LAYOUT.addInt();
    private static final int TRANSITION_COUNT = LAYOUT.addInt();
    private static final int SIDE = LAYOUT.addInt();
    private static final int PRICE = LAYOUT.addLong();
    private static final int FILLED = LAYOUT.addLong();
    private static final int REMAINING = LAYOUT.addLong();

    private final ShardState state;
    private final EventLog log;
    private final RowScan scan;

    /**
     * Holds an order from its first, partial fill until another order's event or the end of the import, so it is not
     * part of the state.
     */
    private final PartialFill partialFill = new PartialFill();

    private static final class PartialFill {
        boolean present;
        int origin;
        int accountId;
        long requestId;
        int instrumentId;
        int transitionCount;
        int side;
        long price;
        long filled;
        long remaining;

        boolean isContinuedBy(int eventOrigin, Event event) {
            return event.getType() == EventType.FILL
                    && !event.hasFlag(Event.FLAG_FIRST)
                    && eventOrigin == origin
                    && event.getRequestId() == requestId
                    && event.getAccountId() == accountId
                    && event.getInstrumentId() == instrumentId;
        }
    }

    RemoteOrders(ShardState state, EventLog log) {
        super(state.store(), "remoteOrders", LAYOUT);
        this.state = state;
        this.log = log;
        scan = new RowScan(state.store(), "remoteOrders.scan", this);
    }

    RowScan getScan() {
        return scan;
    }

    /** The next fills usually complete a partly filled order, which then never needs a row. */
    void onImportedEvent(int origin, Event event) {
        if (!partialFill.present || !partialFill.isContinuedBy(origin, event)) {
            storePartialFill();
            if (event.get(EventField.REMAINING_QUANTITY) == 0
                    || event.getType() != EventType.FILL
                    || !event.hasFlag(Event.FLAG_FIRST)
                    || state.controls().getRulesVersion() < DEFERRED_ROW_RULES_VERSION) {
                applyEvent(origin, event);
                return;
            }
            readOrder(origin, event);
        }
        partialFill.filled = event.get(EventField.FILLED_QUANTITY);
        partialFill.remaining = event.get(EventField.REMAINING_QUANTITY);
        partialFill.present = partialFill.remaining != 0;
    }

    /** Adds the waiting orders of {@code donorSite}, whose state this is. */
    void addDonorOrders(int donorSite, WaitingOrders orders) {
        Order order = new Order();
        for (int waiting = NO_ROW + 1; waiting <= orders.getLastRow(); waiting++) {
            if (orders.isLive(waiting)) {
                orders.loadOrder(waiting, order);
                Side side = Books.getOppositeSide(state.books().getPostingSide(order.getBook()));
                int row = insertRequest(order.getAccountId(), order.getRequestId(), order.getInstrumentId());
                table.setInt(row, ORIGIN, donorSite);
                table.setInt(row, TRANSITION_COUNT, state.transitions().getCount());
                table.setInt(row, SIDE, side.value());
                table.set(row, PRICE, Math.abs(order.getLimitRank()));
                table.set(row, FILLED, order.getFilled());
                table.set(row, REMAINING, order.getRemaining());
            }
        }
    }

    /** Must follow the last event of each import. */
    void storePartialFill() {
        if (partialFill.present) {
            partialFill.present = false;
            int row = insertOrder();
            table.set(row, FILLED, partialFill.filled);
            table.set(row, REMAINING, partialFill.remaining);
        }
    }

    private void applyEvent(int origin, Event event) {
        switch (event.getType()) {
            case FILL, ORDER_QUEUED, ORDER_RESTING, ORDER_EXPIRED -> {
                int row = event.hasFlag(Event.FLAG_FIRST) ? NO_ROW : findOrder(origin, event, event.getRequestId());
                if (event.getType() == EventType.ORDER_EXPIRED || event.get(EventField.REMAINING_QUANTITY) == 0) {
                    removeOrder(row);
                } else if (state.controls().getRulesVersion() >= FIRST_RULES_VERSION) {
                    saveProgress(row == NO_ROW ? addOrder(origin, event) : row, event);
                }
            }
            case ORDER_CANCELLED -> removeOrder(findOrder(origin, event, event.getTargetRequestId()));
            default -> {}
        }
    }

    /**
     * Passes to {@code consumer} the instrument of each order of the account, unless a mass cancel covers all imports
     * of its site. It scans all rows.
     */
    void visitUncoveredInstruments(int accountId, IntConsumer consumer) {
        for (int row = NO_ROW + 1; row <= getLastRow(); row++) {
            if (isLive(row) && getAccountId(row) == accountId) {
                int origin = table.getInt(row, ORIGIN);
                if (!state.withdrawals()
                        .coversTimestamp(
                                accountId,
                                getInstrumentId(row),
                                origin,
                                state.logs().getLastTimestamp(origin))) {
                    consumer.accept(getInstrumentId(row));
                }
            }
        }
    }

    OpenRequest describeOrder(int row) {
        int accountId = getAccountId(row);
        int instrumentId = getInstrumentId(row);
        boolean isCancelPending = state.pending().hasTombstone(accountId, getSecondKey(row), instrumentId);
        return new OpenRequest(
                RequestKind.ORDER,
                accountId,
                getSecondKey(row),
                instrumentId,
                table.getInt(row, ORIGIN),
                Side.get((short) table.getInt(row, SIDE)),
                isCancelPending ? PostingState.CANCEL_PENDING : PostingState.ACTIVE,
                table.get(row, PRICE),
                table.get(row, FILLED) + table.get(row, REMAINING),
                table.get(row, FILLED),
                table.get(row, REMAINING));
    }

    /** Ends the scan's next order if this site has inherited it. */
    void runScanStep() {
        int row = scan.takeNextRow();
        if (row != NO_ROW && getOwner(row) == state.getLocalSite()) {
            log.append(
                    log.beginAnswer(EventType.ORDER_EXPIRED, getAccountId(row), getSecondKey(row), getInstrumentId(row))
                            .set(EventField.SIDE, table.getInt(row, SIDE))
                            .set(EventField.PRICE, table.get(row, PRICE))
                            .set(EventField.FILLED_QUANTITY, table.get(row, FILLED))
                            .set(EventField.REMAINING_QUANTITY, table.get(row, REMAINING))
                            .set(EventField.FLAGS, Event.FLAG_QUEUED)
                            .set(EventField.REASON, Reason.SITE_RETIRED.value()));
            deleteRow(row);
        }
    }

    private int addOrder(int origin, Event event) {
        readOrder(origin, event);
        return insertOrder();
    }

    private void readOrder(int origin, Event event) {
        partialFill.origin = origin;
        partialFill.accountId = event.getAccountId();
        partialFill.requestId = event.getRequestId();
        partialFill.instrumentId = event.getInstrumentId();
        partialFill.transitionCount = state.transitions().getCount();
        partialFill.side = event.getInt(EventField.SIDE);
        partialFill.price = event.get(EventField.PRICE);
    }

    private int insertOrder() {
        int row = insertRequest(partialFill.accountId, partialFill.requestId, partialFill.instrumentId);
        table.setInt(row, ORIGIN, partialFill.origin);
        table.setInt(row, TRANSITION_COUNT, partialFill.transitionCount);
        table.setInt(row, SIDE, partialFill.side);
        table.set(row, PRICE, partialFill.price);
        return row;
    }

    private void removeOrder(int row) {
        if (row != NO_ROW) {
            deleteRow(row);
        }
    }

    /** A fill does not state the order's limit, so the first one's price stands in until another event does. */
    private void saveProgress(int row, Event event) {
        if (event.getType() != EventType.FILL) {
            table.set(row, PRICE, event.get(EventField.PRICE));
        }
        table.set(row, FILLED, event.get(EventField.FILLED_QUANTITY));
        table.set(row, REMAINING, event.get(EventField.REMAINING_QUANTITY));
    }

    /**
     * A client may use one id at several sites, so {@code owner} can have both an order of its own and an inherited
     * one.
     */
    private int findOrder(int owner, Event event, long requestId) {
        boolean inherited = event.getReason() == Reason.SITE_RETIRED;
        int row = findFirst(event.getAccountId(), requestId, event.getInstrumentId());
        while (row != NO_ROW && (getOwner(row) != owner || isInherited(row) != inherited)) {
            row = findNext(row);
        }
        return row;
    }

    private int getOwner(int row) {
        return state.transitions().resolveSuccessor(table.getInt(row, ORIGIN), table.getInt(row, TRANSITION_COUNT));
    }

    private boolean isInherited(int row) {
        return state.transitions().hasClosure(table.getInt(row, ORIGIN), table.getInt(row, TRANSITION_COUNT));
    }
}
