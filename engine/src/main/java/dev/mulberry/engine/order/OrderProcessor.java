package dev.mulberry.engine.order;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.allowance.exchange.AllowanceGate;
import dev.mulberry.engine.block.BlockClaims;
import dev.mulberry.engine.block.BlockMatcher;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.Books;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.legacy.Version3OrderRules;
import dev.mulberry.engine.matching.Matcher;
import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.matching.SearchLimit;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.policy.BlockDetector;
import dev.mulberry.engine.policy.Policies;
import dev.mulberry.engine.policy.QuotaGranter;
import dev.mulberry.engine.policy.QuotaMover;
import dev.mulberry.engine.policy.QuotaRequester;
import dev.mulberry.engine.policy.ReserveAllocator;
import dev.mulberry.engine.state.IntMap;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;

/** Takes each order from its first match to its end, and schedules the steps of waiting orders, grants and parking. */
public final class OrderProcessor {
    /** The kinds of steps, in the order in which they take what the commands of an entry have left of its budget. */
    public enum StepKind {
        REVIEW,
        GRANT,
        TIMER,
        PARKING,
        UNFINISHED_REVIEW
    }

    /** A review reads a whole idle book, and thousands fall due together after a burst of postings. */
    private static final int STEPS_PER_PARKING_REVIEW = 8;

    private static final int WEIGHTED_STEPS_RULES_VERSION = 2;
    private static final int TRADABLE_DEMAND_RULES_VERSION = 5;

    private final ShardState state;
    private final Postings postings;
    private final EventLog log;
    private final WaitingOrders orders;
    private final OrderExecutor executor;
    private final BookReviewer reviewer;
    private final Version3OrderRules version3Rules;
    private final QuotaGranter quotaGranter;
    private final BlockClaims claims;
    private final ReserveAllocator reserveAllocator;
    private final Policies policies;
    private final QuotaMover mover;

    /** By instrument, the resume count at which {@link #reviewAfterResume} last ran. */
    private final IntMap reviewedResumeCounts;

    public OrderProcessor(
            ShardState state,
            EventLog log,
            WaitingOrders orders,
            Policies policies,
            QuotaMover mover,
            AllowanceGate allowanceGate) {
        this.state = state;
        postings = state.postings();
        this.log = log;
        this.orders = orders;
        this.policies = policies;
        this.mover = mover;
        reviewedResumeCounts = new IntMap(state.store(), "orderProcessor.reviewedResumeCounts");
        SearchLimit search = new SearchLimit(state);
        Matcher matcher = new Matcher(state, log, search, this::onLocalFill);
        QuotaRequester quotaRequester = new QuotaRequester(state, log, orders, policies, mover, search);
        quotaGranter = new QuotaGranter(state, orders, policies, quotaRequester, mover, search);
        reserveAllocator = new ReserveAllocator(state, orders, policies, quotaRequester, mover);
        PriceProtection protection = new PriceProtection(state, policies, mover, search, matcher);
        claims = new BlockClaims(state, log, orders, policies, matcher, mover, quotaRequester, search);
        BlockMatcher blockMatcher = new BlockMatcher(state, orders, policies, matcher, mover, search, claims);
        executor = new OrderExecutor(
                state,
                log,
                orders,
                policies,
                matcher,
                quotaRequester,
                mover,
                search,
                protection,
                new ImmediateMatcher(
                        postings, orders, policies, matcher, quotaRequester, mover, search, protection, blockMatcher),
                blockMatcher,
                claims,
                allowanceGate);
        reviewer = new BookReviewer(state, orders, executor);
        version3Rules = new Version3OrderRules(state, log, orders, matcher, quotaRequester, mover);
    }

    /**
     * Gives an instrument's waiting orders what amends and imports have made available during a halt. It precedes a new
     * order, because the scan that follows a resume takes many entries to reach the books. The shard must be able to
     * fill.
     */
    public void reviewAfterResume(int instrumentId) {
        int resumeCount = state.controls().getResumeCount();
        if (resumeCount == 0 || reviewedResumeCounts.get(instrumentId) == resumeCount) {
            return;
        }
        reviewedResumeCounts.put(instrumentId, resumeCount);
        reviewWaitingOrders(state.books().findBook(instrumentId, Side.BUY));
        reviewWaitingOrders(state.books().findBook(instrumentId, Side.SELL));
    }

    /** Runs a new, valid order. */
    public void submitOrder(Order order) {
        order.setFirmId(state.controls().getCounterparties().getFirmId(order.getAccountId()));
        if (state.settings().siteCount() > 1) {
            recordOrder(order.getBook(), state.getLocalSite(), order.getRemaining());
        }
        if (state.hasRowBudget()) {
            executor.submitOrder(order);
        } else {
            version3Rules.submitOrder(order);
        }
    }

    /** Returns the book of a fill that is about to be imported, or otherwise NO_ROW. */
    public int findFilledBook(Event event) {
        if (event.getType() != EventType.FILL) {
            return NO_ROW;
        }
        int posting = postings.findFirst(
                event.getPostingAccountId(), event.get(EventField.POSTING_REQUEST_ID), event.getInstrumentId());
        postings.setExpectedPosting(posting);
        return postings.getBook(posting);
    }

    /** Sees every imported event after the ledger. Those of an unavailable site are a backlog, too old to act on. */
    public void onImportedEvent(int origin, Event event, int filledBook) {
        if (!state.contacts().isAvailable(origin) || !log.canAppend()) {
            return;
        }
        if (filledBook != NO_ROW) {
            policies.getForecast().recordFill(filledBook, origin, event.get(EventField.QUANTITY));
            claims.recordFill(filledBook, origin, event);
        }
        if (event.hasFlag(Event.FLAG_FIRST)) {
            recordRemoteOrder(origin, event, filledBook);
            return;
        }
        switch (event.getType()) {
            case QUOTA_REQUESTED, FIRM_QUOTA_REQUESTED -> quotaGranter.serveRequest(origin, event);
            case FILLS_CLAIMED, EARLIER_FILLS_CLAIMED -> claims.recordClaim(origin, event);
            case ORDER_EXPIRED, ORDER_CANCELLED -> claims.recordOrderEnd(origin, event);
            default -> {}
        }
    }

