package dev.mulberry.engine.state;

import static dev.mulberry.engine.state.Table.NO_ROW;

/**
 * Numbered search trees threaded through the rows of another table, ordered by (major key, minor key). Unlike
 * {@link SumTrees}, an empty tree costs only its root reference.
 *
 * <p>A row's heap priority is a hash of its number, so the shape is deterministic and independent of the keys.
 *
 * <p>A row may have a weight, and stores the sum of the weights in its subtree.
 */
public final class Treaps {
    /** The number of consecutive long columns that the trees occupy in each row. */
    public static final int COLUMN_COUNT = 5;

    private static final int MINOR_KEY = 0;
    private static final int MAJOR_KEY = 1;
    private static final int CHILDREN = 2;
    private static final int PARENT = 3;
    private static final int WEIGHT_SUM = 4;

    /** The halves of {@link #CHILDREN}. */
    private static final int LEFT = 0;

    private static final int RIGHT = 1;

    private final Table roots;
    private final int rootColumn;
    private final Table rows;
    private final int firstColumn;

    /** Keeps each tree's root in the int column {@code rootColumn} of {@code roots}. */
    public Treaps(Table roots, int rootColumn, Table rows, int firstColumn) {
        this.roots = roots;
        this.rootColumn = rootColumn;
        this.rows = rows;
        this.firstColumn = firstColumn;
    }

    public long getMajorKey(int row) {
        return rows.get(row, firstColumn + MAJOR_KEY);
    }

    public long getMinorKey(int row) {
        return rows.get(row, firstColumn + MINOR_KEY);
    }

    /** Inserts {@code row} after any rows with equal keys. */
    public void insert(int tree, int row, long majorKey, long minorKey) {
        int parent = NO_ROW;
        int side = LEFT;
        for (int node = getRoot(tree); node != NO_ROW; node = getChild(node, side)) {
            long nodeKey = getMajorKey(node);
            side = (majorKey == nodeKey ? minorKey < getMinorKey(node) : majorKey < nodeKey) ? LEFT : RIGHT;
            parent = node;
        }
        rows.set(row, firstColumn + MAJOR_KEY, majorKey);
        rows.set(row, firstColumn + MINOR_KEY, minorKey);
        setChild(tree, parent, side, row);
        long priority = computePriority(row);
        while (getParent(row) != NO_ROW && priority > computePriority(getParent(row))) {
            rotateUp(tree, row);
        }
    }

    /** Sets the weight of a row that is in a tree. */
    public void setWeight(int row, long weight) {
        long delta = weight - (getWeightSum(row) - getWeightSum(getLeft(row)) - getWeightSum(getRight(row)));
        for (int node = row; delta != 0 && node != NO_ROW; node = getParent(node)) {
            rows.add(node, firstColumn + WEIGHT_SUM, delta);
        }
    }

    /** Returns the sum of the weights of the rows whose major key is at most {@code maxMajorKey}. */
    public long sumWeights(int tree, long maxMajorKey) {
        long sum = 0;
        for (int node = getRoot(tree); node != NO_ROW; ) {
            if (getMajorKey(node) <= maxMajorKey) {
                sum += getWeightSum(node) - getWeightSum(getRight(node));
                node = getRight(node);
            } else {
                node = getLeft(node);
            }
        }
        return sum;
    }

    /** Removes {@code row}, whose weight must be 0. */
    public void remove(int tree, int row) {
        while (getLeft(row) != NO_ROW && getRight(row) != NO_ROW) {
            int side = computePriority(getLeft(row)) > computePriority(getRight(row)) ? LEFT : RIGHT;
            rotateUp(tree, getChild(row, side));
        }
        replaceSubtree(tree, row, getLeft(row) != NO_ROW ? getLeft(row) : getRight(row));
        rows.set(row, firstColumn + CHILDREN, NO_ROW);
        rows.set(row, firstColumn + WEIGHT_SUM, 0);
    }

    /** Returns the first row, or {@link Table#NO_ROW}. */
    public int findFirst(int tree) {
        return getRoot(tree) == NO_ROW ? NO_ROW : findLeftmost(getRoot(tree));
    }

    public int findNext(int row) {
        return getRight(row) != NO_ROW ? findLeftmost(getRight(row)) : findFollowingAncestor(row);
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
        replaceSubtree(tree, parent, row);
        setChild(tree, parent, side, innerChild);
        setChild(tree, row, RIGHT - side, parent);
        long total = getWeightSum(parent);
        if (total != 0) {
            rows.add(parent, firstColumn + WEIGHT_SUM, getWeightSum(innerChild) - getWeightSum(row));
            rows.set(row, firstColumn + WEIGHT_SUM, total);
        }
    }

    private long getWeightSum(int row) {
        return rows.get(row, firstColumn + WEIGHT_SUM);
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
