package dev.mulberry.engine.legacy;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.cancel.WithdrawalSweep;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.engine.state.KeyedRows;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.RowQueue;
import dev.mulberry.engine.state.Scalar;
import dev.mulberry.engine.state.SmallTable;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.Table;

/**
 * Applies a close or disable from before rules version 6: it withdraws what each site accepted before it had the
 * change, except what is stamped over 1 s after the operator gave it. That holds even if this site takes the change for
 * a repeat of one that it has run, and for postings that it imports after the change has ended. A site logs
 * CUTOFFS_APPLIED before its first posting that follows a change.
 */
public final class OperatorWatermarks {
    public static final int FIRST_RULES_VERSION = 5;

    private static final RowLayout LAYOUT = KeyedRows.createLayout();
    private static final int SEQUENCE = LAYOUT.addLong();
    private static final int LIMIT = LAYOUT.addLong();

    private static final RowLayout REVIEW_LAYOUT = new RowLayout();
    private static final int REVIEW_CHANGE = REVIEW_LAYOUT.addLong();
    private static final int REVIEW_LIMIT = REVIEW_LAYOUT.addLong();
    private static final int REVIEW_CANCELS_POSTINGS = REVIEW_LAYOUT.addLong();

    private final ShardState state;
    private final Withdrawals withdrawals;
    private final EventLog log;
    private final WithdrawalSweep sweep;

    /**
     * By account and operator's site, the latest change that cancels postings. A site that has it also has the earlier
     * ones.
     */
    private final KeyedRows changes;

    /** By site and operator's site, the sequence number of the last change that the site's log names. */
    private final SmallTable loggedSequences;

    /** By operator's site, that of the last change that this site has applied. */
    private final SmallTable appliedSequences;

    /**
     * The changes that unstamped entries applied. Only a stamped one shows the time, and whether clocks were set back.
     */
    private final RowQueue reviews;

    private final Scalar highestLimit;

    public OperatorWatermarks(ShardState state, EventLog log, WithdrawalSweep sweep) {
        this.state = state;
        withdrawals = state.withdrawals();
        this.log = log;
        this.sweep = sweep;
        StateStore store = state.store();
        changes = new KeyedRows(store, "operatorCutoffs.changes", LAYOUT);
        loggedSequences = store.createSmallTable("operatorCutoffs.loggedSequences", MAX_SITE_COUNT, MAX_SITE_COUNT);
        appliedSequences = store.createSmallTable("operatorCutoffs.appliedSequences", MAX_SITE_COUNT, 1);
        reviews = new RowQueue(store, "operatorCutoffs.reviews", REVIEW_LAYOUT.getWidth());
        highestLimit = store.createScalar("operatorCutoffs.highestLimit");
    }

    /**
     * Applies the change with number {@code sequence} that an operator gave at {@code operatorSite}.
     *
     * @param accountId {@link Withdrawals#ALL_ACCOUNTS} for a close
     */
    public void applyWatermark(int accountId, boolean cancelPostings, long wallNanos, int operatorSite, int sequence) {
        long limit = wallNanos + Rules5CancelScopes.MAX_CLOCK_DIFFERENCE_NANOS;
        int change = changes.findRow(accountId, operatorSite);
        if (change == NO_ROW) {
            change = changes.insertRow(accountId, operatorSite);
        }
        if (cancelPostings) {
            Table table = changes.getTable();
            table.set(change, SEQUENCE, Math.max(sequence, table.get(change, SEQUENCE)));
            table.set(change, LIMIT, Math.max(limit, table.get(change, LIMIT)));
            highestLimit.set(Math.max(limit, highestLimit.get()));
            appliedSequences.set(operatorSite, 0, Math.max(sequence, appliedSequences.get(operatorSite, 0)));
        }
        coverKnownEvents(change, cancelPostings, limit);
        if (state.clock().getWallNanos() == HybridTimestamp.UNSTAMPED) {
            int review = reviews.append(change);
            reviews.set(review, REVIEW_LIMIT, limit);
            reviews.set(review, REVIEW_CANCELS_POSTINGS, cancelPostings ? 1 : 0);
        }
    }

