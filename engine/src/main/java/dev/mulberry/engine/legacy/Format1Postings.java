package dev.mulberry.engine.legacy;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.state.Table;
import dev.mulberry.engine.state.Treaps;

/** Converts the postings of snapshot format 1, whose rows held the nodes of one treap per book. Row numbers stay. */
public final class Format1Postings {
    private static final int WIDTH = 30;
    private static final int TREAP_COLUMNS = 3;

    /** By current column, its column in format 1. {@link Postings#insertIntoBook} then replaces the fourth. */
    private static final int[] SOURCE_COLUMNS = {
        0, 1, 2, 3, 28, 13, 14, 15, 29, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27
    };

    private final ShardState state;
    private final Table rows;

    /** Makes the store restore the postings of a format 1 snapshot into this object. */
    public Format1Postings(ShardState state) {
        this.state = state;
        rows = state.store().createObsoleteTable("format1Postings", WIDTH);
    }

    public void convertRows() {
        Postings postings = state.postings();
        for (int row = 1; row <= postings.getLastRow(); row++) {
            for (int column = 0; column < SOURCE_COLUMNS.length; column++) {
                postings.getTable().set(row, column, rows.get(row, SOURCE_COLUMNS[column]));
            }
        }
        postings.getClosedTotals().rebuildChains();
        Treaps treaps = state.books().openFormat1PostingTrees(rows, TREAP_COLUMNS);
        for (int book = 1; book <= state.books().getRows().getLastRow(); book++) {
            for (int row = treaps.findFirst(book); row != NO_ROW; row = treaps.findNext(row)) {
                postings.insertIntoBook(row, treaps.getMajorKey(row), treaps.getMinorKey(row));
                state.escrow().restoreWeights(row);
            }
        }
        rows.discardAllPages();
    }
}
