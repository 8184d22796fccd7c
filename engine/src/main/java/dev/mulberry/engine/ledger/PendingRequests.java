package dev.mulberry.engine.ledger;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.site.Controls;
import dev.mulberry.engine.site.OriginLogs;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.RequestRows;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.RowQueue;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.WorkBudget;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * The cancels and amends that have no final answer, keyed by their target. Every site keeps all of them, so that a
 * survivor can answer for a retired site. Only a request's owner reviews it, whenever something it waits for happens.
 *
 * <p>At most a reduction and one other request have the key of their target. {@link PendingOverflow} tracks the rest.
 */
public final class PendingRequests extends RequestRows {
    /**
     * From this version, a new home allows for what its lost predecessor may have done, and keeps the order of its
     * amends.
     */
    public static final int INHERITANCE_RULES_VERSION = 5;

    /** From this version, a posting stays open until its {@linkplain #isUnsettled unsettled} amends are answered. */
    public static final int SETTLEMENT_RULES_VERSION = 7;

    public static final int KIND_CANCEL = 1;

    /** An amend that its posting's home has not executed yet. */
    public static final int KIND_FORWARDED_AMEND = 2;

    public static final int KIND_REDUCTION = 3;

    /** The low three flags are the set of sites whose acknowledgement is awaited. */
    private static final int FLAG_REVIEW_QUEUED = 1 << MAX_SITE_COUNT;

    private static final int FLAG_ANSWERED = FLAG_REVIEW_QUEUED << 1;
    private static final int FLAG_OVERFLOWED = FLAG_ANSWERED << 1;
    private static final int FLAG_UNSETTLED = FLAG_OVERFLOWED << 1;

    /** An amend waits for the end of this reduction. */
    private static final int FLAG_AWAITED = FLAG_UNSETTLED << 1;

    /** A tombstone's flags hold the set of sites that have logged its target, and of those that certainly have not. */
    private static final int LOGGED_SITES_SHIFT = 8;

    private static final int EXCLUDED_SITES_SHIFT = LOGGED_SITES_SHIFT + MAX_SITE_COUNT;

    /**
     * Under earlier rules, all requests of a target share its key, and their order in that chain decides that of
     * events.
     */
    private static final int BOUNDED_WORK_RULES_VERSION = 4;

    private static final RowLayout LAYOUT = createLayout();
    private static final int KIND = LAYOUT.addInt();
    private static final int FLAGS = LAYOUT.addInt();
    private static final int POSTING_SITE = LAYOUT.addInt();
    private static final int ORIGIN = LAYOUT.addInt();
    private static final int FIRST_OWNER = LAYOUT.addInt();
    private static final int TRANSITION_COUNT = LAYOUT.addInt();
    private static final int INDEX = LAYOUT.addLong();
    private static final int REQUEST_ID = LAYOUT.addLong();
    private static final int PRICE = LAYOUT.addLong();
    private static final int QUANTITY = LAYOUT.addLong();
    private static final int TIMESTAMP = LAYOUT.addLong();

    private static final int WAIT_INDEX = 1;
    private static final int WAIT_WIDTH = 2;

    private final OriginLogs logs;
    private final Transitions transitions;
    private final Controls controls;
    private final WorkBudget budget;
    private final int localSite;
    private final PendingOverflow overflow;
    private final UnsettledAmends unsettledAmends;

    /** The set of sites whose last acknowledgement may cover requests that are still in {@link #waitQueues}. */
    private int unfinishedAcknowledgements;

    /** 1 from the moment at which inherited amends enter {@link #reviewQueue} until it is empty. */
    private long inheritedBacklog;

    /** Holds each live request at most once. */
    private final RowQueue reviewQueue;

    /** By (acknowledging site, origin): rows of (request, index). Each holds a live request at most once. */
    private final RowQueue[] waitQueues = new RowQueue[MAX_SITE_COUNT * MAX_SITE_COUNT];

    /**
     * For each wait queue, a lower bound of its first index, so that most acknowledgements load no queue. Not part of
     * the state.
     */
    private final long[] minWaitIndexes = new long[MAX_SITE_COUNT * MAX_SITE_COUNT];