    /** Returns whether {@link #runReview} is due. Nothing may start or fill before it. */
    public boolean hasReview() {
        return !reviews.isEmpty();
    }

    public void runReview() {
        int review = reviews.getHead();
        coverKnownEvents(
                reviews.getInt(review, REVIEW_CHANGE),
                reviews.get(review, REVIEW_CANCELS_POSTINGS) != 0,
                reviews.get(review, REVIEW_LIMIT));
        reviews.removeHead();
    }

    /** Must precede each posting. */
    public void logAppliedWatermarks() {
        for (int operatorSite = 0; operatorSite < MAX_SITE_COUNT; operatorSite++) {
            long sequence = appliedSequences.get(operatorSite, 0);
            if (sequence > loggedSequences.get(state.getLocalSite(), operatorSite) && log.canAppend()) {
                loggedSequences.set(state.getLocalSite(), operatorSite, sequence);
                log.append(log.beginEvent(EventType.CUTOFFS_APPLIED)
                        .set(EventField.SITE, operatorSite)
                        .set(EventField.EPOCH, sequence));
            }
        }
    }

    public void onImportedEvent(int origin, Event event) {
        if (event.getType() == EventType.CUTOFFS_APPLIED) {
            loggedSequences.set(origin, event.getInt(EventField.SITE), event.get(EventField.EPOCH));
        } else if (event.getType() == EventType.POSTED && event.getTimestamp() <= highestLimit.get()) {
            for (int operatorSite = 0; operatorSite < MAX_SITE_COUNT; operatorSite++) {
                coverLastPosting(changes.findRow(event.getAccountId(), operatorSite), origin, event);
                coverLastPosting(changes.findRow(Withdrawals.ALL_ACCOUNTS, operatorSite), origin, event);
            }
        }
    }

    private void coverLastPosting(int change, int origin, Event posted) {
        if (change != NO_ROW && posted.getTimestamp() <= findRemoteLimit(change, origin)) {
            coverEvents(change, origin, posted.getTimestamp());
            sweep.startSweep(posted.getAccountId());
        }
    }

    private void coverKnownEvents(int change, boolean cancelPostings, long limit) {
        int accountId = (int) changes.getFirstKey(change);
        int localSite = state.getLocalSite();
        long localLimit =
                Math.min(state.clock().findMaxTimestampAt(limit), state.logs().getLastTimestamp(localSite));
        if (accountId == Withdrawals.ALL_ACCOUNTS && !withdrawals.isExpiredByClose(localLimit)) {
            withdrawals.expireOrdersBefore(localLimit + 1);
        }
        if (cancelPostings) {
            clampLimit(change);
            for (int site = 0; site < MAX_SITE_COUNT; site++) {
                coverEvents(
                        change,
                        site,
                        site == localSite
                                ? localLimit
                                : Math.min(
                                        findRemoteLimit(change, site),
                                        state.logs().getLastTimestamp(site)));
            }
        }
        sweep.startSweep(accountId);
    }

    /** A node without reference time can date a change in the future. */
    private void clampLimit(int change) {
        if (state.clock().getWallNanos() != HybridTimestamp.UNSTAMPED) {
            long maxLimit =
                    Math.max(state.clock().getLastTimestamp(), state.clock().getWallNanos())
                            + Rules5CancelScopes.MAX_CLOCK_DIFFERENCE_NANOS;
            changes.getTable()
                    .set(change, LIMIT, Math.min(maxLimit, changes.getTable().get(change, LIMIT)));
        }
    }

    /**
     * Returns the highest timestamp that {@code change} covers at the end of the log of {@code site}, or 0 if that log
     * names it.
     */
    private long findRemoteLimit(int change, int site) {
        boolean isLogged = loggedSequences.get(site, (int) changes.getSecondKey(change))
                >= changes.getTable().get(change, SEQUENCE);
        return isLogged ? 0 : changes.getTable().get(change, LIMIT);
    }

    private void coverEvents(int change, int site, long throughTimestamp) {
        int scope = withdrawals.findOrCreateScope((int) changes.getFirstKey(change), ALL_INSTRUMENTS);
        withdrawals
                .getScopes()
                .raiseWatermark(scope, site, throughTimestamp, site == state.getLocalSite(), /* cancelId= */ 0);
    }
}
