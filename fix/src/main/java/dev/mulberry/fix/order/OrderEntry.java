package dev.mulberry.fix.order;

import dev.mulberry.client.InstrumentDirectory;
import dev.mulberry.fix.loop.GroupCommit;
import dev.mulberry.fix.loop.MemoryBudget;
import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.loop.StepQueue;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.OutboundMessage;
import dev.mulberry.fix.recovery.RestoreGuard;
import dev.mulberry.protocol.Reason;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The translators of one logged-on connection, between the client's messages and the venue's requests and reports. */
public final class OrderEntry {
    private final SiteNotices sites = new SiteNotices();
    private final OrderStore orders;
    private final StepQueue reportSteps;
    private final Consumer<OutboundMessage> output;
    private final VenueRequests venue;
    private final PendingQuotes pendingQuotes;
    private final RequestTranslator requests;
    private final QuoteTranslator quotes;
    private final ReportTranslator reports;

    public OrderEntry(
            VenueSession venueSession,
            InstrumentDirectory directory,
            InstrumentChecks instrumentChecks,
            FieldRules fieldRules,
            OrderStore orders,
            RestoreGuard restoreGuard,
            StepQueue reportSteps,
            GroupCommit commit,
            MemoryBudget.Share memory,
            Consumer<OutboundMessage> output) {
        this.orders = orders;
        this.reportSteps = reportSteps;
        this.output = output;
        this.venue = new VenueRequests(venueSession, orders, commit, memory);
        this.pendingQuotes = new PendingQuotes(orders, venue, venueSession, sites, reportSteps, output);
        this.requests = new RequestTranslator(orders, venue, directory, instrumentChecks, fieldRules, memory, output);
        this.quotes =
                new QuoteTranslator(orders, venue, pendingQuotes, directory, instrumentChecks, fieldRules, output);
        this.reports = new ReportTranslator(orders, venue, pendingQuotes, restoreGuard, sites, output);
    }

    /** Takes an order, cancel, replace, mass cancel or status request. */
    public void onOrderMessage(InboundMessage message) {
        requests.onMessage(message);
    }

    public void onQuoteMessage(InboundMessage message) {
        quotes.onMessage(message);
    }

    public PagedTask reportMassStatus(InboundMessage message) {
        return requests.reportMassStatus(message);
    }

    /** Call once a second, after the requests of earlier connections have been resumed. */
    public void runTimers() {
        pendingQuotes.runTimers();
        venue.getLostInstruments()
                .checkInstruments(
                        reportSteps,
                        cancelId -> orders.findOpenRequest(cancelId).ifPresent(reports::endOrderOfLostInstrument));
    }

    /** Call after a resend, whose gap fills can have replaced the News about unreachable sites. */
    public void repeatSiteNotices() {
        sites.describeNotifiedSites().forEach(output);
    }

    /** Cancels all that the account has, without a request from the client. */
    public void cancelAll() {
        venue.sendMassCancel(/* clOrdId= */ "", /* instrument= */ null, /* quotes= */ null, /* route= */ null);
    }

    /** Returns whether the venue has accepted the order that has {@code clOrdId}. */
    public boolean isOrderAccepted(String clOrdId) {
        return orders.findOrder(clOrdId).map(FixOrder::termsEventId).isPresent();
    }

    /** Returns whether the venue has acknowledged every request that this connection has sent. */
    public boolean areRequestsAcknowledged() {
        return venue.areRequestsAcknowledged();
    }

    /** Continues what earlier connections left unanswered. No other message or report may be translated meanwhile. */
    PagedTask resumeRequests() {
        orders.deleteExpiredRows(Instant.now());
        PagedTask openRequests = venue.resumeOpenRequests(pendingQuotes::trackBatch, request -> {
            CompletableFuture<Boolean> executed = venue.queryWasExecuted(request);
            reportSteps.addStep(() -> executed, () -> {
                if (!executed.join()) {
                    reports.onRejected(
                            request.id(), Reason.OUTCOME_UNKNOWN, "the connection ended before the venue answered");
                }
            });
        });
        return pendingQuotes.getReplacedSides().resumeTracking().andThen(openRequests);
    }

    PagedTask onSiteReachabilityChanged(int site, boolean reachable) {
        output.accept(sites.recordChange(site, reachable));
        return pendingQuotes.getReplacedSides().onReachabilityChanged();
    }

    void abortReplacements() {
        venue.abortReplacements(/* instrument= */ null);
    }

    ReportTranslator getReports() {
        return reports;
    }

    void recordAcknowledgement(long requestId) {
        venue.recordAcknowledgement(requestId);
    }
}
