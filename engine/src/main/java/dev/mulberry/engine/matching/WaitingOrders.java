package dev.mulberry.engine.matching;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.ledger.Books;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.engine.site.Controls;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.state.CircularLists;
import dev.mulberry.engine.state.RequestRows;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.Table;
import dev.mulberry.engine.state.Treaps;
import java.util.List;

/** This site's queued and resting orders: by name, by account, in price-time order per book, and by timer. */
public final class WaitingOrders extends RequestRows {
    /** The expiry of a DAY order, and the time of a timer that is not set. */
    public static final long NEVER = Long.MAX_VALUE;

    /** How far an order has come since its arrival. */
    public enum Phase {
        /** It has found nothing more to wait for, or it began to wait under rules without phases. */
        RESTED,
        /** It has waited for quota ever since its first match. */
        FIRST_WAIT,
        /** Its firm's daily limit, or another order's, has kept it from its first match. */
        UNMATCHED
    }

    /** A row stores an index of this list. */
    private static final List<Phase> PHASES = List.of(Phase.RESTED, Phase.FIRST_WAIT, Phase.UNMATCHED);

    /** From this version, a queued order's weight in its priority tree is its remaining quantity. */
    private static final int WEIGHTED_QUEUE_RULES_VERSION = 6;

    private static final int FOLLOWER_REVIEW_RULES_VERSION = 7;

    private static final int TIMER_TREE = 0;
    private static final RowLayout LAYOUT = createLayout();
    private static final int BOOK = LAYOUT.addInt();
    private static final int PRIORITY_COLUMNS = LAYOUT.addLongs(Treaps.COLUMN_COUNT);
    private static final int TIMER_COLUMNS = LAYOUT.addLongs(Treaps.COLUMN_COUNT);
    private static final int MIN_QUANTITY = LAYOUT.addLong();
    private static final int FILLED = LAYOUT.addLong();
    private static final int REMAINING = LAYOUT.addLong();
    private static final int EXPIRY_NANOS = LAYOUT.addLong();
    private static final int PREVIOUS_OF_ACCOUNT = LAYOUT.addInt();
    private static final int NEXT_OF_ACCOUNT = LAYOUT.addInt();
    private static final int TIMER_SET = LAYOUT.addInt();
    private static final int REQUESTS_SINCE_FILL = LAYOUT.addInt();
    private static final int PROTECTION_END_NANOS = LAYOUT.addLong();
    private static final int QUOTA_WAIT_MILLIS = LAYOUT.addInt();
    private static final int PRICE_PROTECTION_BPS = LAYOUT.addInt();
    private static final int SUSPENDED = LAYOUT.addInt();
    private static final int DEADLINE_NANOS = LAYOUT.addLong();
    private static final int GATHERING_COLUMNS = LAYOUT.addLongs(Treaps.COLUMN_COUNT);
    private static final int GATHERING = LAYOUT.addInt();
    private static final int ALLOWANCE_WAIT_NANOS = LAYOUT.addLong();
    private static final int ARRIVAL_NANOS = LAYOUT.addLong();
    private static final int LACKS_ALLOWANCE = LAYOUT.addInt();
    private static final int PHASE = LAYOUT.addInt();
    private static final int MIN_RETRY_NANOS = LAYOUT.addLong();
    private static final int FIRST_CLAIM_INDEX = LAYOUT.addLong();
    private static final int FIRST_CLAIM_TIMESTAMP = LAYOUT.addLong();
    private static final int MAX_CHANGE_TIMESTAMP = LAYOUT.addLong();

    private static final int BOOK_QUEUED_QUANTITY = 0;
    private static final int BOOK_RESTING_COUNT = 1;
    private static final int BOOK_TIMER_COUNT = 2;
    private static final int BOOK_REVIEW_CURSOR = 3;

    private final Books books;
    private final Controls controls;
    private final Treaps priorityTrees;
    private final Treaps timers;
    private final Treaps gatheringTrees;
    private final CircularLists accountLists;
    private final Table bookTotals;
    private final AllowanceQueues allowanceQueues;