    PendingRequests(
            StateStore store,
            OriginLogs logs,
            Transitions transitions,
            Controls controls,
            WorkBudget budget,
            int localSite) {
        super(store, "pendingRequests", LAYOUT);
        this.logs = logs;
        this.transitions = transitions;
        this.controls = controls;
        this.budget = budget;
        this.localSite = localSite;
        overflow = new PendingOverflow(store);
        unsettledAmends = new UnsettledAmends(store);
        store.addRestoreListener(() -> Arrays.fill(minWaitIndexes, 0));
        store.addScalar(
                "pendingRequests.unfinishedAcknowledgements",
                () -> unfinishedAcknowledgements,
                value -> unfinishedAcknowledgements = (int) value);
        store.addScalar("pendingRequests.inheritedBacklog", () -> inheritedBacklog, value -> inheritedBacklog = value);
        reviewQueue = new RowQueue(store, "pendingRequests.reviewQueue", 1);
        Arrays.setAll(waitQueues, index -> new RowQueue(store, "pendingRequests.waitQueues" + index, WAIT_WIDTH));
    }

    public int getKind(int request) {
        return table.getInt(request, KIND);
    }

    public long getRequestId(int request) {
        return table.get(request, REQUEST_ID);
    }

    public long getTargetRequestId(int request) {
        return hasOverflowed(request) ? overflow.getTargetRequestId(request) : getSecondKey(request);
    }

    public int getPostingSite(int request) {
        return table.getInt(request, POSTING_SITE);
    }

    public long getPrice(int request) {
        return table.get(request, PRICE);
    }

    /** Returns the timestamp of a forwarded amend's event, or 0 if it predates rules version 4. */
    public long getTimestamp(int request) {
        return table.get(request, TIMESTAMP);
    }

    public long getQuantity(int request) {
        return table.get(request, QUANTITY);
    }

    /** Returns the {@link EventField#FORWARDER} of the request's answer. A client may send one id to several sites. */
    public int getForwarder(int request) {
        return getKind(request) == KIND_FORWARDED_AMEND ? 1 + table.getInt(request, ORIGIN) : 0;
    }

    public boolean isTombstone(int request) {
        return getKind(request) == KIND_CANCEL && getPostingSite(request) == Event.UNKNOWN_SITE;
    }

    /** Returns whether the order's site has answered this tombstone. */
    public boolean isAnswered(int request) {
        return hasFlag(request, FLAG_ANSWERED);
    }

    /**
     * Combines the checks of a tombstone's target by the set {@code sites}: TARGET_CLOSED if one of them has logged it,
     * UNKNOWN_TARGET if each is certain that it has not, and otherwise OUTCOME_UNKNOWN.
     */
    public Reason combineTargetChecks(int request, int sites) {
        if (hasFlag(request, sites << LOGGED_SITES_SHIFT)) {
            return Reason.TARGET_CLOSED;
        }
        int excludedSites = table.getInt(request, FLAGS) >> EXCLUDED_SITES_SHIFT;
        return (sites & ~excludedSites) == Sites.EMPTY_SET ? Reason.UNKNOWN_TARGET : Reason.OUTCOME_UNKNOWN;
    }

    /** Returns this site's check of the target of {@code tombstone}, a CANCEL_PENDING event that is still pending. */
    public Reason getLocalTargetCheck(Event tombstone) {
        Reason check = Reason.OUTCOME_UNKNOWN;
        for (int request = findFirstCopy(tombstone);
                request != NO_ROW && check == Reason.OUTCOME_UNKNOWN;
                request = findNextCopy(request, tombstone)) {
            check = combineTargetChecks(request, Sites.toSet(localSite));
        }
        return check;
    }

    /** Returns the site that must give the next answer. */
    public int getOwner(int request) {
        return transitions.resolveSuccessor(
                table.getInt(request, FIRST_OWNER), table.getInt(request, TRANSITION_COUNT));
    }

    /**
     * Returns whether the site that had to give the next answer is lost. It may have given one that no survivor holds.
     */
    public boolean isInherited(int request) {
        return controls.getRulesVersion() >= INHERITANCE_RULES_VERSION
                && transitions.hasClosure(table.getInt(request, FIRST_OWNER), table.getInt(request, TRANSITION_COUNT));
    }

    /**
     * Returns whether the request is an amend of the quantity that was forwarded to a lost home, which may have sold
     * what it adds.
     */
    public boolean isUnsettled(int request) {
        return hasFlag(request, FLAG_UNSETTLED);
    }

    public boolean hasUnsettledAmends(Postings postings, int posting) {
        return unsettledAmends.getCount() > 0
                && unsettledAmends.containsTarget(
                        postings.getAccountId(posting),
                        postings.getRequestId(posting),
                        postings.getInstrumentId(posting));
    }

    /** Has this site's forwarded amends reviewed again when {@code reduction} ends. */
    public void awaitReduction(int reduction) {
        setFlag(reduction, FLAG_AWAITED, true);
    }

