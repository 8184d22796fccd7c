package dev.mulberry.fix.order;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.FillBust;
import dev.mulberry.client.model.Report;
import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.message.OutboundFields;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.fix.order.FixOrder.State;
import dev.mulberry.fix.order.FixRequest.Kind;
import dev.mulberry.fix.recovery.RestoreGuard;
import dev.mulberry.protocol.AccountRoles;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quickfix.field.ClOrdID;
import quickfix.field.CxlRejReason;
import quickfix.field.ExecRestatementReason;
import quickfix.field.ExecType;
import quickfix.field.OrdRejReason;
import quickfix.field.OrigClOrdID;
import quickfix.field.Text;

/** Applies the venue's reports to one FIX session's orders, and tells the client. Each report arrives here once. */
final class ReportTranslator {
    private static final Set<ReportType> TERMS_REPORT_TYPES = Set.of(
            ReportType.POSTED, ReportType.QUEUED, ReportType.RESTING, ReportType.AMEND_PENDING, ReportType.AMENDED);

    /** A request stays open after these, because they can be lost with their site before its final answer. */
    private static final Set<ReportType> PENDING_REPORT_TYPES =
            Set.of(ReportType.AMEND_PENDING, ReportType.CANCEL_PENDING);

    /** In the log of another site, a mass cancel covers up to this much after its own timestamp. */
    private static final long MAX_CLOCK_DIFFERENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final OrderStore orders;
    private final VenueRequests venue;
    private final PendingQuotes pendingQuotes;
    private final RestoreGuard restoreGuard;
    private final SiteNotices sites;
    private final Consumer<OutboundMessage> output;

    /** Whether the client may have been told of the event that is being translated. */
    private boolean possibleResend;

    ReportTranslator(
            OrderStore orders,
            VenueRequests venue,
            PendingQuotes pendingQuotes,
            RestoreGuard restoreGuard,
            SiteNotices sites,
            Consumer<OutboundMessage> output) {
        this.orders = orders;
        this.venue = venue;
        this.pendingQuotes = pendingQuotes;
        this.restoreGuard = restoreGuard;
        this.sites = sites;
        this.output = message -> output.accept(possibleResend ? message.markAsPossibleResend() : message);
    }

    /** Reports every fill, including those of orders that were placed through another session. */
    void onFill(Report report, Instrument instrument) {
        translateEvent(report.timestamp(), report.requestId(), () -> applyFill(report, instrument));
    }

    private void applyFill(Report report, Instrument instrument) {
        FixOrder order = findOrder(report, report.requestId())
                .map(found -> acceptReplacement(found, report))
                .map(found -> orders.saveOrder(found.withFill(report.price(), report.quantity())))
                .orElse(null);
        if (order != null && !report.maker()) {
            orders.closeRequest(report.requestId());
        }
        FixOrder reported = order == null ? null : pendingQuotes.recordFill(order, report.price());
        Fill fill = new Fill(
                report.eventId(),
                report.accountId(),
                order == null ? report.requestId() : order.id(),
                reported == null ? "" : reported.clOrdId(),
                instrument.symbol(),
                report.side(),
                report.price(),
                report.quantity(),
                report.timestamp(),
                report.counterpartyAccountId(),
                report.counterpartyFirm(),
                order == null ? null : order.booking());
        if (venue.getLogon().siteCount() > 1) {
            orders.getUnconfirmedFills().addFill(fill);
        }
        output.accept(Answers.describeFill(fill, reported));
        if (order != null) {
            cancelIfExhausted(order);
            if (order.quote() != null) {
                pendingQuotes.onOrderChanged(order.id());
            }
        }
    }

    /** A bust returns no quantity, so the order keeps its state and its totals. A drop copy gets both sides. */
    void onFillBusted(FillBust bust, Instrument instrument) {
        boolean isDropCopy = AccountRoles.readsAllAccounts(venue.getLogon().role());
        for (FillBust side : isDropCopy ? List.of(bust, bust.toCounterpartyView()) : List.of(bust)) {
            FixOrder order = findOrder(side.instrumentId(), side.requestId()).orElse(null);
            Fill fill = new Fill(
                    side.fillId(),
                    side.accountId(),
                    order == null ? side.requestId() : order.id(),
                    order == null ? "" : order.clOrdId(),
                    instrument.symbol(),
                    side.side(),
                    side.price(),
                    side.quantity(),
                    side.fillTimestamp(),
                    side.counterpartyAccountId(),
                    /* counterpartyFirm= */ null,
                    order == null ? null : order.booking());
            orders.getUnconfirmedFills().removeFill(fill);
            String text = "BUSTED: " + OutboundFields.replaceUnprintable(side.reason());
            translateEvent(
                    side.timestamp(), side.requestId(), () -> output.accept(Answers.bustFill(fill, order, text)));
        }
    }

