package dev.mulberry.engine.state;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.engine.state.TreeNodes.SLOT_BITS;
import static dev.mulberry.engine.state.TreeNodes.getFirstEntry;
import static dev.mulberry.engine.state.TreeNodes.getNode;
import static dev.mulberry.engine.state.TreeNodes.getRoot;

/**
 * Numbered B+ trees over the rows of another table, ordered by (major key, minor key). This class searches them, and
 * {@link SumTreeWriter} changes them. No result depends on a tree's shape.
 *
 * <p>Each row has a few non-negative weights, and each entry of a node holds their sums over its child. That makes
 * prefix sums, and skipping any run of zero-weight rows, logarithmic. A row also has a threshold, and each entry holds
 * the lowest one of its child, so that a search can skip the rows whose threshold is too high.
 *
 * <p>A tree of up to 15 rows is one node, whose cache misses all overlap. See journal/measurements/engine-speed.md.
 */
public final class SumTrees {
    public static final int WEIGHT_COUNT = 5;

    private static final int NO_TREE = -1;

    private final TreeNodes nodes;

    /**
     * For each weight, the tree and the result of the last {@link #findFirstWeighted}, which one order calls several
     * times.
     */
    private final int[] firstRowCache = new int[2 * WEIGHT_COUNT];

    /** Creates empty trees over {@code rows}, whose long column {@code entryColumn} they own. */
    public SumTrees(StateStore store, String name, Table rows, int entryColumn) {
        nodes = new TreeNodes(store, name, rows, entryColumn);
        clearFirstRowCache();
        store.addRestoreListener(this::clearFirstRowCache);
    }

    public long getMajorKey(int row) {
        return nodes.getMajorKey(nodes.getLeafEntry(row));
    }

    public long getMinorKey(int row) {
        return nodes.getMinorKey(nodes.getLeafEntry(row));
    }

    public long getWeight(int row, int weight) {
        return nodes.getWeight(nodes.getLeafEntry(row), weight);
    }

    public long getTotal(int tree, int weight) {
        return nodes.getWeight(getRoot(tree), weight);
    }

    /** Returns the sum of a weight over the rows whose major key is at most {@code maxMajorKey}. */
    public long sumThrough(int tree, int weight, long maxMajorKey) {
        return getTotal(tree, weight) == 0 ? 0 : nodes.sumThrough(getRoot(tree), weight, maxMajorKey);
    }

    /** Returns the sum of a weight over the rows that precede {@code row}. */
    public long sumBefore(int row, int weight) {
        long sum = 0;
        for (int entry = nodes.getLeafEntry(row); entry != NO_ROW; entry = nodes.getParentEntry(getNode(entry))) {
            sum += sumFirstEntries(getNode(entry), nodes.getIndex(entry), weight);
        }
        return sum;
    }

    /** Returns the first row at which the running sum of a weight exceeds {@code sum}, or {@link Table#NO_ROW}. */
    public int findByPrefixSum(int tree, int weight, long sum) {
        return getTotal(tree, weight) <= sum ? NO_ROW : nodes.findByPrefixSum(getRoot(tree), weight, sum);
    }

    /** Returns the first row, or {@link Table#NO_ROW}. */
    public int findFirst(int tree) {
        return searchEntries(getRoot(tree), nodes.getOrder(getRoot(tree)), 0, 0, Integer.MAX_VALUE);
    }

    public int findNext(int row) {
        return searchAfter(row, 0, 0, Integer.MAX_VALUE);
    }

    /** Returns the first row whose {@code weight} is positive, or {@link Table#NO_ROW}. */
    public int findFirstWeighted(int tree, int weight) {
        int slot = 2 * weight;
        if (firstRowCache[slot] != tree) {
            firstRowCache[slot] = tree;
            firstRowCache[slot + 1] = findByPrefixSum(tree, weight, 0);
        }
        return firstRowCache[slot + 1];
    }

    public int findNextWeighted(int row, int weight) {
        return findNextEligible(row, weight, Long.MAX_VALUE);
    }

