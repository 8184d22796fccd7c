package dev.mulberry.engine.legacy;

import static dev.mulberry.engine.cancel.MassCancels.UNSOLICITED;
import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.cancel.Cancels;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.Request;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.state.CircularLists;
import dev.mulberry.engine.state.RequestRows;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.RowQueue;
import dev.mulberry.protocol.Protocol;

/**
 * The mass cancels of rules versions 1 to 3, which cover the ids below their own. Older logs must replay to the same
 * events.
 *
 * <p>The accepting site cancels every posting that it knows and its own orders. Each other site, when it imports the
 * event, cancels its own orders and any postings of its own that the first site did not know.
 *
 * <p>A target can still be in flight. Every site therefore remembers the mass cancel, rejects such a request when it
 * arrives, and cancels such a posting when it imports it: the posting's own site may be lost before it hears.
 */
public final class Rules3MassCancels {
    private static final int LATE_TARGET_RULES_VERSION = 3;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final int ACCOUNT_ID = LAYOUT.addLong();
    private static final int REQUEST_ID = LAYOUT.addLong();
    private static final int INSTRUMENT_ID = LAYOUT.addLong();
    private static final int ORIGIN = LAYOUT.addLong();
    private static final int STARTED = LAYOUT.addLong();
    private static final int UNVISITED_POSTINGS = LAYOUT.addLong();
    private static final int UNVISITED_ORDERS = LAYOUT.addLong();

    private final ShardState state;
    private final Postings postings;
    private final WaitingOrders orders;
    private final EventLog log;
    private final Cancels cancels;
    private final int localSite;

    /** Holds only jobs whose account has something to cancel; each entry works on it. */
    private final RowQueue jobs;

    private final Request cancel = new Request();

    public Rules3MassCancels(ShardState state, EventLog log, WaitingOrders orders, Cancels cancels) {
        this.state = state;
        postings = state.postings();
        this.orders = orders;
        this.log = log;
        this.cancels = cancels;
        localSite = state.getLocalSite();
        jobs = new RowQueue(state.store(), "massCancels.jobs", LAYOUT.getWidth());
    }

    void acceptRequest(Request request) {
        if (request.requestId != UNSOLICITED) {
            log.append(log.beginAnswer(
                    EventType.MASS_CANCEL_ACCEPTED, request.accountId, request.requestId, request.instrumentId));
        }
        addJob(localSite, request.accountId, request.requestId, request.instrumentId);
    }

    public void addJob(int origin, int accountId, long requestId, int instrumentId) {
        if (requestId != UNSOLICITED && state.controls().getRulesVersion() >= LATE_TARGET_RULES_VERSION) {
            state.requests().addMassCancel(origin, accountId, requestId, instrumentId);
        }
        boolean hasTargets = postings.getAccountLists().getSize(accountId) > 0
                || orders.getAccountLists().getSize(accountId) > 0;
        if (hasTargets && !state.membership().isJoining()) {
            int job = jobs.append(accountId);
            jobs.set(job, REQUEST_ID, requestId);
            jobs.set(job, INSTRUMENT_ID, instrumentId);
            jobs.set(job, ORIGIN, origin);
        }
    }

    public void onImportedPosting(int origin, Event posted) {
        long massCancelId = state.requests()
                .findCoveringMassCancel(posted.getAccountId(), posted.getRequestId(), posted.getInstrumentId());
        if (massCancelId == 0) {
            return;
        }
        if (!log.canAppend()) {
            addJob(localSite, posted.getAccountId(), massCancelId, posted.getInstrumentId());
            return;
        }
        cancel.reset(posted.getAccountId(), massCancelId, posted.getInstrumentId(), posted.getRequestId());
        cancels.cancelPosting(
                cancel, postings.findAtSite(cancel.accountId, cancel.targetRequestId, cancel.instrumentId, origin));
    }

    public boolean hasJob() {
        return !jobs.isEmpty();
    }

    /** Examines one posting or order of the oldest job. */
    public void runStep() {
        int job = jobs.getHead();
        int accountId = jobs.getInt(job, ACCOUNT_ID);
        if (jobs.get(job, STARTED) == 0) {
            jobs.set(job, STARTED, 1);
            jobs.set(job, UNVISITED_POSTINGS, postings.getAccountLists().getSize(accountId));
            jobs.set(job, UNVISITED_ORDERS, orders.getAccountLists().getSize(accountId));
        }
        int posting = visitNext(job, postings.getAccountLists(), UNVISITED_POSTINGS);
        if (posting != NO_ROW) {
            boolean responsible = jobs.get(job, ORIGIN) == localSite || postings.getPostingSite(posting) == localSite;
            if (responsible
                    && !postings.hasAnyFlag(posting, Postings.FLAG_CANCELLED)
                    && prepareCancel(job, postings, posting)) {
                cancels.cancelPosting(cancel, posting);
            }
            return;
        }
        int order = visitNext(job, orders.getAccountLists(), UNVISITED_ORDERS);
        if (order == NO_ROW) {
            jobs.removeHead();
        } else if (prepareCancel(job, orders, order)) {
            cancels.cancelOrder(cancel);
        }
    }

    private int visitNext(int job, CircularLists lists, int unvisitedColumn) {
        int accountId = jobs.getInt(job, ACCOUNT_ID);
        long unvisitedCount = Math.min(jobs.get(job, unvisitedColumn), lists.getSize(accountId));
        jobs.set(job, unvisitedColumn, Math.max(0, unvisitedCount - 1));
        return unvisitedCount == 0 ? NO_ROW : lists.rotate(accountId);
    }

    /** Points {@link #cancel} at {@code row}, and returns whether the job covers that row. */
    private boolean prepareCancel(int job, RequestRows rows, int row) {
        long requestId = jobs.get(job, REQUEST_ID);
        int instrumentId = jobs.getInt(job, INSTRUMENT_ID);
        cancel.reset(
                rows.getAccountId(row),
                requestId == UNSOLICITED ? 0 : requestId,
                rows.getInstrumentId(row),
                rows.getSecondKey(row));
        return (requestId == UNSOLICITED || cancel.targetRequestId < requestId)
                && (instrumentId == Protocol.ALL_INSTRUMENTS || instrumentId == cancel.instrumentId);
    }
}
