package dev.mulberry.engine.request;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.CancelScopes;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.MassCancelIds;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.engine.site.Sites;
import java.util.concurrent.TimeUnit;

/**
 * Decides what a mass cancel withdraws: all that each site accepted for the account before that site learnt of it, whatever the
 * request ids. Its own id serves only to recognize a repeat, which must spare what the account has placed since the first copy.
 */
public final class MassCancels {
    /** The request id of a mass cancel that no client sent. It covers only what this site knows. */
    public static final long UNSOLICITED = Long.MAX_VALUE;

    /** In place of an age, marks a copy that is certainly no resend. */
    public static final long AGE_OF_FIRST_COPY = -2;

    /** How long a copy may arrive after another site has accepted one: the client library's default request timeout. */
    private static final long MAX_COPY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Under earlier rules each copy of a mass cancel covers its site's log up to its own timestamp. */
    private static final int EARLIEST_COPY_RULES_VERSION = 5;

    /** Per scope. More could be merged before their originals are imported, and would then cover the postings that follow those. */
    private static final int MAX_EARLY_COPIES_PER_SECOND = 2;

    private final ShardState state;
    private final Withdrawals withdrawals;
    private final CancelScopes scopes;
    private final MassCancelIds ids;
    private final EventLog log;
    private final WithdrawalSweep sweep;
    private final Rules3MassCancels rules3MassCancels;
    private final DeferredCancels deferredCancels;
    private final AwaitedMassCancels awaitedMassCancels;
    private final Request awaitedRequest = new Request();

    MassCancels(
            ShardState state,
            EventLog log,
            WithdrawalSweep sweep,
            Rules3MassCancels rules3MassCancels,
            DeferredCancels deferredCancels,
            AwaitedMassCancels awaitedMassCancels) {
        this.state = state;
        withdrawals = state.withdrawals();
        scopes = withdrawals.getScopes();
        ids = new MassCancelIds(state);
        this.log = log;
        this.sweep = sweep;
        this.rules3MassCancels = rules3MassCancels;
        this.deferredCancels = deferredCancels;
        this.awaitedMassCancels = awaitedMassCancels;
    }

    /** Returns whether this site has applied {@code request}, however long ago. */
    boolean isRepeat(Request request) {
        // A withdrawal that was deferred under rules version 3 has become a mass cancel of its target's instrument.
        return isApplied(request.accountId, request.requestId, request.instrumentId)
                || isApplied(request.accountId, request.requestId, ALL_INSTRUMENTS);
    }

    /** Returns whether {@code request} was sent ahead to this site, which has logged no copy. */
    boolean isAwaited(Request request) {
        return awaitedMassCancels.findAcceptanceTimestamp(request) != AwaitedMassCancels.ABSENT;
    }

    /** Returns whether {@code request} may be a first copy that its own relayed copy has overtaken, and so is no reuse of its id. */
    boolean mayBeOvertaken(Request request) {
        long minTimestamp = readHybridTime() - MAX_COPY_DELAY_NANOS;
        return isAwaited(request)
                ? awaitedMassCancels.findAcceptanceTimestamp(request) > minTimestamp
                : scopes.isRemoteAndAcceptedAfter(
                        scopes.findScope(request.accountId, request.instrumentId), request.requestId, minTimestamp);
    }

    /** Returns whether this site cannot tell if it has applied {@code request}. Running it and ignoring it could both be wrong. */
    boolean mayBeEvicted(Request request) {
        return request.requestId != UNSOLICITED
                && ids.mayBeEvicted(request.accountId, request.requestId)
                && !isRepeat(request);
    }

    void acceptRequest(Request request, boolean afterReconnection) {
        if (state.controls().getRulesVersion() < Withdrawals.FIRST_RULES_VERSION) {
            rules3MassCancels.acceptRequest(request);
        } else if (request.requestId == UNSOLICITED) {
            withdrawKnownRows(request.accountId);
            logWithdrawal(request.accountId);
        } else if (!isRepeat(request)) {
            if (isAwaited(request)) {
                request.ageMillis = Math.max(
                        request.ageMillis, computeAgeMillis(awaitedMassCancels.findAcceptanceTimestamp(request)));
            }
            logRequest(request, afterReconnection);
        }
    }

