package dev.mulberry.engine.order;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.allowance.DailyLimit;
import dev.mulberry.engine.allowance.exchange.AllowanceGate;
import dev.mulberry.engine.block.BlockClaims;
import dev.mulberry.engine.block.BlockMatcher;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.MatchResult;
import dev.mulberry.engine.matching.Matcher;
import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.matching.PriceEvidence;
import dev.mulberry.engine.matching.SearchLimit;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.matching.WaitingOrders.Phase;
import dev.mulberry.engine.policy.Discount;
import dev.mulberry.engine.policy.Policies;
import dev.mulberry.engine.policy.QuotaMover;
import dev.mulberry.engine.policy.QuotaRequester;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.state.WorkBudget;
import dev.mulberry.protocol.Reason;

/**
 * Runs an order when it is new, when its book changes and when its timer fires. Each attempt matches, plans a request
 * for what is missing, and leaves the order ended or waiting.
 *
 * <p>A waiting order's timer is set while its request is outstanding. When it fires, the order asks again if quota is
 * still obtainable, because a granter that withheld it does not say so. A resting order keeps a timer for as long as
 * any site has quota that it could fill. An attempt that needs more work than it may do is <em>suspended</em>, and
 * continues at its timer.
 */
final class OrderExecutor {
    /** No change of its book announces the end of a deferral, which lasts about a round trip. */
    private static final long DEFERRAL_INTERVAL_NANOS = 5 * ShardClock.NANOS_PER_MILLI;

    /** An IOC or FOK order that would be suspended for longer expires as OVERLOADED. */
    private static final long MAX_SUSPENSION_NANOS = 1000 * ShardClock.NANOS_PER_MILLI;

    /** An order's last attempt is due at its deadline, and no timer is exact. A later attempt matches nothing. */
    private static final long MAX_TIMER_DELAY_NANOS = 100 * ShardClock.NANOS_PER_MILLI;

    private static final int MAX_MATCHES_PER_ATTEMPT = 3;

    /** Earlier rules also release the reserve at prices that the order's protection excludes, and do so without end. */
    private static final int PROTECTED_RELEASE_RULES_VERSION = 5;

    /**
     * Under earlier rules a new order yields to every queued order of its book, even to one with a lower limit rank.
     */
    private static final int PRICED_QUEUE_RULES_VERSION = 5;

    /** Under earlier rules the remainder of a match without price protection requests no quota. */
    private static final int REMAINDER_PLAN_RULES_VERSION = 5;

    /** What an attempt leaves to do. */
    private enum Outcome {
        FILLED,
        /** The order's timer stays as it is. */
        KEEP_WAITING,
        SUSPENDED,
        REQUEST_PLANNED,
        /** The order claims the fills that it lacks. */
        CLAIM_PLANNED,
        /**
         * The order keeps its priority, and awaits the end of a reduction, the peers' claims or earlier orders' fills.
         */
        DEFERRED,
        /** Quota exists, but a request would not bring it. */
        UNOBTAINABLE,
        SOLD_OUT,
        OVER_LIMIT,
        /** The deadline passed before an attempt that might have filled the order. */
        TIMED_OUT,
        /** The order waits for allowance of its firm's daily limit. */
        ALLOWANCE_REQUESTED,
        /** An order that precedes this one waits for allowance. */
        POSTPONED,
        NO_ALLOWANCE
    }

    private final ShardState state;
    private final Postings postings;
    private final ShardClock clock;
    private final WorkBudget budget;
    private final EventLog log;
    private final WaitingOrders orders;
    private final Policies policies;
    private final Matcher matcher;
    private final QuotaRequester requester;
    private final QuotaMover mover;
    private final SearchLimit search;
    private final PriceProtection protection;
    private final ImmediateMatcher immediateMatcher;
    private final BlockMatcher blockMatcher;
    private final BlockClaims claims;
    private final AllowanceGate allowanceGate;
    private final AllowancePriority allowancePriority;
    private final OrderTimers timers;
    private final AccountPacer pacer;
    private final PriceEvidence evidence;
    private final Order waitingOrder = new Order();

