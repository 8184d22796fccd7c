package dev.mulberry.engine.state;

/**
 * A map of the most recently added keys: a ring of entries, each chained to the previous entry of its bucket.
 *
 * <p>A chain ends where it reaches an evicted sequence number, so eviction unlinks nothing and an insertion is an
 * append plus one bucket update. Few buckets stay in the cache, and many make a search short.
 *
 * <p>An entry whose first key is a pair of 24-bit ids can hold a <em>tag</em> of 26 bits at no cost in space: 8 above
 * each id, and 10 above the distance to the previous entry.
 */
public final class RecentTable {
    public static final long ABSENT = -1;

    /** Entries join their buckets this many at a time, so that the cache misses overlap. Newer ones are scanned. */
    public static final int BATCH_SIZE = 32;

    private static final int DISTANCE_MASK = (1 << 21) - 1;

    /** The bits of a tag in the first key and beside the distance. There, the sign bit marks an entry with a tag. */
    private static final long KEY_TAG_MASK = 0xFF00_0000_FF00_0000L;

    private static final int DISTANCE_TAG_MASK = Integer.MAX_VALUE & ~DISTANCE_MASK;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final int FIRST_KEY = LAYOUT.addLong();
    private static final int SECOND_KEY = LAYOUT.addLong();
    private static final int VALUE = LAYOUT.addLong();
    private static final int DISTANCE_TO_PREVIOUS = LAYOUT.addInt();
    private static final int TIME = LAYOUT.addInt();
    private static final int ROWS_PER_PAGE = Table.computeRowsPerBlock(LAYOUT.getWidth()) * Table.BLOCKS_PER_PAGE;

    private final Table entries;
    private final Table buckets;
    private final CacheLineLoader loader;
    private long lastSequence;
    private long evictedSequence;

    /** Caches the time of the oldest entry, which every entry of the log reads. A sequence of 0 marks it as invalid. */
    private long oldestTimeSequence;

    private int oldestTime;
    private final int capacity;
    private final int ringMask;
    private final int bucketMask;
    private final int[] batchBuckets = new int[BATCH_SIZE];

    /** Creates a table whose {@code capacity} and {@code entriesPerBucket} are powers of two. */
    public RecentTable(StateStore store, String name, int capacity, int entriesPerBucket) {
        if (capacity > DISTANCE_MASK) {
            throw new IllegalArgumentException("capacity=" + capacity + " exceeds " + DISTANCE_MASK);
        }
        entries = store.createTable(name + ".entries", LAYOUT.getWidth());
        buckets = store.createTable(name + ".buckets", 1);
        loader = store.getLoader();
        store.addScalar(name + ".lastSequence", () -> lastSequence, value -> lastSequence = value);
        store.addScalar(name + ".evictedSequence", () -> evictedSequence, value -> evictedSequence = value);
        store.addRestoreListener(() -> oldestTimeSequence = 0);
        this.capacity = capacity;
        // With spare room in the ring, the newest entries never share a page with the oldest, which can be discarded.
        ringMask = 2 * Math.max(capacity, entries.getRowsPerBlock()) - 1;
        bucketMask = Math.max(1, capacity / entriesPerBucket) - 1;
    }

    public int getCount() {
        return (int) (lastSequence - evictedSequence);
    }

    /** Adds an entry that hides any older one with its key, evicting the oldest entry if the table is full. */
    public void append(long firstKey, long secondKey, long value, int time) {
        appendRow(firstKey, secondKey, value, 0, time);
    }

    /** Like {@link #append}, with a tag from {@code hash}. It uses none of that hash's lowest 21 bits. */
    public void appendWithTag(long packedIds, long secondKey, long value, int time, long hash) {
        appendRow(packedIds | (hash & KEY_TAG_MASK), secondKey, value, computeDistanceTag(hash), time);
    }

    private void appendRow(long firstKeyAndTag, long secondKey, long value, int distanceTag, int time) {
        if (getCount() == capacity) {
            evictOldest();
        }
        long sequence = ++lastSequence;
        long address = entries.getWritableAddress(getRow(sequence));
        Cells.set(address, FIRST_KEY, firstKeyAndTag);
        Cells.set(address, SECOND_KEY, secondKey);
        Cells.set(address, VALUE, value);
        Cells.setInt(address, DISTANCE_TO_PREVIOUS, distanceTag);
        Cells.setInt(address, TIME, time);
        if (sequence % BATCH_SIZE == 0) {
            linkBatch(sequence);
        }
    }

    /** Returns the key's newest value, or {@link #ABSENT}. */
    public long find(long firstKey, long secondKey) {
        int row = findRow(firstKey, secondKey);
        return row == ABSENT ? ABSENT : entries.get(row, VALUE);
    }