    /** Returns the shard time from which {@link #runStep} has work. */
    public long getNextDeadlineNanos() {
        return state.books().hasReplenishedBook() ? 0 : Math.min(orders.getNextTimerNanos(), getNextGrantNanos());
    }

    /** Returns the shard time from which a step that only follows the commands of an entry is due. */
    public long getNextBackgroundNanos() {
        return Math.min(getDueNanos(StepKind.PARKING), getDueNanos(StepKind.UNFINISHED_REVIEW));
    }

    public long getDueNanos(StepKind kind) {
        return switch (kind) {
            case REVIEW -> state.books().hasReplenishedBook() ? 0 : Long.MAX_VALUE;
            case GRANT -> getNextGrantNanos();
            case TIMER -> orders.getNextTimerNanos();
            case PARKING -> reserveAllocator.getNextReviewNanos();
            case UNFINISHED_REVIEW -> reviewer.hasUnfinishedReview() ? 0 : Long.MAX_VALUE;
        };
    }

    /** Runs the most urgent step that is due. */
    public void runStep() {
        if (state.books().hasReplenishedBook()) {
            runStep(StepKind.REVIEW);
        } else {
            runStep(orders.getNextTimerNanos() <= state.clock().getShardTimeNanos() ? StepKind.TIMER : StepKind.GRANT);
        }
    }

    /** Does one bounded piece of due work of {@code kind}, and returns how many steps it counts as. */
    public int runStep(StepKind kind) {
        switch (kind) {
            case REVIEW -> reviewBook(state.books().takeReplenishedBook());
            case GRANT -> executeNextGrant();
            case TIMER -> fireTimer(orders.findNextTimer());
            case PARKING -> reserveAllocator.reviewNextBook();
            case UNFINISHED_REVIEW -> reviewer.continueNextReview();
        }
        return kind == StepKind.PARKING && state.controls().getRulesVersion() >= WEIGHTED_STEPS_RULES_VERSION
                ? STEPS_PER_PARKING_REVIEW
                : 1;
    }

    private long getNextGrantNanos() {
        return Math.min(claims.getNextSupplyNanos(), quotaGranter.getNextGrantNanos());
    }

    private void executeNextGrant() {
        if (claims.getNextSupplyNanos() <= quotaGranter.getNextGrantNanos()) {
            claims.runDeferredSupply();
        } else {
            quotaGranter.executeNextGrant();
        }
    }

    private void fireTimer(int row) {
        if (state.hasRowBudget()) {
            executor.fireTimer(row);
        } else {
            version3Rules.fireTimer(row);
        }
    }

    private void recordRemoteOrder(int site, Event firstEvent, int filledBook) {
        int book = filledBook != NO_ROW
                ? filledBook
                : state.books().findOrCreate(firstEvent.getInstrumentId(), Books.getOppositeSide(firstEvent.getSide()));
        if (filledBook == NO_ROW
                && policies.getForecast().getOrderCount(book, site) >= BlockDetector.MIN_HISTORY_ORDER_COUNT
                && isUntradable(book, firstEvent)) {
            return;
        }
        recordOrder(
                book, site, firstEvent.get(EventField.FILLED_QUANTITY) + firstEvent.get(EventField.REMAINING_QUANTITY));
        policies.getCurrent().onRemoteOrder(book, site);
    }

    /**
     * An order that the book's postings cannot fill uses no quota. One for an empty book is demand for the next
     * posting.
     */
    private boolean isUntradable(int book, Event firstEvent) {
        if (state.controls().getRulesVersion() < TRADABLE_DEMAND_RULES_VERSION
                || firstEvent.getType() == EventType.FILL) {
            return false;
        }
        long bestRank = state.postings().findBestRank(book, Postings.WEIGHT_OFFERED);
        return bestRank != Postings.NO_RANK
                && (firstEvent.get(EventField.REASON) == Reason.SOLD_OUT.value()
                        || bestRank
                                > Books.computeRank(
                                        state.books().getPostingSide(book), firstEvent.get(EventField.PRICE)));
    }

    private void recordOrder(int book, int site, long quantity) {
        policies.getForecast().recordOrder(book, site, quantity);
        reserveAllocator.onOrder(book, site, quantity);
    }

    private void reviewWaitingOrders(int book) {
        if (book != NO_ROW && state.books().hasWaitingOrders(book)) {
            reviewBook(book);
        }
    }

    private void reviewBook(int book) {
        // A resting order keeps quota from younger claims only once its review has made it compete.
        boolean servesClaimsLast = policies.hasContentionRules() && orders.hasRestingOrders(book);
        if (!servesClaimsLast) {
            claims.runServingStep(book);
        }
        if (orders.findBest(book) != NO_ROW
                && !state.controls().isHalted(state.books().getInstrumentId(book))) {
            if (state.hasRowBudget()) {
                reviewer.startReview(book);
            } else {
                version3Rules.reviewOrders(book);
            }
        }
        if (servesClaimsLast) {
            claims.runServingStep(book);
        }
        quotaGranter.forwardToClaim(book);
        reserveAllocator.scheduleReview(book);
    }

    private void onLocalFill(int posting) {
        mover.returnFragment(posting);
        reserveAllocator.refillShare(posting);
    }
}
