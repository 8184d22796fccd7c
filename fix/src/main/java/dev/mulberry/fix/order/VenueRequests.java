package dev.mulberry.fix.order;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.model.Request;
import dev.mulberry.fix.loop.GroupCommit;
import dev.mulberry.fix.loop.MemoryBudget;
import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.fix.message.Route;
import dev.mulberry.fix.order.FixRequest.Kind;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends one FIX session's requests to the venue so that each runs at most once, across any crash. */
final class VenueRequests {
    /** After this long, an order that may never have reached the venue is cancelled instead of being placed late. */
    static final Duration MAX_REQUEST_AGE = Duration.ofSeconds(30);

    /** The client library's request timeout, less a margin for ids that lead the clock. */
    private static final Duration MIN_TIMEOUT_AGE = MAX_REQUEST_AGE.minusSeconds(1);

    /** What a request takes in the client library until the venue acknowledges it. */
    private static final int REQUEST_HEAP_BYTES = 256;

    private final VenueSession venue;
    private final OrderStore orders;
    private final GroupCommit commit;
    private final MemoryBudget.Share memory;
    private final MassCancelRepeats massCancelRepeats;
    private final LostInstruments lostInstruments;
    private final Set<Long> unacknowledgedIds = new HashSet<>();
    private final Set<Long> resentRequestIds = new HashSet<>();
    private final Map<Long, Long> withdrawnAmendIdsByCancelId = new HashMap<>();
    private long lastRequestId;

    VenueRequests(VenueSession venue, OrderStore orders, GroupCommit commit, MemoryBudget.Share memory) {
        this.venue = venue;
        this.orders = orders;
        this.commit = commit;
        this.memory = memory;
        this.massCancelRepeats = new MassCancelRepeats(venue, orders, commit);
        this.lostInstruments = new LostInstruments(venue);
        this.lastRequestId = orders.getLastRequestId();
    }

    LogonDetails getLogon() {
        return venue.getLogon();
    }

    LostInstruments getLostInstruments() {
        return lostInstruments;
    }

    boolean isDealer() {
        return getLogon().role() == AccountRole.DEALER;
    }

    /**
     * @param recordedId the client order id that the venue records
     * @param replacedRequestId the posting that this one replaces and whose cancel has just been sent, or 0
     */
    FixOrder sendNewOrder(
            String clOrdId,
            String recordedId,
            Terms terms,
            @Nullable Booking booking,
            long replacedRequestId,
            Duration age) {
        long id = allocateRequestId();
        storeAndSend(
                new FixRequest(
                                id,
                                isDealer() ? Kind.POST : Kind.ORDER,
                                clOrdId,
                                getLogon().getSite(),
                                id,
                                replacedRequestId,
                                terms)
                        .withInitialAge(age),
                ClientReferences.createReference(recordedId, booking));
        return orders.saveOrder(FixOrder.createPending(id, clOrdId, terms, booking));
    }

    /** Sends a request that concerns the existing {@code order}, and returns its id. */
    long sendRequest(Kind kind, String clOrdId, FixOrder order, Terms terms) {
        return sendRequest(kind, clOrdId, order, terms, Duration.ZERO);
    }

    long sendRequest(Kind kind, String clOrdId, FixOrder order, Terms terms, Duration age) {
        long id = allocateRequestId();
        storeAndSend(new FixRequest(id, kind, clOrdId, getLogon().getSite(), order.id(), order.liveRequestId(), terms)
                .withInitialAge(age));
        return id;
    }

    /**
     * Sends the order that {@code replace} asks for, and returns its id. No later connection resends it, so
     * {@code replacedTimestamp} is not stored.
     */
    long sendReplacement(FixRequest replace, Terms remainder, long replacedTimestamp) {
        long id = allocateRequestId();
        FixRequest replacement =
                new FixRequest(id, Kind.ORDER, "", getLogon().getSite(), replace.orderId(), replace.id(), remainder);
        orders.addRequest(replacement);
        sendAfterCommit(
                replacement.toOrder(
                        replacedTimestamp,
                        ClientReferences.createReference(
                                replace.clOrdId(),
                                orders.findOrder(replace.orderId())
                                        .map(FixOrder::booking)
                                        .orElse(null))),
                replace.computeAge(id));
        return id;
    }

    /** Sends a mass cancel. {@code quotes} is the QuoteCancel to answer, or null for an OrderMassCancelRequest. */
    void sendMassCancel(
            String clOrdId, @Nullable Instrument instrument, @Nullable QuoteBatch quotes, @Nullable Route route) {
        // A replacement placed after this mass cancel would escape it.
        abortReplacements(instrument);
        Terms scope = instrument == null ? null : new Terms(instrument, Side.NULL_VAL, 0, 0, 0, TimeInForce.NULL_VAL);
        storeAndSend(new FixRequest(
                        allocateRequestId(),
                        Kind.MASS_CANCEL,
                        clOrdId,
                        getLogon().getSite(),
                        0,
                        0,
                        scope)
                .withQuotes(quotes)
                .withRoute(route));
    }

