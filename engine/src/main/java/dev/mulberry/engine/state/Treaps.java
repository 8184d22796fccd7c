package dev.mulberry.engine.state;

import static dev.mulberry.engine.state.Table.NO_ROW;

import java.util.Arrays;

/**
 * Numbered search trees threaded through the rows of another table, ordered by (major key, minor key).
 *
 * <p>Each row has a few non-negative weights, and stores their sums over its subtree. That makes prefix sums, and
 * skipping any run of zero-weight rows, logarithmic. A row's heap priority is a hash of its number, so the shape is
 * deterministic and independent of the keys.
 *
 * <p>A row may also have a threshold, and a search can skip the rows whose threshold is too high. While no row has one,
 * all subtree minimums are 0 and need no maintenance.
 */
public final class Treaps {
    /** The consecutive columns that the trees occupy in each row. */
    public record Columns(int first, int weightCount) {
        public static Columns addTo(RowLayout layout, int weightCount) {
            return new Columns(layout.addLongs(SUMS + weightCount), weightCount);
        }
    }

    private static final int MINOR_KEY = 0;
    private static final int MAJOR_KEY = 1;
    private static final int CHILDREN = 2;
    private static final int PARENT = 3;
    private static final int THRESHOLDS = 4;
    private static final int SUMS = 5;

    /** The halves of {@link #THRESHOLDS}. */
    private static final int OWN = 0;

    private static final int SUBTREE_MINIMUM = 1;

    /** The halves of {@link #CHILDREN}. */
    private static final int LEFT = 0;

    private static final int RIGHT = 1;
    private static final long[] NO_WEIGHTS = {};

    private final Table roots;
    private final int rootColumn;
    private final Table rows;
    private final Scalar thresholdCount;
    private final int firstColumn;
    private final int weightCount;
    private final long[] weightChanges;

    public Treaps(StateStore store, Table rows, Columns columns) {
        this(store, store.createTable(1), 0, rows, columns);
    }

    /** Keeps each tree's root in an int column of {@code roots}, which saves a cache miss if that row is read anyway. */
    public Treaps(StateStore store, Table roots, int rootColumn, Table rows, Columns columns) {
        thresholdCount = store.createScalar();
        this.roots = roots;
        this.rootColumn = rootColumn;
        this.rows = rows;
        firstColumn = columns.first;
        weightCount = columns.weightCount;
        weightChanges = new long[columns.weightCount];
    }

    public long getMajorKey(int row) {
        return rows.get(row, firstColumn + MAJOR_KEY);
    }

    public long getMinorKey(int row) {
        return rows.get(row, firstColumn + MINOR_KEY);
    }

    /** Inserts {@code row}, with zero weights, after any rows with equal keys. */
    public void insert(int tree, int row, long majorKey, long minorKey) {
        insertWithWeights(tree, row, majorKey, minorKey, NO_WEIGHTS);
    }

    /** Gives new keys to a row whose weights are {@code weights}. */
    public void move(int tree, int row, long majorKey, long minorKey, long[] weights) {
        addWeights(row, weights, -1);
        unlinkZeroWeightRow(tree, row);
        insertWithWeights(tree, row, majorKey, minorKey, weights);
    }

    /** Removes {@code row} and zeroes its weights. */
    public void remove(int tree, int row) {
        setThreshold(row, 0);
        readWeights(row);
        addWeights(row, weightChanges, -1);
        unlinkZeroWeightRow(tree, row);
    }

    /** Sets the weights of a row that is in a tree, and returns whether any of them grew. */
    public boolean setWeights(int row, long[] weights) {
        readWeights(row);
        boolean changed = false;
        boolean grew = false;
        for (int weight = 0; weight < weightCount; weight++) {
            weightChanges[weight] = weights[weight] - weightChanges[weight];
            changed |= weightChanges[weight] != 0;
            grew |= weightChanges[weight] > 0;
        }
        if (changed) {
            addWeights(row, weightChanges, 1);
        }
        return grew;
    }

    /** Adds {@code sign} times {@code changes} to a row's weights. Unlike {@link #setWeights}, it reads no child. */
    public void addWeights(int row, long[] changes, int sign) {
        int node = row;
        while (node != NO_ROW) {
            long[] page = rows.getWritablePage(node);
            int start = rows.getOffset(node) + firstColumn;
            node = (int) page[start + PARENT];
            addToSums(page, start, changes, sign);
        }
    }

