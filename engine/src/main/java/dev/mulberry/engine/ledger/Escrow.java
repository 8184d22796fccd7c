package dev.mulberry.engine.ledger;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.CacheLineLoader;
import dev.mulberry.engine.state.Cells;
import dev.mulberry.engine.state.SmallTable;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.SumTrees;
import dev.mulberry.engine.state.Table;
import java.util.Arrays;

/**
 * The balances of each posting, and the only code that changes them.
 *
 * <p>A site cannot ask its peers before a fill, so it fills only from its own share, and a share shrinks only by its
 * owner's events or while its owner is known to have stopped. Whatever a site has not imported yet, its view of its own
 * share is therefore never too high. After every change this class checks that no balance is negative and that
 * {@code issued = filled + retired + inDoubt + shares + reserves}.
 *
 * <p>A transfer credits the recipient's share in each site's view when that site applies it. Quota in flight is thus
 * not a balance: it is the part of a share that its owner has not imported yet.
 */
public final class Escrow {
    static final int BALANCE_COUNT = 12;

    private static final int BALANCES_OFFSET = Postings.BALANCES * Long.BYTES;

    private static final int ISSUED = 0;
    private static final int FILLED = 1;
    private static final int RETIRED = 2;
    private static final int IN_DOUBT = 3;
    private static final int SHARES = 4;
    private static final int RESERVES = SHARES + MAX_SITE_COUNT;

    /** The part of this site's share that an undecided park holds. Not a term of the equation. */
    private static final int LOCKED_SHARE = RESERVES + MAX_SITE_COUNT;

    /** The part of this site's reserve that an undecided release holds. Not a term of the equation. */
    private static final int LOCKED_RESERVE = LOCKED_SHARE + 1;

    private final Postings postings;
    private final Transitions transitions;
    private final Table table;
    private final SmallTable shardTotals;
    private final PostingLots lots;
    private final int localSite;
    private final long[] weights = new long[SumTrees.WEIGHT_COUNT];

    Escrow(StateStore store, Postings postings, Transitions transitions, int localSite) {
        this.postings = postings;
        this.transitions = transitions;
        this.localSite = localSite;
        table = postings.getTable();
        shardTotals = store.createSmallTable("escrow.shardTotals", 1, BALANCE_COUNT);
        lots = new PostingLots(store);
    }

    public PostingLots getLots() {
        return lots;
    }

    /** Returns the posting, with all transitions applied, or {@code NO_ROW}. */
    public int findPosting(int accountId, long requestId, int instrumentId, int postingSite) {
        int posting = postings.findAtSite(accountId, requestId, instrumentId, postingSite);
        if (posting != NO_ROW) {
            applyTransitions(posting);
        }
        return posting;
    }

    public long getIssued(int posting) {
        return getBalance(posting, ISSUED);
    }

    public long getFilled(int posting) {
        return getBalance(posting, FILLED);
    }

    public long getRetired(int posting) {
        return getBalance(posting, RETIRED);
    }

    public long getInDoubt(int posting) {
        return getBalance(posting, IN_DOUBT);
    }

    public long getShare(int posting, int site) {
        return getBalance(posting, SHARES + site);
    }

    public long getReserve(int posting, int site) {
        return getBalance(posting, RESERVES + site);
    }

    /** Returns the site's share plus its reserve. */
    public long getHolding(int posting, int site) {
        return getShare(posting, site) + getReserve(posting, site);
    }

    /** Returns the dealer's lifetime total, fills included. */
    public long getPostedQuantity(int posting) {
        return subtractBalances(posting, ISSUED, RETIRED);
    }

    /** Returns the sum of all shares and reserves. */
    public long getRemaining(int posting) {
        long balances = getAddress(posting) + BALANCES_OFFSET;
        return Cells.get(balances, ISSUED)
                - Cells.get(balances, RETIRED)
                - Cells.get(balances, FILLED)
                - Cells.get(balances, IN_DOUBT);
    }

    /** Returns the part of this site's share that it may fill, transfer or park. */
    public long getSpendableShare(int posting) {
        return subtractBalances(posting, SHARES + localSite, LOCKED_SHARE);
    }

