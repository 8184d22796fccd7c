package dev.mulberry.testbed.record;

import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.testbed.market.Request;
import dev.mulberry.testbed.market.Terms;
import dev.mulberry.testbed.record.Observations.ClusterUsage;
import dev.mulberry.testbed.record.Observations.GeneratorUsage;
import dev.mulberry.testbed.record.Verification.SiteDigest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Scripts the record of a venue with one instrument, one dealer at site a and one trader at each site. Each method
 * appends what a correct venue would send and returns it, so that a test can plant a fault by changing or removing it.
 */
public final class RecordBuilder {
    public static final int SITE_A = 0;
    public static final int SITE_B = 1;
    public static final int SITE_C = 2;
    public static final long PRICE = 100_00000000L;

    private static final int DEALER = 0;
    private static final List<String> ACCOUNTS = List.of("dealer-1", "trader-1", "trader-2", "trader-3");

    /** The three views of one fill. */
    public record FillViews(Response trader, Response dealer, Response history) {
        public List<Response> toList() {
            return List.of(trader, dealer, history);
        }
    }

    public final List<Response> responses = new ArrayList<>();
    public final Set<Integer> lostSites = new HashSet<>();
    public final List<String> clusterFailures = new ArrayList<>();
    public final List<Observations.AppliedFault> faults = new ArrayList<>();
    public long hostClockStepMillis;
    public long hostClockStepTimeMillis;
    public final List<SiteDigest> digests =
            new ArrayList<>(List.of(new SiteDigest(0, SITE_A, 7, true), new SiteDigest(0, SITE_B, 7, true)));
    public String symbol = "ACME";

    private final List<Request> requests = new ArrayList<>();
    private boolean venueControls;
    private long nowNanos;
    private long eventCount;

    public void advanceMillis(long millis) {
        nowNanos += millis * 1_000_000;
    }

    public Request postOffer(long quantity, long minQuantity) {
        Request posting = sendDealerRequest(Terms.createPost(Side.SELL, PRICE, quantity, minQuantity));
        addFinalReport(posting, ReportType.POSTED);
        return posting;
    }

    public Request sendDealerRequest(Terms terms) {
        return sendRequest(SITE_A, DEALER, terms);
    }

    public Request sendOrder(int site, long quantity) {
        return sendTraderRequest(site, Terms.createOrder(Side.BUY, TimeInForce.IOC, PRICE, quantity, 0));
    }

    public Request sendTraderRequest(int site, Terms terms) {
        return sendRequest(site, DEALER + 1 + site, terms);
    }

    /** Sends an order and fills all of it. */
    public FillViews addTrade(int site, Request posting, long quantity) {
        return addFill(sendOrder(site, quantity), posting, quantity);
    }

    public FillViews addFill(Request order, Request posting, long quantity) {
        eventCount++;
        FillViews views =
                new FillViews(addFillView(order, posting), addFillView(posting, order), addFillView(order, posting));
        for (Response view : views.toList()) {
            view.origin = order.site();
            view.quantity = quantity;
        }
        views.trader().terminal = quantity == order.terms().quantity();
        views.dealer().maker = true;
        views.history().kind = Response.Kind.HISTORY_FILL;
        return views;
    }

    public void confirmFill(FillViews fill) {
        Response confirmation = new Response();
        confirmation.kind = Response.Kind.CONFIRMATION;
        confirmation.receivedNanos = nowNanos;
        confirmation.account = fill.trader().account;
        confirmation.site = fill.trader().site;
        confirmation.origin = fill.trader().origin;
        confirmation.position = fill.trader().position;
        responses.add(confirmation);
    }

    public Response addReport(Request request, ReportType type) {
        eventCount++;
        return addResponse(request, type);
    }

    public Response addFinalReport(Request request, ReportType type) {
        Response report = addReport(request, type);
        report.terminal = true;
        return report;
    }

    public void rejectRequest(Request request, Reason reason) {
        Response rejection = addResponse(request, ReportType.REJECTED);
        rejection.kind = Response.Kind.REJECTION;
        rejection.reason = reason;
    }

    public RunRecord buildRecord() {
        return buildRecord(0, 1);
    }

    /** Returns the record of the generator that owns the sites equal to its index modulo {@code generatorCount}. */
    public RunRecord buildRecord(int generatorIndex, int generatorCount) {
        RequestTable table = new RequestTable();
        for (Request request : requests) {
            table.appendRequest(request);
            if (request.site() % generatorCount == generatorIndex) {
                table.markSent(table.getCount() - 1, 0);
            }
        }
        ResponseLog log = new ResponseLog();
        responses.stream()
                .filter(response ->
                        response.kind == Response.Kind.HISTORY_FILL || response.site % generatorCount == generatorIndex)
                .forEach(log::appendResponse);
        Verification verification = new Verification(nowNanos + 1, lostSites, digests, clusterFailures, 0, 0, 0, null);
        Observations observations = new Observations(
                faults,
                List.of(),
                null,
                new ClusterUsage(0, 0, 0, 0, Map.of(), Map.of()),
                new GeneratorUsage(0, 0, hostClockStepMillis, hostClockStepTimeMillis),
                null,
                null);
        return new RunRecord(
                new RunDescription("scripted", 3, 1, generatorCount, 0, 0, List.of(0), venueControls),
                new Schedule(ACCOUNTS, List.of(symbol), table, nowNanos + 1),
                List.of(new GeneratorRecord(generatorIndex, List.of(log), verification, observations)));
    }

    /** Makes the record that of a run in which some dealers block some traders. */
    public RecordBuilder enableVenueControls() {
        venueControls = true;
        return this;
    }

    private Request sendRequest(int site, int account, Terms terms) {
        requests.add(new Request(nowNanos, site, account, requests.size() + 1L, 0, terms));
        return requests.getLast();
    }

    private Response addFillView(Request own, Request counterparty) {
        Response view = addResponse(own, ReportType.FILL);
        view.counterpartyAccount = counterparty.account();
        view.otherRequestId = counterparty.requestId();
        return view;
    }

    private Response addResponse(Request request, ReportType type) {
        Response response = new Response();
        response.type = type;
        response.receivedNanos = nowNanos;
        response.account = request.account();
        response.site = request.site();
        response.origin = request.site();
        response.position = eventCount;
        response.timestamp = nowNanos + eventCount;
        response.requestId = request.requestId();
        response.otherRequestId = request.terms().targetId();
        response.price = PRICE;
        response.quantity = request.terms().quantity();
        response.filledQuantity = Protocol.UNKNOWN_QUANTITY;
        responses.add(response);
        return response;
    }
}