    public void setThreshold(int row, long threshold) {
        int encoded = encodeThreshold(threshold);
        int oldEncoded = getThreshold(row, OWN);
        if (encoded != oldEncoded) {
            thresholdCount.add(Integer.signum(encoded) - (long) Integer.signum(oldEncoded));
            rows.setInt(row, 2 * (firstColumn + THRESHOLDS) + OWN, encoded);
            updateMinimums(row);
        }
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
        return findNextEligible(row, weight, Long.MAX_VALUE);
    }

    /**
     * Like {@link #findNextWeighted}, but skips rows whose threshold is above {@code maxThreshold}. Thresholds keep 24
     * significant bits, so the result's may still be slightly above it.
     */
    public int findNextEligible(int row, int weight, long maxThreshold) {
        int encoded = encodeThreshold(maxThreshold);
        int node = row;
        int found = searchEligible(getRight(node), weight, encoded);
        while (found == NO_ROW) {
            node = findFollowingAncestor(node);
            if (node == NO_ROW || isEligible(node, weight, encoded)) {
                return node;
            }
            found = searchEligible(getRight(node), weight, encoded);
        }
        return found;
    }

    private int searchEligible(int subtree, int weight, int maxThreshold) {
        if (getSum(subtree, weight) == 0 || getThreshold(subtree, SUBTREE_MINIMUM) > maxThreshold) {
            return NO_ROW;
        }
        int found = searchEligible(getLeft(subtree), weight, maxThreshold);
        if (found != NO_ROW) {
            return found;
        }
        return isEligible(subtree, weight, maxThreshold)
                ? subtree
                : searchEligible(getRight(subtree), weight, maxThreshold);
    }

    private boolean isEligible(int row, int weight, int maxThreshold) {
        return getThreshold(row, OWN) <= maxThreshold && getWeight(row, weight) > 0;
    }

    private void updateMinimums(int lowestRow) {
        int node = lowestRow;
        while (node != NO_ROW && updateMinimum(node)) {
            node = getParent(node);
        }
    }

    /** Recomputes a row's subtree minimum from its children, and returns whether it changed. */
    private boolean updateMinimum(int row) {
        int minimum = getThreshold(row, OWN);
        for (int side = LEFT; side <= RIGHT; side++) {
            int child = getChild(row, side);
            minimum = child == NO_ROW ? minimum : Math.min(minimum, getThreshold(child, SUBTREE_MINIMUM));
        }
        boolean changed = minimum != getThreshold(row, SUBTREE_MINIMUM);
        rows.setInt(row, 2 * (firstColumn + THRESHOLDS) + SUBTREE_MINIMUM, minimum);
        return changed;
    }

    private int getThreshold(int row, int half) {
        return rows.getInt(row, 2 * (firstColumn + THRESHOLDS) + half);
    }

    /** The bits of a non-negative float order as its value does. */
    private static int encodeThreshold(long threshold) {
        return Float.floatToIntBits((float) threshold);
    }

    private void insertWithWeights(int tree, int row, long majorKey, long minorKey, long[] weights) {
        int parent = NO_ROW;
        int side = LEFT;
        int node = getRoot(tree);
        while (node != NO_ROW) {
            long[] page = rows.getWritablePage(node);
            int start = rows.getOffset(node) + firstColumn;
            long nodeKey = page[start + MAJOR_KEY];
            side = (majorKey == nodeKey ? minorKey < page[start + MINOR_KEY] : majorKey < nodeKey) ? LEFT : RIGHT;
            parent = node;
            node = (int) (page[start + CHILDREN] >> (side * Integer.SIZE));
            addToSums(page, start, weights, 1);
        }
        long[] page = rows.getWritablePage(row);
        int start = rows.getOffset(row) + firstColumn;
        page[start + MAJOR_KEY] = majorKey;
        page[start + MINOR_KEY] = minorKey;
        addToSums(page, start, weights, 1);
        setChild(tree, parent, side, row);
        if (thresholdCount.get() > 0) {
            updateMinimum(row);
            updateMinimums(parent);
        }
        long priority = computePriority(row);
        while (getParent(row) != NO_ROW && priority > computePriority(getParent(row))) {
            rotateUp(tree, row);
        }
    }