    public long getReleasableReserve(int posting) {
        return subtractBalances(posting, RESERVES + localSite, LOCKED_RESERVE);
    }

    /** Returns whether a fill of {@code quantity} meets the minimum or takes the whole remainder. */
    public boolean isValidFillSize(int posting, long quantity) {
        return quantity >= postings.getMinQuantity(posting) || quantity == getRemaining(posting);
    }

    /**
     * Returns the instrument's minimum fill quantity for this posting, or 0. Every share, reserve and move is 0 or at
     * least this, so the remainder is too, whatever the sites fill concurrently.
     */
    public long getMinFillQuantity(int posting) {
        return postings.getMinQuantity(posting) == 0 ? 0 : lots.getMinFillQuantity(posting);
    }

    /** Returns the largest valid fill from this site's share; see {@link #computeFillQuantity}. */
    public long computeLocalFillQuantity(int posting, long orderQuantity, long requiredQuantity) {
        return computeFillQuantity(posting, getSpendableShare(posting), orderQuantity, requiredQuantity);
    }

    /**
     * Returns the largest valid fill of up to {@code orderQuantity} from a share of {@code available}, or 0. A fill
     * that is reduced to leave the minimum fill quantity is the order's last, so it must reach
     * {@code requiredQuantity}.
     */
    public long computeFillQuantity(int posting, long available, long orderQuantity, long requiredQuantity) {
        long quantity = Math.min(orderQuantity, available);
        if (postings.getMinQuantity(posting) == 0) {
            return quantity;
        }
        long maxPartialQuantity = available - lots.getMinFillQuantity(posting);
        if (quantity < available && quantity > maxPartialQuantity) {
            quantity = maxPartialQuantity >= requiredQuantity ? Math.max(0, maxPartialQuantity) : 0;
        }
        return isValidFillSize(posting, quantity) ? quantity : 0;
    }

    /** Returns whether a park or release of the posting is not yet known to be chosen or void. */
    public boolean hasUndecidedMove(int posting) {
        return Cells.getInt(getAddress(posting), Postings.UNDECIDED_COUNT) > 0;
    }

    public long getTotalShare(int site) {
        return shardTotals.get(0, SHARES + site);
    }

    public long getTotalReserve(int site) {
        return shardTotals.get(0, RESERVES + site);
    }

    /** Stops local fills without an event, which is always safe. */
    public void stopFilling(int posting) {
        applyTransitions(posting);
        setFlag(posting, Postings.FLAG_STOPPED, true);
    }

    /** Takes a posting that the sweep will withdraw out of its book's sums at once. */
    public void excludeUntilSweep(int posting) {
        setFlag(posting, Postings.FLAG_AWAITS_SWEEP, true);
    }

    /** Stops local fills for good, without an event. */
    public void withdrawPosting(int posting) {
        setFlag(posting, Postings.FLAG_WITHDRAWN, true);
    }

    /**
     * Returns whether this site's balances are still its lost predecessor's, until {@link #applyTransitions} removes
     * them.
     */
    public boolean hasPredecessorBalances(int posting) {
        return transitions.hasClosure(localSite, Cells.getInt(getAddress(posting), Postings.TRANSITION_COUNT));
    }

    /**
     * Brings a posting that was not obtained from {@link #findPosting} up to date. This site's share can only grow,
     * unless it {@link #hasPredecessorBalances}.
     */
    public void applyTransitions(int posting) {
        int seenCount = Cells.getInt(getAddress(posting), Postings.TRANSITION_COUNT);
        if (seenCount != transitions.getCount()) {
            applyUnseenTransitions(posting, seenCount);
        }
    }

