package dev.mulberry.engine.ledger;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.state.CacheLineLoader;
import dev.mulberry.engine.state.Cells;
import dev.mulberry.engine.state.CircularLists;
import dev.mulberry.engine.state.PageGeometry;
import dev.mulberry.engine.state.RecentTable;
import dev.mulberry.engine.state.RequestRows;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.RowMeter;
import dev.mulberry.engine.state.RowQueue;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.SumTreeWriter;
import dev.mulberry.engine.state.SumTrees;
import dev.mulberry.engine.state.Table;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;

/**
 * The terms and flags of all live postings, each in the price-time tree of its book. A posting is a row number that is
 * valid until the posting closes. Its balances are in the same row and belong to {@link Escrow}.
 */
public final class Postings extends RequestRows {
    /** Tree weights 0 to 2 are each site's share plus reserve, or 0 while this site may not trade the posting. */
    public static final int WEIGHT_TRADABLE = MAX_SITE_COUNT;

    /** The tree weight that is 1 if any site's weight is positive. */
    public static final int WEIGHT_OFFERED = WEIGHT_TRADABLE + 1;

    /** Prices are positive, so no posting has this rank. */
    public static final long NO_RANK = 0;

    public static final int FLAG_CANCELLED = 1;

    /** A reduction is pending: no site fills, transfers or parks. */
    public static final int FLAG_FROZEN = 1 << 1;

    /** This site has lost contact with the home. */
    public static final int FLAG_SUSPENDED = 1 << 2;

    /** This site knows of a cancel whose event it does not have yet. */
    public static final int FLAG_STOPPED = 1 << 3;

    public static final int FLAG_IN_DOUBT_UNREPORTED = 1 << 4;

    /** A mass cancel or the close covers the posting, and another site is expected to cancel it. */
    public static final int FLAG_WITHDRAWN = 1 << 7;

    /** A search found that the posting is covered, before the sweep did. */
    public static final int FLAG_AWAITS_SWEEP = 1 << 6;

    /** A mass cancel covers the posting unless it is a repeat; see {@link HeldPostings}. */
    public static final int FLAG_HELD = 1 << 12;

    public static final int FLAGS_NOT_TRADABLE = FLAG_CANCELLED
            | FLAG_FROZEN
            | FLAG_SUSPENDED
            | FLAG_STOPPED
            | FLAG_WITHDRAWN
            | FLAG_AWAITS_SWEEP
            | FLAG_HELD;

    private static final int FLAG_REVIEW_QUEUED = 1 << 5;
    private static final int POSTING_SITE_SHIFT = 8;
    private static final int HOME_SHIFT = 10;
    private static final int SITE_MASK = 0b11;
    private static final int REQUESTS_PER_CLOSED_POSTING = 128;

    /** Every cancel of an ended order searches the closed postings once per site. */
    private static final int CLOSED_POSTINGS_PER_BUCKET = 2;

    private static final RowLayout LAYOUT = createLayout();
    static final int FLAGS = LAYOUT.addInt();
    private static final int TREE_ENTRY = LAYOUT.addLong();
    private static final int LAST_AMEND_ID = LAYOUT.addLong();
    private static final int BOOK = LAYOUT.addInt();
    static final int MIN_QUANTITY = LAYOUT.addLong();
    static final int TRANSITION_COUNT = LAYOUT.addInt();
    static final int UNDECIDED_COUNT = LAYOUT.addInt();
    private static final int PREVIOUS_OF_ACCOUNT = LAYOUT.addInt();
    private static final int NEXT_OF_ACCOUNT = LAYOUT.addInt();
    private static final int SUSPEND_AFTER_MILLIS = LAYOUT.addInt();
    static final int BALANCES = LAYOUT.addLongs(Escrow.BALANCE_COUNT);

    /** The timestamp of the POSTED event, or 0 if that precedes every scope of {@link Withdrawals}. */
    static final int POSTED_TIMESTAMP = LAYOUT.addLong();

    static final PageGeometry GEOMETRY = PageGeometry.ofWidth(LAYOUT.getWidth());
    private static final int LINE_COUNT = Math.ceilDiv(LAYOUT.getWidth(), Table.LONGS_PER_CACHE_LINE);

