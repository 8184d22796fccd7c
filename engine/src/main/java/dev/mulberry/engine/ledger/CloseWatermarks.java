package dev.mulberry.engine.ledger;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.state.SmallTable;
import dev.mulberry.engine.state.StateStore;

/**
 * The postings that the closes of rules version 6 have ended, as one timestamp for each site's log. A site that has
 * applied such a close neither fills these postings nor moves their quota, whatever its own rules version. Its log thus
 * proves that it has stopped all of them, as it would for each by acknowledging a cancel. See
 * journal/decisions/close-without-pending-cancels.md.
 */
public final class CloseWatermarks {
    private final SmallTable watermarks;
    private final Postings postings;

    CloseWatermarks(StateStore store, Postings postings) {
        watermarks = store.createSmallTable("closeWatermarks", MAX_SITE_COUNT, 1);
        this.postings = postings;
    }

    /** Ends the postings of {@code site} through {@code timestamp}. */
    public void raiseWatermark(int site, long timestamp) {
        watermarks.set(site, 0, Math.max(watermarks.get(site, 0), timestamp + 1));
    }

    public boolean coversPosting(int posting) {
        long watermark = watermarks.get(postings.getPostingSite(posting), 0);
        return watermark > 0 && postings.getTable().get(posting, Postings.POSTED_TIMESTAMP) < watermark;
    }
}