    /** The first key of {@link #timers}, which is read after every command. */
    private long nextTimerNanos;

    public WaitingOrders(StateStore store, Books books, Controls controls) {
        super(store, "waitingOrders", LAYOUT);
        this.books = books;
        this.controls = controls;
        priorityTrees = books.createOrderTrees(table, PRIORITY_COLUMNS);
        timers = new Treaps(store.createTable("waitingOrders.timerRoot", 1), 0, table, TIMER_COLUMNS);
        store.addScalar("waitingOrders.nextTimerNanos", () -> nextTimerNanos, value -> nextTimerNanos = value);
        nextTimerNanos = NEVER;
        gatheringTrees = new Treaps(store.createTable("waitingOrders.gatheringRoots", 1), 0, table, GATHERING_COLUMNS);
        accountLists =
                new CircularLists(store, "waitingOrders.accountLists", table, PREVIOUS_OF_ACCOUNT, NEXT_OF_ACCOUNT);
        bookTotals = store.createTable("waitingOrders.bookTotals", BOOK_REVIEW_CURSOR + 1);
        allowanceQueues = new AllowanceQueues(store);
    }

    public CircularLists getAccountLists() {
        return accountLists;
    }

    /** Adds an order without a timer and returns its row. */
    public int addOrder(Order order, long timestamp, long expiryNanos) {
        int row = insertRequest(order.getAccountId(), order.getRequestId(), order.getInstrumentId());
        table.setInt(row, BOOK, order.getBook());
        table.set(row, MIN_QUANTITY, order.getMinQuantity());
        table.set(row, EXPIRY_NANOS, expiryNanos);
        priorityTrees.insert(order.getBook(), row, -order.getLimitRank(), timestamp);
        accountLists.append(order.getAccountId(), row);
        bookTotals.add(order.getBook(), BOOK_RESTING_COUNT, isResting(row) ? 1 : 0);
        saveProgress(row, order);
        return row;
    }

    public Order loadOrder(int row, Order order) {
        order.setIdentity(getAccountId(row), getRequestId(row), getInstrumentId(row));
        order.setFirmId(controls.getCounterparties().getFirmId(order.getAccountId()));
        order.setTerms(getBook(row), getLimitRank(row), table.get(row, MIN_QUANTITY), isResting(row));
        order.setProgress(table.get(row, FILLED), table.get(row, REMAINING), Event.FLAG_QUEUED);
        order.setWaitTerms(table.getInt(row, QUOTA_WAIT_MILLIS), table.getInt(row, PRICE_PROTECTION_BPS));
        return order;
    }

    /** Without this, the order is loaded with a quota wait of 0, and so waits for no better price. */
    public void saveWaitTerms(int row, Order order) {
        table.setInt(row, QUOTA_WAIT_MILLIS, order.getQuotaWaitMillis());
        table.setInt(row, PRICE_PROTECTION_BPS, order.getPriceProtectionBps());
    }

    /** Returns the shard time at which the order began to wait, or 0 if that was under rules without claims. */
    public long getArrivalNanos(int row) {
        return table.get(row, ARRIVAL_NANOS);
    }

    public void setArrivalNanos(int row, long timeNanos) {
        table.set(row, ARRIVAL_NANOS, timeNanos);
    }

    public Phase getPhase(int row) {
        return PHASES.get(table.getInt(row, PHASE));
    }

    public void setPhase(int row, Phase phase) {
        table.setInt(row, PHASE, PHASES.indexOf(phase));
    }

    /** Returns whether a central book would have the order among its resting ones, and not still be matching it. */
    public boolean hasRested(int row, long nowNanos) {
        return isResting(row)
                && switch (getPhase(row)) {
                    case RESTED -> true;
                    case FIRST_WAIT ->
                        nowNanos - getArrivalNanos(row)
                                >= table.getInt(row, QUOTA_WAIT_MILLIS) * ShardClock.NANOS_PER_MILLI;
                    case UNMATCHED -> false;
                };
    }

