package dev.mulberry.engine.state;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.engine.state.TreeNodes.MAX_ENTRY_COUNT;
import static dev.mulberry.engine.state.TreeNodes.SLOT_BITS;
import static dev.mulberry.engine.state.TreeNodes.getFirstEntry;
import static dev.mulberry.engine.state.TreeNodes.getNode;
import static dev.mulberry.engine.state.TreeNodes.getRoot;
import static dev.mulberry.engine.state.TreeNodes.isRoot;

/**
 * Changes {@link SumTrees}. An insertion splits full nodes on its way down. A removal frees empty nodes and merges
 * sparse ones into their predecessors on its way up. A root never moves: its entries move down or up instead.
 */
public final class SumTreeWriter {
    /** Well below the half that a split leaves, so that no sequence of changes splits and merges at every step. */
    private static final int SPARSE_ENTRY_COUNT = 3;

    private final SumTrees trees;
    private final TreeNodes nodes;
    private final long[] rowWeights = new long[SumTrees.WEIGHT_COUNT];
    private final long[] entryWeights = new long[SumTrees.WEIGHT_COUNT];

    public SumTreeWriter(SumTrees trees) {
        this.trees = trees;
        nodes = trees.getNodes();
    }

    /** Inserts {@code row}, with zero weights and threshold, after any rows with equal keys. */
    public void insert(int tree, int row, long majorKey, long minorKey) {
        int leaf = prepareLeaf(getRoot(tree), majorKey, minorKey);
        int entry = nodes.addEntry(leaf, nodes.countThrough(leaf, nodes.getOrder(leaf), majorKey, minorKey));
        nodes.setKeys(entry, majorKey, minorKey);
        nodes.setChild(entry, row);
        int ancestor = nodes.hasThresholds() ? nodes.getParentEntry(leaf) : NO_ROW;
        while (ancestor != NO_ROW && nodes.getThreshold(ancestor) > 0) {
            nodes.setThreshold(ancestor, 0);
            ancestor = nodes.getParentEntry(getNode(ancestor));
        }
    }

    /** Gives new keys to a row, which keeps its weights and threshold. */
    public void move(int tree, int row, long majorKey, long minorKey) {
        int entry = nodes.getLeafEntry(row);
        if (isRoot(entry)) {
            nodes.reorderEntry(entry, majorKey, minorKey);
            trees.clearFirstRowCache();
            return;
        }
        int threshold = nodes.getThreshold(entry);
        remove(row);
        insert(tree, row, majorKey, minorKey);
        nodes.addAlongPath(nodes.getLeafEntry(row), rowWeights, 1);
        updateThreshold(nodes.getLeafEntry(row), threshold);
    }

    /** Removes {@code row}, and leaves its weights in {@link #rowWeights}. */
    public void remove(int row) {
        trees.clearFirstRowCache();
        int entry = nodes.getLeafEntry(row);
        nodes.readWeights(entry, rowWeights);
        nodes.addAlongPath(entry, rowWeights, -1);
        if (nodes.hasThresholds()) {
            updateThreshold(entry, Integer.MAX_VALUE);
        }
        nodes.removeEntry(entry);
        int node = getNode(entry);
        while (!isRoot(node) && tryEmptyNode(node)) {
            entry = nodes.getParentEntry(node);
            nodes.removeEntry(entry);
            nodes.freeNode(node);
            node = getNode(entry);
        }
        while (isRoot(node) && nodes.getHeight(node) > 0 && nodes.getEntryCount(node) == 1) {
            lowerRoot(node);
        }
    }

    /** Sets the weights of a row, and returns whether any of them grew. */
    public boolean setWeights(int row, long[] weights) {
        int entry = nodes.getLeafEntry(row);
        nodes.readWeights(entry, rowWeights);
        long signs = 0;
        for (int weight = 0; weight < SumTrees.WEIGHT_COUNT; weight++) {
            rowWeights[weight] -= weights[weight];
            signs |= rowWeights[weight];
        }
        if (signs != 0) {
            trees.clearFirstRowCache();
            nodes.addAlongPath(entry, rowWeights, -1);
        }
        return signs < 0;
    }

    /** Reduces two weights of a row. */
    public void subtractWeights(int row, int firstWeight, long firstAmount, int secondWeight, long secondAmount) {
        int entry = nodes.getLeafEntry(row);
        nodes.subtractAlongPath(entry, firstWeight, firstAmount, secondWeight, secondAmount);
        if (nodes.getWeight(entry, firstWeight) == 0 || nodes.getWeight(entry, secondWeight) == 0) {
            trees.clearFirstRowCache();
        }
    }

    public void setThreshold(int row, long threshold) {
        updateThreshold(nodes.getLeafEntry(row), SumTrees.encodeThreshold(threshold));
    }

