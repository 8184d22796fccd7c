package dev.mulberry.engine.state;

import static dev.mulberry.engine.state.Table.NO_ROW;

/**
 * Rows indexed by a pair of longs, the first not negative. Several rows may have one key. The index uses linear
 * hashing: an insertion splits at most two buckets, so there is never a full rehash.
 */
public class KeyedRows extends RowPool {
    private static final int FIRST_KEY = 0;
    private static final int SECOND_KEY = 1;
    private static final int NEXT_IN_BUCKET = 4;
    private static final int INITIAL_BUCKET_COUNT = 16;
    private static final int BUCKETS_PER_ROW = 2;

    private final Table buckets;
    private int splitCount;

    @SuppressWarnings("this-escape") // The store only keeps the references.
    public KeyedRows(StateStore store, String name, RowLayout layout) {
        super(store, name, layout.getWidth());
        buckets = store.createTable(name + ".buckets", 1);
        store.addScalar(name + ".splitCount", () -> splitCount, value -> splitCount = (int) value);
    }

    /** Returns a layout that has this class's columns, for the caller to extend. */
    public static RowLayout createLayout() {
        RowLayout layout = new RowLayout();
        layout.addLongs(2);
        layout.addInt();
        return layout;
    }

    /** Adds a row whose other columns are 0. */
    public final int insertRow(long firstKey, long secondKey) {
        int row = allocateRow();
        long address = table.getWritableAddress(row);
        Cells.set(address, FIRST_KEY, firstKey);
        Cells.set(address, SECOND_KEY, secondKey);
        while (getBucketCount() < BUCKETS_PER_ROW * getCount()) {
            splitNextBucket();
        }
        linkRow(row);
        return row;
    }

    /** Returns a row with the key, or {@link Table#NO_ROW}. */
    public final int findRow(long firstKey, long secondKey) {
        return getCount() == 0
                ? NO_ROW
                : searchChain(getChain(computeBucket(firstKey, secondKey)), firstKey, secondKey);
    }

    /** Returns the next row with the key of {@code row}, or {@link Table#NO_ROW}. */
    public final int findNext(int row) {
        return searchChain(table.getInt(row, NEXT_IN_BUCKET), getFirstKey(row), getSecondKey(row));
    }

    public void deleteRow(int row) {
        int bucket = computeBucket(getFirstKey(row), getSecondKey(row));
        int previous = getChain(bucket);
        if (previous == row) {
            setChain(bucket, table.getInt(row, NEXT_IN_BUCKET));
        } else {
            while (table.getInt(previous, NEXT_IN_BUCKET) != row) {
                previous = table.getInt(previous, NEXT_IN_BUCKET);
                if (previous == NO_ROW) {
                    throw new IllegalStateException("row " + row + " is not in bucket " + bucket);
                }
            }
            table.setInt(previous, NEXT_IN_BUCKET, table.getInt(row, NEXT_IN_BUCKET));
        }
        freeRow(row);
    }

    public final boolean hasKey(int row, long firstKey, long secondKey) {
        long address = table.getAddress(row);
        return Cells.get(address, SECOND_KEY) == secondKey && Cells.get(address, FIRST_KEY) == firstKey;
    }

    /** Adds the key's bucket to {@code loader}, and returns that bucket. */
    public final int prefetchBucket(long firstKey, long secondKey, CacheLineLoader loader) {
        int bucket = computeBucket(firstKey, secondKey);
        loader.addLine(buckets.getAddress(bucket >> 1));
        return bucket;
    }

    /** Returns the first row of {@code bucket}, or {@link Table#NO_ROW}. */
    public final int getChain(int bucket) {
        return Cells.getInt(buckets.getAddress(bucket >> 1), bucket & 1);
    }

    public final int getNextInChain(int row) {
        return table.getInt(row, NEXT_IN_BUCKET);
    }

    public final long getFirstKey(int row) {
        return table.get(row, FIRST_KEY);
    }

    public final long getSecondKey(int row) {
        return table.get(row, SECOND_KEY);
    }

    private int searchChain(int firstRow, long firstKey, long secondKey) {
        int row = firstRow;
        while (row != NO_ROW) {
            long address = table.getAddress(row);
            if (Cells.get(address, SECOND_KEY) == secondKey && Cells.get(address, FIRST_KEY) == firstKey) {
                break;
            }
            row = Cells.getInt(address, NEXT_IN_BUCKET);
        }
        return row;
    }

    private void splitNextBucket() {
        int bucket = getBucketCount() - Integer.highestOneBit(getBucketCount());
        int row = getChain(bucket);
        setChain(bucket, NO_ROW);
        splitCount++;
        while (row != NO_ROW) {
            int next = table.getInt(row, NEXT_IN_BUCKET);
            linkRow(row);
            row = next;
        }
    }

    private void linkRow(int row) {
        int bucket = computeBucket(getFirstKey(row), getSecondKey(row));
        table.setInt(row, NEXT_IN_BUCKET, getChain(bucket));
        setChain(bucket, row);
    }

    private int computeBucket(long firstKey, long secondKey) {
        int bucketCount = getBucketCount();
        int roundSize = Integer.highestOneBit(bucketCount);
        int bucket = (int) KeyHash.combine(firstKey, secondKey) & (2 * roundSize - 1);
        // No branch, because the hash makes it unpredictable.
        return bucket - (roundSize & ((bucketCount - 1 - bucket) >> (Integer.SIZE - 1)));
    }

    private int getBucketCount() {
        return INITIAL_BUCKET_COUNT + splitCount;
    }

    private void setChain(int bucket, int row) {
        buckets.setInt(bucket >> 1, bucket & 1, row);
    }
}