    boolean isOwnRequest(long requestId) {
        return orders.findRequest(requestId).isPresent();
    }

    void onReport(Report report) {
        translateEvent(report.timestamp(), report.requestId(), () -> applyReport(report));
    }

    private void translateEvent(long timestamp, long requestId, Runnable translation) {
        possibleResend = restoreGuard.mayHaveBeenReported(timestamp, requestId);
        translation.run();
        possibleResend = false;
    }

    private void applyReport(Report report) {
        if (report.type() == ReportType.QUOTE_PROTECTION_TRIGGERED) {
            output.accept(DealerRequests.describeTrigger(report));
            return;
        }
        FixOrder order = findOrder(
                        report, report.targetRequestId() != 0 ? report.targetRequestId() : report.requestId())
                .map(found -> acceptReplacement(found, report))
                .map(found -> TERMS_REPORT_TYPES.contains(report.type()) ? acceptTerms(found, report) : found)
                .orElse(null);
        if (order == null) {
            return;
        }
        // A mass cancel, an operator or another session also acts on orders; the client sees that as unsolicited.
        FixRequest request = orders.findRequest(report.requestId())
                .filter(found -> found.kind() != Kind.MASS_CANCEL)
                .orElse(null);
        boolean pending = PENDING_REPORT_TYPES.contains(report.type());
        if (request != null && isAnswered(request)) {
            if (!pending) {
                translateReport(report, order, null);
            }
        } else if (request == null || pending) {
            translateReport(report, order, request);
        } else {
            orders.closeRequest(request.id());
            translateReport(report, order, request);
            venue.takeWithdrawnAmend(request.id()).ifPresent(amend -> rejectRequest(amend, Reason.TARGET_CLOSED, ""));
        }
        pendingQuotes.onOrderChanged(order.id());
    }

    /**
     * The venue can log a final report for each copy of a resent cancel, and again for an amend whose first one was
     * lost with its site. Only the first one answers the client's request.
     */
    private boolean isAnswered(FixRequest request) {
        return !request.createsOrder() && orders.findOpenRequest(request.id()).isEmpty();
    }

    /** Acknowledges a new order, even if its cancel or replace is already pending. */
    private FixOrder acceptTerms(FixOrder order, Report report) {
        FixOrder accepted = orders.saveOrder(order.withTermsEvent(report.eventId(), report.timestamp()));
        if (report.requestId() == order.id()
                && order.quote() == null
                && order.termsEventId() == null
                && order.filledQuantity() == 0
                && order.canFill()) {
            output.accept(Answers.describeOrder(accepted, ExecType.NEW));
        }
        return accepted;
    }

    /** Answers a trader's replace once {@code report} shows that the venue has accepted the replacement. */
    private FixOrder acceptReplacement(FixOrder order, Report report) {
        if (report.requestId() != order.liveRequestId() || report.type() == ReportType.REJECTED) {
            return order;
        }
        return orders.findPlacedReplace(order)
                .map(replace -> reportReplacement(order, replace, Objects.requireNonNull(replace.terms())))
                .orElse(order);
    }

    private void translateReport(Report report, FixOrder order, @Nullable FixRequest request) {
        switch (report.type()) {
            case POSTED, QUEUED, RESTING -> {
                // Answered by acceptTerms.
            }
            case EXPIRED -> {
                // The gateway may already have cancelled an order that rested at a lost site.
                if (order.canFill() && report.requestId() == order.liveRequestId()) {
                    output.accept(changeState(order, State.CANCELLED, ExecType.CANCELED)
                            .set(Text.FIELD, report.reason()));
                }
            }
            case REJECTED -> {
                if (request != null) {
                    rejectRequest(request, report.reason(), "");
                }
            }
            case AMEND_PENDING -> {
                orders.findOpenRequest(report.requestId())
                        .ifPresent(amend -> orders.addRequest(amend.withPendingEvent(report.eventId())));
                State state =
                        request != null && order.state() == State.ACCEPTED ? State.PENDING_REPLACE : order.state();
                sendAnswer(changeState(order, state, ExecType.PENDING_REPLACE), request, order);
            }
            case AMENDED ->
                reportReplacement(
                        pendingQuotes.applyReprice(order, report.requestId()),
                        request,
                        order.terms().withPriceAndQuantity(report.price(), report.quantity()));
            case CANCEL_PENDING -> {
                // The cancel of an order's earlier version leaves its replacement live.
                if (report.targetRequestId() == order.liveRequestId()) {
                    onCancelPending(
                            order.quote() != null && order.quote().cancelEventId() == null
                                    ? orders.saveOrder(order.withQuoteCancelEvent(report.eventId()))
                                    : order,
                            request);
                }
            }
            case CANCELLED -> onCancelled(report, order, request);
            case IN_DOUBT -> {
                restateOrder(order, report);
                cancelIfExhausted(orders.saveOrder(order.withInDoubtQuantity(report.quantity())));
            }
            default -> {
                // A partitioned site reports at the heal that it suspended a posting, which may have ended meanwhile.
                if (order.canFill() && (order.quote() == null || !order.quote().withdrawn())) {
                    restateOrder(order, report);
                }
            }
        }
    }