    private void updateThreshold(int entry, int threshold) {
        if (nodes.getThreshold(entry) != threshold) {
            nodes.setThreshold(entry, threshold);
            if (!isRoot(entry)) {
                updateThreshold(nodes.getParentEntry(getNode(entry)), computeMinThreshold(getNode(entry)));
            }
        }
    }

    private int computeMinThreshold(int node) {
        int minimum = Integer.MAX_VALUE;
        for (long order = nodes.getOrder(node); order != 0 && minimum > 0; order >>>= SLOT_BITS) {
            minimum = Math.min(minimum, nodes.getThreshold(getFirstEntry(node, order)));
        }
        return minimum;
    }

    /** Returns the leaf for the keys, after making sure that it has a free slot. */
    private int prepareLeaf(int root, long majorKey, long minorKey) {
        if (nodes.getEntryCount(root) == MAX_ENTRY_COUNT) {
            raiseRoot(root);
        }
        int node = root;
        while (nodes.getHeight(node) > 0) {
            int entry = trees.findCoveringEntry(node, majorKey, minorKey);
            if (nodes.getEntryCount(nodes.getChild(entry)) == MAX_ENTRY_COUNT) {
                splitChild(entry);
                entry = trees.findCoveringEntry(node, majorKey, minorKey);
            }
            node = nodes.getChild(entry);
        }
        return node;
    }

    private void splitChild(int entry) {
        int child = nodes.getChild(entry);
        int sibling = nodes.allocateNode(nodes.getHeight(child));
        int siblingEntry = nodes.addEntry(getNode(entry), nodes.getIndex(entry) + 1);
        nodes.setChild(siblingEntry, sibling);
        moveEntries(child, (MAX_ENTRY_COUNT + 1) / 2, sibling);
        for (long order = nodes.getOrder(sibling); order != 0; order >>>= SLOT_BITS) {
            addWeightsOf(getFirstEntry(sibling, order), siblingEntry, 1);
        }
        addWeightsOf(siblingEntry, entry, -1);
        copyKeys(nodes.getEntryAt(sibling, 0), siblingEntry);
        nodes.setThreshold(entry, computeMinThreshold(child));
        nodes.setThreshold(siblingEntry, computeMinThreshold(sibling));
    }

    /** Merges a sparse node into its predecessor if that has room, and returns whether the node is now empty. */
    private boolean tryEmptyNode(int node) {
        int count = nodes.getEntryCount(node);
        int entry = nodes.getParentEntry(node);
        if (count == 0 || count > SPARSE_ENTRY_COUNT || nodes.getIndex(entry) == 0) {
            return count == 0;
        }
        int previousEntry = nodes.getEntryAt(getNode(entry), nodes.getIndex(entry) - 1);
        int predecessor = nodes.getChild(previousEntry);
        if (nodes.getEntryCount(predecessor) + count >= MAX_ENTRY_COUNT) {
            return false;
        }
        if (nodes.getHeight(node) > 0) {
            copyKeys(entry, nodes.getEntryAt(node, 0));
        }
        moveEntries(node, 0, predecessor);
        addWeightsOf(entry, previousEntry, 1);
        nodes.setThreshold(previousEntry, Math.min(nodes.getThreshold(previousEntry), nodes.getThreshold(entry)));
        return true;
    }

    private void raiseRoot(int root) {
        int child = nodes.allocateNode(nodes.getHeight(root));
        moveEntries(root, 0, child);
        nodes.setHeight(root, nodes.getHeight(child) + 1);
        int entry = nodes.addEntry(root, 0);
        nodes.setChild(entry, child);
        addWeightsOf(root, entry, 1);
        nodes.setThreshold(entry, computeMinThreshold(child));
    }

    private void lowerRoot(int root) {
        int entry = nodes.getEntryAt(root, 0);
        int child = nodes.getChild(entry);
        nodes.removeEntry(entry);
        nodes.setHeight(root, nodes.getHeight(child));
        moveEntries(child, 0, root);
        nodes.freeNode(child);
    }

    private void moveEntries(int node, int firstIndex, int targetNode) {
        for (long order = nodes.getOrder(node) >>> (firstIndex * SLOT_BITS); order != 0; order >>>= SLOT_BITS) {
            nodes.moveEntry(getFirstEntry(node, order), targetNode);
        }
    }

    private void addWeightsOf(int source, int target, int sign) {
        nodes.readWeights(source, entryWeights);
        nodes.addWeights(target, entryWeights, sign);
    }

    private void copyKeys(int source, int target) {
        nodes.setKeys(target, nodes.getMajorKey(source), nodes.getMinorKey(source));
    }
}
