package dev.mulberry.engine.policy;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.Books;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.Matcher;
import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.protocol.Reason;

/**
 * Takes each order from its first match to its end: it expires at once, queues while quota is gathered, or rests.
 *
 * <p>A waiting order's timer is set while its request is outstanding. When it fires, the order asks again if
 * quota is still obtainable, because a granter that withheld it does not say so. Otherwise a queued order expires.
 * A resting order keeps a timer for as long as any site has quota that it could fill.
 */
public final class OrderProcessor {
    /** The most waiting orders that one step fills, and the most that it passes over. */
    private static final int MAX_ORDERS_PER_STEP = 256;

    /** Allows for the commits and batching at both sites, and for three attempts within the default quota wait. */
    private static final long RETRY_MARGIN_NANOS = 12 * ShardClock.NANOS_PER_MILLI;

    /** Resting orders poll on a common grid, so that they share entries. */
    private static final long POLL_INTERVAL_NANOS = 250 * ShardClock.NANOS_PER_MILLI;

    /** Prices are positive, so no posting has this rank. */
    private static final long NO_RANK = 0;

    /** After this many retries without a fill, each further one doubles the interval, up to about 5 s. */
    private static final int PROMPT_RETRY_COUNT = 4;

    private static final int MAX_RETRY_DOUBLINGS = 6;

    /** A review reads a whole idle book, and thousands fall due together after a burst of postings. */
    private static final int STEPS_PER_PARKING_REVIEW = 8;

    private static final int WEIGHTED_STEPS_RULES_VERSION = 2;

    private final ShardState state;
    private final Postings postings;
    private final EventLog log;
    private final WaitingOrders orders;
    private final Matcher matcher;
    private final QuotaRequester quotaRequester;
    private final QuotaGranter quotaGranter;
    private final ReserveAllocator reserveAllocator;
    private final Policies policies;
    private final QuotaMover mover;

    private final Order waitingOrder = new Order();

    public OrderProcessor(ShardState state, EventLog log, WaitingOrders orders, Policies policies, QuotaMover mover) {
        this.state = state;
        postings = state.postings();
        this.log = log;
        this.orders = orders;
        this.policies = policies;
        this.mover = mover;
        matcher = new Matcher(state, log, this::onLocalFill);
        quotaRequester = new QuotaRequester(state, log, policies, mover);
        quotaGranter = new QuotaGranter(state, orders, policies, quotaRequester, mover);
        reserveAllocator = new ReserveAllocator(state, orders, policies.getForecast(), mover);
    }

    /** Starts to load what an order needs of its book, at this site or as an imported fill. */
    public void prefetchBook(int book) {
        postings.getTrees().prefetchRoot(book);
        policies.getForecast().prefetchBook(book);
    }

    /** Runs a new, valid order. */
    public void submitOrder(Order order, int quotaWaitMillis) {
        if (state.settings().siteCount() > 1) {
            policies.getForecast().recordOrder(order.getBook(), state.getLocalSite(), order.getRemaining());
        }
        matchOrder(order);
        if (order.getRemaining() == 0) {
            return;
        }
        if (matcher.exceedsFillLimit(order)) {
            logExpiry(order, Reason.QUANTITY_LIMIT);
        } else if (order.isDay()) {
            log.append(order.beginEvent(log, EventType.ORDER_RESTING));
            int row = orders.addOrder(order, state.clock().getLastTimestamp(), WaitingOrders.NEVER);
            gatherForRestingOrder(row, order, 0, /* discounted= */ true);
        } else if (quotaWaitMillis > 0
                && quotaRequester.planRequest(
                        order, orders.getQueuedQuantity(order.getBook()), /* discounted= */ true)) {
            log.append(order.beginEvent(log, EventType.ORDER_QUEUED));
            long expiryNanos = state.clock().getShardTimeNanos() + quotaWaitMillis * ShardClock.NANOS_PER_MILLI;
            sendRequest(orders.addOrder(order, state.clock().getLastTimestamp(), expiryNanos), order);
        } else {
            logExpiry(order, findShortageReason(order));
        }
    }

    /** Returns the book of a fill that is about to be imported, and starts to load it. Otherwise returns NO_ROW. */
    public int findFilledBook(Event event) {
        if (event.getType() != EventType.FILL) {
            return NO_ROW;
        }
        int book = postings.getBook(postings.findFirst(
                event.getPostingAccountId(), event.get(EventField.POSTING_REQUEST_ID), event.getInstrumentId()));
        prefetchBook(book);
        return book;
    }