    /**
     * Whether price protection kept the last match from local quota. Valid during one attempt, so not part of the
     * state.
     */
    private boolean awaitsBetterPrice;

    /** The worst rank at which the last match was allowed to fill. Valid during one attempt too. */
    private long maxRank;

    /** Likewise, the worst rank before the shares that earlier claims need. */
    private long unclaimedRank;

    /** Likewise, whether the attempt has passed the checks of the daily limits. */
    private boolean hasMatched;

    OrderExecutor(
            ShardState state,
            EventLog log,
            WaitingOrders orders,
            Policies policies,
            Matcher matcher,
            QuotaRequester requester,
            QuotaMover mover,
            SearchLimit search,
            PriceProtection protection,
            ImmediateMatcher immediateMatcher,
            BlockMatcher blockMatcher,
            BlockClaims claims,
            AllowanceGate allowanceGate) {
        this.state = state;
        postings = state.postings();
        clock = state.clock();
        budget = state.budget();
        this.log = log;
        this.orders = orders;
        this.policies = policies;
        this.matcher = matcher;
        this.requester = requester;
        this.mover = mover;
        this.search = search;
        this.protection = protection;
        this.immediateMatcher = immediateMatcher;
        this.blockMatcher = blockMatcher;
        this.claims = claims;
        this.allowanceGate = allowanceGate;
        allowancePriority = new AllowancePriority(state, orders, allowanceGate, requester);
        pacer = new AccountPacer(state);
        timers = new OrderTimers(state, orders, policies, requester, pacer);
        evidence = new PriceEvidence(state, log);
    }

    void submitOrder(Order order) {
        Outcome outcome = runAttempt(order, NO_ROW, orders.getQueuedQuantity(order.getBook()), Discount.DEMAND);
        if (!endOrderIfDone(order, outcome, /* mayWait= */ order.getQuotaWaitNanos() > 0)) {
            EventType type = order.isDay() ? EventType.ORDER_RESTING : EventType.ORDER_QUEUED;
            log.append(evidence.addBestPrice(order.beginEvent(log, type), order));
            long expiryNanos =
                    order.isDay() ? WaitingOrders.NEVER : clock.getShardTimeNanos() + order.getQuotaWaitNanos();
            int row = orders.addOrder(order, clock.getLastTimestamp(), expiryNanos);
            orders.saveWaitTerms(row, order);
            beginWait(row);
            timers.extendDeadline(row, order.getQuotaWaitNanos());
            scheduleNextAttempt(row, order, outcome);
        }
        state.controls().getQuoteProtections().triggerExhaustedAccounts();
    }

    private void beginWait(int row) {
        blockMatcher.recordArrival(row);
        if (policies.hasContentionRules()) {
            orders.setPhase(row, hasMatched ? Phase.FIRST_WAIT : Phase.UNMATCHED);
        }
    }

    /** Returns whether the order has had no match yet. It then matches as a new one, but with its own priority. */
    private boolean isNew(int row) {
        return row == NO_ROW || orders.getPhase(row) == Phase.UNMATCHED;
    }

    private boolean hasRested(int row) {
        return row != NO_ROW && orders.hasRested(row, clock.getShardTimeNanos());
    }

    /**
     * Runs a waiting order after its book has changed, and returns whether it filled anything.
     *
     * @param quantityAhead what the orders before it have requested
     */
    boolean reviewOrder(int row, long quantityAhead) {
        if (orders.isSuspended(row) || isBlocked(row)) {
            return false;
        }
        long remainingBefore = orders.getRemaining(row);
        continueOrder(row, quantityAhead, Discount.DEMAND);
        return waitingOrder.getRemaining() < remainingBefore;
    }

