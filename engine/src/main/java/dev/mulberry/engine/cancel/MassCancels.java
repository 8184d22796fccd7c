package dev.mulberry.engine.cancel;

import static dev.mulberry.engine.cancel.AppliedMassCancels.NO_MASS_CANCEL;
import static dev.mulberry.engine.cancel.AppliedMassCancels.NO_SENDER;
import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.CancelScopes;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.Request;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.engine.legacy.Rules5MassCancels;
import dev.mulberry.protocol.Reason;
import java.util.function.Consumer;

/**
 * Applies a mass cancel when its first copy arrives at this site: from a client, from the operator, ahead of a backlog
 * or in another site's log. It ends each posting and order of its scope that this site has until then, and each
 * imported posting whose own site lacked it. No decision reads a clock.
 *
 * <p>A site logs a first copy that is not an import. Its log therefore shows which of its postings follow the mass
 * cancel, and the mass cancel holds even if the site that first accepted it is lost. It also logs the first repeat that
 * names the sender, which then supersedes that sender's lower ids.
 */
public final class MassCancels {
    public static final int FIRST_RULES_VERSION = 6;

    /** From this version, a repeat records its sender, and only the leader refuses a client's copy. */
    public static final int SENDER_REPEAT_RULES_VERSION = 7;

    /** The request id of a mass cancel command that no client sent. See {@link AccountWithdrawals}. */
    public static final long UNSOLICITED = Long.MAX_VALUE;

    /** In place of an age, marks a copy that is certainly no resend. */
    public static final long AGE_OF_FIRST_COPY = -2;

    private final ShardState state;
    private final CancelScopes scopes;
    private final AppliedMassCancels applied;
    private final FinishedMassCancels finished;
    private final MassCancelIds ids;
    private final EventLog log;
    private final WithdrawalSweep sweep;
    private final DeferredCancels deferredCancels;
    private final Rules5MassCancels rules5MassCancels;
    private final Request scratchCopy = new Request();

    public MassCancels(
            ShardState state,
            EventLog log,
            WithdrawalSweep sweep,
            AppliedMassCancels applied,
            MassCancelIds ids,
            DeferredCancels deferredCancels,
            Rules5MassCancels rules5MassCancels) {
        this.state = state;
        scopes = state.withdrawals().getScopes();
        this.applied = applied;
        finished = applied.getFinished();
        this.ids = ids;
        this.log = log;
        this.sweep = sweep;
        this.deferredCancels = deferredCancels;
        this.rules5MassCancels = rules5MassCancels;
    }

    /**
     * Applies a client's copy, and tells {@code listener} if it is a duplicate, deferred or refused.
     *
     * @param ageMillis positive if a site has accepted a copy, and {@link #AGE_OF_FIRST_COPY} if none was sent before
     */
    public void applyClientCopy(Request copy, long ageMillis, EngineListener listener) {
        if (ageMillis == AGE_OF_FIRST_COPY && isOvertakenByResend(copy)) {
            return;
        }
        if (containsId(copy)
                || deferredCancels.containsCopy(copy)
                || (ageMillis > 0 && ids.mayBeEvicted(copy.accountId, copy.requestId))) {
            listener.onDuplicate(copy.accountId, copy.requestId, copy.instrumentId, /* firstEventIndex= */ 0);
            // A first copy with a known id is another sender's.
            if (ageMillis != AGE_OF_FIRST_COPY && (addsSender(copy) || addsSenderToDeferredCopy(copy))) {
                logOrDeferCopy(copy);
            }
        } else if (log.canAppend() || isSuperseded(copy)) {
            logIfUnknown(copy);
        } else if (deferredCancels.isFull() && !hasSenderRepeats()) {
            // Requests behind it in the log could run before its retry, which would end them.
            listener.onRefused(copy.accountId, copy.requestId, copy.instrumentId, Reason.OVERLOADED);
        } else {
            deferredCancels.appendMassCancel(copy);
            listener.onCancelDeferred(copy.accountId, copy.requestId, copy.instrumentId, /* targetRequestId= */ 0);
        }
    }

    /** Returns whether the id of {@code copy} has a slot with another sender. */
    public boolean hasIdOfOtherSender(Request copy) {
        long senderId = applied.findSenderId(scopes.findScope(copy.accountId, copy.instrumentId), copy.requestId);
        if (senderId == NO_SENDER) {
            senderId = finished.findSenderId(copy.accountId, copy.instrumentId, copy.requestId);
        }
        return senderId != NO_SENDER && senderId != copy.senderId;
    }

