package dev.mulberry.engine.ledger;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.legacy.Rules5CancelScopes;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.engine.site.Membership;
import dev.mulberry.engine.site.OriginLogs;
import dev.mulberry.engine.state.RequestRows;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.StateStore;

/**
 * What the mass cancels of each scope, which is an account and one or all instruments, have withdrawn.
 *
 * <p>A mass cancel ends what a site accepted before it had that mass cancel, which is a prefix of that site's log. So
 * any number of them come down to one cancel watermark per site: the timestamp below which its postings and orders are
 * withdrawn. The timestamp serves only as a log position. A watermark never passes the end of a log, and is raised
 * again when a withdrawn posting is imported.
 */
public final class CancelScopes extends RequestRows {
    private static final RowLayout LAYOUT = createLayout();
    private static final int RULES_5_ID_COLUMNS = LAYOUT.addLongs(Rules5CancelScopes.ID_COLUMN_COUNT);

    /** By the site of a target: the watermark, and the request id for the cancel events of what it withdraws. */
    private static final int WATERMARKS = LAYOUT.addLongs(MAX_SITE_COUNT);

    private static final int CANCEL_IDS = LAYOUT.addLongs(MAX_SITE_COUNT);

    /** Like {@link #WATERMARKS}, counting only the mass cancels that this site has logged. */
    private static final int LOCAL_WATERMARKS = LAYOUT.addLongs(MAX_SITE_COUNT);

    private static final int RULES_5_COLUMNS = LAYOUT.addLongs(Rules5CancelScopes.COLUMN_COUNT);
    private static final LoggedWithdrawals LOGGED_WITHDRAWALS = new LoggedWithdrawals(LAYOUT);

    private final OriginLogs logs;
    private final Rules5CancelScopes rules5Scopes;

    CancelScopes(StateStore store, OriginLogs logs, Membership membership, EngineSettings settings) {
        super(store, "cancelScopes", LAYOUT);
        this.logs = logs;
        rules5Scopes =
                new Rules5CancelScopes(store, this, RULES_5_ID_COLUMNS, RULES_5_COLUMNS, logs, membership, settings);
    }

    public Rules5CancelScopes getRules5Scopes() {
        return rules5Scopes;
    }

    /** Returns whether a mass cancel of rules version 5 or earlier may cover any posting. */
    public boolean hasRules5MassCancels() {
        return rules5Scopes.mayCoverTimestamp(1);
    }

    /** Likewise for a posting that is stamped at {@code timestamp} or later. */
    public boolean hasRules5MassCancelsFrom(long timestamp) {
        return rules5Scopes.mayCoverTimestamp(timestamp);
    }

    public int findScope(int accountId, int instrumentId) {
        return findFirst(accountId, 0, instrumentId);
    }

    int insertScope(int accountId, int instrumentId) {
        return insertRequest(accountId, 0, instrumentId);
    }

    /**
     * Withdraws the log of {@code site} through {@code timestamp}.
     *
     * @param isLocal whether this site has logged the mass cancel, and so cancels the other sites' postings too
     * @param cancelId the request id for the cancel events, or 0
     */
    public void raiseWatermark(int scope, int site, long timestamp, boolean isLocal, long cancelId) {
        long watermark = timestamp + 1;
        if (watermark > table.get(scope, WATERMARKS + site)) {
            table.set(scope, WATERMARKS + site, watermark);
            table.set(scope, CANCEL_IDS + site, cancelId);
        }
        if (isLocal && watermark > table.get(scope, LOCAL_WATERMARKS + site)) {
            table.set(scope, LOCAL_WATERMARKS + site, watermark);
        }
    }

    /** Like {@link #raiseWatermark}, for all that this site has of each log. */
    public void raiseWatermarksToLogEnds(int scope, boolean isLocal, long cancelId) {
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            raiseWatermark(scope, site, logs.getLastTimestamp(site), isLocal, cancelId);
        }
    }

    /** Forgets which mass cancels were logged by the other site whose snapshot this is. */
    void clearLocalState() {
        for (int scope = NO_ROW + 1; scope <= getLastRow(); scope++) {
            for (int site = 0; isLive(scope) && site < MAX_SITE_COUNT; site++) {
                table.set(scope, LOCAL_WATERMARKS + site, 0);
            }
        }
    }

    public long getWatermark(int scope, int site) {
        return table.get(scope, WATERMARKS + site);
    }

    public long getLocalWatermark(int scope, int site) {
        return table.get(scope, LOCAL_WATERMARKS + site);
    }

    /**
     * Returns whether {@code scope}, which may be {@code NO_ROW}, withdraws {@code timestamp} in the log of
     * {@code site}.
     */
    public boolean coversEvent(int scope, int site, long timestamp, boolean onlyIfAcceptedHere) {
        return scope != NO_ROW
                && (timestamp < table.get(scope, (onlyIfAcceptedHere ? LOCAL_WATERMARKS : WATERMARKS) + site)
                        || rules5Scopes.coversProvisionally(scope, site, timestamp, onlyIfAcceptedHere));
    }

    /** Returns the request id for the cancel events of what {@code scope} withdraws in the log of {@code site}. */
    public long getCancelId(int scope, int site) {
        return rules5Scopes.getProvisionalWatermark(scope, site) > getWatermark(scope, site)
                ? rules5Scopes.getProvisionalId(scope, site)
                : table.get(scope, CANCEL_IDS + site);
    }

    /** Records {@code withdrawal}, the last event of {@code origin}, for {@link #findUnacknowledgedWatermark}. */
    public void recordAccountWithdrawal(int scope, int origin, Event withdrawal) {
        LOGGED_WITHDRAWALS.addEvent(table, scope, origin, logs.getLastIndex(origin), withdrawal);
    }

    /**
     * Returns the watermark of ACCOUNT_WITHDRAWN events in the log of {@code site}, or 0 if it has imported them all.
     */
    public long findUnacknowledgedWatermark(int scope, int site) {
        return LOGGED_WITHDRAWALS.findUnacknowledgedWatermark(table, scope, site, logs);
    }
}