    boolean needsEarlyCopy(int accountId, long requestId, int instrumentId) {
        return datesFromEarliestCopy()
                && RequestRules.isValidId(accountId)
                && instrumentId >= ALL_INSTRUMENTS
                && requestId > 0
                && requestId != UNSOLICITED
                && !isApplied(accountId, requestId, instrumentId)
                && !ids.mayBeEvicted(accountId, requestId);
    }

    /** Logs another site's mass cancel as this site's own, so that it holds even if that site is lost before its event arrives. */
    void logEarlyCopy(Request request, long acceptanceTimestamp) {
        request.ageMillis = computeAgeMillis(acceptanceTimestamp);
        logEarlyCopy(request);
    }

    /** Likewise for a {@code request} that has its age. A copy above the rate limit is not logged, but still ends its known targets. */
    void logEarlyCopy(Request request) {
        long acceptanceTimestamp = readHybridTime() - TimeUnit.MILLISECONDS.toNanos(request.ageMillis);
        int scope = scopes.findScope(request.accountId, request.instrumentId);
        if (scopes.countLocalCopiesNear(scope, acceptanceTimestamp) >= MAX_EARLY_COPIES_PER_SECOND
                && scopes.hasEarlyCopyNearOrAfter(scope, acceptanceTimestamp)) {
            coverBeforeImport(request, acceptanceTimestamp);
            return;
        }
        logRequest(request, /* afterReconnection= */ false);
        scopes.markEarlyCopy(scopes.findScope(request.accountId, request.instrumentId), request.requestId);
    }

    /** Ends the known targets of another site's mass cancel, without logging a copy. */
    void coverBeforeImport(Request request, long acceptanceTimestamp) {
        int scope = withdrawals.findOrCreateScope(request.accountId, request.instrumentId);
        long limit = acceptanceTimestamp + CancelScopes.MAX_CLOCK_DIFFERENCE_NANOS;
        scopes.coverBeforeImport(
                scope,
                request.requestId,
                limit,
                state.clock().findMaxTimestampAt(limit),
                findEarliestMissingCopy(acceptanceTimestamp, request.requestId));
        sweep.startSweep(request.accountId);
    }

    boolean needsEarlyWithdrawal(int accountId, long timestamp) {
        return datesFromEarliestCopy()
                && RequestRules.isValidId(accountId)
                && !scopes.coversAccount(accountId, state.getLocalSite(), timestamp);
    }

    /** Covers this site's log through {@code timestamp}, for another site's mass cancel {@code request}. */
    void coverLocalEvents(Request request, long timestamp) {
        int scope = withdrawals.findOrCreateScope(request.accountId, request.instrumentId);
        // Only whether the origin is local matters.
        scopes.coverLocalEvents(scope, Sites.getFirstPeer(state.getLocalSite()), request.requestId, timestamp);
        sweep.startSweep(request.accountId);
    }

    /** Withdraws all that this site knows of the account, without an event. */
    void withdrawKnownRows(int accountId) {
        scopes.addUnsolicitedCancel(withdrawals.findOrCreateScope(accountId, ALL_INSTRUMENTS));
        sweep.startSweep(accountId);
    }

