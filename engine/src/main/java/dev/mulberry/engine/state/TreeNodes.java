package dev.mulberry.engine.state;

/**
 * The nodes of {@link SumTrees}. A node is 16 rows of one cache line each: a header, whose row number names the node,
 * and 15 slots for entries. An entry's child is a node or, in a leaf, a row of the indexed table, and refers back to
 * it.
 *
 * <p>An entry stays in its slot, and the header lists the slots in key order, four bits each. An insertion or removal
 * thus writes the header and one entry, and no reference to another entry changes.
 *
 * <p>Roots fill the even pages in the order of their trees, so a root is found without a memory access. All other nodes
 * are in the odd pages.
 */
final class TreeNodes {
    static final int SLOT_BITS = 4;
    static final int MAX_ENTRY_COUNT = (1 << SLOT_BITS) - 1;

    private static final int MAJOR_KEY = 0;
    private static final int MINOR_KEY = 1;
    private static final int CHILD = 4;
    private static final int THRESHOLD = 5;

    /** In an entry, the sums over its child. In a root's header, the sums over the tree. */
    private static final int WEIGHTS = 3;

    private static final int ORDER = 0;
    private static final int PARENT_ENTRY = 2;
    private static final int HEIGHT = 3;
    private static final int USED_SLOTS = 4;
    private static final int NEXT_FREE_NODE = 5;

    private static final int WIDTH = WEIGHTS + SumTrees.WEIGHT_COUNT;
    private static final PageGeometry GEOMETRY = PageGeometry.ofWidth(WIDTH);
    private static final int ROW_BYTES = WIDTH * Long.BYTES;
    private static final int ROWS_PER_PAGE = Table.MAX_PAGE_LONGS / WIDTH;
    private static final int SLOT_MASK = MAX_ENTRY_COUNT;

    /** The header and the slots that most books use. */
    private static final int FIRST_PREFETCH_LINE_COUNT = 5;

    private final Table table;
    private final Table indexedRows;
    private final int entryColumn;
    private final FreeList freeNodes;
    private int allocatedNodeCount;
    private long thresholdsUsed;

    TreeNodes(StateStore store, String name, Table indexedRows, int entryColumn) {
        table = store.createTable(name, WIDTH);
        table.fixGeometry(GEOMETRY);
        this.indexedRows = indexedRows;
        this.entryColumn = entryColumn;
        store.addScalar(
                name + ".allocatedNodeCount", () -> allocatedNodeCount, value -> allocatedNodeCount = (int) value);
        store.addScalar(name + ".thresholdsUsed", () -> thresholdsUsed, value -> thresholdsUsed = value);
        freeNodes = new FreeNodes(store, name);
    }

    static int getRoot(int tree) {
        int row = tree << SLOT_BITS;
        return row + (row & -ROWS_PER_PAGE);
    }

    static boolean isRoot(int node) {
        return (node & ROWS_PER_PAGE) == 0;
    }

    static int getNode(int entry) {
        return entry & ~SLOT_MASK;
    }

    /** Returns the first entry of {@code order}, which is a non-empty suffix of the node's {@link #getOrder}. */
    static int getFirstEntry(int node, long order) {
        return node + ((int) order & SLOT_MASK);
    }

    /** Returns the node's slots in key order from the lowest bits. A shift by {@link #SLOT_BITS} drops the first. */
    long getOrder(int node) {
        return Cells.get(getAddress(node), ORDER);
    }

    int getEntryCount(int node) {
        return Integer.bitCount(Cells.getInt(getAddress(node), USED_SLOTS));
    }

    int getEntryAt(int node, int index) {
        return getFirstEntry(node, getOrder(node) >>> (index * SLOT_BITS));
    }

    /** Returns the number of entries that precede {@code entry} in its node. */
    int getIndex(int entry) {
        return findIndex(getOrder(getNode(entry)), entry);
    }

    /** Returns 0 for a leaf. */
    int getHeight(int node) {
        return Cells.getInt(getAddress(node), HEIGHT);
    }

    void setHeight(int node, int height) {
        Cells.setInt(getWritableAddress(node), HEIGHT, height);
    }