    void fireTimer(int row) {
        orders.setTimer(row, WaitingOrders.NEVER);
        if (!isBlocked(row)) {
            continueOrder(row, 0, orders.isResting(row) ? Discount.NONE : Discount.DEMAND);
        } else if (orders.isResting(row) || !state.controls().isHalted(orders.getInstrumentId(row))) {
            // It needs no timer: the end of a halt has its book reviewed, and a sweep removes a withdrawn order.
            orders.setSuspended(row, false);
            orders.setProtectionEndNanos(row, 0);
            orders.setFirstClaimIndex(row, 0);
            orders.resetClaimTimestamps(row);
            orders.setAllowanceWaitNanos(row, WaitingOrders.NEVER);
            orders.setLacksAllowance(row, false);
            orders.leaveAllowanceQueue(row);
        } else {
            orders.loadOrder(row, waitingOrder);
            orders.removeOrder(row);
            waitingOrder.logExpiry(log, Reason.HALTED);
        }
    }

    private boolean isBlocked(int row) {
        return state.controls().isHalted(orders.getInstrumentId(row)) || orders.isWithdrawn(row, state.withdrawals());
    }

    private void continueOrder(int row, long quantityAhead, Discount discount) {
        Order order = orders.loadOrder(row, waitingOrder);
        Outcome outcome;
        if (timers.checksDeadlines()
                && clock.getElapsedNanos() - MAX_TIMER_DELAY_NANOS > orders.getDeadlineNanos(row)) {
            outcome = orders.isSuspended(row) ? Outcome.TIMED_OUT : classifyLateOrder(order);
        } else {
            outcome = runAttempt(order, row, quantityAhead, discount);
        }
        if (endOrderIfDone(order, outcome, /* mayWait= */ clock.getShardTimeNanos() < orders.getExpiryNanos(row))) {
            orders.removeOrder(row);
            if (outcome != Outcome.FILLED && orders.hasRestingOrders(order.getBook())) {
                state.books().markReplenished(order.getBook());
            }
        } else {
            if (order.getRemaining() < orders.getRemaining(row)) {
                orders.wakeFollowers(order.getBook());
            }
            if (hasMatched && isNew(row)) {
                beginWait(row);
            }
            orders.saveProgress(row, order);
            scheduleNextAttempt(row, order, outcome);
        }
        state.controls().getQuoteProtections().triggerExhaustedAccounts();
    }

    /**
     * Matches and plans within the work that the entry and the account have left. {@code row} is NO_ROW for a new
     * order.
     */
    private Outcome runAttempt(Order order, int row, long quantityAhead, Discount discount) {
        boolean chargedInAdvance = row != NO_ROW && orders.isSuspended(row);
        search.beginSearch(chargedInAdvance || !(budget.isExhausted() || pacer.isThrottled(order.getAccountId())));
        hasMatched = false;
        long spentBefore = budget.getSpentRowCount();
        AllowanceGate.Decision decision = allowanceGate.checkOrder(order, row, search);
        if (state.controls().getRulesVersion() < DailyLimit.NEUTRAL_RULES_VERSION) {
            // Earlier rules charge the account only for a match.
            chargedInAdvance &= decision == AllowanceGate.Decision.MATCH;
            spentBefore = budget.getSpentRowCount();
        }
        Outcome outcome = switch (decision) {
            case MATCH ->
                allowancePriority.tryAdmitOrder(order, row)
                        ? matchAndPlan(order, row, quantityAhead, discount)
                        : Outcome.POSTPONED;
            case WAIT -> Outcome.ALLOWANCE_REQUESTED;
            case EXPIRE -> Outcome.NO_ALLOWANCE;
            case SUSPEND -> Outcome.SUSPENDED;
        };
        long rowCount = budget.getSpentRowCount() - spentBefore - search.getRemovedRowCount();
        if (chargedInAdvance || rowCount > SearchLimit.SHORT_WALK_ROWS) {
            pacer.chargeRows(order.getAccountId(), rowCount - (chargedInAdvance ? SearchLimit.LONG_WALK_ROWS : 0));
        }
        return outcome;
    }

