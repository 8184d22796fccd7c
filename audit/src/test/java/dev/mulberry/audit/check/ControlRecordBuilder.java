package dev.mulberry.audit.check;

import static dev.mulberry.audit.check.CheckFixture.SITE_A;
import static dev.mulberry.audit.check.CheckFixture.SITE_B;
import static dev.mulberry.audit.check.RecordBuilder.BOND;
import static dev.mulberry.audit.check.RecordBuilder.PRICE;

import dev.mulberry.audit.record.Controls;
import dev.mulberry.audit.record.Controls.Bust;
import dev.mulberry.audit.record.Controls.DailyLimit;
import dev.mulberry.audit.record.Controls.QuoteLimit;
import dev.mulberry.audit.record.Controls.Restriction;
import dev.mulberry.audit.record.Controls.RiskLimits;
import dev.mulberry.audit.record.Controls.TradeRead;
import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.record.Observation.Received;
import dev.mulberry.audit.record.RecordedFields;
import dev.mulberry.audit.record.ShardRecord.SessionLog;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.FillBust;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Party;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Trade;
import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.PriceType;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TradeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Puts the accounts and the instrument of a {@link RecordBuilder} under venue controls. Its methods take the value that
 * decides a rule.
 */
final class ControlRecordBuilder {
    private static final long QUANTITY_OF_VALUE_1 = Prices.SCALE / PRICE;

    private final RecordBuilder builder;
    private final Controls controls;
    private final Report fill;

    ControlRecordBuilder(RecordBuilder builder, Report fill) {
        this.builder = builder;
        this.fill = fill;
        controls = builder.incidents.controls();
        builder.sessions.forEach(session -> controls.firmsByAccountId().put(session.accountId(), ""));
        setRiskLimits(PRICE, 100);
    }

    /**
     * Gives the dealer the firm "Bank", which is also what the trader's fills then name unless {@code reportedFirm}
     * differs.
     */
    void setFirms(String traderFirm, String reportedFirm) {
        controls.firmsByAccountId().put(builder.dealer.accountId(), "Bank");
        controls.firmsByAccountId().put(builder.trader.accountId(), traderFirm);
        setCounterpartyFirm(builder.trader, reportedFirm);
        setCounterpartyFirm(builder.dealer, traderFirm);
    }

    void setRiskLimits(long minPrice, long maxOrderValue) {
        controls.riskLimitsByInstrumentId()
                .put(BOND.id(), new RiskLimits(BOND, minPrice, 2 * PRICE, maxOrderValue, false, 0));
    }

    void addRestriction(Restriction.Cause cause, int site, long startWallNanos) {
        controls.restrictions()
                .add(new Restriction(cause, "", Controls.ANY_FIRM, Set.of(site), startWallNanos, Long.MAX_VALUE));
    }

    void addFillOfValue(int site, long value) {
        long quantity = value * QUANTITY_OF_VALUE_1;
        Post post = builder.addPosting(SITE_A, quantity);
        builder.addFill(site, builder.sendOrder(site, quantity), post);
    }

    void addDailyLimit(long maxValue) {
        controls.dailyLimits()
                .add(new DailyLimit("", maxValue, controls.dailyLimits().isEmpty() ? 0 : builder.nowNanos));
    }

    void addLimitExpiry(long value) {
        builder.expiryReason = Reason.DAILY_VALUE_LIMIT;
        Order order = builder.sendOrder(SITE_A, value * QUANTITY_OF_VALUE_1);
        builder.addEvent(builder.addUnshippedOrderReport(SITE_A, order, ReportType.EXPIRED, 0), "ORDER_EXPIRED");
    }

    /** Adds an older offer of another dealer of {@code firm}, of which site a holds all, and a fill of a later one. */
    void passOverPostingOf(String firm) {
        int accountId = 3;
        controls.firmsByAccountId().put(accountId, firm);
        builder.history.add(new HistoryEvent(
                builder.allocateEventId(SITE_A),
                ++builder.nowNanos,
                builder.nowNanos,
                "POSTED",
                accountId,
                ++builder.lastRequestId,
                0,
                0,
                PRICE,
                5,
                RecordBuilder.createBookFields(0, 5),
                null,
                builder.history.size()));
        addFillOfValue(SITE_A, 1);
    }

    void addPermanentBlock(String dealerFirm) {
        controls.restrictions()
                .add(new Restriction(Restriction.Cause.BLOCK, dealerFirm, "", Set.of(0, 1, 2), 0, Long.MAX_VALUE));
    }

    void protectDealer(long maxValue) {
        controls.quoteLimitsByAccountId()
                .put(builder.dealer.accountId(), new QuoteLimit(maxValue, Duration.ofSeconds(5)));
    }

    void addTrigger(boolean isReported) {
        builder.addDealerReport(SITE_A, ReportType.QUOTE_PROTECTION_TRIGGERED, 0, 0, 0, Protocol.UNKNOWN_QUANTITY);
        if (!isReported) {
            builder.dealer.observations().removeLast();
        }
    }