    /**
     * Like {@link #findNextWeighted}, but skips rows whose threshold is above {@code maxThreshold}. Thresholds keep 24
     * significant bits, so the result's may still be slightly above it.
     */
    public int findNextEligible(int row, int weight, long maxThreshold) {
        return searchAfter(row, weight, 1, encodeThreshold(maxThreshold));
    }

    /** Adds a root's header and first entries to {@code loader}. */
    public void prefetchRoot(int tree, CacheLineLoader loader) {
        nodes.prefetchNode(getRoot(tree), loader);
    }

    /** Adds the entries that {@link #prefetchRoot} omits. It reads the header. */
    public void prefetchLaterRootEntries(int tree, CacheLineLoader loader) {
        nodes.prefetchLaterEntries(getRoot(tree), loader);
    }

    /** Adds the first {@code lineCount} cache lines of each row, if the tree is one node. It reads that node. */
    public void prefetchRows(int tree, int lineCount, CacheLineLoader loader) {
        nodes.prefetchRows(getRoot(tree), lineCount, loader);
    }

    /**
     * Adds the row's entry and its node's header, which it finds in the row. Returns the entry, or {@code NO_ROW} if it
     * is in a root.
     */
    public int prefetchLeafEntry(int row, CacheLineLoader loader) {
        int entry = nodes.getLeafEntry(row);
        nodes.prefetchEntry(entry, loader);
        return TreeNodes.isRoot(entry) ? NO_ROW : entry;
    }

    /** Like {@link #prefetchLeafEntry}, for the parent of an entry that an earlier call has returned. */
    public int prefetchParentEntry(int entry, CacheLineLoader loader) {
        int parentEntry = nodes.prefetchParentEntry(entry, loader);
        return TreeNodes.isRoot(parentEntry) ? NO_ROW : parentEntry;
    }

    /** Must follow each change of a row's position, and each change of a weight from or to 0. */
    void clearFirstRowCache() {
        for (int weight = 0; weight < WEIGHT_COUNT; weight++) {
            firstRowCache[2 * weight] = NO_TREE;
        }
    }

    TreeNodes getNodes() {
        return nodes;
    }

    /** Returns the inner node's last entry whose keys are at most the given ones. The first entry's keys are unused. */
    int findCoveringEntry(int node, long majorKey, long minorKey) {
        return nodes.getEntryAt(node, nodes.countThrough(node, nodes.getOrder(node) >>> SLOT_BITS, majorKey, minorKey));
    }

    /** The bits of a non-negative float order as its value does. */
    static int encodeThreshold(long threshold) {
        return Float.floatToRawIntBits((float) threshold);
    }

    private long sumFirstEntries(int node, int count, int weight) {
        long sum = 0;
        for (long order = nodes.getOrder(node) & ((1L << (count * SLOT_BITS)) - 1); order != 0; order >>>= SLOT_BITS) {
            sum += nodes.getWeight(getFirstEntry(node, order), weight);
        }
        return sum;
    }

    private int searchAfter(int row, int weight, long minWeight, int maxThreshold) {
        int found = NO_ROW;
        int entry = nodes.getLeafEntry(row);
        while (found == NO_ROW && entry != NO_ROW) {
            int node = getNode(entry);
            long laterEntries = nodes.getOrder(node) >>> ((nodes.getIndex(entry) + 1) * SLOT_BITS);
            found = searchEntries(node, laterEntries, weight, minWeight, maxThreshold);
            entry = nodes.getParentEntry(node);
        }
        return found;
    }

    private int searchEntries(int node, long order, int weight, long minWeight, int maxThreshold) {
        int found = NO_ROW;
        for (long rest = order; found == NO_ROW && rest != 0; rest >>>= SLOT_BITS) {
            int entry = getFirstEntry(node, rest);
            if (nodes.getWeight(entry, weight) >= minWeight && nodes.getThreshold(entry) <= maxThreshold) {
                int child = nodes.getChild(entry);
                found = nodes.getHeight(node) == 0
                        ? child
                        : searchEntries(child, nodes.getOrder(child), weight, minWeight, maxThreshold);
            }
        }
        return found;
    }
}
