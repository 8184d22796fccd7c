package dev.mulberry.engine.state;

import static dev.mulberry.engine.state.Table.NO_ROW;

/**
 * Numbered search trees threaded through the rows of another table, ordered by (major key, minor key).
 *
 * <p>Each row has a few non-negative weights, and stores their sums over its subtree. That makes prefix sums, and
 * skipping any run of zero-weight rows, logarithmic. A row's heap priority is a hash of its number, so the shape is
 * deterministic and independent of the keys.
 */
public final class Treaps {
    /** The columns that the trees occupy in each row. */
    public record Columns(int majorKey, int minorKey, int left, int right, int parent, int firstSum, int weightCount) {
        public static Columns addTo(RowLayout layout, int weightCount) {
            return new Columns(
                    layout.addLong(),
                    layout.addLong(),
                    layout.addInt(),
                    layout.addInt(),
                    layout.addInt(),
                    layout.addLongs(weightCount),
                    weightCount);
        }
    }

    private final Table roots;
    private final int rootColumn;
    private final Table rows;
    private final Columns columns;
    private final long[] zeroWeights;
    private final long[] weightChanges;

    public Treaps(StateStore store, Table rows, Columns columns) {
        this(store.createTable(1), 0, rows, columns);
    }

    /** Keeps each tree's root in an int column of {@code roots}, which saves a cache miss if that row is read anyway. */
    public Treaps(Table roots, int rootColumn, Table rows, Columns columns) {
        this.roots = roots;
        this.rootColumn = rootColumn;
        this.rows = rows;
        this.columns = columns;
        zeroWeights = new long[columns.weightCount];
        weightChanges = new long[columns.weightCount];
    }

    public long getMajorKey(int row) {
        return rows.get(row, columns.majorKey);
    }

    public long getMinorKey(int row) {
        return rows.get(row, columns.minorKey);
    }

    /** Inserts {@code row}, with zero weights, after any rows with equal keys. */
    public void insert(int tree, int row, long majorKey, long minorKey) {
        rows.set(row, columns.majorKey, majorKey);
        rows.set(row, columns.minorKey, minorKey);
        int parent = NO_ROW;
        int childColumn = columns.left;
        for (int node = getRoot(tree); node != NO_ROW; node = rows.getInt(node, childColumn)) {
            long nodeKey = getMajorKey(node);
            boolean precedes = majorKey == nodeKey ? minorKey < getMinorKey(node) : majorKey < nodeKey;
            childColumn = precedes ? columns.left : columns.right;
            parent = node;
        }
        setChild(tree, parent, childColumn, row);
        long priority = computePriority(row);
        while (getParent(row) != NO_ROW && priority > computePriority(getParent(row))) {
            rotateUp(tree, row);
        }
    }

    /** Removes {@code row} and zeroes its weights. */
    public void remove(int tree, int row) {
        setWeights(row, zeroWeights);
        while (getLeft(row) != NO_ROW && getRight(row) != NO_ROW) {
            rotateUp(
                    tree,
                    computePriority(getLeft(row)) > computePriority(getRight(row)) ? getLeft(row) : getRight(row));
        }
        replaceSubtree(tree, row, getLeft(row) != NO_ROW ? getLeft(row) : getRight(row));
        rows.setInt(row, columns.left, NO_ROW);
        rows.setInt(row, columns.right, NO_ROW);
        for (int weight = 0; weight < columns.weightCount; weight++) {
            rows.set(row, columns.firstSum + weight, 0);
        }
    }

    /** Sets the weights of a row that is in a tree, and returns whether any of them grew. */
    public boolean setWeights(int row, long[] weights) {
        System.arraycopy(weights, 0, weightChanges, 0, weights.length);
        rows.accumulateCells(row, columns.firstSum, -1, weightChanges);
        rows.accumulateCells(getLeft(row), columns.firstSum, 1, weightChanges);
        rows.accumulateCells(getRight(row), columns.firstSum, 1, weightChanges);
        boolean changed = false;
        boolean grew = false;
        for (long change : weightChanges) {
            changed |= change != 0;
            grew |= change > 0;
        }
        for (int node = row; changed && node != NO_ROW; node = getParent(node)) {
            rows.addToCells(node, columns.firstSum, weightChanges);
        }
        return grew;
    }

    public long getTotal(int tree, int weight) {
        return getSum(getRoot(tree), weight);
    }

    /** Returns the sum of a weight over the rows whose major key is at most {@code maxMajorKey}. */
    public long sumThrough(int tree, int weight, long maxMajorKey) {
        if (maxMajorKey == Long.MAX_VALUE) {
            return getTotal(tree, weight);
        }
        long sum = 0;
        int node = getRoot(tree);
        while (getSum(node, weight) > 0) {
            if (getMajorKey(node) <= maxMajorKey) {
                sum += getSum(node, weight) - getSum(getRight(node), weight);
                node = getRight(node);
            } else {
                node = getLeft(node);
            }
        }
        return sum;
    }