    private Outcome matchAndPlan(Order order, int row, long quantityAhead, Discount discount) {
        hasMatched = true;
        boolean mayWait = row == NO_ROW || clock.getShardTimeNanos() < timers.getWaitEndNanos(row);
        long frozenRank = blockMatcher.findAwaitedFrozenRank(order, row, mayWait);
        return frozenRank == Postings.NO_RANK
                ? matchWithinLimit(order, row, mayWait, quantityAhead, discount)
                : matchDuringReduction(order, row, mayWait, quantityAhead, discount, frozenRank);
    }

    /** An order that may wait takes only what precedes the frozen posting at {@code frozenRank}, and then awaits it. */
    private Outcome matchDuringReduction(
            Order order, int row, boolean mayWait, long quantityAhead, Discount discount, long frozenRank) {
        boolean awaitsReduction = mayWait && order.getQuotaWaitNanos() >= state.getMaxRoundTripNanos();
        long limitRank = order.getLimitRank();
        if (awaitsReduction && order.hasPriceProtection()) {
            long protectedRank = order.computeProtectedRank(frozenRank);
            order.setLimitRank(
                    isNew(row) && immediateMatcher.fillsAtOnce(order, protectedRank) ? protectedRank : frozenRank);
        }
        Outcome outcome = matchWithinLimit(order, row, mayWait, quantityAhead, discount);
        order.setLimitRank(limitRank);
        if (outcome != Outcome.SOLD_OUT && outcome != Outcome.UNOBTAINABLE) {
            return outcome;
        }
        awaitsBetterPrice |= awaitsReduction;
        if (awaitsReduction && blockMatcher.allowsClaim(order, row)) {
            // The claim gives the order its priority at the site where the reduction ends first.
            return hasCurrentTimer(row) ? Outcome.KEEP_WAITING : Outcome.CLAIM_PLANNED;
        }
        return awaitsReduction && !hasRested(row) ? Outcome.DEFERRED : Outcome.UNOBTAINABLE;
    }

    private Outcome matchWithinLimit(Order order, int row, boolean mayWait, long quantityAhead, Discount discount) {
        if (!mayWait || !blockMatcher.appliesTo(order, isNew(row) ? NO_ROW : row)) {
            return matchSharesAndPlan(order, row, mayWait, quantityAhead, discount);
        }
        MatchResult immediateResult = isNew(row) ? immediateMatcher.tryMatchOrder(order) : null;
        if (immediateResult != null) {
            awaitsBetterPrice = false;
            return classifyMatch(order, immediateResult);
        }
        BlockMatcher.Result result = blockMatcher.matchOrder(order, row);
        if (order.getRemaining() == 0) {
            return Outcome.FILLED;
        }
        if (result == BlockMatcher.Result.MATCH_SHARES) {
            return matchSharesAndPlan(order, row, mayWait, quantityAhead, discount);
        }
        if (result == BlockMatcher.Result.SUSPENDED) {
            return Outcome.SUSPENDED;
        }
        awaitsBetterPrice = result != BlockMatcher.Result.COMPLETE && sumTradable(order, order.getLimitRank()) > 0;
        if (result == BlockMatcher.Result.AWAIT_PEERS) {
            return Outcome.DEFERRED;
        }
        if (hasCurrentTimer(row)) {
            return Outcome.KEEP_WAITING;
        }
        if (result == BlockMatcher.Result.COMPLETE) {
            return classifyShortage(order);
        }
        if (result == BlockMatcher.Result.CLAIM) {
            return Outcome.CLAIM_PLANNED;
        }
        if (policies.hasContentionRules() && !policies.expectsContention(order.getBook(), order.getRemaining())) {
            return classifyYield(order, row, result);
        }
        // An order that would otherwise expire takes the local shares, whichever order they were meant for.
        if (!order.isDay() && matcher.isFillable(order, Matcher.MAX_FILLS_TO_MINIMUM)) {
            return matchSharesAndPlan(order, row, mayWait, quantityAhead, discount);
        }
        // A peer's order may have ended since its claim, and this site can know that only after a delay.
        return isNew(row) && claims.hasRemoteClaims(order.getBook()) ? Outcome.CLAIM_PLANNED : Outcome.UNOBTAINABLE;
    }

