package dev.mulberry.engine.legacy;

import static dev.mulberry.engine.cancel.MassCancels.UNSOLICITED;
import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.PendingMassCancel;
import dev.mulberry.engine.cancel.AccountWithdrawals;
import dev.mulberry.engine.cancel.AppliedMassCancels;
import dev.mulberry.engine.cancel.DeferredCancels;
import dev.mulberry.engine.cancel.MassCancelIds;
import dev.mulberry.engine.cancel.MassCancels;
import dev.mulberry.engine.cancel.WithdrawalSweep;
import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.CancelScopes;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.Request;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.protocol.Reason;
import java.util.concurrent.TimeUnit;

/**
 * The mass cancels of rules versions 4 and 5. One ends what each site accepted before it learnt of it, except what is
 * stamped over 1 s after it.
 *
 * <p>Under later rules this class still gets the MASS_CANCELLED events of sites that switch later, their early copies,
 * and the mass cancels that were deferred or awaited at the switch. See journal/decisions/mass-cancel-on-arrival.md.
 */
public final class Rules5MassCancels {
    /** The kinds of {@link DeferredCancels} that this class runs. */
    private static final int KIND_MASS_CANCEL = 1;

    /** A mass cancel that its session sent just after it reconnected. */
    private static final int KIND_MASS_CANCEL_AFTER_RECONNECTION = 3;

    /** Another site's mass cancel that was sent ahead of its event. Its id is negated in the queue's index. */
    private static final int KIND_EARLY_MASS_CANCEL = 5;

    /** An imported mass cancel that covers more if clocks were set back, which only a stamped entry can show. */
    private static final int KIND_SETBACK_REVIEW = 6;

    /** How long a copy may arrive after another site has accepted one: the client library's default request timeout. */
    private static final long MAX_COPY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Under earlier rules each copy of a mass cancel covers its site's log up to its own timestamp. */
    private static final int EARLIEST_COPY_RULES_VERSION = 5;

    /**
     * The early copies that a site logs per scope. With more, the scope could merge two copies before their original
     * events are imported. A merged copy could then cover a posting that its site accepted after the original.
     */
    private static final int MAX_EARLY_COPIES_PER_SECOND = 2;

    private final ShardState state;
    private final Withdrawals withdrawals;
    private final CancelScopes scopes;
    private final Rules5CancelScopes rules5Scopes;
    private final AppliedMassCancels newerMassCancels;
    private final AccountWithdrawals accountWithdrawals;
    private final MassCancelIds ids;
    private final EventLog log;
    private final WithdrawalSweep sweep;
    private final Rules3MassCancels rules3MassCancels;
    private final DeferredCancels deferredCancels;
    private final AwaitedMassCancels awaitedMassCancels;
    private final Request awaitedRequest = new Request();

    public Rules5MassCancels(
            ShardState state,
            EventLog log,
            WithdrawalSweep sweep,
            AppliedMassCancels newerMassCancels,
            MassCancelIds ids,
            Rules3MassCancels rules3MassCancels,
            DeferredCancels deferredCancels,
            AccountWithdrawals accountWithdrawals) {
        this.state = state;
        withdrawals = state.withdrawals();
        scopes = withdrawals.getScopes();
        rules5Scopes = scopes.getRules5Scopes();
        this.newerMassCancels = newerMassCancels;
        this.ids = ids;
        this.log = log;
        this.sweep = sweep;
        this.rules3MassCancels = rules3MassCancels;
        this.deferredCancels = deferredCancels;
        this.accountWithdrawals = accountWithdrawals;
        awaitedMassCancels = new AwaitedMassCancels(state);
    }

    /**
     * Returns whether a client's {@code request} runs under these rules. An awaited one has already had its effect
     * under them.
     */
    public boolean governsRequest(Request request) {
        return state.controls().getRulesVersion() < MassCancels.FIRST_RULES_VERSION || isAwaited(request);
    }

    public void applyClientCopy(
            Request request, boolean afterReconnection, boolean isFirstCopy, EngineListener listener) {
        if (mayBeEvicted(request)) {
            listener.onRefused(request.accountId, request.requestId, request.instrumentId, Reason.REQUEST_ID_REUSED);
            return;
        }
        boolean needsNoEvent = (state.controls().getRulesVersion() >= Withdrawals.FIRST_RULES_VERSION
                        && isRepeat(request))
                || deferredCancels.containsMassCancelId(request.accountId, request.requestId, request.instrumentId)
                || deferredCancels.containsMassCancelId(request.accountId, request.requestId, ALL_INSTRUMENTS);
        if ((needsNoEvent || isAwaited(request)) && (isFirstCopy || !mayBeOvertaken(request))) {
            listener.onDuplicate(request.accountId, request.requestId, request.instrumentId, /* firstEventIndex= */ 0);
        }
        if (needsNoEvent) {
            return;
        }
        if (log.canAppend()) {
            acceptRequest(request, afterReconnection);
        } else if (deferredCancels.isFull()) {
            listener.onRefused(request.accountId, request.requestId, request.instrumentId, Reason.OVERLOADED);
        } else {
            deferredCancels.append(afterReconnection ? KIND_MASS_CANCEL_AFTER_RECONNECTION : KIND_MASS_CANCEL, request);
            if (state.controls().getRulesVersion() >= DeferralAges.FIRST_RULES_VERSION) {
                deferredCancels.addMassCancelId(request.accountId, request.requestId, request.instrumentId);
            }
            listener.onCancelDeferred(
                    request.accountId, request.requestId, request.instrumentId, /* targetRequestId= */ 0);
        }
    }