    private void applyUnseenTransitions(int posting, int seenCount) {
        for (int transition = seenCount; transition < transitions.getCount(); transition++) {
            int site = transitions.getSite(transition);
            if (transitions.getKind(transition) == Transitions.KIND_RESERVE_RELEASE) {
                moveBalance(posting, RESERVES + site, SHARES + site, getReserve(posting, site));
            } else {
                divideReserve(posting, site);
            }
            if (transitions.isClosure(transition)) {
                // An early cancel may have been lost with its site. One that was not is sent or logged again.
                postings.setFlag(posting, Postings.FLAG_STOPPED, false);
            }
            if (transitions.isClosure(transition) && getShare(posting, site) > 0) {
                moveBalance(posting, SHARES + site, IN_DOUBT, getShare(posting, site));
                postings.setFlag(posting, Postings.FLAG_IN_DOUBT_UNREPORTED, true);
            }
        }
        postings.setHome(posting, transitions.resolveSuccessor(postings.getHome(posting), seenCount));
        Cells.setInt(getWritableAddress(posting), Postings.TRANSITION_COUNT, transitions.getCount());
        verifyAndIndex(posting);
    }

    void prefetchPosting(int posting, CacheLineLoader loader) {
        postings.prefetchPosting(posting, loader);
    }