    void recordMassCancelAnswer(long requestId) {
        massCancelRepeats.recordAnswer(requestId);
    }

    /**
     * Remembers a message that the gateway itself has rejected.
     *
     * @param orderId the order that {@code clOrdId} names in later messages, or 0
     */
    void storeRefusal(String clOrdId, long orderId, RequestRefusal refusal) {
        orders.saveRefusal(
                new FixRequest(
                        allocateRequestId(), Kind.REFUSED, clOrdId, getLogon().getSite(), orderId, 0, null),
                refusal);
    }

    /** Returns whether {@code request} has used up the request timeout. */
    boolean hasTimedOut(FixRequest request) {
        return request.computeAge(venue.nextRequestId()).compareTo(MIN_TIMEOUT_AGE) >= 0;
    }

    FixRequest storeQuoteBatch(String clOrdId, QuoteBatch quotes) {
        FixRequest batch = new FixRequest(
                        allocateRequestId(),
                        Kind.QUOTE_BATCH,
                        clOrdId,
                        getLogon().getSite(),
                        0,
                        0,
                        null)
                .withQuotes(quotes);
        orders.addRequest(batch);
        return batch;
    }

    void recordAcknowledgement(long requestId) {
        if (unacknowledgedIds.remove(requestId)) {
            memory.releaseBytes(REQUEST_HEAP_BYTES);
        }
    }

    boolean areRequestsAcknowledged() {
        return unacknowledgedIds.isEmpty();
    }

    /**
     * Returns a task that continues the requests that an earlier connection left without an answer. It resends cancels
     * and mass cancels, but no order or amend: the directory may be a backup, and the client may have received a
     * refusal since. It places no trader's replacement either, because a mass cancel or cancel-on-disconnect may have
     * run while the venue held neither version of the order.
     *
     * @param unrepeatableHandler receives each order, amend or replacement that may have run
     */
    PagedTask resumeOpenRequests(Consumer<FixRequest> quoteBatchHandler, Consumer<FixRequest> unrepeatableHandler) {
        long currentRequestId = venue.nextRequestId();
        Set<Long> orderIdsWithCancel = new HashSet<>();
        MassCancelScopes openMassCancels = new MassCancelScopes();
        PagedTask massCancelScan = orders.scanOpenRequests(request -> {
            if (request.kind() == Kind.MASS_CANCEL) {
                openMassCancels.addMassCancel(request);
            }
        });
        PagedTask requestScan = orders.scanOpenRequests(request -> {
            Duration age = request.computeAge(currentRequestId);
            boolean stale = age.compareTo(MAX_REQUEST_AGE) > 0
                    || request.site() != getLogon().getSite();
            if (request.kind() == Kind.CANCEL || request.kind() == Kind.REPLACE) {
                orderIdsWithCancel.add(request.orderId());
            }
            if (request.cancelsLostOrder()) {
                lostInstruments.trackCancel(request);
            }
            if (request.kind() == Kind.REPLACE) {
                orders.findOrder(request.orderId()).ifPresent(this::abortReplacement);
            }
            if (request.kind() == Kind.QUOTE_BATCH) {
                quoteBatchHandler.accept(request);
            } else if (request.isAnsweredMassCancel()) {
                massCancelRepeats.repeatMassCancel(request);
            } else if (request.createsOrder()
                    && (stale
                            || openMassCancels.coversRequest(request.id(), Objects.requireNonNull(request.terms())))) {
                // The order may have run after the mass cancel, whose repeat would then spare it.
                withdrawOrder(request);
                orderIdsWithCancel.add(request.orderId());
            } else if (request.createsOrder() || request.kind() == Kind.AMEND) {
                unrepeatableHandler.accept(request);
            } else {
                resentRequestIds.add(request.id());
                sendAfterCommit(request.toVenueRequest(ClientReference.NONE), age);
            }
        });
        // The site that made a cancel pending may have been lost before the others imported it. A mass cancel spares
        // an order that ran after it, which the earlier connection was cancelling by name.
        return massCancelScan.andThen(requestScan).andThen(orders.scanOpenOrders(order -> {
            boolean withdrawn = order.quote() != null && order.quote().withdrawn();
            boolean coveredByMassCancel = openMassCancels.coversRequest(order.liveRequestId(), order.terms());
            if ((withdrawn || coveredByMassCancel || order.state() == FixOrder.State.PENDING_CANCEL)
                    && !orderIdsWithCancel.contains(order.id())) {
                cancelOrder(order);
            }
        }));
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
        if (order.state() == FixOrder.State.PENDING_REPLACE && !isDealer()) {
            orders.saveOrder(order.withState(FixOrder.State.PENDING_CANCEL));
        }
    }

