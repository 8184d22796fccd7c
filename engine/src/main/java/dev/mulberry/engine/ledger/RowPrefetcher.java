package dev.mulberry.engine.ledger;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.idempotency.RequestTable;
import dev.mulberry.engine.state.CacheLineLoader;
import dev.mulberry.engine.state.KeyedRows;
import dev.mulberry.engine.state.PoolPrefetcher;
import dev.mulberry.engine.state.RequestRows;
import dev.mulberry.engine.state.SumTrees;

/**
 * Loads the rows that a batch of commands and events will need. All lookups advance by one reference per pass, so that
 * the cache misses of a pass overlap. It only reads, so any key is safe.
 */
public final class RowPrefetcher {
    /** The posting's row alone. */
    public static final int ACCESS_ROW = 0;

    /** Also its tree entry, and its book's record and sums. */
    public static final int ACCESS_WEIGHTS = 1;

    /** Also the other entries of its book's root. */
    public static final int ACCESS_RANK = 2;

    /** Also what deleting the posting changes. */
    public static final int ACCESS_DELETION = 3;

    /** A book's record and root. */
    public static final int ACCESS_BOOK = 4;

    /** Also its best posting. */
    private static final int ACCESS_BEST_POSTING = 5;

    private static final int CAPACITY = 128;
    private static final int MAX_PASS_COUNT = 3;

    /** A smaller batch uses too few of the pools. */
    private static final int MIN_LOOKUPS_FOR_POOLS = 2;

    /** The lookups share one array, because each array costs a small entry a cache miss. */
    private static final class Lookups {
        private static final int FIRST_KEY = 0;
        private static final int SECOND_KEY = 1;

        /** The access, and for {@link #ACCESS_BEST_POSTING} the order's account in the high half. */
        private static final int ACCESS = 2;

        /** First the bucket, and then the row of its chain that has been reached. */
        private static final int POSITION = 3;

        private static final int WIDTH = 4;

        private final long[] cells = new long[CAPACITY * WIDTH];
        int count;

        long getFirstKey(int index) {
            return cells[index * WIDTH + FIRST_KEY];
        }

        long getSecondKey(int index) {
            return cells[index * WIDTH + SECOND_KEY];
        }

        long getAccess(int index) {
            return cells[index * WIDTH + ACCESS];
        }

        int getPosition(int index) {
            return (int) cells[index * WIDTH + POSITION];
        }

        void setPosition(int index, int position) {
            cells[index * WIDTH + POSITION] = position;
        }

        void setLookup(int index, long firstKey, long secondKey, long access, int position) {
            cells[index * WIDTH + FIRST_KEY] = firstKey;
            cells[index * WIDTH + SECOND_KEY] = secondKey;
            cells[index * WIDTH + ACCESS] = access;
            setPosition(index, position);
        }

        boolean hasKey(int index, long firstKey, long secondKey) {
            return index >= 0 && getFirstKey(index) == firstKey && getSecondKey(index) == secondKey;
        }

        void copyLookup(int source, int target, int position) {
            setLookup(target, getFirstKey(source), getSecondKey(source), getAccess(source), position);
        }
    }

    private final Lookups postingLookups = new Lookups();
    private final Lookups bookLookups = new Lookups();
    private final PoolPrefetcher pools;
    private final ControlPrefetcher controls;
    private final CacheLineLoader loader;
    private final Postings postings;
    private final SumTrees trees;
    private final Books books;
    private final RequestTable requests;
    private final int[] requestAccountIds = new int[3 * CAPACITY];
    private int requestCount;

    /** The tree entries of deep books whose parents the next pass loads. */
    private final int[] innerEntries = new int[CAPACITY];

    private int innerEntryCount;

    public RowPrefetcher(ShardState state) {
        pools = state.store().getPoolPrefetcher();
        controls = new ControlPrefetcher(state, CAPACITY);
        loader = state.store().getLoader();
        postings = state.postings();
        trees = postings.getTrees();
        books = state.books();
        requests = state.requests();
    }

    public int getLookupCount() {
        return postingLookups.count + bookLookups.count;
    }

    public void addRequest(int accountId) {
        requestAccountIds[requestCount] = accountId;
        requestCount = Math.min(requestCount + 1, CAPACITY - 1);
    }

    /** Adds an imported event that may be the first of a request. {@code origin} must be a site. */
    public void addRemoteRequest(int origin, int accountId) {
        requests.getRemoteIds().prefetchAccount(origin, accountId, loader);
    }

    public void addOrder(int accountId, int instrumentId, int postingSide) {
        addRequest(accountId);
        controls.addAccount(accountId);
        long access = ((long) accountId << Integer.SIZE) | ACCESS_BEST_POSTING;
        addLookup(bookLookups, books.getRows(), instrumentId, postingSide, access);
    }

    public void addPosting(int accountId, long requestId, int instrumentId, int access) {
        addLookup(postingLookups, postings, RequestRows.packIds(accountId, instrumentId), requestId, access);
    }

