package dev.mulberry.engine;

import dev.mulberry.engine.ledger.PendingRequests;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.request.RequestHandlers;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.Table;
import dev.mulberry.storage.history.IndexAndHash;
import java.util.List;

/** What log shipping reads of a {@link ShardEngine}: membership, contact, reserves and the cancels to send ahead. */
public final class ShippingView {
    private final ShardState state;
    private final RequestHandlers handlers;
    private final SiteSnapshots siteSnapshots;
    private final EarlyMassCancels earlyMassCancels;

    ShippingView(ShardState state, RequestHandlers handlers, SiteSnapshots siteSnapshots) {
        this.state = state;
        this.handlers = handlers;
        this.siteSnapshots = siteSnapshots;
        earlyMassCancels = new EarlyMassCancels(state.withdrawals().getScopes(), handlers);
    }

    /**
     * Returns the end of each origin log in the {@link SiteSnapshot} that this site started from, or its start if there
     * was none.
     */
    public List<IndexAndHash> getInheritedPositions() {
        return siteSnapshots.getInheritedPositions();
    }

    /** Returns whether this site knows of an order to retire the incarnation. Its log may not be closed yet. */
    public boolean isRetired(int site, int incarnation) {
        return state.membership().isRetired(site, incarnation);
    }

    /** Returns whether this site knows of an order to admit the incarnation. It may not have joined yet. */
    public boolean isAdmitted(int site, int incarnation) {
        return state.membership().isAdmitted(site, incarnation);
    }

    /** Returns whether an early cancel would stop its target, now or when this site imports it. */
    public boolean needsEarlyCancel(int accountId, long targetRequestId, int instrumentId) {
        return handlers.getTargets().needsEarlyCancel(accountId, targetRequestId, instrumentId);
    }

    /**
     * Adds to {@code cancels} the pending cancels that {@code site} has not acknowledged, examining at most
     * {@code maxRowCount} rows from {@code cursor}, which starts at 0.
     *
     * @return the next cursor, or 0 at the end
     */
    public int scanPendingCancels(int site, int cursor, int maxRowCount, List<PendingCancel> cancels) {
        PendingRequests pending = state.pending();
        int lastRow = (int) Math.min(pending.getLastRow(), (long) cursor + maxRowCount);
        for (int row = cursor + 1; row <= lastRow; row++) {
            if (pending.isLive(row)
                    && pending.getKind(row) == PendingRequests.KIND_CANCEL
                    && !Sites.contains(pending.getAcknowledgingSites(row), site)) {
                cancels.add(new PendingCancel(
                        pending.getAccountId(row),
                        pending.getRequestId(row),
                        pending.getInstrumentId(row),
                        pending.getTargetRequestId(row)));
            }
        }
        return lastRow == pending.getLastRow() ? 0 : lastRow;
    }

    /** Like {@link #scanPendingCancels}, for the mass cancels that {@code site} lacks. A row is a scope. */
    public int scanPendingMassCancels(int site, int cursor, int maxRowCount, List<PendingMassCancel> massCancels) {
        return earlyMassCancels.scanScopes(site, cursor, maxRowCount, massCancels);
    }

    /** Likewise for the mass cancels that this shard has committed, and has been able neither to log nor to import. */
    public int scanDeferredMassCancels(int cursor, int maxRowCount, List<PendingMassCancel> massCancels) {
        return earlyMassCancels.scanDeferredCopies(cursor, maxRowCount, massCancels);
    }

    /** Returns whether this site knows the request as a posting that has not closed. */
    public boolean hasPosting(int accountId, long requestId, int instrumentId) {
        return state.postings().findFirst(accountId, requestId, instrumentId) != Table.NO_ROW;
    }

    /** Returns whether an early mass cancel command for {@code massCancel} may have an effect. */
    public boolean needsEarlyMassCancel(PendingMassCancel massCancel) {
        return earlyMassCancels.needsCopy(massCancel);
    }

    /** Returns the reachability of the last site-contact command, initially true. */
    public boolean isReachable(int site) {
        return state.contacts().isReachable(site);
    }

    /** Returns whether an entry that reports {@code silenceNanos} for {@code site} may suspend postings. */
    public boolean isSuspensionScanDue(int site, long silenceNanos) {
        return state.contacts().isSuspensionScanDue(site, silenceNanos);
    }

    public long getRoundTripNanos(int site) {
        return state.contacts().getRoundTripNanos(site);
    }

    /** Returns whether this site can release its reserve. */
    public boolean isReserveUsable() {
        return state.isReserveUsable();
    }

    /** Returns whether a fence vote would be logged: {@code site} may have a reserve, and this site has not voted. */
    public boolean canVoteToFence(int site) {
        return state.reserves().canVoteToFence(site);
    }

    /** Returns whether the join of {@code site} lacks only the vote of a site that has been retired since. */
    public boolean canVoteByProxy(int site) {
        return state.membership().canVoteByProxy(site);
    }

    /** Returns the sum of the shares of {@code site} over all postings, modulo 2^64. */
    public long getTotalShare(int site) {
        return state.escrow().getTotalShare(site);
    }

    /** Returns the sum of the reserves of {@code site} over all postings, modulo 2^64. */
    public long getTotalReserve(int site) {
        return state.escrow().getTotalReserve(site);
    }
}