    /** An order for which earlier ones leave nothing claims behind them for as long as they may fail or have ended. */
    private Outcome classifyYield(Order order, int row, BlockMatcher.Result result) {
        Outcome shortage = classifyShortage(order);
        awaitsBetterPrice &= shortage == Outcome.UNOBTAINABLE;
        boolean mayInherit = isNew(row) || (result == BlockMatcher.Result.YIELD_TO_UNSUPPLIED && !hasRested(row));
        return shortage == Outcome.UNOBTAINABLE && mayInherit
                ? Outcome.CLAIM_PLANNED
                : deferBesideShares(order, shortage);
    }

    private Outcome matchSharesAndPlan(Order order, int row, boolean mayWait, long quantityAhead, Discount discount) {
        // The last attempt of an IOC or FOK order takes whatever its site has.
        boolean yields = !isNew(row) && (mayWait || order.isDay());
        unclaimedRank = yields ? blockMatcher.findUnclaimedRank(order, row) : order.getLimitRank();
        Outcome outcome = matchUnclaimedSharesAndPlan(order, row, mayWait, quantityAhead, discount);
        return unclaimedRank < order.getLimitRank() ? deferBesideShares(order, outcome) : outcome;
    }

    /** An order does not expire before its time beside shares that earlier orders may yet leave to it. */
    private Outcome deferBesideShares(Order order, Outcome outcome) {
        return outcome == Outcome.UNOBTAINABLE && !order.isDay() && sumTradable(order, order.getLimitRank()) > 0
                ? Outcome.DEFERRED
                : outcome;
    }

    private Outcome matchUnclaimedSharesAndPlan(
            Order order, int row, boolean mayWait, long quantityAhead, Discount discount) {
        MatchResult result = matchOrder(order, /* isProtected= */ mayWait);
        if (order.getRemaining() > 0 && result == MatchResult.COMPLETE) {
            if (hasCurrentTimer(row)) {
                return Outcome.KEEP_WAITING;
            }
            boolean planned = planRequest(order, row, quantityAhead, discount);
            if (search.needsLongSearch()) {
                return Outcome.SUSPENDED;
            }
            if (planned) {
                return Outcome.REQUEST_PLANNED;
            }
            if (awaitsBetterPrice) {
                long requiredBefore = order.getRequiredQuantity();
                result = matchOrder(order, /* isProtected= */ false);
                // An order that has now reached its minimum can use quota that was too little before.
                if (result == MatchResult.COMPLETE
                        && order.getRemaining() > 0
                        && order.getRequiredQuantity() < requiredBefore
                        && state.controls().getRulesVersion() >= REMAINDER_PLAN_RULES_VERSION
                        && planRequest(order, row, quantityAhead, discount)) {
                    return search.needsLongSearch() ? Outcome.SUSPENDED : Outcome.REQUEST_PLANNED;
                }
            }
        }
        return classifyMatch(order, result);
    }

    private Outcome classifyMatch(Order order, MatchResult result) {
        if (order.getRemaining() == 0) {
            return Outcome.FILLED;
        }
        return switch (result) {
            case COMPLETE -> classifyShortage(order);
            case SUSPENDED -> Outcome.SUSPENDED;
            case OVER_LIMIT -> Outcome.OVER_LIMIT;
        };
    }

    private boolean planRequest(Order order, int row, long quantityAhead, Discount discount) {
        return requester.planRequest(order, quantityAhead, discount, awaitsBetterPrice)
                || (row == NO_ROW && planByPriority(order, quantityAhead, discount));
    }

    /**
     * Plans again for a new order for which {@code queuedQuantity} leaves too little, counting only the orders that
     * precede it.
     */
    private boolean planByPriority(Order order, long queuedQuantity, Discount discount) {
        if (queuedQuantity == 0
                || awaitsBetterPrice
                || search.isReached()
                || state.controls().getRulesVersion() < PRICED_QUEUE_RULES_VERSION) {
            return false;
        }
        long quantityAhead = orders.sumQueuedQuantityAhead(order);
        return quantityAhead < queuedQuantity
                && requester.planRequest(order, quantityAhead, discount, /* awaitsBetterPrice= */ false);
    }