    /** Returns whether {@link #applyEarlyCopy} would have an effect. An id that may be evicted waits for its event. */
    public boolean needsEarlyCopy(Request copy) {
        return Request.isValidId(copy.accountId)
                && copy.instrumentId >= ALL_INSTRUMENTS
                && copy.requestId > 0
                && copy.requestId != UNSOLICITED
                && !isKnown(copy)
                && !deferredCancels.containsCopy(copy)
                && !ids.mayBeEvicted(copy.accountId, copy.requestId);
    }

    /** Like {@link DeferredCancels#scanMassCancels}, without those that this site has imported since. */
    public int scanDeferredCopies(int cursor, int maxRowCount, Consumer<Request> consumer) {
        return deferredCancels.scanMassCancels(cursor, maxRowCount, copy -> {
            if (!isKnown(copy)) {
                consumer.accept(copy);
            }
        });
    }

    /** Applies a copy that another site has sent ahead of its event. */
    public void applyEarlyCopy(Request copy) {
        if (needsEarlyCopy(copy) && (log.canAppend() || !deferredCancels.isFull())) {
            logOrDeferCopy(copy);
        }
    }

    /**
     * Runs a close or disable as a mass cancel of all instruments without a sender. Its cancel events have request id
     * 0.
     *
     * @param accountId {@link Withdrawals#ALL_ACCOUNTS} for a close, of which this ends only the postings
     * @param withdrawalId negative, so that it is no client's request id
     * @return false if this site has a copy with {@code withdrawalId}, so that nothing more ends
     */
    public boolean applyOperatorWithdrawal(int accountId, long withdrawalId) {
        if (withdrawalId >= 0) {
            throw new IllegalArgumentException("withdrawalId=" + withdrawalId + " is not negative");
        }
        Request copy = scratchCopy.reset(accountId, withdrawalId, ALL_INSTRUMENTS, 0);
        boolean isFirstCopy = !isKnown(copy) && !deferredCancels.containsCopy(copy);
        if (isFirstCopy) {
            logOrDeferCopy(copy);
        }
        return isFirstCopy;
    }

    /**
     * Logs {@code copy} unless its mass cancel and its sender are known. A deferred one can have become known by an
     * import.
     */
    public void logIfUnknown(Request copy) {
        if (!isKnown(copy) || addsSender(copy)) {
            int accountId = copy.accountId == Withdrawals.ALL_ACCOUNTS ? Event.NO_ID : copy.accountId;
            log.append(log.beginAnswer(EventType.MASS_CANCEL_APPLIED, accountId, copy.requestId, copy.instrumentId)
                    .set(EventField.SENDER_ID, copy.senderId));
            applyEvent(state.getLocalSite(), copy);
        }
    }

    /**
     * Returns the account of a MASS_CANCEL_APPLIED event, or {@link Withdrawals#ALL_ACCOUNTS} for a close. That event
     * has {@link Event#NO_ID} instead, because the feed and the history index their tables by an event's account.
     */
    public static int getScopeAccountId(Event copy) {
        return copy.getAccountId() == Event.NO_ID ? Withdrawals.ALL_ACCOUNTS : copy.getAccountId();
    }

    /** Applies a MASS_CANCEL_APPLIED event. */
    public void onImportedCopy(int origin, Event event) {
        scratchCopy.reset(getScopeAccountId(event), event.getRequestId(), event.getInstrumentId(), 0);
        scratchCopy.senderId = event.get(EventField.SENDER_ID);
        applyEvent(origin, scratchCopy);
    }

    /** Applies {@code copy}, which is the last event of {@code origin}. */
    private void applyEvent(int origin, Request copy) {
        int scope = state.withdrawals().findOrCreateScope(copy.accountId, copy.instrumentId);
        if (isKnown(copy)) {
            applied.recordCopy(scope, origin, copy.requestId, copy.senderId);
        } else {
            applied.addMassCancel(scope, origin, copy.requestId, copy.senderId);
            scopes.raiseWatermarksToLogEnds(scope, origin == state.getLocalSite(), toCancelId(copy.requestId));
            if (copy.accountId == Withdrawals.ALL_ACCOUNTS) {
                for (int site = 0; site < MAX_SITE_COUNT; site++) {
                    state.withdrawals()
                            .getCloseWatermarks()
                            .raiseWatermark(site, state.logs().getLastTimestamp(site));
                }
                sweep.postponePostingScan();
            }
            sweep.startSweep(copy.accountId);
        }
        if (!ids.containsId(copy.accountId, copy.requestId, copy.instrumentId)) {
            ids.addId(copy.accountId, copy.requestId, copy.instrumentId);
        }
        rules5MassCancels.recordNewerCopy(scope, origin, copy.requestId);
    }