    /** Tells the other sites what {@link #withdrawKnownRows} has covered, so that they need not wait for this site's sweep. */
    void logWithdrawal(int accountId) {
        int scope = withdrawals.findOrCreateScope(accountId, ALL_INSTRUMENTS);
        Event withdrawal = log.beginEvent(EventType.ACCOUNT_WITHDRAWN).set(EventField.ACCOUNT_ID, accountId);
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            withdrawal.set(EventField.getTimestampField(site), scopes.getLocalCutoff(scope, site));
        }
        log.append(withdrawal);
        recordWithdrawal(scope, state.getLocalSite(), withdrawal);
    }

    private void recordWithdrawal(int scope, int origin, Event withdrawal) {
        if (datesFromEarliestCopy()) {
            scopes.recordWithdrawal(scope, origin, withdrawal);
        }
    }

    void onImportedEvent(int origin, Event event) {
        if (event.getType() == EventType.POSTED) {
            onImportedPosting(origin, event);
        } else if (event.getType() == EventType.MASS_CANCELLED) {
            int scope = withdrawals.findOrCreateScope(event.getAccountId(), event.getInstrumentId());
            if (isApplied(event.getAccountId(), event.getRequestId(), event.getInstrumentId())) {
                addCopy(scope, origin, event.getRequestId(), event.get(EventField.AGE_MILLIS));
            } else {
                addMassCancel(scope, origin, event.getRequestId(), event.get(EventField.AGE_MILLIS));
                deferSetbackReview(origin, event);
            }
            sweep.startSweep(event.getAccountId());
        } else if (event.getType() == EventType.ACCOUNT_WITHDRAWN) {
            int scope = withdrawals.findOrCreateScope(event.getAccountId(), ALL_INSTRUMENTS);
            scopes.addWithdrawal(scope, origin, event);
            recordWithdrawal(scope, origin, event);
            sweep.startSweep(event.getAccountId());
        }
    }

    /** Covers what this site stamped before clocks were set back, for a mass cancel that it imported without a valid clock. */
    void reviewSetback(Request request) {
        long limit = readHybridTime()
                - TimeUnit.MILLISECONDS.toNanos(request.ageMillis)
                + CancelScopes.MAX_CLOCK_DIFFERENCE_NANOS;
        long localLimit = state.clock().findMaxTimestampAt(limit);
        if (localLimit > limit) {
            coverLocalEvents(request, localLimit);
        }
    }

    /** No posting or order starts before the review, because it is queued as a deferred cancel. */
    private void deferSetbackReview(int origin, Event event) {
        long limit = scopes.computeLimit(origin, event.get(EventField.AGE_MILLIS));
        if (datesFromEarliestCopy()
                && state.clock().getWallNanos() == HybridTimestamp.UNSTAMPED
                && limit < state.logs().getLastTimestamp(state.getLocalSite())
                && deferredCancels.getCount() < state.settings().maxLiveRows()) {
            deferredCancels.appendRemoteMassCancel(
                    DeferredCancels.KIND_SETBACK_REVIEW,
                    new Request().reset(event.getAccountId(), event.getRequestId(), event.getInstrumentId(), 0),
                    Math.max(0, limit - CancelScopes.MAX_CLOCK_DIFFERENCE_NANOS));
        }
    }

    /** The scope's own ids outlast any number of mass cancels of other accounts. */
    private boolean isApplied(int accountId, long requestId, int instrumentId) {
        int scope = scopes.findScope(accountId, instrumentId);
        return scopes.hasRecentId(scope, requestId)
                || scopes.hasMergedId(scope, requestId)
                || ids.containsId(accountId, requestId, instrumentId);
    }

    private long computeAgeMillis(long acceptanceTimestamp) {
        return TimeUnit.NANOSECONDS.toMillis(Math.max(0, readHybridTime() - acceptanceTimestamp));
    }

    private long readHybridTime() {
        return Math.max(state.clock().getLastTimestamp(), state.clock().getWallNanos());
    }

    private boolean datesFromEarliestCopy() {
        return state.controls().getRulesVersion() >= EARLIEST_COPY_RULES_VERSION;
    }

    private void addCopy(int scope, int origin, long requestId, long ageMillis) {
        if (datesFromEarliestCopy()) {
            scopes.addRepeat(scope, origin, requestId, computeLocalLimit(origin, ageMillis));
        } else {
            scopes.addCopy(scope, origin, requestId, ageMillis);
        }
    }

    private long computeLocalLimit(int origin, long ageMillis) {
        return state.clock().findMaxTimestampAt(scopes.computeLimit(origin, ageMillis));
    }

    /**
     * Returns the earliest timestamp of a copy that this site may lack. An id that is the current time in microseconds has no earlier copy.
     * A result that is too high only cancels postings that could have been held.
     */
    private long findEarliestMissingCopy(long copyTimestamp, long requestId) {
        long importedTimestamp = copyTimestamp;
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            if (site != state.getLocalSite()
                    && Sites.contains(state.membership().getLoggingSites(), site)) {
                importedTimestamp = Math.min(importedTimestamp, state.logs().getLastTimestamp(site));
            }
        }
        return Math.clamp(TimeUnit.MICROSECONDS.toNanos(requestId), importedTimestamp, copyTimestamp);
    }

    private void addMassCancel(int scope, int origin, long requestId, long ageMillis) {
        if (datesFromEarliestCopy()) {
            scopes.addPossibleRepeat(
                    scope,
                    origin,
                    requestId,
                    ageMillis,
                    findEarliestMissingCopy(state.logs().getLastTimestamp(origin), requestId));
            scopes.coverLocalEvents(scope, origin, requestId, computeLocalLimit(origin, ageMillis));
        } else {
            scopes.addMassCancel(scope, origin, requestId, ageMillis);
        }
        ids.addId(scopes.getAccountId(scope), requestId, scopes.getInstrumentId(scope));
        awaitedMassCancels.removeMassCancel(scopes.getAccountId(scope), requestId, scopes.getInstrumentId(scope));
    }

    /** A session that outlives an upgrade repeats a mass cancel of the older rules, which keeps its meaning. */
    private void logRequest(Request request, boolean afterReconnection) {
        if (afterReconnection
                && state.requests().mayBeRules3MassCancel(request.accountId, request.requestId, request.instrumentId)) {
            rules3MassCancels.acceptRequest(request);
            return;
        }
        log.append(log.beginAnswer(EventType.MASS_CANCELLED, request.accountId, request.requestId, request.instrumentId)
                .set(EventField.AGE_MILLIS, request.ageMillis));
        addMassCancel(
                withdrawals.findOrCreateScope(request.accountId, request.instrumentId),
                state.getLocalSite(),
                request.requestId,
                request.ageMillis);
        sweep.startSweep(request.accountId);
    }

    /** A cut-off keeps the id that first raised it, and a merged slot's may be one that the posting's site had already applied. */
    private boolean coverLastEvent(int scope, int origin) {
        if (datesFromEarliestCopy()) {
            scopes.coverLastEventByRecent(scope, origin);
        }
        return scopes.coverLastEvent(scope, origin);
    }

    /** The posting's own site may be lost before it learns of the mass cancel or the disable. */
    private void onImportedPosting(int origin, Event posted) {
        int accountId = posted.getAccountId();
        if (scopes.mayCoverTimestamp(posted.getTimestamp()) && coverByLoggedMassCancels(origin, posted)) {
            sweep.startSweep(accountId);
        }
        if (state.controls().getInstruments().isDelisted(posted.getInstrumentId())) {
            sweep.startSweep(accountId);
        }
        if (state.controls().isDisabled(accountId)
                && state.controls().getRulesVersion() >= Withdrawals.FIRST_RULES_VERSION) {
            withdrawKnownRows(accountId);
        }
        coverByAwaitedMassCancel(posted, posted.getInstrumentId());
        coverByAwaitedMassCancel(posted, ALL_INSTRUMENTS);
    }

    /** Both scopes must cover the posting, because the instrument's cut-off may be provisional. */
    private boolean coverByLoggedMassCancels(int origin, Event posted) {
        boolean isCovered = coverLastEvent(scopes.findScope(posted.getAccountId(), posted.getInstrumentId()), origin);
        if (!isCovered || datesFromEarliestCopy()) {
            isCovered |= coverLastEvent(scopes.findScope(posted.getAccountId(), ALL_INSTRUMENTS), origin);
        }
        return isCovered;
    }

    /** A posting whose site had a copy is imported after that copy, when the mass cancel is no longer awaited. */
    private void coverByAwaitedMassCancel(Event posted, int instrumentId) {
        int row = awaitedMassCancels.findCoveringRow(posted.getAccountId(), instrumentId, posted.getTimestamp());
        if (row != NO_ROW) {
            coverBeforeImport(
                    awaitedRequest.reset(
                            posted.getAccountId(), awaitedMassCancels.getMassCancelId(row), instrumentId, 0),
                    awaitedMassCancels.getAcceptanceTimestamp(row));
        }
    }
}