    /** A resting order's timer can be seconds away, so it does not stand for a request for the better price. */
    private boolean hasCurrentTimer(int row) {
        return !isNew(row)
                && orders.hasTimer(row)
                && (orders.getMinRetryNanos(row) == 0 || clock.getShardTimeNanos() < orders.getMinRetryNanos(row))
                && !(awaitsBetterPrice && timers.getWaitEndNanos(row) == WaitingOrders.NEVER);
    }

    private Outcome classifyShortage(Order order) {
        if (requester.isFillableVenueWide(order)) {
            return Outcome.UNOBTAINABLE;
        }
        if (search.needsLongSearch()) {
            return Outcome.SUSPENDED;
        }
        return search.isReached() ? Outcome.OVER_LIMIT : Outcome.SOLD_OUT;
    }

    /** An order that is too late to match reports a shortage only if one short search proves it. */
    private Outcome classifyLateOrder(Order order) {
        search.beginSearch(/* isLong= */ false);
        if (matcher.isFillable(order, Matcher.MAX_FILLS_TO_MINIMUM)) {
            return Outcome.TIMED_OUT;
        }
        Outcome shortage = classifyShortage(order);
        return search.isReached() ? Outcome.TIMED_OUT : shortage;
    }

    /**
     * While a site is retired, a release takes effect at once, so the order matches again after its own or a fill's
     * release.
     */
    private MatchResult matchOrder(Order order, boolean isProtected) {
        if (!mover.isReleaseImmediate()) {
            return matchShares(order, isProtected);
        }
        for (int count = 0; count < MAX_MATCHES_PER_ATTEMPT; count++) {
            long shortfallBefore = order.getRemaining() - sumTradable(order, order.getLimitRank());
            long remainingBefore = order.getRemaining();
            MatchResult result = matchShares(order, isProtected);
            if (order.getRemaining() == 0 || result != MatchResult.COMPLETE) {
                return result;
            }
            boolean isRestricted =
                    awaitsBetterPrice && state.controls().getRulesVersion() >= PROTECTED_RELEASE_RULES_VERSION;
            long releaseRank = isRestricted ? maxRank : order.getLimitRank();
            long tradableBefore = sumTradable(order, releaseRank);
            if (requester.planRequest(order, 0, Discount.NONE, /* awaitsBetterPrice= */ false)) {
                mover.releaseBestReserves(order, releaseRank, order.getRemaining(), search);
            }
            long tradable = sumTradable(order, releaseRank);
            boolean isUnchanged = isRestricted
                    ? order.getRemaining() == remainingBefore && tradable == tradableBefore
                    : order.getRemaining() - tradable == shortfallBefore;
            if (isUnchanged) {
                return result;
            }
        }
        return MatchResult.SUSPENDED;
    }

    private MatchResult matchShares(Order order, boolean isProtected) {
        awaitsBetterPrice = false;
        int reference = isProtected ? protection.findReferencePosting(order) : NO_ROW;
        if (search.needsLongSearch()) {
            return MatchResult.SUSPENDED;
        }
        maxRank = reference == NO_ROW ? order.getLimitRank() : order.computeProtectedRank(postings.getRank(reference));
        // A partial fill could leave the order below the reference posting's minimum.
        boolean allOrNone = reference != NO_ROW && postings.getMinQuantity(reference) > 0;
        MatchResult result = matcher.matchOrder(
                order,
                Math.min(maxRank, unclaimedRank),
                allOrNone ? order.getRemaining() : order.getRequiredQuantity());
        mover.flush();
        awaitsBetterPrice = reference != NO_ROW
                && order.getRemaining() > 0
                && sumTradable(order, order.getLimitRank()) > (allOrNone ? 0 : sumTradable(order, maxRank));
        return allOrNone && result == MatchResult.OVER_LIMIT ? MatchResult.COMPLETE : result;
    }

    private long sumTradable(Order order, long maxRank) {
        return postings.getTrees().sumThrough(order.getBook(), Postings.WEIGHT_TRADABLE, maxRank);
    }