    /** Sees every imported event after the ledger. Those of an unavailable site are a backlog, too old to act on. */
    public void onImportedEvent(int origin, Event event, int filledBook) {
        boolean isRequest = event.getType() == EventType.QUOTA_REQUESTED;
        if ((!isRequest && !event.hasFlag(Event.FLAG_FIRST))
                || !state.contacts().isAvailable(origin)
                || !log.canAppend()) {
            return;
        }
        if (isRequest) {
            quotaGranter.serveRequest(origin, event);
        } else {
            recordRemoteOrder(origin, event, filledBook);
        }
    }

    /** Returns the shard time from which {@link #runStep} has work. */
    public long getNextDeadlineNanos() {
        return state.books().hasReplenishedBook()
                ? 0
                : Math.min(
                        orders.getNextTimerNanos(),
                        Math.min(quotaGranter.getNextGrantNanos(), reserveAllocator.getNextReviewNanos()));
    }

    /** Does one bounded piece of the work that is due, and returns how many steps of an entry's budget it counts as. */
    public int runStep() {
        if (state.books().hasReplenishedBook()) {
            reviewBook(state.books().takeReplenishedBook());
        } else if (orders.getNextTimerNanos() <= state.clock().getShardTimeNanos()) {
            fireTimer(orders.findNextTimer());
        } else if (quotaGranter.getNextGrantNanos() <= state.clock().getShardTimeNanos()) {
            quotaGranter.executeNextGrant();
        } else {
            reserveAllocator.reviewNextBook();
            return state.controls().getRulesVersion() >= WEIGHTED_STEPS_RULES_VERSION ? STEPS_PER_PARKING_REVIEW : 1;
        }
        return 1;
    }

    private void recordRemoteOrder(int site, Event firstEvent, int filledBook) {
        int book = filledBook != NO_ROW
                ? filledBook
                : state.books().findOrCreate(firstEvent.getInstrumentId(), Books.getOppositeSide(firstEvent.getSide()));
        policies.getForecast()
                .recordOrder(
                        book,
                        site,
                        firstEvent.get(EventField.FILLED_QUANTITY) + firstEvent.get(EventField.REMAINING_QUANTITY));
        policies.getCurrent().onRemoteOrder(book, site);
    }

    private void reviewBook(int book) {
        if (orders.findBest(book) != NO_ROW
                && !state.controls().isHalted(state.books().getInstrumentId(book))) {
            matchWaitingOrders(book);
            if (orders.hasRestingOrders(book)) {
                gatherForRestingOrders(book);
            }
        }
        quotaGranter.forwardToClaim(book);
        reserveAllocator.scheduleReview(book);
    }

    private void matchWaitingOrders(int book) {
        int filledCount = 0;
        int skippedCount = 0;
        long unfillableQuantity = 0;
        int row = orders.findBest(book);
        long bestRank = findBestRank(book, Postings.WEIGHT_TRADABLE);
        while (skippedCount < MAX_ORDERS_PER_STEP && reachesRank(row, bestRank)) {
            if (filledCount == MAX_ORDERS_PER_STEP) {
                state.books().markReplenished(book);
                return;
            }
            int next = orders.findNextInBook(row);
            if (orders.getRemaining(row) <= unfillableQuantity || isWithdrawn(row)) {
                skippedCount++;
                row = next;
                continue;
            }
            matchOrder(orders.loadOrder(row, waitingOrder));
            bestRank = findBestRank(book, Postings.WEIGHT_TRADABLE);
            if (waitingOrder.getRemaining() == 0) {
                orders.removeOrder(row);
                filledCount++;
            } else if (matcher.exceedsFillLimit(waitingOrder)) {
                orders.removeOrder(row);
                logExpiry(waitingOrder, Reason.QUANTITY_LIMIT);
                skippedCount++;
            } else {
                orders.saveProgress(row, waitingOrder);
                unfillableQuantity = raiseUnfillableQuantity(unfillableQuantity, waitingOrder);
                skippedCount++;
            }
            row = next;
        }
    }

    private void gatherForRestingOrders(int book) {
        long quantityAhead = 0;
        long unfillableQuantity = 0;
        long bestRank = findBestRank(book, Postings.WEIGHT_OFFERED);
        int row = orders.findBest(book);
        for (int count = 0; count < MAX_ORDERS_PER_STEP && reachesRank(row, bestRank); count++) {
            if (!orders.hasTimer(row) && orders.getRemaining(row) > unfillableQuantity) {
                gatherForRestingOrder(row, orders.loadOrder(row, waitingOrder), quantityAhead, /* discounted= */ true);
                if (!orders.hasTimer(row)) {
                    unfillableQuantity = raiseUnfillableQuantity(unfillableQuantity, waitingOrder);
                }
            }
            quantityAhead += orders.hasTimer(row) ? orders.getRemaining(row) : 0;
            row = orders.findNextInBook(row);
        }
    }

