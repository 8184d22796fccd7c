package dev.mulberry.engine.request;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.cancel.DeferredCancels;
import dev.mulberry.engine.cancel.EarlyCancels;
import dev.mulberry.engine.ledger.PendingRequests;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.WaitingOrders;
import java.util.function.IntConsumer;

/** Tells whether a cancel would stop something. It changes no state. */
public final class CancelTargets {
    private final Postings postings;
    private final PendingRequests pending;
    private final WaitingOrders orders;
    private final DeferredCancels deferredCancels;
    private final EarlyCancels earlyCancels;
    private final RemoteOrders remoteOrders;

    CancelTargets(
            ShardState state,
            WaitingOrders orders,
            DeferredCancels deferredCancels,
            EarlyCancels earlyCancels,
            RemoteOrders remoteOrders) {
        postings = state.postings();
        pending = state.pending();
        this.orders = orders;
        this.deferredCancels = deferredCancels;
        this.earlyCancels = earlyCancels;
        this.remoteOrders = remoteOrders;
    }

    /** Returns whether the request is an order that waits here, or a posting that no cancel has stopped here. */
    public boolean isFillable(int accountId, long requestId, int instrumentId) {
        int posting = postings.findFirst(accountId, requestId, instrumentId);
        while (posting != NO_ROW && postings.hasAnyFlag(posting, Postings.FLAG_CANCELLED | Postings.FLAG_STOPPED)) {
            posting = postings.findNext(posting);
        }
        return posting != NO_ROW || orders.findFirst(accountId, requestId, instrumentId) != NO_ROW;
    }

    /**
     * Returns whether the request is an order that waits at another site, and no cancel of it is pending or may be
     * deferred.
     */
    public boolean isUncancelledRemoteOrder(int accountId, long requestId, int instrumentId) {
        return remoteOrders.findFirst(accountId, requestId, instrumentId) != NO_ROW
                && pending.findFirst(accountId, requestId, instrumentId) == NO_ROW
                && deferredCancels.getCount() == 0;
    }

    /** Returns whether {@link RemoteRequests#applyEarlyCancel} would have an effect for the target. */
    public boolean needsEarlyCancel(int accountId, long targetRequestId, int instrumentId) {
        return isFillable(accountId, targetRequestId, instrumentId)
                || earlyCancels.needsRow(accountId, targetRequestId, instrumentId);
    }

    /**
     * Passes to {@code consumer} the instrument of each posting and waiting order of the account, at any site, that no
     * cancel has stopped here.
     */
    public void visitLiveInstruments(int accountId, IntConsumer consumer) {
        postings.getAccountLists().visitRows(accountId, posting -> {
            if (!postings.hasAnyFlag(posting, Postings.FLAG_CANCELLED | Postings.FLAG_STOPPED)) {
                consumer.accept(postings.getInstrumentId(posting));
            }
        });
        orders.getAccountLists().visitRows(accountId, row -> consumer.accept(orders.getInstrumentId(row)));
        remoteOrders.visitUncoveredInstruments(accountId, consumer);
    }
}