    /**
     * Returns the shard time from which a change of the book makes the order ask again before its timer, or 0 if the
     * timer is no later than that.
     */
    public long getMinRetryNanos(int row) {
        return table.get(row, MIN_RETRY_NANOS);
    }

    /** The value lasts until the order's timer changes. */
    public void setMinRetryNanos(int row, long timeNanos) {
        table.set(row, MIN_RETRY_NANOS, timeNanos);
    }

    /** Returns the index of the claim with which the order has ended its rest, or 0. */
    public long getFirstClaimIndex(int row) {
        return table.get(row, FIRST_CLAIM_INDEX);
    }

    public void setFirstClaimIndex(int row, long index) {
        table.set(row, FIRST_CLAIM_INDEX, index);
    }

    /** Returns the timestamp of the first claim since {@link #resetClaimTimestamps}, or 0. */
    public long getFirstClaimTimestamp(int row) {
        return table.get(row, FIRST_CLAIM_TIMESTAMP);
    }

    public void setFirstClaimTimestamp(int row, long timestamp) {
        table.set(row, FIRST_CLAIM_TIMESTAMP, timestamp);
    }

    /**
     * Returns the timestamp after which the order awaits no {@linkplain Postings#getChangeTimestamp change} of a
     * posting, or {@link #NEVER}. {@code row} is {@code NO_ROW} for a new order.
     */
    public long getMaxChangeTimestamp(int row) {
        return row == NO_ROW ? NEVER : NEVER - table.get(row, MAX_CHANGE_TIMESTAMP);
    }

    public void setMaxChangeTimestamp(int row, long timestamp) {
        table.set(row, MAX_CHANGE_TIMESTAMP, NEVER - timestamp);
    }

    public void resetClaimTimestamps(int row) {
        setFirstClaimTimestamp(row, 0);
        setMaxChangeTimestamp(row, NEVER);
    }

    /** Returns the shard time until which a resting order waits for a better price, or 0 if it does not. */
    public long getProtectionEndNanos(int row) {
        return table.get(row, PROTECTION_END_NANOS);
    }

    public void setProtectionEndNanos(int row, long timeNanos) {
        table.set(row, PROTECTION_END_NANOS, timeNanos);
    }

    /**
     * Returns the shard time since which the order waits for allowance of its firm's daily limit, or {@link #NEVER}.
     */
    public long getAllowanceWaitNanos(int row) {
        return NEVER - table.get(row, ALLOWANCE_WAIT_NANOS);
    }

    public void setAllowanceWaitNanos(int row, long timeNanos) {
        table.set(row, ALLOWANCE_WAIT_NANOS, NEVER - timeNanos);
    }

    public AllowanceQueues getAllowanceQueues() {
        return allowanceQueues;
    }

    /** Takes the order out of its book's allowance queue, if it is there, and makes the next one due. */
    public void leaveAllowanceQueue(int row) {
        if (!allowanceQueues.containsOrder(row)) {
            return;
        }
        int book = getBook(row);
        boolean wasHead = allowanceQueues.findHead(book) == row;
        allowanceQueues.removeOrder(book, row);
        int head = allowanceQueues.findHead(book);
        if (wasHead && head != NO_ROW && !isSuspended(head)) {
            setTimer(head, 0);
        }
    }

    /** Returns whether the order waits for allowance that is overdue. It then competes for no quota. */
    public boolean lacksAllowance(int row) {
        return table.getInt(row, LACKS_ALLOWANCE) != 0;
    }

    public void setLacksAllowance(int row, boolean lacksAllowance) {
        if (lacksAllowance != lacksAllowance(row)) {
            long remaining = getRemaining(row);
            setRemaining(row, 0);
            table.setInt(row, LACKS_ALLOWANCE, lacksAllowance ? 1 : 0);
            setRemaining(row, remaining);
        }
    }

    /** Returns whether the order's timer stands for a match that its step had no work left for. */
    public boolean isSuspended(int row) {
        return table.getInt(row, SUSPENDED) != 0;
    }

    public void setSuspended(int row, boolean suspended) {
        table.setInt(row, SUSPENDED, suspended ? 1 : 0);
    }