    /** Sends a posting with the client order id "A-1". */
    void addRecordedPosting(String recordedOrderId) {
        Post post = Post.offer(++builder.lastRequestId, BOND, PRICE, 5)
                .withClientReference(new ClientReference("A-1", "account", "parties"));
        builder.sendRequest(builder.dealer, SITE_A, post);
        builder.addDealerReport(SITE_A, ReportType.POSTED, post.requestId(), 0, 5, Protocol.UNKNOWN_QUANTITY);
        setRecordedFields(recordedOrderId, null, null);
        builder.addFill(SITE_B, builder.sendOrder(SITE_B, 5), post);
    }

    /** Adds a command with the reason "Wrong price". */
    void addBustCommand(Bust.Stage stage) {
        controls.busts().add(new Bust(fill.eventId(), SITE_A, "Wrong price", stage));
    }

    void addBust(String loggedReason, int traderReportCount) {
        addBustCommand(Bust.Stage.CONFIRMED);
        EventId bustId = builder.allocateEventId(SITE_A);
        HistoryEvent event = builder.history.getLast();
        builder.history.add(copyEvent(event, bustId, ++builder.nowNanos, "FILL_BUSTED", null));
        setRecordedFields(null, fill.eventId().toString(), loggedReason);
        FillBust bust = createNotice(bustId);
        builder.dealer.observations().add(new Observation.Busted(bust.toCounterpartyView()));
        for (int index = 0; index < traderReportCount; index++) {
            builder.trader.observations().add(new Observation.Busted(bust));
        }
    }

    /** Adds a complete report through the present, with one row of the first fill for each of {@code statuses}. */
    void addTradeRead(List<TradeStatus> statuses) {
        List<Trade> trades = statuses.stream()
                .map(status -> new Trade(
                        fill.eventId(),
                        fill.timestamp(),
                        status,
                        BOND,
                        Side.SELL,
                        PRICE,
                        fill.quantity(),
                        new Party(fill.counterpartyAccountId(), "dealer", ""),
                        fill.counterpartyRequestId(),
                        new Party(fill.accountId(), "trader", ""),
                        fill.requestId(),
                        PriceType.UNIT,
                        /* bustId= */ null))
                .toList();
        controls.tradeReads().add(new TradeRead(SITE_A, BOND, builder.nowNanos, trades));
    }

    /** Tells the trader of a bust that is lost with site c. */
    void addVoidNotice() {
        builder.cutOffs.add(new EventId(0, CheckFixture.SITE_C, 0));
        builder.trader
                .observations()
                .add(new Observation.Busted(createNotice(builder.allocateEventId(CheckFixture.SITE_C))));
    }

    private FillBust createNotice(EventId bustId) {
        return new FillBust(
                bustId,
                builder.nowNanos,
                fill.eventId(),
                fill.timestamp(),
                false,
                fill.accountId(),
                BOND.id(),
                fill.requestId(),
                Side.BUY,
                PRICE,
                fill.quantity(),
                fill.counterpartyAccountId(),
                fill.counterpartyRequestId(),
                "Wrong price");
    }

    private void setRecordedFields(@Nullable String clientOrderId, @Nullable String fillId, @Nullable String note) {
        HistoryEvent event = builder.history.removeLast();
        RecordedFields fields = new RecordedFields(clientOrderId, "account", "parties", 0, 0, null, 0, 0, fillId, note);
        builder.history.add(copyEvent(event, event.eventId(), event.timestamp(), event.type(), fields));
    }

    private static HistoryEvent copyEvent(
            HistoryEvent event, EventId eventId, long timestamp, String type, @Nullable RecordedFields fields) {
        return new HistoryEvent(
                eventId,
                timestamp,
                timestamp,
                type,
                event.accountId(),
                event.requestId(),
                event.postingAccountId(),
                event.postingRequestId(),
                event.price(),
                event.quantity(),
                event.book(),
                fields,
                event.hash());
    }

    private static void setCounterpartyFirm(SessionLog session, String firm) {
        session.observations()
                .replaceAll(
                        observation -> observation instanceof Received(long wallNanos, Report report, boolean repeated)
                                ? new Received(wallNanos, copyReport(report, firm), repeated)
                                : observation);
    }

    private static Report copyReport(Report report, String counterpartyFirm) {
        return new Report(
                report.eventId(),
                report.timestamp(),
                report.type(),
                report.reason(),
                report.terminal(),
                report.queued(),
                report.maker(),
                report.accountId(),
                report.instrumentId(),
                report.requestId(),
                report.targetRequestId(),
                report.side(),
                report.price(),
                report.quantity(),
                report.filledQuantity(),
                report.remainingQuantity(),
                report.counterpartyAccountId(),
                report.counterpartyRequestId(),
                counterpartyFirm);
    }
}
