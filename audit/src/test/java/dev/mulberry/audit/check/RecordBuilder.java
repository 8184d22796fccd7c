package dev.mulberry.audit.check;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mulberry.audit.record.ArchiveRead;
import dev.mulberry.audit.record.BookFields;
import dev.mulberry.audit.record.CommandResult;
import dev.mulberry.audit.record.ExportRecord;
import dev.mulberry.audit.record.ExportRecord.Row;
import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.Incidents;
import dev.mulberry.audit.record.Incidents.Retirement;
import dev.mulberry.audit.record.InstrumentRecord;
import dev.mulberry.audit.record.Observation.Confirmed;
import dev.mulberry.audit.record.Observation.HistoryLost;
import dev.mulberry.audit.record.Observation.Received;
import dev.mulberry.audit.record.Observation.Rejected;
import dev.mulberry.audit.record.Observation.Sent;
import dev.mulberry.audit.record.PlacementStep;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.audit.record.ShardRecord.HistoryRead;
import dev.mulberry.audit.record.ShardRecord.SessionLog;
import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.InstrumentRules;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/** Writes the record of a dealer and a trader. The history follows the reports, and tests may then corrupt either. */
final class RecordBuilder {
    static final Instrument BOND = new Instrument(0, "BOND", 0);
    static final long PRICE = 100;
    static final CommandResult SUCCESS = new CommandResult(List.of(), 0, "");
    static final List<EventId> OLD_EVENTS = List.of(new EventId(1, 0, 1), new EventId(1, 0, 2), new EventId(1, 0, 3));

    private static final ObjectMapper JSON = new ObjectMapper();

    final SessionLog dealer = new SessionLog(1, true, new ArrayList<>());
    final SessionLog trader = new SessionLog(2, true, new ArrayList<>());
    final List<SessionLog> sessions = new ArrayList<>(List.of(dealer, trader));
    final List<HistoryEvent> history = new ArrayList<>();
    final List<HistoryRead> historyReads = new ArrayList<>();
    final List<EventId> cutOffs = new ArrayList<>();
    final Incidents incidents = new Incidents();
    final FixRecordBuilder fix = new FixRecordBuilder();
    final List<ArchiveRead> archiveReads = new ArrayList<>(
            List.of(new ArchiveRead(ArchiveRead.Kind.REPORTS_FROM_TOKEN, 0, OLD_EVENTS, List.of(), true)));

    long nowNanos = TimeUnit.HOURS.toNanos(1);
    long wallOffsetNanos;
    long timestampOffsetNanos;
    long shareOfSiteA;
    long unfilledQuantity;
    long postedPrice = PRICE;
    Reason expiryReason = Reason.SITE_RETIRED;
    Reason dealerReason = Reason.NONE;
    UnaryOperator<List<Row>> exportCorruption = UnaryOperator.identity();
    UnaryOperator<List<Row>> followCorruption = UnaryOperator.identity();
    InstrumentRules instrumentRules = new InstrumentRules(1, 1, 0);
    long firstDelistedRequestId = Long.MAX_VALUE;
    ExportRecord export = new ExportRecord(Map.of(), List.of(SUCCESS), List.of(), List.of());
    PlacementStep placementStep = new PlacementStep(PlacementStep.Kind.DRAIN, SUCCESS, 0);

    private final Map<Long, Request> requestsById = new HashMap<>();
    private final long[] lastPositions = new long[Protocol.MAX_SITE_COUNT];
    long lastRequestId;

    List<Rule> findViolatedRules() {
        return checkRecord().getViolatedRules();
    }

    /** Returns the numbers of checks, waivers and violations in the report's row of {@code rule}. */
    String readCounts(Rule rule) {
        return checkRecord()
                .formatReport()
                .replaceFirst("(?s).* " + rule + " +(\\d+) +(\\d+) +(\\d+)\\R.*", "$1 checked, $2 waived, $3 violated");
    }

    Findings checkRecord() {
        Findings findings = new Findings();
        findings.checkShard(new ShardRecord(sessions, history, historyReads, cutOffs, incidents));
        findings.checkDailyLimits(incidents.controls());
        fix.checkRecord(findings);
        findings.checkArchiveReads(archiveReads);
        findings.checkExportedRows(
                exportCorruption.apply(history.stream().map(Row::of).toList()), history);
        findings.checkFollowedRows(
                followCorruption.apply(history.stream().map(Row::of).toList()), history);
        findings.checkInstrument(
                new InstrumentRecord(new Instrument(0, "BOND", 0), instrumentRules, firstDelistedRequestId), history);
        findings.checkExportFiles(export);
        findings.checkPlacementStep(placementStep);
        return findings;
    }

    List<Long> listEventHashes() {
        return history.stream().map(HistoryEvent::hash).toList();
    }

    Post addPosting(int site, long quantity) {
        Post post = sendRequest(dealer, site, Post.offer(++lastRequestId, BOND, PRICE, quantity));
        addDealerReport(site, ReportType.POSTED, post.requestId(), 0, quantity, Protocol.UNKNOWN_QUANTITY);
        return post;
    }