    void onRejected(long requestId, Reason reason, String detail) {
        FixRequest request = orders.findOpenRequest(requestId).orElse(null);
        if (request == null || request.isAnsweredMassCancel()) {
            // The copy that an earlier connection sent has been answered.
            return;
        }
        if (request.isGatewayCancel()) {
            // No client would repeat the gateway's own cancel, so it stays open for the next logon.
            return;
        }
        boolean mayHaveRun = reason == Reason.OUTCOME_UNKNOWN || venue.wasResent(requestId);
        if (mayHaveRun && request.createsOrder()) {
            venue.withdrawOrder(request);
        } else if (mayHaveRun && request.kind() == Kind.AMEND) {
            venue.withdrawAmend(request);
            pendingQuotes.onRequestRejected(request, new RequestRefusal(Reason.OUTCOME_UNKNOWN, detail));
        } else {
            orders.closeRequest(requestId);
            rejectRequest(request, mayHaveRun ? Reason.OUTCOME_UNKNOWN : reason, detail);
            if (request.kind() == Kind.AMEND && !request.clOrdId().isEmpty() && venue.hasTimedOut(request)) {
                orders.findOrder(request.orderId()).filter(FixOrder::canFill).ifPresent(venue::cancelOrder);
            }
        }
        pendingQuotes.onOrderChanged(request.orderId());
    }

    /** A restore has removed the instrument together with the order, so no cancel of it can ever be accepted. */
    void endOrderOfLostInstrument(FixRequest cancel) {
        orders.closeRequest(cancel.id());
        orders.findOrder(cancel.orderId()).filter(FixOrder::canFill).ifPresent(order -> {
            sendAnswer(
                    changeState(order, State.CANCELLED, ExecType.CANCELED).set(Text.FIELD, Reason.HISTORY_LOST),
                    null,
                    order);
            orders.findPlacedReplace(order).ifPresent(placed -> rejectRequest(placed, Reason.TARGET_CLOSED, ""));
        });
        venue.takeWithdrawnAmend(cancel.id()).ifPresent(amend -> rejectRequest(amend, Reason.TARGET_CLOSED, ""));
        pendingQuotes.onOrderChanged(cancel.orderId());
    }

    /**
     * The request stays unanswered until the last page, so a connection that ends before it leaves the next one to
     * repeat it.
     */
    PagedTask onMassCancelAccepted(long requestId) {
        FixRequest request = orders.findRequest(requestId).orElseThrow();
        // Reports that lag behind the acceptance can be lost with the site. Only a pending cancel is repeated then.
        return orders.scanOpenOrders(order -> {
                    if (order.termsEventId() != null
                            && order.liveRequestId() < requestId
                            && order.terms().isInScope(request.getScope())) {
                        onCancelPending(order, null);
                    }
                })
                .andThen(PagedTask.of(() -> {
                    venue.recordMassCancelAnswer(requestId);
                    answerMassCancel(request, null);
                }));
    }

    PagedTask onConfirmed(EventId lastConfirmed) {
        return orders.getUnconfirmedFills()
                .removeFillsThrough(
                        lastConfirmed,
                        fill -> translateEvent(
                                fill.timestamp(), fill.orderId(), () -> output.accept(Answers.confirmFill(fill))));
    }