    private final RowMeter meter;
    private final Books books;
    private final SumTrees trees;
    private final SumTreeWriter treeWriter;
    private final CircularLists accountLists;
    private final RecentTable closedTotals;

    /** By posting, when its last reduction started. What a previous posting has left in a row precedes the next one. */
    private final Table reductionTimestamps;

    /** The number of postings with a minimum. While it is 0, a fill need not read its book's row. */
    private long minimumCount;

    /** Holds each live posting at most once. */
    private final RowQueue reviewQueue;

    private final FrozenPostings frozenPostings = new FrozenPostings();

    /** A hint that changes no result, so not part of the state. */
    private int expectedPosting;

    Postings(StateStore store, Books books, int maxRetainedRequests) {
        super(store, "postings", LAYOUT);
        table.fixGeometry(GEOMETRY);
        this.books = books;
        trees = new SumTrees(store, "postings.trees", table, TREE_ENTRY);
        treeWriter = new SumTreeWriter(trees);
        accountLists = new CircularLists(store, "postings.accountLists", table, PREVIOUS_OF_ACCOUNT, NEXT_OF_ACCOUNT);
        closedTotals = new RecentTable(
                store,
                "postings.closedTotals",
                Math.max(1, maxRetainedRequests / REQUESTS_PER_CLOSED_POSTING),
                CLOSED_POSTINGS_PER_BUCKET);
        reductionTimestamps = store.createTable("postings.reductionTimestamps", 1);
        store.addScalar("postings.minimumCount", () -> minimumCount, value -> minimumCount = value);
        reviewQueue = new RowQueue(store, "postings.reviewQueue", 1);
        meter = store.getRowMeter();
        meter.setRestoreListener(this::indexRestoredPostings);
    }

    /** Returns the trees, by book. Keys are (rank, priority timestamp); a threshold is the smallest valid fill. */
    public SumTrees getTrees() {
        return trees;
    }

    public FrozenPostings getFrozenPostings() {
        return frozenPostings;
    }

    public CircularLists getAccountLists() {
        return accountLists;
    }

    /** Returns the posting with this name, or {@code NO_ROW}. */
    public int findAtSite(int accountId, long requestId, int instrumentId, int postingSite) {
        return expectedPosting != NO_ROW
                        && hasKey(expectedPosting, packIds(accountId, instrumentId), requestId)
                        && getPostingSite(expectedPosting) == postingSite
                ? expectedPosting
                : searchIndex(accountId, requestId, instrumentId, postingSite);
    }

    private int searchIndex(int accountId, long requestId, int instrumentId, int postingSite) {
        int posting = findFirst(accountId, requestId, instrumentId);
        while (posting != NO_ROW && getPostingSite(posting) != postingSite) {
            posting = findNext(posting);
        }
        return posting;
    }

    /**
     * Names the likely posting of the next event, so that the ledger need not search the index. A free row matches no
     * key.
     */
    public void setExpectedPosting(int posting) {
        expectedPosting = posting;
    }

    public void prefetchPosting(int posting, CacheLineLoader loader) {
        loader.addLines(getAddress(posting), LINE_COUNT);
    }

    public void prefetchPostingsOfBook(int book, CacheLineLoader loader) {
        trees.prefetchRows(book, LINE_COUNT, loader);
    }

    void prefetchAccount(int accountId, CacheLineLoader loader) {
        accountLists.prefetchList(accountId, loader);
    }

    void prefetchDeletion(int posting, CacheLineLoader loader) {
        prefetchAccount(getAccountId(posting), loader);
        accountLists.prefetchNeighbours(posting, loader);
    }

    public long getRequestId(int posting) {
        return getSecondKey(posting);
    }

    public int getBook(int posting) {
        return Cells.getInt(getAddress(posting), BOOK);
    }

    public long getRank(int posting) {
        return trees.getMajorKey(posting);
    }

    /** Returns the rank of the book's best posting that has {@code weight}, or {@link #NO_RANK}. */
    public long findBestRank(int book, int weight) {
        int posting = trees.findFirstWeighted(book, weight);
        return posting == NO_ROW ? NO_RANK : getRank(posting);
    }