    /** Returns the entry whose child is {@code node}, or {@link Table#NO_ROW} for a root. */
    int getParentEntry(int node) {
        return Cells.getInt(getAddress(node), PARENT_ENTRY);
    }

    int getLeafEntry(int indexedRow) {
        return (int) indexedRows.get(indexedRow, entryColumn);
    }

    int getChild(int entry) {
        return Cells.getInt(getAddress(entry), CHILD);
    }

    void setChild(int entry, int child) {
        Cells.setInt(getWritableAddress(entry), CHILD, child);
        if (getHeight(getNode(entry)) == 0) {
            indexedRows.set(child, entryColumn, entry);
        } else {
            Cells.setInt(getWritableAddress(child), PARENT_ENTRY, entry);
        }
    }

    long getMajorKey(int entry) {
        return Cells.get(getAddress(entry), MAJOR_KEY);
    }

    long getMinorKey(int entry) {
        return Cells.get(getAddress(entry), MINOR_KEY);
    }

    void setKeys(int entry, long majorKey, long minorKey) {
        long address = getWritableAddress(entry);
        Cells.set(address, MAJOR_KEY, majorKey);
        Cells.set(address, MINOR_KEY, minorKey);
    }

    /** Returns false until any threshold has been set, so that trees without them need not maintain minimums. */
    boolean hasThresholds() {
        return thresholdsUsed != 0;
    }

    int getThreshold(int entry) {
        return Cells.getInt(getAddress(entry), THRESHOLD);
    }

    void setThreshold(int entry, int threshold) {
        thresholdsUsed = threshold > 0 ? 1 : thresholdsUsed;
        Cells.setInt(getWritableAddress(entry), THRESHOLD, threshold);
    }

    long getWeight(int entryOrRoot, int weight) {
        return Cells.get(getAddress(entryOrRoot), WEIGHTS + weight);
    }

    void readWeights(int entry, long[] weights) {
        long address = getAddress(entry);
        weights[0] = Cells.get(address, WEIGHTS);
        weights[1] = Cells.get(address, WEIGHTS + 1);
        weights[2] = Cells.get(address, WEIGHTS + 2);
        weights[3] = Cells.get(address, WEIGHTS + 3);
        weights[4] = Cells.get(address, WEIGHTS + 4);
    }

    void addWeights(int entryOrRoot, long[] weights, int sign) {
        addWeightsAt(getWritableAddress(entryOrRoot), weights, sign);
    }

    /** Unrolled, because the compiler's set-up for a vectorized loop costs more than these five additions. */
    private static void addWeightsAt(long address, long[] weights, int sign) {
        Cells.add(address, WEIGHTS, sign * weights[0]);
        Cells.add(address, WEIGHTS + 1, sign * weights[1]);
        Cells.add(address, WEIGHTS + 2, sign * weights[2]);
        Cells.add(address, WEIGHTS + 3, sign * weights[3]);
        Cells.add(address, WEIGHTS + 4, sign * weights[4]);
    }

    /** Returns how many entries of {@code order} have keys up to the given ones. No load waits for a comparison. */
    int countThrough(int node, long order, long majorKey, long minorKey) {
        long header = getAddress(node);
        int count = 0;
        for (long rest = order; rest != 0; rest >>>= SLOT_BITS) {
            long address = getSlotAddress(header, rest);
            long limit = Cells.get(address, MINOR_KEY) <= minorKey ? majorKey : majorKey - 1;
            count += Cells.get(address, MAJOR_KEY) <= limit ? 1 : 0;
        }
        return count;
    }

    /** Returns the sum of a weight over the rows below {@code root} whose major key is at most {@code maxMajorKey}. */
    long sumThrough(int root, int weight, long maxMajorKey) {
        long sum = 0;
        int node = root;
        while (true) {
            long header = getAddress(node);
            long order = Cells.get(header, ORDER);
            boolean isLeaf = Cells.getInt(header, HEIGHT) == 0;
            long lastAddress = getSlotAddress(header, order);
            long lastWeight = isLeaf ? 0 : Cells.get(lastAddress, WEIGHTS + weight);
            for (order >>>= isLeaf ? 0 : SLOT_BITS; order != 0; order >>>= SLOT_BITS) {
                long address = getSlotAddress(header, order);
                if (Cells.get(address, MAJOR_KEY) > maxMajorKey) {
                    break;
                }
                sum += lastWeight;
                lastAddress = address;
                lastWeight = Cells.get(address, WEIGHTS + weight);
            }
            if (isLeaf || lastWeight == 0) {
                return sum + lastWeight;
            }
            node = Cells.getInt(lastAddress, CHILD);
        }
    }

