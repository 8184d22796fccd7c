package dev.mulberry.engine.ledger;

import dev.mulberry.engine.legacy.Format1Postings;
import java.io.IOException;
import java.io.InputStream;

/** Restores a shard's state from a snapshot, and derives what the snapshot's format lacks. */
public final class SnapshotLoader {
    private SnapshotLoader() {}

    /** Fills {@code state}, which no entry has changed. */
    public static void restoreState(ShardState state, InputStream input) throws IOException {
        Format1Postings format1Postings = new Format1Postings(state);
        int formatVersion = state.store().restore(input);
        if (formatVersion == 1) {
            format1Postings.convertRows();
        }
        if (formatVersion <= 2) {
            sumRetiredQuantities(state.postings(), state.escrow());
        }
        state.store().countRestoredRows();
    }

    /** Removes from the ledger of another site's snapshot all that only that site had, apart from its orders. */
    public static void clearLocalState(ShardState state) {
        Postings postings = state.postings();
        for (int row = 1; row <= postings.getLastRow(); row++) {
            if (postings.isLive(row)) {
                state.escrow().clearLocalState(row);
            }
        }
        while (postings.hasQueuedReview()) {
            postings.takeQueuedReview();
        }
        state.books().clearLocalState();
        state.pending().clearLocalState();
        state.withdrawals().getScopes().clearLocalState();
    }

    private static void sumRetiredQuantities(Postings postings, Escrow escrow) {
        for (int row = 1; row <= postings.getLastRow(); row++) {
            if (postings.isLive(row)) {
                postings.addRetiredQuantity(row, escrow.getRetired(row));
            }
        }
    }
}