    /** Withdraws {@code posted} if its site lacked a mass cancel of it. That site may be lost before it gets one. */
    public void onImportedPosting(int origin, Event posted) {
        if (!applied.hasImportedAll(origin)) {
            coverPosting(scopes.findScope(posted.getAccountId(), posted.getInstrumentId()), origin, posted);
            coverPosting(scopes.findScope(posted.getAccountId(), ALL_INSTRUMENTS), origin, posted);
            coverPosting(scopes.findScope(Withdrawals.ALL_ACCOUNTS, ALL_INSTRUMENTS), origin, posted);
        }
    }

    private void coverPosting(int scope, int origin, Event posted) {
        long requestId = applied.findMissingId(scope, origin);
        if (requestId != NO_MASS_CANCEL) {
            boolean isLocal = applied.hasLoggedCopy(scope, state.getLocalSite(), requestId);
            scopes.raiseWatermark(scope, origin, posted.getTimestamp(), isLocal, toCancelId(requestId));
            if (scopes.getAccountId(scope) == Withdrawals.ALL_ACCOUNTS) {
                state.withdrawals().getCloseWatermarks().raiseWatermark(origin, posted.getTimestamp());
            }
            sweep.startSweep(posted.getAccountId());
        }
    }

    private void logOrDeferCopy(Request copy) {
        if (log.canAppend()) {
            logIfUnknown(copy);
        } else if (!deferredCancels.containsCopyWithSender(copy)) {
            deferredCancels.appendMassCancel(copy);
        }
    }

    /** Returns whether this site has the mass cancel of {@code copy} only without a sender. */
    private boolean addsSender(Request copy) {
        int scope = scopes.findScope(copy.accountId, copy.instrumentId);
        return hasSenderRepeats()
                && copy.senderId != NO_SENDER
                && applied.containsId(scope, copy.requestId)
                && applied.findSenderId(scope, copy.requestId) == NO_SENDER
                && !isSuperseded(copy);
    }

    private boolean addsSenderToDeferredCopy(Request copy) {
        return hasSenderRepeats() && copy.senderId != NO_SENDER && deferredCancels.containsCopy(copy);
    }

    private boolean hasSenderRepeats() {
        return state.controls().getRulesVersion() >= SENDER_REPEAT_RULES_VERSION;
    }

    private boolean isKnown(Request copy) {
        return containsId(copy) || isSuperseded(copy);
    }

    /** A scope's slots outlast any number of mass cancels of other scopes. */
    private boolean containsId(Request copy) {
        return applied.containsId(scopes.findScope(copy.accountId, copy.instrumentId), copy.requestId)
                || finished.containsId(copy.accountId, copy.instrumentId, copy.requestId)
                || ids.containsId(copy.accountId, copy.requestId, copy.instrumentId)
                || rules5MassCancels.containsId(copy.accountId, copy.requestId, copy.instrumentId);
    }

    /** Returns whether only other sites have logged {@code copy}, from its own sender, so that its id is not reused. */
    private boolean isOvertakenByResend(Request copy) {
        int scope = scopes.findScope(copy.accountId, copy.instrumentId);
        return findLatestIdOfSender(copy) == copy.requestId
                && !applied.hasLoggedCopy(scope, state.getLocalSite(), copy.requestId)
                && !finished.hasLoggedCopy(copy.accountId, copy.instrumentId, state.getLocalSite(), copy.requestId);
    }

    private boolean isSuperseded(Request copy) {
        return copy.senderId != NO_SENDER && findLatestIdOfSender(copy) > copy.requestId;
    }

    private long findLatestIdOfSender(Request copy) {
        return Math.max(
                applied.findLatestId(scopes.findScope(copy.accountId, copy.instrumentId), copy.senderId),
                finished.findLatestId(copy.accountId, copy.instrumentId, copy.senderId));
    }

    private static long toCancelId(long requestId) {
        return Math.max(0, requestId);
    }
}