    int openPosting(int origin, Event posted) {
        int posting = postings.createPosting(origin, posted);
        lots.recordPosting(posting, origin, posted.getInstrumentId(), posted.get(EventField.MIN_QUANTITY) > 0);
        Cells.setInt(getWritableAddress(posting), Postings.TRANSITION_COUNT, transitions.getCount());
        issueQuantity(posting, posted.get(EventField.QUANTITY));
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            addBalance(posting, SHARES + site, posted.get(EventField.getQuantityField(site)));
        }
        verifyAndIndex(posting);
        return posting;
    }

    /** Enters a restored posting's weights in its book, without queueing any work. */
    public void restoreWeights(int posting) {
        verifyAndWeigh(posting);
        postings.getTreeWriter().setWeights(posting, weights);
        updateThreshold(posting);
    }

    /** Drops the locks and flags that another site had for a posting of its snapshot, and weighs it for this site. */
    void clearLocalState(int posting) {
        addBalance(posting, LOCKED_SHARE, -getBalance(posting, LOCKED_SHARE));
        addBalance(posting, LOCKED_RESERVE, -getBalance(posting, LOCKED_RESERVE));
        postings.setFlag(posting, Postings.FLAG_SUSPENDED | Postings.FLAG_STOPPED | Postings.FLAG_AWAITS_SWEEP, false);
        restoreWeights(posting);
    }

    /** Retires what is left and deletes the posting. */
    void closePosting(int posting) {
        if (hasUndecidedMove(posting)) {
            throw createViolation(posting, "closed with an undecided park or release");
        }
        postings.addRetiredQuantity(posting, -getRetired(posting));
        for (int balance = SHARES; balance < LOCKED_SHARE; balance++) {
            moveBalance(posting, balance, RETIRED, getBalance(posting, balance));
        }
        postings.addIssuedQuantity(posting, -getIssued(posting));
        postings.deletePosting(posting, getFilled(posting));
    }

    void applyFill(int posting, int site, long quantity) {
        long address = getWritableAddress(posting);
        moveBalance(posting, address + BALANCES_OFFSET, SHARES + site, FILLED, quantity);
        long remaining = verifyBalances(posting, address + BALANCES_OFFSET);
        if (Cells.get(address, Postings.MIN_QUANTITY) == 0 && isOffered(address, remaining)) {
            postings.subtractFill(posting, site, quantity, site == localSite ? quantity : 0);
        } else {
            verifyAndIndex(posting);
        }
    }

    void applyTransfer(int posting, int granter, int recipient, long quantity) {
        moveBalance(posting, SHARES + granter, SHARES + recipient, quantity);
        verifyAndIndex(posting);
    }

    void moveShareIntoDoubt(int posting, int site, long quantity) {
        moveBalance(posting, SHARES + site, IN_DOUBT, quantity);
        setFlag(posting, Postings.FLAG_IN_DOUBT_UNREPORTED, true);
    }

    void issueIntoDoubt(int posting, long quantity) {
        issueQuantity(posting, quantity);
        addBalance(posting, IN_DOUBT, quantity);
        setFlag(posting, Postings.FLAG_IN_DOUBT_UNREPORTED, true);
    }

    /** Applies an AMENDED or REPRICED event of the home. */
    void amendPosting(int posting, int home, Event amended) {
        long increase = 0;
        if (amended.getType() == EventType.AMENDED) {
            for (int site = 0; site < MAX_SITE_COUNT; site++) {
                long retired = amended.get(EventField.getQuantityField(site));
                moveBalance(posting, SHARES + site, RETIRED, retired);
                postings.addRetiredQuantity(posting, retired);
            }
            increase = requireNonNegative(posting, amended.get(EventField.QUANTITY) - getPostedQuantity(posting));
            issueQuantity(posting, increase);
            addBalance(posting, SHARES + home, increase);
            setFlag(posting, Postings.FLAG_FROZEN, false);
        }
        if (increase > 0 || amended.get(EventField.PRICE) != postings.getPrice(posting)) {
            postings.repositionPosting(posting, amended.get(EventField.PRICE), amended.getTimestamp());
        }
    }

    /** Registers a park or release whose outcome is not known. The custodian locks the quantity meanwhile. */
    void beginReserveMove(int posting, int custodian, int recipient, long quantity) {
        lockReserveMove(posting, custodian, recipient, quantity, 1);
        finishReserveMove(posting, custodian == localSite);
    }

    void decideReserveMove(int posting, int custodian, int recipient, long quantity, boolean chosen) {
        applyTransitions(posting);
        lockReserveMove(posting, custodian, recipient, quantity, -1);
        if (chosen && recipient == Reserves.TO_RESERVE) {
            moveBalance(posting, SHARES + custodian, RESERVES + custodian, quantity);
        } else if (chosen) {
            moveBalance(posting, RESERVES + custodian, SHARES + recipient, quantity);
        }
        finishReserveMove(
                posting, custodian == localSite || (recipient != Reserves.TO_RESERVE && recipient != custodian));
    }

    /** A move between another site's share and its reserve changes no weight, and so need not load the book. */
    private void finishReserveMove(int posting, boolean mayChangeWeights) {
        long address = getAddress(posting);
        if (mayChangeWeights
                || !isOffered(address, verifyBalances(posting, address + BALANCES_OFFSET))
                || postings.hasAnyFlag(posting, Postings.FLAG_IN_DOUBT_UNREPORTED)) {
            verifyAndIndex(posting);
        } else {
            postings.rematchIfMinimums(posting);
        }
    }

    /** Starts a transition of {@code kind}, which each posting undergoes when it is next used. */
    void beginTransition(int site, int kind) {
        transitions.append(site, kind);
    }

    public void setFlag(int posting, int flag, boolean value) {
        postings.setFlag(posting, flag, value);
        verifyAndIndex(posting);
    }

    private void lockReserveMove(int posting, int custodian, int recipient, long quantity, int sign) {
        Cells.addInt(getWritableAddress(posting), Postings.UNDECIDED_COUNT, sign);
        if (custodian == localSite) {
            addBalance(posting, recipient == Reserves.TO_RESERVE ? LOCKED_SHARE : LOCKED_RESERVE, sign * quantity);
        }
    }

    /**
     * Halves a reserve between the custodian's peers in whole lots, unless a half would be below the posting's minimum.
     */
    private void divideReserve(int posting, int custodian) {
        long reserve = getReserve(posting, custodian);
        long roundedHalf = lots.roundDownToLot(posting, reserve / 2);
        long half = roundedHalf >= postings.getMinQuantity(posting) ? roundedHalf : 0;
        moveBalance(posting, RESERVES + custodian, SHARES + Sites.getFirstPeer(custodian), reserve - half);
        moveBalance(posting, RESERVES + custodian, SHARES + Sites.getSecondPeer(custodian), half);
    }

    /** Checks the equation, updates the book's sums and queues any event that this site now owes. */
    private void verifyAndIndex(int posting) {
        boolean offered = verifyAndWeigh(posting);
        postings.setWeights(posting, weights);
        updateThreshold(posting);
        if (!offered || postings.hasAnyFlag(posting, Postings.FLAG_IN_DOUBT_UNREPORTED)) {
            postings.queueReview(posting);
        }
    }

    private void updateThreshold(int posting) {
        if (postings.getMinQuantity(posting) > 0) {
            postings.getTreeWriter()
                    .setThreshold(posting, Math.min(postings.getMinQuantity(posting), getRemaining(posting)));
        }
    }

    /** Checks the equation, computes {@link #weights}, and returns whether the posting is offered. */
    private boolean verifyAndWeigh(int posting) {
        long address = getAddress(posting);
        long balances = address + BALANCES_OFFSET;
        boolean offered = isOffered(address, verifyBalances(posting, balances));
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            weights[site] = offered ? Cells.get(balances, SHARES + site) + Cells.get(balances, RESERVES + site) : 0;
        }
        long spendable = Cells.get(balances, SHARES + localSite) - Cells.get(balances, LOCKED_SHARE);
        weights[Postings.WEIGHT_TRADABLE] = offered && isValidFillSize(posting, spendable) ? spendable : 0;
        weights[Postings.WEIGHT_OFFERED] = offered ? 1 : 0;
        return offered;
    }

    /**
     * Checks the equation of the balances that start at address {@code balances}, and returns the remaining quantity.
     */
    private long verifyBalances(int posting, long balances) {
        long remaining = 0;
        for (int balance = SHARES; balance < LOCKED_SHARE; balance++) {
            remaining += Cells.get(balances, balance);
        }
        long spent = Cells.get(balances, FILLED) + Cells.get(balances, RETIRED) + Cells.get(balances, IN_DOUBT);
        if (spent + remaining != Cells.get(balances, ISSUED)
                || Cells.get(balances, SHARES + localSite) < Cells.get(balances, LOCKED_SHARE)
                || Cells.get(balances, RESERVES + localSite) < Cells.get(balances, LOCKED_RESERVE)) {
            throw createViolation(posting, "escrow equation does not hold");
        }
        return remaining;
    }

    private static boolean isOffered(long address, long remaining) {
        return remaining > 0 && (Cells.getInt(address, Postings.FLAGS) & Postings.FLAGS_NOT_TRADABLE) == 0;
    }

    private void issueQuantity(int posting, long quantity) {
        addBalance(posting, ISSUED, quantity);
        postings.addIssuedQuantity(posting, quantity);
    }

    private void moveBalance(int posting, int source, int destination, long quantity) {
        moveBalance(posting, getWritableAddress(posting) + BALANCES_OFFSET, source, destination, quantity);
    }

    private void moveBalance(int posting, long balances, int source, int destination, long quantity) {
        Cells.add(balances, source, -requireNonNegative(posting, quantity));
        requireNonNegative(posting, Cells.get(balances, source));
        Cells.add(balances, destination, quantity);
        shardTotals.add(0, source, -quantity);
        shardTotals.add(0, destination, quantity);
    }

    private void addBalance(int posting, int balance, long delta) {
        requireNonNegative(posting, Cells.add(getWritableAddress(posting), Postings.BALANCES + balance, delta));
        shardTotals.add(0, balance, delta);
    }

    private long getBalance(int posting, int balance) {
        return Cells.get(getAddress(posting), Postings.BALANCES + balance);
    }

    private long subtractBalances(int posting, int minuend, int subtrahend) {
        long balances = getAddress(posting) + BALANCES_OFFSET;
        return Cells.get(balances, minuend) - Cells.get(balances, subtrahend);
    }

    private long requireNonNegative(int posting, long quantity) {
        if (quantity < 0) {
            throw createViolation(posting, "negative quantity " + quantity);
        }
        return quantity;
    }

    private IllegalStateException createViolation(int posting, String problem) {
        long[] balances = new long[BALANCE_COUNT];
        Arrays.setAll(balances, balance -> getBalance(posting, balance));
        return new IllegalStateException(
                "%s: site=%d accountId=%d requestId=%d [issued, filled, retired, inDoubt, 3 shares, 3 reserves, 2 locks]=%s"
                        .formatted(
                                problem,
                                localSite,
                                postings.getAccountId(posting),
                                postings.getRequestId(posting),
                                Arrays.toString(balances)));
    }

    private long getAddress(int posting) {
        return table.getAddress(posting, Postings.GEOMETRY);
    }

    private long getWritableAddress(int posting) {
        return table.getWritableAddress(posting, Postings.GEOMETRY);
    }
}