    /** Returns whether the key's newest entry has a tag, and {@code hash} would give another. */
    public boolean hasOtherTag(long firstKey, long secondKey, long hash) {
        int row = findRow(firstKey, secondKey);
        int distanceTag = row == ABSENT ? 0 : entries.getInt(row, DISTANCE_TO_PREVIOUS) & ~DISTANCE_MASK;
        return distanceTag != 0
                && (distanceTag != computeDistanceTag(hash)
                        || ((entries.get(row, FIRST_KEY) ^ hash) & KEY_TAG_MASK) != 0);
    }

    private int findRow(long firstKey, long secondKey) {
        long lastLinked = lastSequence - lastSequence % BATCH_SIZE;
        long chainStart = buckets.get(computeBucket(firstKey, secondKey), 0);
        long sequence = lastSequence > lastLinked ? lastSequence : chainStart;
        while (sequence > evictedSequence) {
            int row = getRow(sequence);
            if (entries.get(row, SECOND_KEY) == secondKey && readFirstKey(entries.getAddress(row)) == firstKey) {
                return row;
            }
            if (sequence <= lastLinked) {
                sequence -= entries.getInt(row, DISTANCE_TO_PREVIOUS) & DISTANCE_MASK;
            } else {
                sequence = sequence - 1 > lastLinked ? sequence - 1 : chainStart;
            }
        }
        return (int) ABSENT;
    }

    /** Adds the rows that the next {@code count} appends will write. Two rows share a cache line. */
    public void prefetchAppends(int count) {
        for (int index = 1; index <= count + 1; index += 2) {
            loader.addLine(entries.getAddress(getRow(lastSequence + index)));
        }
    }

    public long getOldestFirstKey() {
        return getFirstKeyAt(0);
    }

    /** Returns the first key of the entry that {@code olderCount} entries precede. */
    public long getFirstKeyAt(int olderCount) {
        return readFirstKey(entries.getAddress(getRow(evictedSequence + 1 + olderCount)));
    }

    public long getOldestSecondKey() {
        return entries.get(getOldestRow(), SECOND_KEY);
    }

    public long getOldestValue() {
        return entries.get(getOldestRow(), VALUE);
    }

    public int getOldestTime() {
        if (oldestTimeSequence != evictedSequence + 1 || getCount() == 0) {
            oldestTimeSequence = getCount() == 0 ? 0 : evictedSequence + 1;
            oldestTime = entries.getInt(getOldestRow(), TIME);
        }
        return oldestTime;
    }

    public void evictOldest() {
        int row = getRow(++evictedSequence);
        if (capacity >= ROWS_PER_PAGE && ((row + 1) & (ROWS_PER_PAGE - 1)) == 0) {
            entries.discardPage(row);
        }
    }

    /** Rebuilds the chains of a table that was restored from one with another number of buckets. */
    public void rebuildChains() {
        buckets.discardAllPages();
        long firstBatchEnd = (evictedSequence / BATCH_SIZE + 1) * BATCH_SIZE;
        for (long sequence = firstBatchEnd; sequence <= lastSequence; sequence += BATCH_SIZE) {
            linkBatch(sequence);
        }
    }

    /** Links the batch of entries that ends at {@code throughSequence}. */
    private void linkBatch(long throughSequence) {
        long firstSequence = Math.max(throughSequence - BATCH_SIZE, evictedSequence) + 1;
        int count = (int) (throughSequence - firstSequence) + 1;
        for (int index = 0; index < count; index++) {
            long address = entries.getAddress(getRow(firstSequence + index));
            batchBuckets[index] = computeBucket(readFirstKey(address), Cells.get(address, SECOND_KEY));
            loader.addLine(buckets.getAddress(batchBuckets[index]));
        }
        loader.loadLines();
        for (int index = 0; index < count; index++) {
            long sequence = firstSequence + index;
            long distance = Math.min(capacity, sequence - buckets.get(batchBuckets[index], 0));
            long address = entries.getWritableAddress(getRow(sequence));
            int distanceTag = Cells.getInt(address, DISTANCE_TO_PREVIOUS) & ~DISTANCE_MASK;
            Cells.setInt(address, DISTANCE_TO_PREVIOUS, distanceTag | (int) distance);
            buckets.set(batchBuckets[index], 0, sequence);
        }
    }

    private static long readFirstKey(long address) {
        long taggedMask = Cells.getInt(address, DISTANCE_TO_PREVIOUS) >> (Integer.SIZE - 1);
        return Cells.get(address, FIRST_KEY) & ~(KEY_TAG_MASK & taggedMask);
    }

    /** Takes bits 41 to 50 of {@code hash}, which the first key lacks. */
    private static int computeDistanceTag(long hash) {
        return Integer.MIN_VALUE | ((int) (hash >>> 20) & DISTANCE_TAG_MASK);
    }

    private int getOldestRow() {
        return getRow(evictedSequence + 1);
    }

    private int getRow(long sequence) {
        return (int) sequence & ringMask;
    }

    private int computeBucket(long firstKey, long secondKey) {
        return (int) KeyHash.combine(firstKey, secondKey) & bucketMask;
    }
}