    /**
     * Returns the order at which the book's review continues, or {@code NO_ROW}. Removing that order advances the
     * cursor.
     */
    public int getReviewCursor(int book) {
        return (int) bookTotals.get(book, BOOK_REVIEW_CURSOR);
    }

    public void setReviewCursor(int book, int row) {
        bookTotals.set(book, BOOK_REVIEW_CURSOR, row);
    }

    /** Returns whether {@code row} is an order, {@code rank} is a posting's, and the order's limit allows it. */
    public boolean reachesRank(int row, long rank) {
        return row != NO_ROW && rank != Postings.NO_RANK && rank <= getLimitRank(row);
    }

    public void saveProgress(int row, Order order) {
        if (order.getFilled() > table.get(row, FILLED)) {
            table.setInt(row, REQUESTS_SINCE_FILL, 0);
        }
        table.set(row, FILLED, order.getFilled());
        setRemaining(row, order.getRemaining());
    }

    /** Counts a quota request, and returns how many the order had sent before it since its last fill. */
    public int countRequest(int row) {
        table.addInt(row, REQUESTS_SINCE_FILL, 1);
        return table.getInt(row, REQUESTS_SINCE_FILL) - 1;
    }

    public void resetRequestCount(int row) {
        table.setInt(row, REQUESTS_SINCE_FILL, 0);
    }

    /** Has the book reviewed if other orders or claims may have yielded to an order that now needs less. */
    public void wakeFollowers(int book) {
        if (controls.getRulesVersion() >= FOLLOWER_REVIEW_RULES_VERSION
                && (hasOrderWithTimer(book) || books.getRecords().getInt(book, Books.CLAIM_COUNT) > 0)) {
            books.markReplenished(book);
        }
    }

    public void removeOrder(int row) {
        if (getReviewCursor(getBook(row)) == row) {
            setReviewCursor(getBook(row), findNextInBook(row));
        }
        leaveAllowanceQueue(row);
        setRemaining(row, 0);
        setTimer(row, NEVER);
        wakeFollowers(getBook(row));
        bookTotals.add(getBook(row), BOOK_RESTING_COUNT, isResting(row) ? -1 : 0);
        priorityTrees.remove(getBook(row), row);
        accountLists.remove(getAccountId(row), row);
        deleteRow(row);
    }

    public long getRequestId(int row) {
        return getSecondKey(row);
    }

    public int getBook(int row) {
        return table.getInt(row, BOOK);
    }

    public long getRemaining(int row) {
        return table.get(row, REMAINING);
    }

    public long getLimitRank(int row) {
        return -priorityTrees.getMajorKey(row);
    }

    public long getTimestamp(int row) {
        return priorityTrees.getMinorKey(row);
    }

    public long getExpiryNanos(int row) {
        return table.get(row, EXPIRY_NANOS);
    }

    /**
     * Returns the elapsed time at which the order's last attempt is due. An order of earlier rules has only its expiry.
     */
    public long getDeadlineNanos(int row) {
        return Math.max(table.get(row, DEADLINE_NANOS), getExpiryNanos(row));
    }

    public void raiseDeadline(int row, long elapsedNanos) {
        table.set(row, DEADLINE_NANOS, Math.max(table.get(row, DEADLINE_NANOS), elapsedNanos));
    }

    public boolean isWithdrawn(int row, Withdrawals withdrawals) {
        return withdrawals.coversOrder(getAccountId(row), getInstrumentId(row), getTimestamp(row));
    }

    public boolean isResting(int row) {
        return getExpiryNanos(row) == NEVER;
    }

    /** Returns the book's most aggressive order, the oldest among equals, or {@code NO_ROW}. */
    public int findBest(int book) {
        return priorityTrees.findFirst(book);
    }

    public int findNextInBook(int row) {
        return priorityTrees.findNext(row);
    }

    /** Returns the remaining quantity of the book's IOC and FOK orders, except those that lack allowance. */
    public long getQueuedQuantity(int book) {
        return getBookTotal(book, BOOK_QUEUED_QUANTITY);
    }