    /**
     * Busts the fills that were lost with a site; an order that they had completed is not revived. Cancels the orders
     * that rested there, and the postings whose reported terms are void, because the other sites would fill them at
     * older ones.
     */
    PagedTask onHistoryLost(EventId lastSurvivor) {
        long incarnationEnd = LogPosition.pack(LogPosition.getIncarnation(lastSurvivor.position()) + 1, 0);
        long lastValidPosition = venue.isDealer() ? lastSurvivor.position() : LogPosition.START;
        return orders.getUnconfirmedFills()
                .removeFillsThrough(
                        new EventId(lastSurvivor.shard(), lastSurvivor.origin(), incarnationEnd),
                        fill -> translateEvent(fill.timestamp(), fill.orderId(), () -> bustFill(fill)))
                .andThen(venue.cancelLostOrders(
                        lastSurvivor.shard(),
                        event -> event.shard() == lastSurvivor.shard()
                                && event.origin() == lastSurvivor.origin()
                                && event.position() > lastValidPosition
                                && event.position() < incarnationEnd));
    }

    private void bustFill(Fill fill) {
        Optional<FixOrder> corrected = orders.findOrder(fill.orderId())
                .map(order -> order.canFill() ? order : order.withState(State.CANCELLED))
                .map(order -> orders.saveOrder(order.withFill(fill.price(), -fill.quantity())));
        output.accept(Answers.bustFill(fill, corrected.orElse(null), Reason.HISTORY_LOST.name()));
    }

    private void restateOrder(FixOrder order, Report report) {
        output.accept(Answers.describeOrder(order, ExecType.RESTATED)
                .set(ExecRestatementReason.FIELD, ExecRestatementReason.OTHER)
                .set(Text.FIELD, describeRestatement(report)));
    }

    /**
     * The venue ends a posting without a report once all its leaves are in doubt. A cancel's answer tells the client.
     */
    private void cancelIfExhausted(FixOrder order) {
        if (order.canFill() && order.computeLeavesQuantity() <= order.inDoubtQuantity()) {
            venue.cancelOrder(order);
        }
    }

    private void onCancelPending(FixOrder order, @Nullable FixRequest request) {
        if (order.canFill()
                && order.state() != State.PENDING_CANCEL
                && (request == null || request.kind() != Kind.REPLACE)) {
            OutboundMessage answer = changeState(order, State.PENDING_CANCEL, ExecType.PENDING_CANCEL);
            if (order.quote() == null || !order.quote().rejected()) {
                sendAnswer(answer, request, order);
            }
        }
    }

    private void onCancelled(Report report, FixOrder order, @Nullable FixRequest request) {
        boolean live = order.canFill() && report.targetRequestId() == order.liveRequestId();
        boolean replace = request != null && request.kind() == Kind.REPLACE;
        boolean replaceable = replace && live && order.state() == State.PENDING_REPLACE;
        if (request != null && replaceable && !venue.hasTimedOut(request)) {
            placeReplacement(order, request, report);
            return;
        }
        if (live) {
            // Every fill precedes this report in the stream, so CumQty is exact even if the venue states no total.
            boolean omitsReason = report.reason() == Reason.NONE || report.reason() == Reason.OUTCOME_UNKNOWN;
            OutboundMessage answer = changeState(order, State.CANCELLED, ExecType.CANCELED)
                    .set(Text.FIELD, omitsReason ? "" : report.reason());
            sendAnswer(answer, replace ? null : request, order);
            orders.findPlacedReplace(order).ifPresent(placed -> rejectRequest(placed, Reason.TARGET_CLOSED, ""));
        }
        if (request != null && (replace || !live)) {
            rejectRequest(
                    request,
                    Reason.TARGET_CLOSED,
                    replaceable ? "the replace timed out, so its order was only cancelled" : "");
        }
    }

    /** The old order's fills are final now, so the new one asks for exactly what is left of the new total. */
    private void placeReplacement(FixOrder order, FixRequest request, Report cancelled) {
        Terms terms = Objects.requireNonNull(request.terms());
        if (terms.quantity() > order.filledQuantity()) {
            long liveRequestId = venue.sendReplacement(
                    request, terms.subtractFills(order.filledQuantity()), computeReplacedTimestamp(order, cancelled));
            orders.saveOrder(order.withReplacement(liveRequestId, order.clOrdId(), order.terms())
                    .withState(State.PENDING_REPLACE));
        } else {
            reportReplacement(order, request, terms.withPriceAndQuantity(terms.price(), order.filledQuantity()));
        }
    }

    /** The venue takes the result for a timestamp of this site's log. */
    private long computeReplacedTimestamp(FixOrder order, Report cancelled) {
        if (order.termsEventId() == null || order.acceptedTimestamp() == 0) {
            // Releases up to 0.5.0 did not store the timestamp.
            return cancelled.timestamp();
        }
        boolean acceptedHere = order.termsEventId().origin() == venue.getLogon().getSite();
        return order.acceptedTimestamp() + (acceptedHere ? 0 : MAX_CLOCK_DIFFERENCE_NANOS);
    }