    /** Returns the first row at which the running sum of a weight exceeds {@code sum}, which is below the total. */
    int findByPrefixSum(int root, int weight, long sum) {
        long remaining = sum;
        int node = root;
        while (true) {
            long header = getAddress(node);
            long order = Cells.get(header, ORDER);
            long address = getSlotAddress(header, order);
            while (Cells.get(address, WEIGHTS + weight) <= remaining) {
                remaining -= Cells.get(address, WEIGHTS + weight);
                order >>>= SLOT_BITS;
                address = getSlotAddress(header, order);
            }
            node = Cells.getInt(address, CHILD);
            if (Cells.getInt(header, HEIGHT) == 0) {
                return node;
            }
        }
    }

    /** Adds {@code sign} times {@code weights} to an entry, to its ancestors and to the tree's sums. */
    void addAlongPath(int leafEntry, long[] weights, int sign) {
        int entry = leafEntry;
        while (true) {
            long header = getWritableAddress(getNode(entry));
            addWeightsAt(getSlotAddress(header, entry), weights, sign);
            if (isRoot(entry)) {
                addWeightsAt(header, weights, sign);
                return;
            }
            entry = Cells.getInt(header, PARENT_ENTRY);
        }
    }

    /** Like {@link #addAlongPath} for two weights, which is all that most fills change. */
    void subtractAlongPath(int leafEntry, int firstWeight, long firstAmount, int secondWeight, long secondAmount) {
        int entry = leafEntry;
        while (true) {
            long header = getWritableAddress(getNode(entry));
            long address = getSlotAddress(header, entry);
            Cells.add(address, WEIGHTS + firstWeight, -firstAmount);
            Cells.add(address, WEIGHTS + secondWeight, -secondAmount);
            if (isRoot(entry)) {
                Cells.add(header, WEIGHTS + firstWeight, -firstAmount);
                Cells.add(header, WEIGHTS + secondWeight, -secondAmount);
                return;
            }
            entry = Cells.getInt(header, PARENT_ENTRY);
        }
    }

    /**
     * Adds a zeroed entry at {@code index} of a node that is not full. The lowest free slot keeps small nodes dense.
     */
    int addEntry(int node, int index) {
        long header = getWritableAddress(node);
        int slot = Integer.numberOfTrailingZeros(~(Cells.getInt(header, USED_SLOTS) | 1));
        Cells.addInt(header, USED_SLOTS, 1 << slot);
        Cells.set(header, ORDER, insertIntoOrder(Cells.get(header, ORDER), node + slot, index));
        return node + slot;
    }

    void removeEntry(int entry) {
        long header = getWritableAddress(getNode(entry));
        Cells.set(header, ORDER, removeFromOrder(Cells.get(header, ORDER), entry));
        Cells.addInt(header, USED_SLOTS, -(1 << (entry & SLOT_MASK)));
        table.clearRow(entry);
    }

    /** Gives an entry new keys, and their position in its node's order. It keeps its slot. */
    void reorderEntry(int entry, long majorKey, long minorKey) {
        int node = getNode(entry);
        long order = removeFromOrder(getOrder(node), entry);
        Cells.set(
                getWritableAddress(node),
                ORDER,
                insertIntoOrder(order, entry, countThrough(node, order, majorKey, minorKey)));
        setKeys(entry, majorKey, minorKey);
    }

    /** Moves an entry to the end of another node. */
    void moveEntry(int entry, int targetNode) {
        int target = addEntry(targetNode, getEntryCount(targetNode));
        Cells.copyBytes(getAddress(entry), getWritableAddress(target), ROW_BYTES);
        setChild(target, getChild(target));
        removeEntry(entry);
    }