    /** Returns whether the order has ended, and logs its expiry if it has a remainder. */
    private boolean endOrderIfDone(Order order, Outcome outcome, boolean mayWait) {
        if (outcome == Outcome.FILLED) {
            return true;
        }
        Reason reason = findExpiryReason(order, outcome, mayWait);
        if (reason != Reason.NONE) {
            log.append(evidence.addBestPrice(order.beginExpiry(log, reason), order));
        }
        if (reason == Reason.NO_LOCAL_QUOTA && !claims.hasRemoteClaims(order.getBook())) {
            requester.prefetchQuota(order);
        }
        return reason != Reason.NONE;
    }

    private Reason findExpiryReason(Order order, Outcome outcome, boolean mayWait) {
        if (order.isDay() && outcome != Outcome.NO_ALLOWANCE) {
            // Where postings have minimums, the order may be unfillable in any number of fills, and so it rests.
            return outcome == Outcome.OVER_LIMIT && !state.books().hasMinimums(order.getBook())
                    ? Reason.QUANTITY_LIMIT
                    : Reason.NONE;
        }
        return switch (outcome) {
            case FILLED, KEEP_WAITING, ALLOWANCE_REQUESTED, POSTPONED -> Reason.NONE;
            case NO_ALLOWANCE -> Reason.DAILY_VALUE_LIMIT;
            case SUSPENDED ->
                pacer.getDelayNanos(order.getAccountId()) > MAX_SUSPENSION_NANOS ? Reason.OVERLOADED : Reason.NONE;
            case REQUEST_PLANNED, CLAIM_PLANNED, DEFERRED -> mayWait ? Reason.NONE : Reason.NO_LOCAL_QUOTA;
            case UNOBTAINABLE -> Reason.NO_LOCAL_QUOTA;
            case TIMED_OUT -> Reason.OVERLOADED;
            case SOLD_OUT -> Reason.SOLD_OUT;
            case OVER_LIMIT -> Reason.QUANTITY_LIMIT;
        };
    }

    private void scheduleNextAttempt(int row, Order order, Outcome outcome) {
        if (outcome == Outcome.SUSPENDED) {
            timers.suspendOrder(row);
            return;
        }
        orders.setSuspended(row, false);
        if (outcome == Outcome.ALLOWANCE_REQUESTED) {
            orders.setTimer(row, allowanceGate.continueWait(row));
            allowancePriority.recordWait(order, row);
            return;
        }
        if (outcome == Outcome.POSTPONED) {
            allowancePriority.postponeOrder(order, row);
            return;
        }
        if (!awaitsBetterPrice) {
            orders.setProtectionEndNanos(row, 0);
        } else if (timers.getWaitEndNanos(row) == WaitingOrders.NEVER) {
            orders.setProtectionEndNanos(row, clock.getShardTimeNanos() + order.getQuotaWaitNanos());
        }
        if (outcome == Outcome.REQUEST_PLANNED) {
            timers.setRetryTimer(row, requester.sendRequest(row, order));
            if (search.needsLongSearch()) {
                timers.suspendOrder(row);
            }
        } else if (outcome == Outcome.CLAIM_PLANNED) {
            timers.setRetryTimer(row, claims.logClaim(row, order));
            claims.serveClaims(order.getBook());
        } else if (outcome == Outcome.DEFERRED) {
            timers.setTimer(row, clock.computeNextTick(DEFERRAL_INTERVAL_NANOS));
        } else if (outcome == Outcome.KEEP_WAITING) {
            if (orders.getMinRetryNanos(row) != 0) {
                // The outstanding request may have preceded the change of the book.
                timers.setTimer(row, orders.getMinRetryNanos(row));
            }
        } else if (policies.hasContentionRules()) {
            timers.restOrder(row, /* polls= */ outcome == Outcome.UNOBTAINABLE);
        } else if (outcome == Outcome.UNOBTAINABLE) {
            timers.setTimer(row, clock.computeNextTick(OrderTimers.POLL_INTERVAL_NANOS));
        }
    }
}