    /** Returns the part of that quantity which precedes the new {@code order}. */
    public long sumQueuedQuantityAhead(Order order) {
        return controls.getRulesVersion() >= WEIGHTED_QUEUE_RULES_VERSION
                ? priorityTrees.sumWeights(order.getBook(), -order.getLimitRank())
                : estimateQueuedQuantityAhead(order);
    }

    /** Rules version 5 counts all queued orders if a short walk cannot tell. */
    private long estimateQueuedQuantityAhead(Order order) {
        long quantity = 0;
        int row = findBest(order.getBook());
        for (int visitedCount = 0; row != NO_ROW && getLimitRank(row) >= order.getLimitRank(); visitedCount++) {
            if (visitedCount == SearchLimit.SHORT_WALK_ROWS) {
                return getQueuedQuantity(order.getBook());
            }
            quantity += isResting(row) ? 0 : getRemaining(row);
            row = findNextInBook(row);
        }
        return quantity;
    }

    public boolean hasRestingOrders(int book) {
        return getBookTotal(book, BOOK_RESTING_COUNT) > 0;
    }

    /** Returns whether an order of the book is gathering quota. */
    public boolean hasOrderWithTimer(int book) {
        return getBookTotal(book, BOOK_TIMER_COUNT) > 0;
    }

    /** Lists the order among its book's gathering orders until its timer changes. */
    public void markAwaitingQuota(int row) {
        table.setInt(row, GATHERING, 1);
        gatheringTrees.insert(getBook(row), row, getTimestamp(row), row);
    }

    public boolean isGathering(int row) {
        return table.getInt(row, GATHERING) != 0;
    }

    public int findOldestGathering(int book) {
        return books.hasWaitingOrders(book) ? gatheringTrees.findFirst(book) : NO_ROW;
    }

    public int findNextGathering(int row) {
        return gatheringTrees.findNext(row);
    }

    public boolean hasTimer(int row) {
        return table.getInt(row, TIMER_SET) != 0;
    }

    /** Valid only for an order that {@link #hasTimer}. */
    public long getTimerNanos(int row) {
        return timers.getMajorKey(row);
    }

    /** Replaces the order's timer; {@link #NEVER} removes it. */
    public void setTimer(int row, long timeNanos) {
        if (isGathering(row)) {
            gatheringTrees.remove(getBook(row), row);
            table.setInt(row, GATHERING, 0);
        }
        if (hasTimer(row)) {
            timers.remove(TIMER_TREE, row);
            bookTotals.add(getBook(row), BOOK_TIMER_COUNT, -1);
        }
        setMinRetryNanos(row, 0);
        table.setInt(row, TIMER_SET, timeNanos == NEVER ? 0 : 1);
        if (timeNanos != NEVER) {
            timers.insert(TIMER_TREE, row, timeNanos, getTimestamp(row));
            bookTotals.add(getBook(row), BOOK_TIMER_COUNT, 1);
        }
        int first = findNextTimer();
        nextTimerNanos = first == NO_ROW ? NEVER : timers.getMajorKey(first);
    }

    /** Returns the order with the earliest timer, or {@code NO_ROW}. */
    public int findNextTimer() {
        return timers.findFirst(TIMER_TREE);
    }

    public long getNextTimerNanos() {
        return nextTimerNanos;
    }

    /** Most books have no waiting order, which their records tell without another cache miss. */
    private long getBookTotal(int book, int column) {
        return books.hasWaitingOrders(book) ? bookTotals.get(book, column) : 0;
    }

    private void setRemaining(int row, long remaining) {
        if (!isResting(row) && !lacksAllowance(row)) {
            bookTotals.add(getBook(row), BOOK_QUEUED_QUANTITY, remaining - table.get(row, REMAINING));
            if (controls.getRulesVersion() >= WEIGHTED_QUEUE_RULES_VERSION) {
                priorityTrees.setWeight(row, remaining);
            }
        }
        table.set(row, REMAINING, remaining);
    }
}