    /** Returns whether a new amend that ran at once could overtake an inherited one. */
    public boolean hasInheritedBacklog() {
        return inheritedBacklog != 0;
    }

    /** Returns the set of sites that are known to have applied the request's event. */
    public int getAcknowledgingSites(int request) {
        return logs.getAcknowledgingSites(table.getInt(request, ORIGIN), table.get(request, INDEX));
    }

    /** Returns the pending reduction of a posting, or {@code NO_ROW}. */
    public int findReduction(int accountId, long targetRequestId, int instrumentId, int postingSite) {
        int request = findFirst(accountId, targetRequestId, instrumentId);
        while (request != NO_ROW && (getKind(request) != KIND_REDUCTION || getPostingSite(request) != postingSite)) {
            request = findNext(request);
        }
        return request;
    }

    /** Returns whether the request that {@code event} accepted is still pending. */
    public boolean containsRequest(Event event) {
        return findFirstCopy(event) != NO_ROW;
    }

    /** Has the request reviewed again when any of {@code sites} acknowledges it. */
    public void awaitAcknowledgements(int request, int sites) {
        if (hasOverflowed(request)) {
            overflow.addWaitingCancel(request, getPostingSite(request));
        }
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            if (Sites.contains(sites, site) && !hasFlag(request, Sites.toSet(site))) {
                setFlag(request, Sites.toSet(site), true);
                int queueIndex = getQueueIndex(site, table.getInt(request, ORIGIN));
                minWaitIndexes[queueIndex] = Math.min(minWaitIndexes[queueIndex], table.get(request, INDEX));
                RowQueue waits = waitQueues[queueIndex];
                waits.set(waits.append(request), WAIT_INDEX, table.get(request, INDEX));
            }
        }
    }

    public void queueReview(int request) {
        if (!hasFlag(request, FLAG_REVIEW_QUEUED) && getOwner(request) == localSite) {
            setFlag(request, FLAG_REVIEW_QUEUED, true);
            reviewQueue.append(request);
        }
    }

    /** Of the overflowed cancels that name one posting, only the oldest is queued. Its final answer queues the next. */
    public void queueReviewsOfTarget(int accountId, long targetRequestId, int instrumentId) {
        for (int request = findFirst(accountId, targetRequestId, instrumentId);
                request != NO_ROW;
                request = findNext(request)) {
            budget.spendRows(1);
            queueReview(request);
        }
        int target = overflow.findFirst(accountId, targetRequestId, instrumentId);
        for (int postingSite = 0; target != NO_ROW && postingSite < PendingOverflow.LISTS_PER_TARGET; postingSite++) {
            int request = overflow.findOldestWaitingCancel(target, postingSite);
            if (request != NO_ROW) {
                budget.spendRows(1);
                queueReview(request);
            }
        }
    }

    public boolean hasQueuedReview() {
        return !reviewQueue.isEmpty() || unfinishedAcknowledgements != Sites.EMPTY_SET;
    }

    /**
     * Returns the next request to review, or {@code NO_ROW} if it has ended or changed its owner since, or is yet to be
     * found.
     */
    public int takeQueuedReview() {
        if (reviewQueue.isEmpty()) {
            applyAcknowledgement(Integer.numberOfTrailingZeros(unfinishedAcknowledgements));
            return NO_ROW;
        }
        int request = (int) reviewQueue.removeHead();
        if (reviewQueue.isEmpty()) {
            inheritedBacklog = 0;
        }
        if (!isLive(request) || !hasFlag(request, FLAG_REVIEW_QUEUED)) {
            return NO_ROW;
        }
        setFlag(request, FLAG_REVIEW_QUEUED, false);
        return getOwner(request) == localSite ? request : NO_ROW;
    }

    /** Drops the reviews and waits of another site, whose snapshot this is. */
    void clearLocalState() {
        unfinishedAcknowledgements = Sites.EMPTY_SET;
        while (hasQueuedReview()) {
            takeQueuedReview();
        }
        for (RowQueue waits : waitQueues) {
            while (!waits.isEmpty()) {
                waits.removeHead();
            }
        }
        for (int request = NO_ROW + 1; request <= getLastRow(); request++) {
            if (isLive(request)) {
                setFlag(request, Sites.ALL | FLAG_AWAITED, false);
                overflow.removeWaitingCancel(request);
            }
        }
    }

    /** Marks the amends that a closure has passed on, and queues those that it has passed to this site. */
    void queueInheritedAmends() {
        streamAmends().filter(this::isInherited).forEach(this::markUnsettled);
        queueAmends(streamAmends().filter(this::isInherited));
    }

    /** Has no effect on any request but a forwarded amend of the quantity. */
    void markUnsettled(int request) {
        if (controls.getRulesVersion() >= SETTLEMENT_RULES_VERSION
                && getKind(request) == KIND_FORWARDED_AMEND
                && getQuantity(request) != Protocol.UNCHANGED
                && !isUnsettled(request)) {
            setFlag(request, FLAG_UNSETTLED, true);
            unsettledAmends.addToCount(getAccountId(request), getTargetRequestId(request), getInstrumentId(request), 1);
        }
    }

    private IntStream streamAmends() {
        return IntStream.rangeClosed(NO_ROW + 1, getLastRow())
                .filter(request -> isLive(request) && getKind(request) != KIND_CANCEL);
    }

    /** Queues those that this site owns: the started reductions, and then the others in log order. */
    private void queueAmends(IntStream amends) {
        amends.filter(request -> getOwner(request) == localSite)
                .boxed()
                .sorted(Comparator.<Integer, Boolean>comparing(request -> getKind(request) != KIND_REDUCTION)
                        .thenComparingLong(this::getTimestamp)
                        .thenComparingLong(request -> table.get(request, INDEX)))
                .forEachOrdered(request -> {
                    queueReview(request);
                    inheritedBacklog = 1;
                });
    }

    int add(int kind, int origin, long index, int owner, Event event) {
        boolean overflows = controls.getRulesVersion() >= BOUNDED_WORK_RULES_VERSION
                && kind != KIND_REDUCTION
                && findFirst(event.getAccountId(), event.getTargetRequestId(), event.getInstrumentId()) != NO_ROW;
        long key = overflows
                ? PendingOverflow.computeKey(event.getRequestId(), event.getTargetRequestId())
                : event.getTargetRequestId();
        int request = insertRequest(event.getAccountId(), key, event.getInstrumentId());
        table.setInt(request, KIND, kind);
        table.setInt(request, POSTING_SITE, event.getInt(EventField.POSTING_SITE));
        table.setInt(request, ORIGIN, origin);
        table.setInt(request, FIRST_OWNER, owner);
        table.setInt(request, TRANSITION_COUNT, transitions.getCount());
        table.set(request, INDEX, index);
        table.set(request, REQUEST_ID, event.getRequestId());
        table.set(request, PRICE, event.get(EventField.PRICE));
        table.set(request, QUANTITY, event.get(EventField.QUANTITY));
        if (overflows) {
            setFlag(request, FLAG_OVERFLOWED, true);
            overflow.addRequest(request, event, isTombstone(request));
        }
        if (controls.getRulesVersion() >= Withdrawals.FIRST_RULES_VERSION) {
            table.set(request, TIMESTAMP, event.getTimestamp());
        }
        queueReview(request);
        return request;
    }

    /** Removes one request of {@code kind} and {@code owner} that {@code answer} ends, if there is one. */
    void removeAnswered(int kind, int owner, Event answer) {
        if (kind == KIND_FORWARDED_AMEND && answer.get(EventField.FORWARDER) == 0) {
            return;
        }
        boolean anyPostingSite = !answer.getType().hasField(EventField.POSTING_SITE);
        for (int request = findFirstCopy(answer); request != NO_ROW; request = findNextCopy(request, answer)) {
            if (getKind(request) == kind
                    && getOwner(request) == owner
                    && getForwarder(request) == answer.get(EventField.FORWARDER)
                    && (anyPostingSite || getPostingSite(request) == answer.get(EventField.POSTING_SITE))) {
                if (hasOverflowed(request)) {
                    overflow.removeRequest(request, isTombstone(request));
                }
                if (isUnsettled(request)) {
                    unsettledAmends.addToCount(
                            answer.getAccountId(), answer.getTargetRequestId(), answer.getInstrumentId(), -1);
                }
                boolean isAwaited = hasFlag(request, FLAG_AWAITED);
                deleteRow(request);
                if (isAwaited) {
                    queueAmends(streamAmends());
                }
                // An owner can inherit a copy of its own request, and may have been reviewing the other row.
                queueReviewsOfTarget(answer.getAccountId(), answer.getTargetRequestId(), answer.getInstrumentId());
                for (int copy = findOverflowedCopy(answer); copy != NO_ROW; copy = findNextCopy(copy, answer)) {
                    budget.spendRows(1);
                    queueReview(copy);
                }
                return;
            }
        }
    }

    void markAnswered(Event orderCancelled) {
        for (int request = findFirstCopy(orderCancelled);
                request != NO_ROW;
                request = findNextCopy(request, orderCancelled)) {
            setFlag(request, FLAG_ANSWERED, true);
        }
    }

    void applyTargetCheck(int origin, Event checked) {
        for (int request = findFirstCopy(checked); request != NO_ROW; request = findNextCopy(request, checked)) {
            recordTargetCheck(request, origin, checked.getReason());
        }
    }

    void recordTargetCheck(int request, int site, Reason check) {
        if (check == Reason.TARGET_CLOSED) {
            setFlag(request, Sites.toSet(site) << LOGGED_SITES_SHIFT, true);
        } else if (check == Reason.UNKNOWN_TARGET) {
            setFlag(request, Sites.toSet(site) << EXCLUDED_SITES_SHIFT, true);
        }
    }

    /** Returns the rows of this table and of its overflow table. */
    public int getTotalRowCount() {
        return getCount() + overflow.getCount();
    }

    public boolean hasTombstone(int accountId, long requestId, int instrumentId) {
        int request = findFirst(accountId, requestId, instrumentId);
        while (request != NO_ROW && !isTombstone(request)) {
            request = findNext(request);
        }
        return request != NO_ROW || overflow.hasTombstone(accountId, requestId, instrumentId);
    }

    void clearPrice(int request) {
        table.set(request, PRICE, Protocol.UNCHANGED);
    }

    /**
     * Queues the reviews of a bounded number of the requests that {@code site} has acknowledged. Later steps queue the
     * rest.
     */
    void applyAcknowledgement(int site) {
        int remainingCount = controls.getRulesVersion() >= BOUNDED_WORK_RULES_VERSION
                ? WorkBudget.MAX_ROWS_PER_LOOP
                : Integer.MAX_VALUE;
        unfinishedAcknowledgements = unfinishedAcknowledgements & ~Sites.toSet(site);
        for (int origin = 0; origin < MAX_SITE_COUNT; origin++) {
            int queueIndex = getQueueIndex(site, origin);
            if (minWaitIndexes[queueIndex] > logs.getImportedIndex(site, origin)) {
                continue;
            }
            RowQueue waits = waitQueues[queueIndex];
            while (!waits.isEmpty() && waits.get(waits.getHead(), WAIT_INDEX) <= logs.getImportedIndex(site, origin)) {
                if (remainingCount-- == 0) {
                    unfinishedAcknowledgements = unfinishedAcknowledgements | Sites.toSet(site);
                    return;
                }
                budget.spendRows(1);
                int request = (int) waits.removeHead();
                if (isLive(request)) {
                    setFlag(request, Sites.toSet(site), false);
                    queueReview(request);
                }
            }
            minWaitIndexes[queueIndex] = waits.isEmpty() ? Long.MAX_VALUE : waits.get(waits.getHead(), WAIT_INDEX);
        }
    }

    /** Returns a row of the request that {@code event} names, or {@code NO_ROW}. Several sites may have accepted it. */
    private int findFirstCopy(Event event) {
        int request = findCopyInChain(
                findFirst(event.getAccountId(), event.getTargetRequestId(), event.getInstrumentId()), event);
        return request == NO_ROW ? findOverflowedCopy(event) : request;
    }

    private int findNextCopy(int request, Event event) {
        int next = findCopyInChain(findNext(request), event);
        return next == NO_ROW && !hasOverflowed(request) ? findOverflowedCopy(event) : next;
    }

    private int findOverflowedCopy(Event event) {
        if (overflow.getCount() == 0) {
            return NO_ROW;
        }
        long key = PendingOverflow.computeKey(event.getRequestId(), event.getTargetRequestId());
        return findCopyInChain(findFirst(event.getAccountId(), key, event.getInstrumentId()), event);
    }

    private int findCopyInChain(int firstRequest, Event event) {
        int request = firstRequest;
        while (request != NO_ROW
                && (getRequestId(request) != event.getRequestId()
                        || getTargetRequestId(request) != event.getTargetRequestId())) {
            request = findNext(request);
        }
        return request;
    }

    private boolean hasOverflowed(int request) {
        return hasFlag(request, FLAG_OVERFLOWED);
    }

    private static int getQueueIndex(int site, int origin) {
        return site * MAX_SITE_COUNT + origin;
    }

    private boolean hasFlag(int request, int flag) {
        return (table.getInt(request, FLAGS) & flag) != 0;
    }

    private void setFlag(int request, int flag, boolean value) {
        table.setBits(request, FLAGS, flag, value);
    }
}