    private void unlinkZeroWeightRow(int tree, int row) {
        while (getLeft(row) != NO_ROW && getRight(row) != NO_ROW) {
            int side = computePriority(getLeft(row)) > computePriority(getRight(row)) ? LEFT : RIGHT;
            rotateUp(tree, getChild(row, side));
        }
        replaceSubtree(tree, row, getLeft(row) != NO_ROW ? getLeft(row) : getRight(row));
        if (thresholdCount.get() > 0) {
            updateMinimums(getParent(row));
        }
        long[] page = rows.getWritablePage(row);
        int start = rows.getOffset(row) + firstColumn;
        page[start + CHILDREN] = NO_ROW;
        Arrays.fill(page, start + SUMS, start + SUMS + weightCount, 0);
    }

    /** Reads the row's own weights into {@link #weightChanges}. */
    private void readWeights(int row) {
        int left = getLeft(row);
        int right = getRight(row);
        long[] page = rows.getPage(row);
        long[] leftPage = rows.getPage(left);
        long[] rightPage = rows.getPage(right);
        for (int weight = 0; weight < weightCount; weight++) {
            int column = firstColumn + SUMS + weight;
            weightChanges[weight] = page[rows.getOffset(row) + column]
                    - leftPage[rows.getOffset(left) + column]
                    - rightPage[rows.getOffset(right) + column];
        }
    }

    private static void addToSums(long[] page, int start, long[] weights, int sign) {
        for (int weight = 0; weight < weights.length; weight++) {
            page[start + SUMS + weight] += sign * weights[weight];
        }
    }

    private int searchByPrefixSum(int subtree, int weight, long sum) {
        if (getSum(subtree, weight) <= sum) {
            return NO_ROW;
        }
        long remaining = sum;
        int node = subtree;
        while (true) {
            int left = getLeft(node);
            if (getSum(left, weight) > remaining) {
                node = left;
                continue;
            }
            int right = getRight(node);
            remaining -= getSum(node, weight) - getSum(right, weight);
            if (remaining < 0) {
                return node;
            }
            node = right;
        }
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
        int side = getLeft(parent) == row ? LEFT : RIGHT;
        int innerChild = getChild(row, RIGHT - side);
        long[] page = rows.getWritablePage(row);
        long[] parentPage = rows.getWritablePage(parent);
        long[] innerPage = rows.getPage(innerChild);
        for (int column = firstColumn + SUMS; column < firstColumn + SUMS + weightCount; column++) {
            long total = parentPage[rows.getOffset(parent) + column];
            parentPage[rows.getOffset(parent) + column] +=
                    innerPage[rows.getOffset(innerChild) + column] - page[rows.getOffset(row) + column];
            page[rows.getOffset(row) + column] = total;
        }
        replaceSubtree(tree, parent, row);
        setChild(tree, parent, side, innerChild);
        setChild(tree, row, RIGHT - side, parent);
        if (thresholdCount.get() > 0) {
            updateMinimum(parent);
            updateMinimum(row);
        }
    }

    private void replaceSubtree(int tree, int oldRoot, int newRoot) {
        int parent = getParent(oldRoot);
        setChild(tree, parent, getLeft(parent) == oldRoot ? LEFT : RIGHT, newRoot);
    }

    private void setChild(int tree, int parent, int side, int child) {
        if (parent == NO_ROW) {
            roots.setInt(tree, rootColumn, child);
        } else {
            rows.setInt(parent, 2 * (firstColumn + CHILDREN) + side, child);
        }
        if (child != NO_ROW) {
            rows.set(child, firstColumn + PARENT, parent);
        }
    }

    private long getWeight(int row, int weight) {
        return getSum(row, weight) - getSum(getLeft(row), weight) - getSum(getRight(row), weight);
    }

    /** Row {@link Table#NO_ROW} is never written, so an empty subtree sums to 0. */
    private long getSum(int row, int weight) {
        return rows.get(row, firstColumn + SUMS + weight);
    }

    private int getRoot(int tree) {
        return roots.getInt(tree, rootColumn);
    }

    private int getChild(int row, int side) {
        return rows.getInt(row, 2 * (firstColumn + CHILDREN) + side);
    }

    private int getLeft(int row) {
        return getChild(row, LEFT);
    }

    private int getRight(int row) {
        return getChild(row, RIGHT);
    }

    private int getParent(int row) {
        return (int) rows.get(row, firstColumn + PARENT);
    }

    private static long computePriority(int row) {
        return KeyHash.combine(0, row);
    }
}