    void addAmend(int site, Post post, long requestedQuantity, long finalQuantity) {
        Amend amend = sendRequest(dealer, site, Amend.ofQuantity(++lastRequestId, post, requestedQuantity));
        addDealerReport(
                site,
                ReportType.AMENDED,
                amend.requestId(),
                post.requestId(),
                finalQuantity,
                Protocol.UNKNOWN_QUANTITY);
    }

    Cancel sendCancel(int site, Post post) {
        return sendRequest(dealer, site, Cancel.of(++lastRequestId, post));
    }

    void answerCancel(int site, Cancel cancel, ReportType type, long filledQuantity) {
        addDealerReport(site, type, cancel.requestId(), cancel.targetRequestId(), 0, filledQuantity);
    }

    void addEventWithoutReport(int site, String type, int accountId, long requestId, long price) {
        addEventWithoutReport(site, type, accountId, requestId, price, 0);
    }

    void addEventWithoutReport(int site, String type, int accountId, long requestId, long price, long targetRequestId) {
        history.add(new HistoryEvent(
                allocateEventId(site),
                ++nowNanos,
                nowNanos,
                type,
                accountId,
                requestId,
                0,
                0,
                price,
                0,
                createBookFields(targetRequestId, 0),
                null,
                history.size()));
    }

    /** Adds a cancel-on-disconnect that covers the dealer's postings so far. */
    void addWithdrawal(int site) {
        long limit = ++nowNanos;
        BookFields fields = createBookFields(Map.of("timestampA", limit, "timestampB", limit, "timestampC", limit));
        history.add(new HistoryEvent(
                allocateEventId(site),
                limit,
                limit,
                "ACCOUNT_WITHDRAWN",
                dealer.accountId(),
                0,
                0,
                0,
                0,
                0,
                fields,
                null,
                history.size()));
    }

    void addMassCancel(int site, long requestId, long senderId) {
        addDealerEvent(site, "MASS_CANCEL_APPLIED", requestId, createBookFields(Map.of("senderId", senderId)));
    }

    void addRules5MassCancel(int site, long requestId, int ageMillis) {
        addDealerEvent(site, "MASS_CANCELLED", requestId, createBookFields(Map.of("ageMillis", ageMillis)));
    }

    /** Adds a close, a halt or a resume, which has neither an account nor an instrument. */
    void addVenueEvent(int site, String type, long id) {
        BookFields fields = createBookFields(Map.of("instrumentId", Protocol.ALL_INSTRUMENTS, "epoch", id));
        history.add(new HistoryEvent(
                allocateEventId(site), ++nowNanos, nowNanos, type, -1, id, 0, 0, 0, 0, fields, null, history.size()));
    }

    void addCancelEvent(int site, long requestId, Post target) {
        addEventWithoutReport(site, "CANCEL_PENDING", dealer.accountId(), requestId, 0, target.requestId());
    }

    void addInheritedPriority(int site, Post post, long priorityTimestamp) {
        BookFields fields = createBookFields(Map.of("priorityTimestamp", priorityTimestamp));
        addDealerEvent(site, "PRIORITY_INHERITED", post.requestId(), fields);
    }

    private void addDealerEvent(int site, String type, long requestId, BookFields fields) {
        history.add(new HistoryEvent(
                allocateEventId(site),
                ++nowNanos,
                nowNanos,
                type,
                dealer.accountId(),
                requestId,
                0,
                0,
                0,
                0,
                fields,
                null,
                history.size()));
    }

    void addPark(int site, Post post) {
        List<BookFields.Item> items =
                List.of(new BookFields.Item(dealer.accountId(), post.requestId(), post.quantity()));
        addSiteEvent(site, "PARK", items);
    }

    void exchangeAcknowledgementsForOneSecond() {
        for (int round = 0; round < 20; round++) {
            nowNanos += TimeUnit.MILLISECONDS.toNanos(50);
            for (int site = 0; site < Protocol.MAX_SITE_COUNT; site++) {
                addSiteEvent(site, "IMPORTED", List.of());
            }
        }
    }

    void addSiteEvent(int site, String type, List<BookFields.Item> items) {
        BookFields fields = createBookFields(Map.of(
                "indexA", lastPositions[0], "indexB", lastPositions[1], "indexC", lastPositions[2], "items", items));
        history.add(new HistoryEvent(
                allocateEventId(site), ++nowNanos, nowNanos, type, 0, 0, 0, 0, 0, 0, fields, null, history.size()));
    }

    Order sendOrder(int site, long quantity) {
        return sendRequest(trader, site, Order.buy(++lastRequestId, BOND, PRICE, quantity));
    }

    void rejectRequest(Request request, Reason reason) {
        (request instanceof Order ? trader : dealer)
                .observations()
                .add(new Rejected(++nowNanos, request.requestId(), reason));
    }