    /** Turns the pending replaces of a trader on {@code instrument}, or on all if it is null, into cancels. */
    void abortReplacements(@Nullable Instrument instrument) {
        if (isDealer()) {
            return;
        }
        for (FixOrder order : orders.listPendingReplaces()) {
            if (order.terms().isInScope(instrument)) {
                orders.findPlacedReplace(order).ifPresent(_ -> cancelOrder(order));
                abortReplacement(order);
            }
        }
    }

    /** Returns whether a copy of a cancel from an earlier connection may have run, whatever this copy's fate. */
    boolean wasResent(long requestId) {
        return resentRequestIds.contains(requestId);
    }

    /** Settles an order whose outcome is unknown: its cancel reports any fills first, and prevents a late start. */
    void withdrawOrder(FixRequest request) {
        orders.closeRequest(request.id());
        orders.findOrder(request.orderId()).ifPresent(this::cancelOrder);
    }

    /**
     * Settles an amend whose outcome is unknown, by cancelling its posting. Rejecting it would tell the dealer that the
     * old terms stand. It stays open meanwhile, so that a restart settles it again. Returns the cancel's id.
     */
    Optional<Long> withdrawAmend(FixRequest amend) {
        Optional<Long> cancelId =
                orders.findOrder(amend.orderId()).map(order -> sendRequest(Kind.CANCEL, "", order, order.terms()));
        cancelId.ifPresent(id -> withdrawnAmendIdsByCancelId.put(id, amend.id()));
        return cancelId;
    }

    /**
     * Closes and returns the amend that the final cancel {@code cancelId} withdrew, unless the venue has answered it.
     */
    Optional<FixRequest> takeWithdrawnAmend(long cancelId) {
        Optional<FixRequest> amend = Optional.ofNullable(withdrawnAmendIdsByCancelId.remove(cancelId))
                .flatMap(orders::findOpenRequest);
        amend.ifPresent(request -> orders.closeRequest(request.id()));
        return amend;
    }

    /**
     * Returns a task that cancels the orders whose terms were lost with their site, and settles the pending amends that
     * were. It repeats the pending cancels of {@code shard}, because the client library repeats only those that this
     * session sent.
     */
    PagedTask cancelLostOrders(int shard, Predicate<EventId> isLost) {
        return orders.scanOpenOrders(order -> {
                    boolean cancelMayBeLost = order.state() == FixOrder.State.PENDING_CANCEL
                            && order.terms().instrument().shard() == shard;
                    if (order.termsEventId() != null && isLost.test(order.termsEventId())) {
                        recordLostEvent(sendRequest(Kind.CANCEL, "", order, order.terms()), order.termsEventId());
                    } else if (cancelMayBeLost) {
                        cancelOrder(order);
                    }
                })
                .andThen(orders.scanOpenRequests(request -> {
                    if (request.kind() == Kind.AMEND) {
                        Optional.ofNullable(request.pendingEventId())
                                .or(() -> orders.findOrder(request.orderId()).map(FixOrder::termsEventId))
                                .filter(isLost)
                                .ifPresent(lostEvent -> withdrawAmend(request)
                                        .ifPresent(cancelId -> recordLostEvent(cancelId, lostEvent)));
                    }
                }));
    }

    private void recordLostEvent(long cancelId, EventId lostEvent) {
        FixRequest cancel = orders.findRequest(cancelId).orElseThrow().withPendingEvent(lostEvent);
        orders.addRequest(cancel);
        lostInstruments.trackCancel(cancel);
    }

    private void storeAndSend(FixRequest request) {
        storeAndSend(request, ClientReference.NONE);
    }

    private void storeAndSend(FixRequest request, ClientReference reference) {
        orders.addRequest(request);
        sendAfterCommit(request.toVenueRequest(reference), request.computeAge(request.id()));
    }

    private void sendAfterCommit(Request request, Duration age) {
        if (unacknowledgedIds.add(request.requestId())) {
            memory.chargeBytes(REQUEST_HEAP_BYTES);
        }
        // A slow disk or a pause of this process can delay the commit for any time.
        long startNanos = System.nanoTime();
        commit.deferOutput(() -> venue.send(request, age.plusNanos(System.nanoTime() - startNanos)));
    }

    /** The stored id keeps ids rising if the clock was set back during a restart. */
    private long allocateRequestId() {
        lastRequestId = Math.max(lastRequestId + 1, venue.nextRequestId());
        return lastRequestId;
    }
}
