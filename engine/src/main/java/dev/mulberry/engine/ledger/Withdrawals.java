package dev.mulberry.engine.ledger;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.engine.site.Controls;
import dev.mulberry.engine.state.IntMap;
import dev.mulberry.engine.state.RowScan;
import dev.mulberry.engine.state.Scalar;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.protocol.Protocol;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells in constant time whether a mass cancel, a disable or the close has withdrawn a posting or a waiting order. Such
 * a row stays in its book until a sweep reaches it, and must not fill meanwhile.
 */
public final class Withdrawals {
    public static final int FIRST_RULES_VERSION = 4;

    public static final int BACKGROUND_EVICTION_RULES_VERSION = 7;

    /** In place of an account id, stands for the close. */
    public static final int ALL_ACCOUNTS = Integer.MAX_VALUE;

    private static final int LIVE_ROWS_PER_RETAINED_SCOPE = 512;
    private static final int MIN_RETAINED_SCOPES = 64;
    private static final int EVICTION_CANDIDATES_PER_INSERT = 8;
    private static final int EVICTED_WATERMARKS_PER_SCOPE = 8;
    private static final int EVICTED_WATERMARK_RULES_VERSION = 5;

    /** State of a later layer that is kept by scope, and evicted with it. */
    public interface ScopeAttachment {
        /** Returns whether a posting that {@code scope} withdraws may yet be imported, so that the scope must stay. */
        boolean awaitsAcknowledgement(int scope);

        void deleteScope(int scope);
    }

    private final List<ScopeAttachment> attachments = new ArrayList<>();
    private final CancelScopes scopes;
    private final Postings postings;
    private final Controls controls;
    private final int localSite;
    private final int retainedScopeCount;
    private final RowScan evictionScan;
    private final EvictedWatermarks evictedWatermarks;
    private final CloseWatermarks closeWatermarks;

    /** The accounts that may have withdrawn rows. */
    private final IntMap unsweptAccounts;

    /** Orders below this timestamp have expired with a close. */
    private final Scalar closeWatermark;

    private boolean evictionDue;

    Withdrawals(StateStore store, CancelScopes scopes, Postings postings, Controls controls, EngineSettings settings) {
        this.scopes = scopes;
        this.postings = postings;
        this.controls = controls;
        localSite = settings.site();
        retainedScopeCount = Math.max(MIN_RETAINED_SCOPES, settings.maxLiveRows() / LIVE_ROWS_PER_RETAINED_SCOPE);
        evictedWatermarks =
                new EvictedWatermarks(store, Integer.highestOneBit(retainedScopeCount) * EVICTED_WATERMARKS_PER_SCOPE);
        evictionScan = new RowScan(store, "withdrawals.evictionScan", scopes);
        store.addMergedTable("withdrawals.postedTimestamps", postings.getTable(), Postings.POSTED_TIMESTAMP, 1);
        unsweptAccounts = new IntMap(store, "withdrawals.unsweptAccounts");
        closeWatermark = store.createScalar("withdrawals.closeCutoff");
        store.addScalar("withdrawals.evictionDue", () -> evictionDue ? 1 : 0, value -> evictionDue = value != 0);
        closeWatermarks = new CloseWatermarks(store, postings);
    }

    public CloseWatermarks getCloseWatermarks() {
        return closeWatermarks;
    }

    public CancelScopes getScopes() {
        return scopes;
    }

    public void addAttachment(ScopeAttachment attachment) {
        attachments.add(attachment);
    }

    /** Returns whether any book may hold a withdrawn row, which its sums then include. */
    public boolean isActive() {
        return !unsweptAccounts.isEmpty();
    }

    public boolean coversPosting(int posting) {
        return isActive()
                && (findPostingScope(posting, /* onlyIfAcceptedHere= */ false) != NO_ROW
                        || isCancelledByClose(posting)
                        || controls.getInstruments().isDelisted(postings.getInstrumentId(posting)));
    }

    /** Returns whether an order that began to wait at this site at {@code timestamp} is withdrawn. */
    public boolean coversOrder(int accountId, int instrumentId, long timestamp) {
        return isActive()
                && (isExpiredByClose(timestamp) || findOrderScope(accountId, instrumentId, timestamp) != NO_ROW);
    }

    /** Returns whether a mass cancel, swept or not, may cover an order that this site accepted at {@code timestamp}. */
    public boolean hasCoveredOrder(int accountId, int instrumentId, long timestamp, long wallNanos) {
        return coversTimestamp(accountId, instrumentId, localSite, timestamp)
                || evictedWatermarks.mayCoverOrder(accountId, instrumentId, timestamp, wallNanos);
    }

    /** Returns whether a mass cancel, swept or not, covers {@code timestamp} in the log of {@code site}. */
    public boolean coversTimestamp(int accountId, int instrumentId, int site, long timestamp) {
        return searchScopes(accountId, instrumentId, site, timestamp, /* onlyIfAcceptedHere= */ false) != NO_ROW;
    }