    /** Runs {@code request}, which was the oldest deferred cancel and has {@code kind}. */
    public void runDeferredCancel(int kind, Request request) {
        switch (kind) {
            case KIND_MASS_CANCEL, KIND_MASS_CANCEL_AFTER_RECONNECTION -> {
                deferredCancels.removeMassCancelId(request.accountId, request.requestId, request.instrumentId);
                acceptRequest(request, kind == KIND_MASS_CANCEL_AFTER_RECONNECTION);
            }
            case KIND_EARLY_MASS_CANCEL -> {
                deferredCancels.removeMassCancelId(request.accountId, -request.requestId, request.instrumentId);
                if (needsEarlyCopy(request.accountId, request.requestId, request.instrumentId)) {
                    logEarlyCopy(request);
                }
            }
            case KIND_SETBACK_REVIEW -> reviewSetback(request);
            default -> throw new IllegalStateException("deferred cancel has unknown kind=" + kind);
        }
    }

    /** Returns whether {@link #applyEarlyCopy} may have an effect. */
    public boolean needsEarlyCopy(int accountId, long requestId, int instrumentId) {
        return lacksCopy(accountId, requestId, instrumentId)
                && !deferredCancels.containsMassCancelId(accountId, requestId, instrumentId)
                && !deferredCancels.containsMassCancelId(accountId, -requestId, instrumentId);
    }

    /** Acts on another site's mass cancel before its event arrives. */
    public void applyEarlyCopy(PendingMassCancel copy) {
        if (copy.acceptanceTimestamp() <= 0
                || !needsEarlyCopy(copy.accountId(), copy.requestId(), copy.instrumentId())) {
            return;
        }
        Request request = new Request().reset(copy.accountId(), copy.requestId(), copy.instrumentId(), 0);
        long earliestTimestamp =
                Math.min(copy.acceptanceTimestamp(), awaitedMassCancels.findAcceptanceTimestamp(request));
        if (copy.followsTombstone()) {
            coverBeforeImport(request, earliestTimestamp);
        } else if (log.canAppend() && deferredCancels.getCount() == 0) {
            request.ageMillis = computeAgeMillis(earliestTimestamp);
            logEarlyCopy(request);
        } else if (!deferredCancels.isFull()) {
            deferRemoteMassCancel(KIND_EARLY_MASS_CANCEL, request, earliestTimestamp);
            deferredCancels.addMassCancelId(request.accountId, -request.requestId, request.instrumentId);
        }
        if (lacksCopy(request.accountId, request.requestId, request.instrumentId)) {
            awaitedMassCancels.addMassCancel(request, earliestTimestamp);
        }
    }

    /**
     * Returns whether the posting or order {@code request} must be refused, because an awaited mass cancel would end
     * it.
     */
    public boolean blocksRequest(Request request) {
        return awaitedMassCancels.blocksRequest(request);
    }

    /** Records that the last event of {@code origin} is a MASS_CANCEL_APPLIED event with {@code requestId}. */
    public void recordNewerCopy(int scope, int origin, long requestId) {
        rules5Scopes.recordNewerCopy(scope, origin, requestId);
        awaitedMassCancels.removeMassCancel(scopes.getAccountId(scope), requestId, scopes.getInstrumentId(scope));
    }

    private void deferRemoteMassCancel(int kind, Request request, long acceptanceTimestamp) {
        deferredCancels.getAges().recordRemoteAcceptance(deferredCancels.appendRow(kind, request), acceptanceTimestamp);
    }

    /** Returns whether this site has applied {@code request}, however long ago. */
    private boolean isRepeat(Request request) {
        // A withdrawal that was deferred under rules version 3 has become a mass cancel of its target's instrument.
        return isApplied(request.accountId, request.requestId, request.instrumentId)
                || isApplied(request.accountId, request.requestId, ALL_INSTRUMENTS);
    }

    /** Returns whether {@code request} was sent ahead to this site, which has logged no copy. */
    private boolean isAwaited(Request request) {
        return awaitedMassCancels.findAcceptanceTimestamp(request) != AwaitedMassCancels.ABSENT;
    }