    /** Returns when the posting was last posted, repriced, increased or frozen for a reduction. */
    public long getChangeTimestamp(int posting) {
        return Math.max(
                Math.max(table.get(posting, POSTED_TIMESTAMP), trees.getMinorKey(posting)),
                reductionTimestamps.get(posting, 0));
    }

    void setReductionTimestamp(int posting, long timestamp) {
        reductionTimestamps.set(posting, 0, timestamp);
    }

    public long getPrice(int posting) {
        return Math.abs(getRank(posting));
    }

    public Side getSide(int posting) {
        return getRank(posting) > 0 ? Side.SELL : Side.BUY;
    }

    public long getMinQuantity(int posting) {
        return Cells.get(getAddress(posting), MIN_QUANTITY);
    }

    /**
     * Returns the site that logged the posting. Unlike the home, it is part of the posting's name and never changes.
     */
    public int getPostingSite(int posting) {
        return (Cells.getInt(getAddress(posting), FLAGS) >> POSTING_SITE_SHIFT) & SITE_MASK;
    }

    public int getHome(int posting) {
        return (Cells.getInt(getAddress(posting), FLAGS) >> HOME_SHIFT) & SITE_MASK;
    }

    public long getLastAmendId(int posting) {
        return Cells.get(getAddress(posting), LAST_AMEND_ID);
    }

    public int getSuspendAfterMillis(int posting) {
        return Cells.getInt(getAddress(posting), SUSPEND_AFTER_MILLIS);
    }

    public boolean hasAnyFlag(int posting, int flags) {
        return (Cells.getInt(getAddress(posting), FLAGS) & flags) != 0;
    }

