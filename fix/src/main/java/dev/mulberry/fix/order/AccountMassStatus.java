package dev.mulberry.fix.order;

import dev.mulberry.client.Session;
import dev.mulberry.client.model.OpenRequest;
import dev.mulberry.client.model.OpenRequestList;
import dev.mulberry.client.model.ReportFilter;
import dev.mulberry.fix.loop.MemoryBudget;
import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.loop.StepQueue;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.protocol.AccountRoles;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import quickfix.field.ExecType;
import quickfix.field.LastRptRequested;
import quickfix.field.MassStatusReqID;
import quickfix.field.MassStatusReqType;
import quickfix.field.NoPartyIDs;
import quickfix.field.Text;
import quickfix.field.TotNumReports;

/**
 * Answers an OrderMassStatusRequest from the venue's list of open requests, which covers all sessions and sites. The
 * session's reports wait from the query until the end of the answer, so that none is followed by an older status.
 */
public final class AccountMassStatus {
    /** The MassStatusReqType "status for orders for a PartyID". */
    private static final String ONE_PARTY = "8";

    private static final long REQUEST_HEAP_BYTES = 128;

    /** Bounds the wait of the reports if a shard fails just after the first query. */
    private static final Duration MIN_HOLD_TIMEOUT = Duration.ofSeconds(3);

    private final Session venue;
    private final StepQueue querySteps;
    private final StepQueue reportSteps;
    private final MemoryBudget.Share memory;
    private final Consumer<OutboundMessage> output;

    public AccountMassStatus(
            Session venue,
            StepQueue querySteps,
            StepQueue reportSteps,
            MemoryBudget.Share memory,
            Consumer<OutboundMessage> output) {
        this.venue = venue;
        this.querySteps = querySteps;
        this.reportSteps = reportSteps;
        this.memory = memory;
        this.output = output;
    }

    public static boolean asksForAccount(InboundMessage request) {
        return request.getText(MassStatusReqType.FIELD).equals(ONE_PARTY);
    }

    /** A session holds one list at a time, and its reports run between two answers. */
    public void onRequest(InboundMessage request) {
        querySteps.addTask(() -> queueAnswer(request), request.estimateHeapBytes(), PagedTask.of(() -> {}));
    }

    /**
     * Returns a future for the end of the answer. A first query holds no report, and shows that every shard answers,
     * and how fast.
     */
    private CompletableFuture<Boolean> queueAnswer(InboundMessage request) {
        CompletableFuture<Boolean> answered = new CompletableFuture<>();
        long startNanos = System.nanoTime();
        var _ = queryList(request).whenComplete((_, failure) -> {
            long timeoutNanos = MIN_HOLD_TIMEOUT.toNanos() + 2 * (System.nanoTime() - startNanos);
            CompletableFuture<Boolean> started = new CompletableFuture<>();
            CompletableFuture<OpenRequestList> list = failure != null
                    ? CompletableFuture.failedFuture(failure)
                    : started.thenCompose(_ -> queryList(request).orTimeout(timeoutNanos, TimeUnit.NANOSECONDS));
            reportSteps.addTask(
                    () -> {
                        started.complete(true);
                        return list;
                    },
                    0,
                    PagedTask.createLazily(() -> list.isCompletedExceptionally()
                                    ? PagedTask.of(() ->
                                            rejectRequest(request, RequestRefusal.fromFailure(list.exceptionNow())))
                                    : reportRequests(request, list.join()))
                            .andThen(PagedTask.of(() -> answered.complete(true))));
        });
        return answered;
    }

    private CompletableFuture<OpenRequestList> queryList(InboundMessage request) {
        return createFilter(request).thenCompose(filter -> venue.getReports().listOpenRequests(filter));
    }

    private CompletableFuture<ReportFilter> createFilter(InboundMessage request) {
        try {
            request.requireValue(
                    MassStatusReqType.FIELD,
                    "MassStatusReqType must be 1 (security), 7 (all) or 8 (party)",
                    Answers.ONE_SECURITY,
                    Answers.ALL_ORDERS,
                    ONE_PARTY);
            boolean hasSymbol = ReportFilters.isStatusOfOneInstrument(request);
            FieldRules.requireOnlyCriteria(
                    request, hasSymbol, MassStatusReqID.FIELD, MassStatusReqType.FIELD, NoPartyIDs.FIELD);
            CompletableFuture<ReportFilter> filter = ReportFilters.parseFilter(venue, request, hasSymbol);
            if (AccountRoles.readsAllAccounts(venue.getLogon().role())
                    && !hasSymbol
                    && request.listEntries(NoPartyIDs.FIELD).isEmpty()) {
                throw new RequestRefusal(
                        Reason.INVALID_ARGUMENT, "an operator or viewer must name a Symbol or a PartyID");
            }
            return filter;
        } catch (RequestRefusal refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    private PagedTask reportRequests(InboundMessage request, OpenRequestList list) {
        List<OpenRequest> requests = list.requests();
        String warning = list.unreachableSites().stream()
                .map(site -> "SITE_UNREACHABLE " + Protocol.formatSite(site))
                .collect(Collectors.joining(", "));
        if (requests.isEmpty()) {
            return PagedTask.of(() -> rejectRequest(
                    request,
                    new RequestRefusal(
                            Reason.UNKNOWN_TARGET, "no order is open" + (warning.isEmpty() ? "" : "; " + warning))));
        }
        memory.chargeBytes(REQUEST_HEAP_BYTES * requests.size());
        Iterator<OpenRequest> remaining = requests.iterator();
        return () -> {
            for (int count = 0; count < PagedTask.PAGE_ROW_COUNT && remaining.hasNext(); count++) {
                memory.releaseBytes(REQUEST_HEAP_BYTES);
                OutboundMessage report =
                        Answers.describeOpenRequest(remaining.next()).set(Text.FIELD, warning);
                sendReport(request, report, requests.size(), !remaining.hasNext());
            }
            return remaining.hasNext();
        };
    }

    private void rejectRequest(InboundMessage request, RequestRefusal refusal) {
        sendReport(
                request,
                Answers.rejectOrder(request, /* existing= */ null, ExecType.ORDER_STATUS, refusal),
                0,
                /* last= */ true);
    }

    private void sendReport(InboundMessage request, OutboundMessage report, int reportCount, boolean last) {
        output.accept(report.reverseRoute(request)
                .copyFields(request, MassStatusReqID.FIELD)
                .set(TotNumReports.FIELD, reportCount)
                .set(LastRptRequested.FIELD, last ? "Y" : "N")
                .excludeFromResends());
    }
}