    public void addNewPosting(int accountId, long requestId, int instrumentId, int side) {
        postings.prefetchBucket(RequestRows.packIds(accountId, instrumentId), requestId, loader);
        postings.prefetchAccount(accountId, loader);
        addBook(instrumentId, side, ACCESS_BOOK);
    }

    public void addBook(int instrumentId, int postingSide, int access) {
        addLookup(bookLookups, books.getRows(), instrumentId, postingSide, access);
    }

    public void loadRows() {
        if (getLookupCount() >= MIN_LOOKUPS_FOR_POOLS) {
            pools.addFreeRows(loader);
        }
        if (requestCount > 0) {
            requests.prefetchRequests(requestAccountIds, requestCount, loader);
            requestCount = 0;
        }
        loader.loadLines();
        controls.prefetchAllowances();
        for (int index = 0; index < postingLookups.count; index++) {
            postingLookups.setPosition(index, postings.getChain(postingLookups.getPosition(index)));
            postings.prefetchPosting(postingLookups.getPosition(index), loader);
        }
        for (int index = 0; index < bookLookups.count; index++) {
            bookLookups.setPosition(index, books.getRows().getChain(bookLookups.getPosition(index)));
            prefetchBook(bookLookups.getPosition(index));
        }
        loader.loadLines();
        for (int pass = 0; pass < MAX_PASS_COUNT && getLookupCount() + innerEntryCount > 0; pass++) {
            advanceInnerEntries();
            advancePostingLookups();
            advanceBookLookups();
            loader.loadLines();
        }
        controls.loadRows();
        postingLookups.count = 0;
        bookLookups.count = 0;
        innerEntryCount = 0;
    }

    /** A hot instrument repeats the keys of its two books, and their rows are cached. */
    private void addLookup(Lookups lookups, KeyedRows rows, long firstKey, long secondKey, long access) {
        int index = lookups.count;
        if (lookups.hasKey(index - 1, firstKey, secondKey) || lookups.hasKey(index - 2, firstKey, secondKey)) {
            return;
        }
        lookups.setLookup(index, firstKey, secondKey, access, rows.prefetchBucket(firstKey, secondKey, loader));
        // Beyond the capacity, a lookup is dropped. A branch for that rare case would deoptimize its callers.
        lookups.count = Math.min(index + 1, CAPACITY - 1);
    }

    private void advanceInnerEntries() {
        int remainingCount = 0;
        for (int index = 0; index < innerEntryCount; index++) {
            int parentEntry = trees.prefetchParentEntry(innerEntries[index], loader);
            innerEntries[remainingCount] = parentEntry;
            remainingCount += Integer.signum(parentEntry);
        }
        innerEntryCount = remainingCount;
    }

    private void advancePostingLookups() {
        Lookups lookups = postingLookups;
        int remainingCount = 0;
        for (int index = 0; index < lookups.count; index++) {
            int posting = lookups.getPosition(index);
            if (postings.hasKey(posting, lookups.getFirstKey(index), lookups.getSecondKey(index))) {
                prefetchReferences(posting, (int) lookups.getAccess(index));
            } else if (postings.getNextInChain(posting) != NO_ROW) {
                lookups.copyLookup(index, remainingCount, postings.getNextInChain(posting));
                postings.prefetchPosting(lookups.getPosition(remainingCount++), loader);
            }
        }
        lookups.count = remainingCount;
    }

    private void advanceBookLookups() {
        Lookups lookups = bookLookups;
        KeyedRows rows = books.getRows();
        int remainingCount = 0;
        for (int index = 0; index < lookups.count; index++) {
            int book = lookups.getPosition(index);
            if (rows.hasKey(book, lookups.getFirstKey(index), lookups.getSecondKey(index))) {
                if ((int) lookups.getAccess(index) == ACCESS_BEST_POSTING) {
                    int best = trees.findFirstWeighted(book, Postings.WEIGHT_OFFERED);
                    postings.prefetchPosting(best, loader);
                    controls.addOrder(
                            (int) (lookups.getAccess(index) >> Integer.SIZE), (int) lookups.getFirstKey(index), best);
                } else {
                    trees.prefetchLaterRootEntries(book, loader);
                }
            } else if (rows.getNextInChain(book) != NO_ROW) {
                lookups.copyLookup(index, remainingCount, rows.getNextInChain(book));
                prefetchBook(lookups.getPosition(remainingCount++));
            }
        }
        lookups.count = remainingCount;
    }

    private void prefetchReferences(int posting, int access) {
        if (access == ACCESS_ROW) {
            return;
        }
        int book = postings.getBook(posting);
        if (access == ACCESS_WEIGHTS) {
            books.prefetchRecord(book, loader);
        } else {
            loader.addLine(books.getRecords().getAddress(book));
        }
        int entry = trees.prefetchLeafEntry(posting, loader);
        innerEntries[innerEntryCount] = entry;
        innerEntryCount += Integer.signum(entry);
        if (access == ACCESS_RANK) {
            trees.prefetchRoot(book, loader);
        } else if (access == ACCESS_DELETION) {
            postings.prefetchDeletion(posting, loader);
        }
    }

    private void prefetchBook(int book) {
        books.prefetchRecord(book, loader);
        trees.prefetchRoot(book, loader);
    }
}