    /**
     * Returns whether {@code request} may be a first copy that its own relayed copy has overtaken, and so is no reuse
     * of its id.
     */
    private boolean mayBeOvertaken(Request request) {
        long minTimestamp = DeferralAges.readHybridTime(state.clock()) - MAX_COPY_DELAY_NANOS;
        return isAwaited(request)
                ? awaitedMassCancels.findAcceptanceTimestamp(request) > minTimestamp
                : rules5Scopes.isRemoteAndAcceptedAfter(
                        scopes.findScope(request.accountId, request.instrumentId), request.requestId, minTimestamp);
    }

    /**
     * Returns whether this site cannot tell if it has applied {@code request}. Running it and ignoring it could both be
     * wrong.
     */
    private boolean mayBeEvicted(Request request) {
        return request.requestId != UNSOLICITED
                && ids.mayBeEvicted(request.accountId, request.requestId)
                && !isRepeat(request);
    }

    private void acceptRequest(Request request, boolean afterReconnection) {
        if (state.controls().getRulesVersion() < Withdrawals.FIRST_RULES_VERSION) {
            rules3MassCancels.acceptRequest(request);
        } else if (request.requestId == UNSOLICITED) {
            accountWithdrawals.withdrawAccount(request);
        } else if (!isRepeat(request)) {
            if (isAwaited(request)) {
                request.ageMillis = Math.max(
                        request.ageMillis, computeAgeMillis(awaitedMassCancels.findAcceptanceTimestamp(request)));
            }
            logRequest(request, afterReconnection);
        }
    }

    private boolean lacksCopy(int accountId, long requestId, int instrumentId) {
        return datesFromEarliestCopy()
                && Request.isValidId(accountId)
                && instrumentId >= ALL_INSTRUMENTS
                && requestId > 0
                && requestId != UNSOLICITED
                && !isApplied(accountId, requestId, instrumentId)
                && !ids.mayBeEvicted(accountId, requestId);
    }

    /**
     * Logs another site's mass cancel as this site's own, so that it holds even if that site is lost before its event
     * arrives. A copy above the rate limit is not logged, but still ends its known targets.
     */
    private void logEarlyCopy(Request request) {
        long acceptanceTimestamp =
                DeferralAges.readHybridTime(state.clock()) - TimeUnit.MILLISECONDS.toNanos(request.ageMillis);
        int scope = scopes.findScope(request.accountId, request.instrumentId);
        if (rules5Scopes.countLocalCopiesNear(scope, acceptanceTimestamp) >= MAX_EARLY_COPIES_PER_SECOND
                && rules5Scopes.hasEarlyCopyNearOrAfter(scope, acceptanceTimestamp)) {
            coverBeforeImport(request, acceptanceTimestamp);
            return;
        }
        logRequest(request, /* afterReconnection= */ false);
        rules5Scopes.markEarlyCopy(scopes.findScope(request.accountId, request.instrumentId), request.requestId);
    }

    /** Ends the known targets of another site's mass cancel, without logging a copy. */
    private void coverBeforeImport(Request request, long acceptanceTimestamp) {
        int scope = withdrawals.findOrCreateScope(request.accountId, request.instrumentId);
        long limit = acceptanceTimestamp + Rules5CancelScopes.MAX_CLOCK_DIFFERENCE_NANOS;
        rules5Scopes.coverBeforeImport(
                scope,
                request.requestId,
                limit,
                state.clock().findMaxTimestampAt(limit),
                findEarliestMissingCopy(acceptanceTimestamp, request.requestId));
        sweep.startSweep(request.accountId);
    }

    /** Covers this site's log through {@code timestamp}, for another site's mass cancel {@code request}. */
    private void coverLocalEvents(Request request, long timestamp) {
        int scope = withdrawals.findOrCreateScope(request.accountId, request.instrumentId);
        // Only whether the origin is local matters.
        rules5Scopes.coverLocalEvents(scope, Sites.getFirstPeer(state.getLocalSite()), request.requestId, timestamp);
        sweep.startSweep(request.accountId);
    }

    /** Applies a MASS_CANCELLED event. */
    public void onImportedMassCancel(int origin, Event event) {
        int scope = withdrawals.findOrCreateScope(event.getAccountId(), event.getInstrumentId());
        if (isApplied(event.getAccountId(), event.getRequestId(), event.getInstrumentId())) {
            addCopy(scope, origin, event.getRequestId(), event.get(EventField.AGE_MILLIS));
            newerMassCancels.recordCopy(scope, origin, event.getRequestId(), AppliedMassCancels.NO_SENDER);
        } else {
            addMassCancel(scope, origin, event.getRequestId(), event.get(EventField.AGE_MILLIS));
            deferSetbackReview(origin, event);
        }
        sweep.startSweep(event.getAccountId());
    }

