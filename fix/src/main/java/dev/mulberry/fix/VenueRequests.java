package dev.mulberry.fix;

import dev.mulberry.client.Session;
import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.fix.FixRequest.Kind;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends one FIX session's requests to the venue so that each runs at most once, across any crash. */
final class VenueRequests {
    /** After this long, an order that may never have reached the venue is cancelled instead of being placed late. */
    static final Duration MAX_RESEND_AGE = Duration.ofSeconds(30);

    private final Session venue;
    private final OrderStore orders;
    private final GroupCommit commit;
    private final Set<Long> resentRequestIds = new HashSet<>();
    private final Set<Long> settledAmendIds = new HashSet<>();
    private final Map<Long, Long> withdrawnAmendIdsByCancelId = new HashMap<>();
    private long lastRequestId;

    VenueRequests(Session venue, OrderStore orders, GroupCommit commit) {
        this.venue = venue;
        this.orders = orders;
        this.commit = commit;
        this.lastRequestId = orders.readLastRequestId();
    }

    LogonDetails getLogon() {
        return venue.getLogon();
    }

    void sendNewOrder(String clOrdId, Terms terms) {
        long id = allocateRequestId();
        orders.saveOrder(FixOrder.createPending(id, clOrdId, terms));
        storeAndSend(new FixRequest(
                id,
                getLogon().role() == AccountRole.DEALER ? Kind.POST : Kind.ORDER,
                clOrdId,
                getLogon().getSite(),
                id,
                0,
                terms));
    }

    /** Sends a request that concerns the existing {@code order}, and returns its id. */
    long sendRequest(Kind kind, String clOrdId, FixOrder order, Terms terms) {
        long id = allocateRequestId();
        storeAndSend(new FixRequest(id, kind, clOrdId, getLogon().getSite(), order.id(), order.liveRequestId(), terms));
        return id;
    }

    void sendMassCancel(String clOrdId, @Nullable Instrument instrument) {
        Terms scope = instrument == null ? null : new Terms(instrument, Side.NULL_VAL, 0, 0, 0, TimeInForce.NULL_VAL);
        storeAndSend(new FixRequest(
                allocateRequestId(), Kind.MASS_CANCEL, clOrdId, getLogon().getSite(), 0, 0, scope));
    }

    /** Continues the requests that an earlier connection left without an answer, and returns the amends too old to resend. */
    List<FixRequest> resumeOpenRequests() {
        long oldestResendableId = venue.nextRequestId() - TimeUnit.MICROSECONDS.convert(MAX_RESEND_AGE);
        List<FixRequest> staleAmends = new ArrayList<>();
        for (FixRequest request : orders.listOpenRequests()) {
            boolean stale = request.id() < oldestResendableId
                    || request.site() != getLogon().getSite();
            if (stale && request.kind() == Kind.REPLACE) {
                orders.findOrder(request.orderId()).ifPresent(this::abortReplacement);
            }
            if (stale && request.kind() == Kind.AMEND) {
                staleAmends.add(request);
            } else if (stale && request.createsOrder()) {
                withdrawOrder(request);
            } else {
                resentRequestIds.add(request.id());
                commit.deferOutput(() -> venue.send(request.toVenueRequest()));
            }
        }
        repeatPendingCancels();
        return staleAmends;
    }

    /** Returns a future for whether this site has reports of {@code request}, which the report stream then delivers. */
    CompletableFuture<Boolean> queryWasExecuted(FixRequest request) {
        return venue.getRequestStatus(Objects.requireNonNull(request.terms()).instrument(), request.id())
                .handle((reports, failure) -> failure == null && !reports.isEmpty());
    }

    /** Cancels {@code order} without a request from the client. */
    void cancelOrder(FixOrder order) {
        sendRequest(Kind.CANCEL, "", order, order.terms());
    }

    /** Turns a trader's replacement that has not been placed yet into a plain cancel. */
    void abortReplacement(FixOrder order) {
        if (order.state() == FixOrder.State.PENDING_REPLACE && getLogon().role() != AccountRole.DEALER) {
            orders.saveOrder(order.withState(FixOrder.State.PENDING_CANCEL));
        }
    }

    /** Returns whether a copy of the request from an earlier connection may have run, whatever this copy's fate. */
    boolean wasResent(long requestId) {
        return resentRequestIds.contains(requestId);
    }

    /** Settles an order whose outcome is unknown: its cancel reports any fills first, and prevents a late start. */
    void withdrawOrder(FixRequest request) {
        orders.closeRequest(request.id());
        orders.findOrder(request.orderId()).ifPresent(this::cancelOrder);
    }

    /**
     * Settles an amend whose outcome is unknown, by cancelling its posting. Rejecting it would tell the dealer that the old
     * terms stand. It stays open meanwhile, so that a restart settles it again.
     */
    void withdrawAmend(FixRequest amend) {
        orders.findOrder(amend.orderId())
                .ifPresent(order -> withdrawnAmendIdsByCancelId.put(
                        sendRequest(Kind.CANCEL, "", order, order.terms()), amend.id()));
    }

    /** Closes and returns the amend that the final cancel {@code cancelId} withdrew, unless the venue has answered it. */
    Optional<FixRequest> takeWithdrawnAmend(long cancelId) {
        Optional<FixRequest> amend = Optional.ofNullable(withdrawnAmendIdsByCancelId.remove(cancelId))
                .flatMap(orders::findOpenRequest);
        amend.ifPresent(request -> {
            orders.closeRequest(request.id());
            settledAmendIds.add(request.id());
        });
        return amend;
    }

    /** Returns whether {@link #takeWithdrawnAmend} has closed the request, which must not be answered again. */
    boolean wasSettled(long requestId) {
        return settledAmendIds.contains(requestId);
    }

    /** Cancels orders whose last report was lost with its site, and settles their pending amends. */
    void cancelLostOrders(List<FixOrder> lostOrders) {
        Set<Long> orderIds = lostOrders.stream().map(FixOrder::id).collect(Collectors.toSet());
        lostOrders.forEach(this::cancelOrder);
        orders.listOpenRequests().stream()
                .filter(request -> request.kind() == Kind.AMEND && orderIds.contains(request.orderId()))
                .forEach(this::withdrawAmend);
    }

    /** A mass cancel is closed once it is accepted, but its site may have been lost before the others imported it. */
    private void repeatPendingCancels() {
        Set<Long> orderIdsWithCancel = orders.listOpenRequests().stream()
                .filter(request -> request.kind() == Kind.CANCEL || request.kind() == Kind.REPLACE)
                .map(FixRequest::orderId)
                .collect(Collectors.toSet());
        orders.listOpenOrders().stream()
                .filter(order ->
                        order.state() == FixOrder.State.PENDING_CANCEL && !orderIdsWithCancel.contains(order.id()))
                .forEach(this::cancelOrder);
    }

    private void storeAndSend(FixRequest request) {
        orders.addRequest(request);
        commit.deferOutput(() -> venue.send(request.toVenueRequest()));
    }

    /** The stored id keeps ids rising if the clock was set back during a restart. */
    private long allocateRequestId() {
        lastRequestId = Math.max(lastRequestId + 1, venue.nextRequestId());
        return lastRequestId;
    }
}