    /** Returns a scope of the posting's account that covers it, or {@code NO_ROW}. */
    public int findPostingScope(int posting, boolean onlyIfAcceptedHere) {
        return findCoveringScope(
                postings.getAccountId(posting),
                postings.getInstrumentId(posting),
                postings.getPostingSite(posting),
                getPostedTimestamp(posting),
                onlyIfAcceptedHere);
    }

    /** Returns a scope of the order's account that covers it, or {@code NO_ROW}. */
    public int findOrderScope(int accountId, int instrumentId, long timestamp) {
        return findCoveringScope(accountId, instrumentId, localSite, timestamp, /* onlyIfAcceptedHere= */ false);
    }

    public boolean isCancelledByClose(int posting) {
        return scopes.coversEvent(
                scopes.findScope(ALL_ACCOUNTS, Protocol.ALL_INSTRUMENTS),
                postings.getPostingSite(posting),
                getPostedTimestamp(posting),
                /* onlyIfAcceptedHere= */ false);
    }

    public boolean isExpiredByClose(long orderTimestamp) {
        return orderTimestamp < closeWatermark.get();
    }

    public void expireOrdersBefore(long timestamp) {
        closeWatermark.set(timestamp);
    }

    public boolean isUnswept(int accountId) {
        return unsweptAccounts.get(accountId) != 0;
    }

    public void setUnswept(int accountId, boolean unswept) {
        unsweptAccounts.put(accountId, unswept ? 1 : 0);
    }

    /** Returns whether a scope has been used since {@link #setEvictionDue} cleared this. */
    public boolean isEvictionDue() {
        return evictionDue;
    }

    public void setEvictionDue(boolean isDue) {
        evictionDue = isDue;
    }

    public int findOrCreateScope(int accountId, int instrumentId) {
        evictionDue |= controls.getRulesVersion() >= BACKGROUND_EVICTION_RULES_VERSION;
        int scope = scopes.findScope(accountId, instrumentId);
        if (scope != NO_ROW) {
            return scope;
        }
        for (int count = 0;
                count < EVICTION_CANDIDATES_PER_INSERT && scopes.getCount() >= retainedScopeCount;
                count++) {
            evictNextScope();
        }
        return scopes.insertScope(accountId, instrumentId);
    }

    /** A site can import another's mass cancel just before its own entries reach the new rules. */
    void recordPosting(int posting, long timestamp) {
        if (controls.getRulesVersion() >= FIRST_RULES_VERSION || scopes.getCount() > 0) {
            postings.getTable().set(posting, Postings.POSTED_TIMESTAMP, timestamp);
        }
    }

    public long getPostedTimestamp(int posting) {
        return postings.getTable().get(posting, Postings.POSTED_TIMESTAMP);
    }

    private int findCoveringScope(
            int accountId, int instrumentId, int site, long timestamp, boolean onlyIfAcceptedHere) {
        return isUnswept(accountId)
                ? searchScopes(accountId, instrumentId, site, timestamp, onlyIfAcceptedHere)
                : NO_ROW;
    }

    private int searchScopes(int accountId, int instrumentId, int site, long timestamp, boolean onlyIfAcceptedHere) {
        int scope = scopes.findScope(accountId, instrumentId);
        if (scopes.coversEvent(scope, site, timestamp, onlyIfAcceptedHere)) {
            return scope;
        }
        scope = scopes.findScope(accountId, Protocol.ALL_INSTRUMENTS);
        return scopes.coversEvent(scope, site, timestamp, onlyIfAcceptedHere) ? scope : NO_ROW;
    }

    /** Leaves a scope of all instruments to {@code ScopeEvictor}. */
    private void evictNextScope() {
        if (!evictionScan.isActive()) {
            evictionScan.restart();
        }
        int scope = evictionScan.takeNextRow();
        if (scope != NO_ROW && scopes.getInstrumentId(scope) != Protocol.ALL_INSTRUMENTS) {
            evictIfFinished(scope);
        }
    }

    /** Returns the number of scopes beyond which each new one evicts others. */
    public int getRetainedScopeCount() {
        return retainedScopeCount;
    }

    /** Deletes {@code scope} unless it withdraws a row that is unswept, or may yet be imported. */
    public void evictIfFinished(int scope) {
        if (!isUnswept(scopes.getAccountId(scope))
                && !scopes.getRules5Scopes().awaitsAcknowledgement(scope)
                && attachments.stream().noneMatch(attachment -> attachment.awaitsAcknowledgement(scope))) {
            if (controls.getRulesVersion() >= EVICTED_WATERMARK_RULES_VERSION) {
                evictedWatermarks.addWatermark(
                        scopes.getAccountId(scope),
                        scopes.getInstrumentId(scope),
                        Math.max(
                                scopes.getWatermark(scope, localSite),
                                scopes.getRules5Scopes().getProvisionalWatermark(scope, localSite)));
            }
            attachments.forEach(attachment -> attachment.deleteScope(scope));
            scopes.deleteRow(scope);
        }
    }
}