    /**
     * Covers what this site stamped before clocks were set back, for a mass cancel that it imported without a valid
     * clock.
     */
    private void reviewSetback(Request request) {
        long limit = DeferralAges.readHybridTime(state.clock())
                - TimeUnit.MILLISECONDS.toNanos(request.ageMillis)
                + Rules5CancelScopes.MAX_CLOCK_DIFFERENCE_NANOS;
        long localLimit = state.clock().findMaxTimestampAt(limit);
        if (localLimit > limit) {
            coverLocalEvents(request, localLimit);
        }
    }

    /** No posting or order starts before the review, because it is queued as a deferred cancel. */
    private void deferSetbackReview(int origin, Event event) {
        long limit = rules5Scopes.computeLimit(origin, event.get(EventField.AGE_MILLIS));
        if (datesFromEarliestCopy()
                && state.clock().getWallNanos() == HybridTimestamp.UNSTAMPED
                && limit < state.logs().getLastTimestamp(state.getLocalSite())
                && !deferredCancels.isFull()) {
            deferRemoteMassCancel(
                    KIND_SETBACK_REVIEW,
                    new Request().reset(event.getAccountId(), event.getRequestId(), event.getInstrumentId(), 0),
                    Math.max(0, limit - Rules5CancelScopes.MAX_CLOCK_DIFFERENCE_NANOS));
        }
    }

    /**
     * Returns whether the scope has applied {@code requestId} under these rules, even if {@link MassCancelIds} has
     * evicted it.
     */
    public boolean containsId(int accountId, long requestId, int instrumentId) {
        int scope = scopes.findScope(accountId, instrumentId);
        return rules5Scopes.hasRecentId(scope, requestId) || rules5Scopes.hasMergedId(scope, requestId);
    }

    private boolean isApplied(int accountId, long requestId, int instrumentId) {
        return containsId(accountId, requestId, instrumentId)
                || newerMassCancels.containsId(scopes.findScope(accountId, instrumentId), requestId)
                || ids.containsId(accountId, requestId, instrumentId);
    }

    private long computeAgeMillis(long acceptanceTimestamp) {
        return TimeUnit.NANOSECONDS.toMillis(
                Math.max(0, DeferralAges.readHybridTime(state.clock()) - acceptanceTimestamp));
    }

    private boolean datesFromEarliestCopy() {
        return state.controls().getRulesVersion() >= EARLIEST_COPY_RULES_VERSION;
    }

    private void addCopy(int scope, int origin, long requestId, long ageMillis) {
        if (datesFromEarliestCopy()) {
            rules5Scopes.addRepeat(scope, origin, requestId, computeLocalLimit(origin, ageMillis));
        } else {
            rules5Scopes.addCopy(scope, origin, requestId, ageMillis);
        }
    }

    private long computeLocalLimit(int origin, long ageMillis) {
        return state.clock().findMaxTimestampAt(rules5Scopes.computeLimit(origin, ageMillis));
    }

    /**
     * Returns the earliest timestamp of a copy that this site may lack. An id that is the current time in microseconds
     * has no earlier copy. A result that is too high only cancels postings that could have been held.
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
            rules5Scopes.addPossibleRepeat(
                    scope,
                    origin,
                    requestId,
                    ageMillis,
                    findEarliestMissingCopy(state.logs().getLastTimestamp(origin), requestId));
            rules5Scopes.coverLocalEvents(scope, origin, requestId, computeLocalLimit(origin, ageMillis));
        } else {
            rules5Scopes.addMassCancel(scope, origin, requestId, ageMillis);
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

    /**
     * A watermark keeps the id that first raised it, and a merged slot's may be one that the posting's site had already
     * applied.
     */
    private boolean coverLastEvent(int scope, int origin) {
        if (datesFromEarliestCopy()) {
            rules5Scopes.coverLastEventByRecent(scope, origin);
        }
        return rules5Scopes.coverLastEvent(scope, origin);
    }

    /**
     * Withdraws {@code posted} if a logged mass cancel covers it. Its own site may be lost before it learns of that.
     */
    public void onImportedPosting(int origin, Event posted) {
        if (rules5Scopes.mayCoverTimestamp(posted.getTimestamp()) && coverByLoggedMassCancels(origin, posted)) {
            sweep.startSweep(posted.getAccountId());
        }
    }

    /** Likewise for the awaited mass cancels. It comes after all other withdrawals of {@code posted}. */
    public void coverByAwaitedMassCancels(Event posted) {
        coverByAwaitedMassCancel(posted, posted.getInstrumentId());
        coverByAwaitedMassCancel(posted, ALL_INSTRUMENTS);
    }

    /** Both scopes must cover the posting, because the instrument's watermark may be provisional. */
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