    /** If an order without a minimum found nothing, no later order, whose limit is no better, finds more with less. */
    private static long raiseUnfillableQuantity(long unfillableQuantity, Order unfilledOrder) {
        return unfilledOrder.getRequiredQuantity() == 1
                ? Math.max(unfillableQuantity, unfilledOrder.getRemaining())
                : unfillableQuantity;
    }

    /** Returns the rank of the best posting that has {@code weight}, or {@link #NO_RANK}. */
    private long findBestRank(int book, int weight) {
        int posting = postings.getTrees().findFirstWeighted(book, weight);
        return posting == NO_ROW ? NO_RANK : postings.getRank(posting);
    }

    private boolean isWithdrawn(int row) {
        return state.withdrawals()
                .coversOrder(orders.getAccountId(row), orders.getInstrumentId(row), orders.getTimestamp(row));
    }

    private boolean reachesRank(int row, long rank) {
        return row != NO_ROW && rank != NO_RANK && rank <= orders.getLimitRank(row);
    }

    private void fireTimer(int row) {
        Order order = orders.loadOrder(row, waitingOrder);
        orders.setTimer(row, WaitingOrders.NEVER);
        if (order.isDay()) {
            gatherForRestingOrder(row, order, 0, /* discounted= */ false);
        } else if (state.clock().getShardTimeNanos() >= orders.getExpiryNanos(row)
                || !gatherIfObtainable(row, order, 0, /* discounted= */ true)) {
            orders.removeOrder(row);
            logExpiry(order, findShortageReason(order));
            if (orders.hasRestingOrders(order.getBook())) {
                state.books().markReplenished(order.getBook());
            }
        }
    }

    /** Whatever keeps a resting order from quota that exists can end without any change to its book, so it polls. */
    private void gatherForRestingOrder(int row, Order order, long quantityAhead, boolean discounted) {
        if (quotaRequester.isFillableVenueWide(order) && !gatherIfObtainable(row, order, quantityAhead, discounted)) {
            orders.setTimer(row, state.clock().computeNextTick(POLL_INTERVAL_NANOS));
        }
    }

    private boolean gatherIfObtainable(int row, Order order, long quantityAhead, boolean discounted) {
        boolean obtainable = !state.controls().isHalted(order.getInstrumentId())
                && quotaRequester.planRequest(order, quantityAhead, discounted);
        if (obtainable) {
            sendRequest(row, order);
        }
        return obtainable;
    }

    private void sendRequest(int row, Order order) {
        quotaRequester.sendRequest(order, orders.getTimestamp(row));
        int doublingCount = Math.clamp(orders.countRequest(row) - (long) PROMPT_RETRY_COUNT, 0, MAX_RETRY_DOUBLINGS);
        long retryNanos = state.clock().getShardTimeNanos() + (getRetryNanos() << doublingCount);
        orders.setTimer(row, Math.min(orders.getExpiryNanos(row), retryNanos));
    }

    private long getRetryNanos() {
        return state.getMaxRoundTripNanos() + RETRY_MARGIN_NANOS;
    }

    /** While a site is retired, a release takes effect at once, so the refill after a fill can let the order go on. */
    private void matchOrder(Order order) {
        long filledBefore;
        do {
            filledBefore = order.getFilled();
            matcher.matchOrder(order);
            mover.flush();
        } while (order.getRemaining() > 0
                && order.getFilled() > filledBefore
                && state.membership().hasClosedPeer(state.getLocalSite()));
    }

    private void onLocalFill(int posting) {
        mover.returnFragment(posting);
        reserveAllocator.refillShare(posting);
    }

    private Reason findShortageReason(Order order) {
        if (state.controls().isHalted(order.getInstrumentId())) {
            return Reason.HALTED;
        }
        return quotaRequester.isFillableVenueWide(order) ? Reason.NO_LOCAL_QUOTA : Reason.SOLD_OUT;
    }

    private void logExpiry(Order order, Reason reason) {
        log.append(order.beginEvent(log, EventType.ORDER_EXPIRED).set(EventField.REASON, reason.value()));
    }
}
