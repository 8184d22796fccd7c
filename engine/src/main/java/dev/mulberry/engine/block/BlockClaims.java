package dev.mulberry.engine.block;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.Books;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.Matcher;
import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.matching.SearchLimit;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.policy.Policies;
import dev.mulberry.engine.policy.QuotaMover;
import dev.mulberry.engine.policy.QuotaRequester;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.KeyHash;

/** Logs this site's claims, follows the peers', and moves this site's part of the fills of both. */
public final class BlockClaims {
    /** Allows for the commits at both sites. A claim that is repeated too early moves nothing twice. */
    private static final long RETRY_MARGIN_NANOS = 8 * ShardClock.NANOS_PER_MILLI;

    private final ShardState state;
    private final EventLog log;
    private final WaitingOrders orders;
    private final QuotaMover mover;
    private final QuotaRequester requester;
    private final SearchLimit search;
    private final RemoteClaims remoteClaims;
    private final ClaimQueue queue;
    private final CentralMatch match;
    private final Policies policies;
    private final DeferredSupplies deferredSupplies;
    private final ClaimSupplier supplier;
    private final Claim ownClaim = new Claim();

    public BlockClaims(
            ShardState state,
            EventLog log,
            WaitingOrders orders,
            Policies policies,
            Matcher matcher,
            QuotaMover mover,
            QuotaRequester requester,
            SearchLimit search) {
        this.state = state;
        this.log = log;
        this.orders = orders;
        this.mover = mover;
        this.requester = requester;
        this.search = search;
        remoteClaims = new RemoteClaims(state);
        queue = new ClaimQueue(state, orders, remoteClaims);
        match = new CentralMatch(state, matcher, search);
        this.policies = policies;
        deferredSupplies = new DeferredSupplies(state.store());
        supplier = new ClaimSupplier(state, policies, mover, match, deferredSupplies);
    }

    /** Logs the claim of the waiting order in {@code row}, and returns the shard time at which to repeat it. */
    public long logClaim(int row, Order order) {
        int firstPeer = Sites.getFirstPeer(state.getLocalSite());
        int secondPeer = Sites.getSecondPeer(state.getLocalSite());
        int excludedSite = !state.contacts().isAvailable(firstPeer)
                ? firstPeer
                : state.contacts().isAvailable(secondPeer) ? Event.UNKNOWN_SITE : secondPeer;
        long timestamp = orders.getTimestamp(row);
        boolean hasRested = policies.hasContentionRules()
                && orders.hasRested(row, state.clock().getShardTimeNanos());
        if (hasRested) {
            queue.loadClaims(order.getBook(), row);
            timestamp = queue.truncateAtOrder(row);
        }
        log.append(beginClaim(row, order)
                .set(EventField.INSTRUMENT_ID, order.getInstrumentId())
                .set(
                        EventField.SIDE,
                        state.books().getPostingSide(order.getBook()).value())
                .set(EventField.PRICE, order.getPrice())
                .set(EventField.QUANTITY, order.getRemaining())
                .set(EventField.MIN_QUANTITY, order.getRequiredQuantity())
                .set(EventField.PRIORITY_TIMESTAMP, timestamp)
                .set(EventField.SITE, excludedSite)
                .set(EventField.FIRM_ID, order.getFirmId())
                .set(EventField.ORDER_KEY, computeOrderKey(order.getAccountId(), order.getRequestId())));
        if (hasRested && orders.getFirstClaimIndex(row) == 0) {
            orders.setFirstClaimIndex(row, state.logs().getLastIndex(state.getLocalSite()));
        }
        if (policies.hasContentionRules() && orders.getFirstClaimTimestamp(row) == 0) {
            orders.setFirstClaimTimestamp(row, state.clock().getLastTimestamp());
        }
        return requester.computeRetryNanos(row, RETRY_MARGIN_NANOS);
    }