    void prefetchNode(int node, CacheLineLoader loader) {
        loader.addLines(getAddress(node), FIRST_PREFETCH_LINE_COUNT);
    }

    void prefetchLaterEntries(int node, CacheLineLoader loader) {
        long header = getAddress(node);
        for (int slots = Cells.getInt(header, USED_SLOTS) & (-1 << FIRST_PREFETCH_LINE_COUNT);
                slots != 0;
                slots &= slots - 1) {
            loader.addLine(getSlotAddress(header, Integer.numberOfTrailingZeros(slots)));
        }
    }

    /** Adds {@code lineCount} lines of each row of a leaf. */
    void prefetchRows(int node, int lineCount, CacheLineLoader loader) {
        long header = getAddress(node);
        for (long order = getHeight(node) == 0 ? Cells.get(header, ORDER) : 0; order != 0; order >>>= SLOT_BITS) {
            loader.addLines(indexedRows.getAddress(Cells.getInt(getSlotAddress(header, order), CHILD)), lineCount);
        }
    }

    void prefetchEntry(int entry, CacheLineLoader loader) {
        long header = getAddress(getNode(entry));
        loader.addLine(header);
        loader.addLine(getSlotAddress(header, entry));
    }

    /** Adds the entry that refers to the node of {@code entry}, and returns it. It reads the header of that node. */
    int prefetchParentEntry(int entry, CacheLineLoader loader) {
        int parentEntry = getParentEntry(getNode(entry));
        prefetchEntry(parentEntry, loader);
        return parentEntry;
    }

    int allocateNode(int height) {
        int node = freeNodes.takeRow();
        setHeight(node, height);
        return node;
    }

    /** Frees an empty node. */
    void freeNode(int node) {
        freeNodes.returnRow(node);
    }

    private static int findIndex(long order, int entry) {
        long lowBits = 0x1111_1111_1111_1111L;
        long differences = order ^ (lowBits * (entry & SLOT_MASK));
        // The subtraction first borrows at the lowest group of four zero bits.
        return Long.numberOfTrailingZeros((differences - lowBits) & ~differences & (lowBits << (SLOT_BITS - 1)))
                / SLOT_BITS;
    }

    private static long insertIntoOrder(long order, int entry, int index) {
        long prefix = order & ((1L << (index * SLOT_BITS)) - 1);
        long slot = (long) (entry & SLOT_MASK) << (index * SLOT_BITS);
        return ((order - prefix) << SLOT_BITS) | slot | prefix;
    }

    private static long removeFromOrder(long order, int entry) {
        long prefixMask = (1L << (findIndex(order, entry) * SLOT_BITS)) - 1;
        return ((order >>> SLOT_BITS) & ~prefixMask) | (order & prefixMask);
    }

    /** Returns the address of the slot in the lowest bits of {@code entryOrOrder}. */
    private static long getSlotAddress(long header, long entryOrOrder) {
        return header + (entryOrOrder & SLOT_MASK) * ROW_BYTES;
    }

    private long getAddress(int row) {
        return table.getAddress(row, GEOMETRY);
    }

    private long getWritableAddress(int row) {
        return table.getWritableAddress(row, GEOMETRY);
    }

    private final class FreeNodes extends FreeList {
        FreeNodes(StateStore store, String name) {
            super(store, name, "firstFreeNode", TreeNodes.this.table, /* rowStride= */ 1 << SLOT_BITS);
        }

        @Override
        int getNextFreeRow(int node) {
            return Cells.getInt(getAddress(node), NEXT_FREE_NODE);
        }

        @Override
        void setNextFreeRow(int node, int nextNode) {
            Cells.setInt(getWritableAddress(node), NEXT_FREE_NODE, nextNode);
        }

        @Override
        int appendRow() {
            int node = getEndRow();
            allocatedNodeCount++;
            return node;
        }

        @Override
        int getEndRow() {
            return getRoot(allocatedNodeCount) + ROWS_PER_PAGE;
        }

        @Override
        boolean isAllocatable(int node) {
            return !isRoot(node);
        }
    }
}