    /** Returns the sum of a weight over the rows that precede {@code row}. */
    public long sumBefore(int row, int weight) {
        long sum = getSum(getLeft(row), weight);
        for (int node = row; getParent(node) != NO_ROW; node = getParent(node)) {
            if (getRight(getParent(node)) == node) {
                sum += getSum(getParent(node), weight) - getSum(node, weight);
            }
        }
        return sum;
    }

    /** Returns the first row at which the running sum of a weight exceeds {@code sum}, or {@link Table#NO_ROW}. */
    public int findByPrefixSum(int tree, int weight, long sum) {
        return searchByPrefixSum(getRoot(tree), weight, sum);
    }

    /** Returns the first row, or {@link Table#NO_ROW}. */
    public int findFirst(int tree) {
        return findLeftmost(getRoot(tree));
    }

    public int findNext(int row) {
        return getRight(row) != NO_ROW ? findLeftmost(getRight(row)) : findFollowingAncestor(row);
    }

    /** Returns the first row whose {@code weight} is positive, or {@link Table#NO_ROW}. */
    public int findFirstWeighted(int tree, int weight) {
        return searchByPrefixSum(getRoot(tree), weight, 0);
    }

    public int findNextWeighted(int row, int weight) {
        int node = row;
        while (getSum(getRight(node), weight) == 0) {
            node = findFollowingAncestor(node);
            if (node == NO_ROW || getWeight(node, weight) > 0) {
                return node;
            }
        }
        return searchByPrefixSum(getRight(node), weight, 0);
    }

    private int searchByPrefixSum(int subtree, int weight, long sum) {
        long remaining = sum;
        int node = subtree;
        while (getSum(node, weight) > remaining) {
            if (getSum(getLeft(node), weight) > remaining) {
                node = getLeft(node);
                continue;
            }
            remaining -= getSum(node, weight) - getSum(getRight(node), weight);
            if (remaining < 0) {
                return node;
            }
            node = getRight(node);
        }
        return NO_ROW;
    }

    private int findLeftmost(int subtree) {
        int node = subtree;
        while (getLeft(node) != NO_ROW) {
            node = getLeft(node);
        }
        return node;
    }

    private int findFollowingAncestor(int row) {
        int node = row;
        while (getParent(node) != NO_ROW && getRight(getParent(node)) == node) {
            node = getParent(node);
        }
        return getParent(node);
    }

    private void rotateUp(int tree, int row) {
        int parent = getParent(row);
        boolean isLeftChild = getLeft(parent) == row;
        int innerColumn = isLeftChild ? columns.right : columns.left;
        int innerChild = rows.getInt(row, innerColumn);
        for (int weight = 0; weight < columns.weightCount; weight++) {
            long total = getSum(parent, weight);
            rows.set(parent, columns.firstSum + weight, total - getSum(row, weight) + getSum(innerChild, weight));
            rows.set(row, columns.firstSum + weight, total);
        }
        replaceSubtree(tree, parent, row);
        setChild(tree, parent, isLeftChild ? columns.left : columns.right, innerChild);
        setChild(tree, row, innerColumn, parent);
    }

    private void replaceSubtree(int tree, int oldRoot, int newRoot) {
        int parent = getParent(oldRoot);
        setChild(tree, parent, getLeft(parent) == oldRoot ? columns.left : columns.right, newRoot);
    }

    private void setChild(int tree, int parent, int childColumn, int child) {
        if (parent == NO_ROW) {
            roots.setInt(tree, rootColumn, child);
        } else {
            rows.setInt(parent, childColumn, child);
        }
        if (child != NO_ROW) {
            rows.setInt(child, columns.parent, parent);
        }
    }

    private long getWeight(int row, int weight) {
        return getSum(row, weight) - getSum(getLeft(row), weight) - getSum(getRight(row), weight);
    }

    /** Row {@link Table#NO_ROW} is never written, so an empty subtree sums to 0. */
    private long getSum(int row, int weight) {
        return rows.get(row, columns.firstSum + weight);
    }

    private int getRoot(int tree) {
        return roots.getInt(tree, rootColumn);
    }

    private int getLeft(int row) {
        return rows.getInt(row, columns.left);
    }

    private int getRight(int row) {
        return rows.getInt(row, columns.right);
    }

    private int getParent(int row) {
        return rows.getInt(row, columns.parent);
    }

    private static long computePriority(int row) {
        return KeyHash.combine(0, row);
    }
}