    /**
     * The first claim that a change of the book makes an order repeat includes that change, and no later one. An order
     * that awaited them all would never fill amid rapid quotes. See journal/decisions/contended-claims.md.
     */
    private Event beginClaim(int row, Order order) {
        long nowTimestamp = HybridTimestamp.computeNext(
                state.clock().getLastTimestamp(), state.clock().getWallNanos());
        if (orders.getMaxChangeTimestamp(row) == WaitingOrders.NEVER && hasChangedSinceFirstClaim(row, order)) {
            orders.setMaxChangeTimestamp(row, nowTimestamp);
        }
        long maxChangeTimestamp = orders.getMaxChangeTimestamp(row);
        return maxChangeTimestamp == WaitingOrders.NEVER
                ? log.beginEvent(EventType.FILLS_CLAIMED)
                : log.beginEvent(EventType.EARLIER_FILLS_CLAIMED)
                        .set(EventField.AGE_MILLIS, (nowTimestamp - maxChangeTimestamp) / ShardClock.NANOS_PER_MILLI);
    }

    private boolean hasChangedSinceFirstClaim(int row, Order order) {
        if (orders.getFirstClaimTimestamp(row) == 0) {
            return false;
        }
        queue.loadClaims(order.getBook(), row);
        queue.truncateAtOrder(row);
        match.takeClaims(order.getBook(), queue);
        ownClaim.loadOrder(
                order, Long.MAX_VALUE, state.getLocalSite(), state.contacts().getAvailableSites());
        match.matchClaim(ownClaim);
        return match.findLatestChangeTimestamp(ownClaim) > orders.getFirstClaimTimestamp(row);
    }

    /**
     * Records an imported FILLS_CLAIMED event. The book's review serves it, together with the other claims of the same
     * import.
     */
    public void recordClaim(int origin, Event claimed) {
        int book = state.books().findBook(claimed.getInstrumentId(), claimed.getSide());
        if (book != NO_ROW) {
            // The origin repeats the claim after its own longest round trip, which is at most twice this site's.
            long lifetimeNanos =
                    (policies.hasContentionRules() ? 2 : 1) * state.getMaxRoundTripNanos() + 2 * RETRY_MARGIN_NANOS;
            remoteClaims.addClaim(book, origin, claimed, state.clock().getShardTimeNanos() + lifetimeNanos);
            state.books().markReplenished(book);
        }
    }

    /** Takes a peer's fill of {@code book}, which can end a claim, or make another one need a different posting. */
    public void recordFill(int book, int origin, Event fill) {
        if (remoteClaims.hasClaims(book) || hasLocalClaims(book)) {
            if (fill.hasFlag(Event.FLAG_QUEUED)) {
                int orderKey = computeOrderKey(fill.getAccountId(), fill.getRequestId());
                remoteClaims.reduceClaim(book, origin, orderKey, fill.get(EventField.REMAINING_QUANTITY));
            }
            state.books().markReplenished(book);
        }
    }

    /** Takes the expiry or the cancel of a peer's waiting order. */
    public void recordOrderEnd(int origin, Event ended) {
        int book = remoteClaims.getCount() == 0
                ? NO_ROW
                : state.books().findBook(ended.getInstrumentId(), Books.getOppositeSide(ended.getSide()));
        if (book != NO_ROW && remoteClaims.hasClaims(book)) {
            long orderId =
                    ended.getType() == EventType.ORDER_CANCELLED ? ended.getTargetRequestId() : ended.getRequestId();
            remoteClaims.reduceClaim(book, origin, computeOrderKey(ended.getAccountId(), orderId), 0);
            state.books().markReplenished(book);
        }
    }

    /** Most waiting orders of a hot book request quota instead, and release reserves for themselves. */
    private boolean hasLocalClaims(int book) {
        return orders.findOldestGathering(book) != NO_ROW
                && policies.hasContentionRules()
                && policies.allowsClaims()
                && !policies.expectsContention(book, 0);
    }

    /** Removes the book's expired claims, and returns whether any is left. */
    public boolean hasRemoteClaims(int book) {
        remoteClaims.removeExpiredClaims(book);
        return remoteClaims.hasClaims(book);
    }