    /** Adds a fill that both parties receive and that is confirmed, and returns the trader's report. */
    Report addFill(int site, Order order, Post post) {
        Report fill = addUnshippedFill(site, order, post);
        EventId eventId = fill.eventId();
        addEvent(fill);
        Report makerFill = new Report(
                eventId,
                fill.timestamp(),
                ReportType.FILL,
                Reason.NONE,
                false,
                false,
                true,
                dealer.accountId(),
                BOND.id(),
                post.requestId(),
                0,
                Side.SELL,
                PRICE,
                fill.quantity(),
                Protocol.UNKNOWN_QUANTITY,
                Protocol.UNKNOWN_QUANTITY,
                trader.accountId(),
                order.requestId());
        dealer.observations().add(new Received(nowNanos, makerFill, false));
        Confirmed confirmed = new Confirmed(++nowNanos, site, eventId.position());
        trader.observations().add(confirmed);
        dealer.observations().add(confirmed);
        return fill;
    }

    /** Adds a fill that only the trader receives, and that is not in the history. */
    Report addUnshippedFill(int site, Order order, Post post) {
        return addUnshippedOrderReport(
                site, order, ReportType.FILL, order.quantity() - unfilledQuantity, post.requestId());
    }

    /** Retires the site of {@code firstVoidReport}. */
    void retireSite(Report firstVoidReport) {
        EventId cutOff = new EventId(
                0, firstVoidReport.eventId().origin(), firstVoidReport.eventId().position() - 1);
        cutOffs.add(cutOff);
        incidents.retirements().add(new Retirement(cutOff.origin(), 0));
        trader.observations().add(new HistoryLost(cutOff));
    }

    /** Gives the next events of {@code site} to its first replacement. */
    void replaceSite(int site) {
        lastPositions[site] = LogPosition.pack(1, LogPosition.getIndex(lastPositions[site]));
    }

    /** Adds a RESTING report, or an expiry for {@link #expiryReason}, which is not yet in the history. */
    Report addUnshippedOrderReport(int site, Order order, ReportType type, long filledQuantity) {
        return addUnshippedOrderReport(site, order, type, filledQuantity, 0);
    }

    private Report addUnshippedOrderReport(
            int site, Order order, ReportType type, long filledQuantity, long postingId) {
        boolean isFill = type == ReportType.FILL;
        Report report = new Report(
                allocateEventId(site),
                ++nowNanos + timestampOffsetNanos,
                type,
                type == ReportType.EXPIRED ? expiryReason : Reason.NONE,
                type == ReportType.EXPIRED || filledQuantity == order.quantity(),
                false,
                false,
                trader.accountId(),
                BOND.id(),
                order.requestId(),
                0,
                Side.BUY,
                PRICE,
                isFill ? filledQuantity : 0,
                filledQuantity,
                order.quantity() - filledQuantity,
                isFill ? dealer.accountId() : 0,
                postingId);
        trader.observations().add(new Received(nowNanos, report, false));
        return report;
    }

    void addDealerReport(int site, ReportType type, long requestId, long targetId, long quantity, long filledQuantity) {
        boolean terminal =
                type != ReportType.CANCEL_PENDING && type != ReportType.AMEND_PENDING && type != ReportType.IN_DOUBT;
        Report report = new Report(
                allocateEventId(site),
                ++nowNanos + timestampOffsetNanos,
                type,
                dealerReason,
                terminal,
                false,
                false,
                dealer.accountId(),
                BOND.id(),
                requestId,
                targetId,
                Side.SELL,
                type == ReportType.REJECTED ? 0 : postedPrice,
                quantity,
                filledQuantity,
                Protocol.UNKNOWN_QUANTITY,
                0,
                0);
        dealer.observations().add(new Received(nowNanos, report, false));
        addEvent(report);
    }

    <T extends Request> T sendRequest(SessionLog session, int site, T request) {
        session.observations().add(new Sent(++nowNanos, site, request));
        requestsById.put(request.requestId(), request);
        return request;
    }

    EventId allocateEventId(int site) {
        return new EventId(0, site, ++lastPositions[site]);
    }

    void addEvent(Report report) {
        addEvent(report, report.type().name());
    }

    /** A REJECTED event gets the terms of the posting or amend that was sent. */
    void addEvent(Report report, String type) {
        switch (type.equals("REJECTED") ? requestsById.get(report.requestId()) : null) {
            case Post post -> addEvent(report, type, post.price(), post.quantity());
            case Amend amend -> addEvent(report, type, amend.price(), amend.quantity());
            case null, default -> addEvent(report, type, report.price(), report.quantity());
        }
    }

    private void addEvent(Report report, String type, long price, long quantity) {
        history.add(new HistoryEvent(
                report.eventId(),
                report.timestamp(),
                nowNanos + wallOffsetNanos,
                type,
                report.accountId(),
                report.requestId(),
                report.counterpartyAccountId(),
                report.counterpartyRequestId(),
                price,
                quantity,
                createBookFields(report.targetRequestId(), report.type() == ReportType.POSTED ? shareOfSiteA : 0),
                null,
                history.size()));
    }

    static BookFields createBookFields(long targetRequestId, long quantityA) {
        return createBookFields(Map.of("side", Side.SELL, "targetRequestId", targetRequestId, "quantityA", quantityA));
    }

    /** Every other field is 0, which is also the id of {@link #BOND}. */
    static BookFields createBookFields(Map<String, Object> valuesByName) {
        return JSON.convertValue(valuesByName, BookFields.class);
    }
}