    private FixOrder reportReplacement(FixOrder order, @Nullable FixRequest request, Terms terms) {
        long liveRequestId = order.liveRequestId();
        // An amend by another session does not end this session's pending replace.
        FixOrder replaced = orders.saveOrder(
                request == null
                        ? order.withReplacement(liveRequestId, order.clOrdId(), terms)
                                .withState(order.state())
                        : order.withReplacement(
                                liveRequestId, order.quote() == null ? request.clOrdId() : order.clOrdId(), terms));
        sendAnswer(
                Answers.describeOrder(replaced, ExecType.REPLACED).set(Text.FIELD, sites.describePendingSites()),
                request,
                order);
        cancelIfExhausted(replaced);
        return replaced;
    }

    private void rejectRequest(FixRequest request, Reason reason, String detail) {
        RequestRefusal refusal = new RequestRefusal(
                reason == Reason.TARGET_CLOSED ? CxlRejReason.TOO_LATE_TO_CANCEL : RequestRefusal.OTHER,
                reason,
                detail);
        if (request.kind() == Kind.AMEND || (!request.clOrdId().isEmpty() && !request.createsOrder())) {
            orders.saveRefusal(request, refusal);
        }
        if (request.kind() == Kind.MASS_CANCEL) {
            answerMassCancel(request, refusal);
            return;
        }
        FixOrder order = orders.findOrder(request.orderId()).orElse(null);
        if (!request.createsOrder()) {
            if (order != null && order.state() == State.PENDING_REPLACE && request.kind() != Kind.CANCEL) {
                order = orders.saveOrder(order.withState(State.ACCEPTED));
            }
            if (!request.clOrdId().isEmpty()) {
                output.accept(Answers.rejectCancel(request.clOrdId(), order, request.kind() != Kind.CANCEL, refusal));
            }
        } else if (order != null && order.canFill() && order.liveRequestId() == request.id()) {
            OutboundMessage answer = request.id() == order.id()
                    ? changeState(order, State.REJECTED, ExecType.REJECTED)
                            .set(OrdRejReason.FIELD, RequestRefusal.OTHER)
                    : changeState(order, State.CANCELLED, ExecType.CANCELED);
            if (order.quote() == null) {
                output.accept(answer.set(Text.FIELD, refusal.getText()));
            }
            orders.findPlacedReplace(order).ifPresent(replace -> rejectRequest(replace, reason, detail));
        }
        pendingQuotes.onRequestRejected(request, refusal);
    }

    private void answerMassCancel(FixRequest request, @Nullable RequestRefusal refusal) {
        if (request.quotes() != null) {
            QuoteAnswers.answerBatch(request.quotes(), refusal, sites.describePendingSites())
                    .ifPresent(output);
        } else if (!request.clOrdId().isEmpty()) {
            output.accept(Answers.answerMassCancel(request, refusal));
        }
    }

    private OutboundMessage changeState(FixOrder order, State state, char execType) {
        return Answers.describeOrder(orders.saveOrder(order.withState(state)), execType);
    }

    /** Another session of the account may use the same request id on another instrument. */
    private Optional<FixOrder> findOrder(Report report, long requestId) {
        return findOrder(report.instrumentId(), requestId);
    }

    private Optional<FixOrder> findOrder(int instrumentId, long requestId) {
        return orders.findOrder(requestId)
                .or(() -> orders.findRequest(requestId).flatMap(request -> orders.findOrder(request.orderId())))
                .filter(order -> order.terms().instrument().id() == instrumentId);
    }

    /**
     * Sends {@code answer} as the reply to the client's cancel or replace, if there was one. What a quote message
     * itself did to a posting is not reported, because that message has one answer.
     */
    private void sendAnswer(OutboundMessage answer, @Nullable FixRequest request, FixOrder previous) {
        FixOrder.QuoteSide quote = previous.quote();
        if (quote != null && (quote.withdrawn() || (request != null && request.kind() == Kind.AMEND))) {
            return;
        }
        output.accept(
                request == null || request.clOrdId().isEmpty()
                        ? answer
                        : answer.set(ClOrdID.FIELD, request.clOrdId()).set(OrigClOrdID.FIELD, previous.clOrdId()));
    }

    private static String describeRestatement(Report report) {
        return report.type() + ": "
                + (report.type() == ReportType.IN_DOUBT
                        ? "quantity " + report.quantity()
                        : "site " + Protocol.formatSite(report.eventId().origin()));
    }
}