    /**
     * Moves what the book's claims lack and this site should supply. It is idempotent, so every change of the book can
     * call it.
     */
    public void serveClaims(int book) {
        if (policies.hasContentionRules()) {
            supplyClaims(book, Sites.EMPTY_SET);
        } else {
            serveClaimsUnderRules6(book);
        }
    }

    /** Returns the shard time at which the rate limit allows {@link #runDeferredSupply}. */
    public long getNextSupplyNanos() {
        return deferredSupplies.getNextDueNanos();
    }

    public void runDeferredSupply() {
        int book = deferredSupplies.getNextBook();
        search.beginSearch(/* isLong= */ true);
        supplyClaims(book, Sites.toSet(deferredSupplies.takeNextRecipient()));
    }

    private void supplyClaims(int book, int dueSites) {
        queue.loadClaims(book, NO_ROW);
        match.takeClaims(book, queue);
        supplier.supplyClaims(book, dueSites);
    }

    private void serveClaimsUnderRules6(int book) {
        queue.loadRemoteClaims(book, Long.MAX_VALUE);
        int row = orders.findOldestGathering(book);
        for (int count = 0; row != NO_ROW && count < ClaimQueue.RULES_6_MAX_LOCAL_CLAIMS; count++) {
            if (!orders.isWithdrawn(row, state.withdrawals())) {
                queue.addWaitingOrder(row);
            }
            row = orders.findNextGathering(row);
        }
        match.beginBook(book);
        for (int index = 0; index < queue.getCount(); index++) {
            Claim claim = queue.getClaim(index);
            match.matchClaim(claim);
            // The match reads the ledger, so it must record the holdings before any of them moves.
            match.takeFills(claim);
            if (claim.remoteRow == NO_ROW) {
                releaseReserves();
            } else {
                sendContributions(claim);
            }
        }
    }

    /** Like {@link #serveClaims}, as a step of its own. */
    public void runServingStep(int book) {
        if (hasRemoteClaims(book) || hasLocalClaims(book)) {
            search.beginSearch(/* isLong= */ true);
            serveClaims(book);
        }
    }

    /** Releases this site's reserve of each posting of the last match whose share is short. */
    void releaseReserves() {
        for (int fill = 0; fill < match.getFillCount(); fill++) {
            int posting = match.getPosting(fill);
            long quantity = match.getQuantity(fill);
            if (state.escrow().computeLocalFillQuantity(posting, quantity, quantity) < quantity) {
                mover.releaseReserve(posting, state.getLocalSite(), Long.MAX_VALUE);
            }
        }
        mover.flush();
    }

    ClaimQueue getQueue() {
        return queue;
    }

    CentralMatch getMatch() {
        return match;
    }

    /**
     * Returns 31 bits, which distinguish the few claims of a book. A collision misdirects quota until the claims
     * expire.
     */
    private static int computeOrderKey(int accountId, long requestId) {
        return Long.hashCode(KeyHash.combine(accountId, requestId)) >>> 1;
    }

    private void sendContributions(Claim claim) {
        long releasedBefore = remoteClaims.getReleasedQuantity(claim.remoteRow);
        for (int fill = 0; fill < match.getFillCount(); fill++) {
            int posting = match.getPosting(fill);
            long contribution = match.getContribution(fill, state.getLocalSite());
            long locked = state.escrow().getReserve(posting, state.getLocalSite())
                    - state.escrow().getReleasableReserve(posting);
            long sent = Math.min(contribution, Math.min(releasedBefore, locked));
            releasedBefore -= sent;
            if (contribution > sent) {
                long missing = state.controls()
                        .getInstruments()
                        .roundUpToLot(state.postings().getInstrumentId(posting), contribution - sent);
                long released = mover.releaseReserve(posting, claim.site, missing);
                mover.transferShare(posting, claim.site, missing - released);
                remoteClaims.addReleasedQuantity(claim.remoteRow, released);
            }
        }
        mover.flush();
    }
}