    /**
     * Returns the final filled quantity of a recently closed posting, or {@code Protocol.UNKNOWN_QUANTITY}.
     *
     * @param postingSite a site, or {@link Event#UNKNOWN_SITE} for any
     */
    public long findClosedTotal(int accountId, long requestId, int instrumentId, int postingSite) {
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            if (site == postingSite || postingSite == Event.UNKNOWN_SITE) {
                long total = closedTotals.find(packIds(accountId, instrumentId) * MAX_SITE_COUNT + site, requestId);
                if (total != RecentTable.ABSENT) {
                    return total;
                }
            }
        }
        return Protocol.UNKNOWN_QUANTITY;
    }

    public boolean hasQueuedReview() {
        return !reviewQueue.isEmpty();
    }

    /** Returns the next posting for which this site may owe an event, or {@code NO_ROW} if it has closed since. */
    public int takeQueuedReview() {
        int posting = (int) reviewQueue.removeHead();
        if (!isLive(posting) || !hasAnyFlag(posting, FLAG_REVIEW_QUEUED)) {
            return NO_ROW;
        }
        setFlag(posting, FLAG_REVIEW_QUEUED, false);
        return posting;
    }

    public void queueReview(int posting) {
        if (!hasAnyFlag(posting, FLAG_REVIEW_QUEUED)) {
            setFlag(posting, FLAG_REVIEW_QUEUED, true);
            reviewQueue.append(posting);
        }
    }

    int createPosting(int origin, Event posted) {
        int posting = insertRequest(posted.getAccountId(), posted.getRequestId(), posted.getInstrumentId());
        int book = books.findOrCreate(posted.getInstrumentId(), posted.getSide());
        Cells.setInt(getWritableAddress(posting), BOOK, book);
        Cells.setInt(getWritableAddress(posting), FLAGS, (origin << POSTING_SITE_SHIFT) | (origin << HOME_SHIFT));
        Cells.set(getWritableAddress(posting), MIN_QUANTITY, posted.get(EventField.MIN_QUANTITY));
        Cells.setInt(getWritableAddress(posting), SUSPEND_AFTER_MILLIS, posted.getInt(EventField.SUSPEND_AFTER_MILLIS));
        insertIntoBook(
                posting, Books.computeRank(posted.getSide(), posted.get(EventField.PRICE)), posted.getTimestamp());
        accountLists.append(posted.getAccountId(), posting);
        if (getMinQuantity(posting) > 0) {
            books.addMinimumCount(book, 1);
            minimumCount++;
        }
        if (getSuspendAfterMillis(posting) > 0) {
            queueReview(posting);
        }
        return posting;
    }

    public void insertIntoBook(int posting, long rank, long timestamp) {
        treeWriter.insert(getBook(posting), posting, rank, timestamp);
    }

    void deletePosting(int posting, long filledQuantity) {
        closedTotals.append(
                getFirstKey(posting) * MAX_SITE_COUNT + getPostingSite(posting),
                getRequestId(posting),
                filledQuantity,
                0);
        rematchIfMinimums(posting);
        if (getMinQuantity(posting) > 0) {
            books.addMinimumCount(getBook(posting), -1);
            minimumCount--;
        }
        if (hasAnyFlag(posting, FLAG_CANCELLED)) {
            meter.addCancelledPostings(getAccountId(posting), -1);
        }
        indexIfFrozen(posting, false);
        treeWriter.remove(posting);
        accountLists.remove(getAccountId(posting), posting);
        deleteRow(posting);
    }

    /** Gives the posting a new price and time priority. */
    void repositionPosting(int posting, long price, long timestamp) {
        indexIfFrozen(posting, false);
        treeWriter.move(getBook(posting), posting, Books.computeRank(getSide(posting), price), timestamp);
        indexIfFrozen(posting, true);
        books.markRematchable(getBook(posting));
    }

    public RecentTable getClosedTotals() {
        return closedTotals;
    }

    SumTreeWriter getTreeWriter() {
        return treeWriter;
    }

    void setWeights(int posting, long[] weights) {
        if (treeWriter.setWeights(posting, weights)) {
            books.markReplenished(getBook(posting));
        } else {
            rematchIfMinimums(posting);
        }
    }

    /** Does what {@link #setWeights} would after a fill that leaves a posting without a minimum offered. */
    void subtractFill(int posting, int site, long quantity, long tradableQuantity) {
        treeWriter.subtractWeights(posting, site, quantity, WEIGHT_TRADABLE, tradableQuantity);
        rematchIfMinimums(posting);
    }

    void addIssuedQuantity(int posting, long delta) {
        books.addIssuedQuantity(getBook(posting), delta);
    }

    void addRetiredQuantity(int posting, long delta) {
        books.addRetiredQuantity(getBook(posting), delta);
    }

    void setFlag(int posting, int flag, boolean value) {
        if ((flag & FLAG_CANCELLED) != 0 && value != hasAnyFlag(posting, FLAG_CANCELLED)) {
            meter.addCancelledPostings(getAccountId(posting), value ? 1 : -1);
        }
        if ((flag & FLAG_FROZEN) != 0 && value != hasAnyFlag(posting, FLAG_FROZEN)) {
            indexFrozenPosting(posting, value);
        }
        table.setBits(posting, FLAGS, flag, value);
    }

    void setHome(int posting, int site) {
        Cells.addInt(getWritableAddress(posting), FLAGS, (site - getHome(posting)) << HOME_SHIFT);
    }

    void setLastAmendId(int posting, long requestId) {
        Cells.set(getWritableAddress(posting), LAST_AMEND_ID, requestId);
    }

    /** With minimums, less of one posting can make an order fillable too. */
    void rematchIfMinimums(int posting) {
        if (minimumCount > 0 && books.hasMinimums(getBook(posting))) {
            books.markRematchable(getBook(posting));
        }
    }

    private void indexIfFrozen(int posting, boolean isIndexed) {
        if (hasAnyFlag(posting, FLAG_FROZEN)) {
            indexFrozenPosting(posting, isIndexed);
        }
    }

    private void indexFrozenPosting(int posting, boolean isIndexed) {
        if (isIndexed) {
            frozenPostings.addPosting(getBook(posting), getRank(posting), posting);
        } else {
            frozenPostings.removePosting(getBook(posting), getRank(posting), posting);
        }
    }

    private void indexRestoredPostings() {
        for (int posting = 1; posting <= getLastRow(); posting++) {
            if (isLive(posting) && hasAnyFlag(posting, FLAG_CANCELLED)) {
                meter.addCancelledPostings(getAccountId(posting), 1);
            }
            if (isLive(posting)) {
                indexIfFrozen(posting, true);
            }
        }
    }

    private long getAddress(int posting) {
        return table.getAddress(posting, GEOMETRY);
    }

    private long getWritableAddress(int posting) {
        return table.getWritableAddress(posting, GEOMETRY);
    }
}
