package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.audit.record.ArchiveRead;
import dev.mulberry.audit.record.CommandResult;
import dev.mulberry.audit.record.Controls.Bust;
import dev.mulberry.audit.record.Controls.Restriction.Cause;
import dev.mulberry.audit.record.ExportRecord;
import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.Incidents.Halt;
import dev.mulberry.audit.record.Incidents.Isolation;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.record.Observation.BookRead;
import dev.mulberry.audit.record.Observation.Confirmed;
import dev.mulberry.audit.record.Observation.ReadStarted;
import dev.mulberry.audit.record.Observation.Received;
import dev.mulberry.audit.record.Observation.StatusRead;
import dev.mulberry.audit.record.PlacementStep;
import dev.mulberry.audit.record.ShardRecord.HistoryRead;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.protocol.InstrumentRules;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.protocol.TradeStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FindingsTest extends CheckFixture {
    @Test
    void acceptsValidRecord() {
        Post post = builder.addPosting(SITE_A, 100);
        builder.historyReads.add(new HistoryRead(SITE_B, false, builder.listEventHashes()));
        builder.addFill(SITE_B, builder.sendOrder(SITE_B, 60), post);
        builder.addAmend(SITE_A, post, 80, 80);
        Cancel cancel = builder.sendCancel(SITE_A, post);
        builder.answerCancel(SITE_A, cancel, ReportType.CANCEL_PENDING, Protocol.UNKNOWN_QUANTITY);
        builder.addFill(SITE_B, builder.sendOrder(SITE_B, 10), post);
        builder.answerCancel(SITE_A, cancel, ReportType.CANCELLED, 70);
        builder.rejectRequest(builder.sendOrder(SITE_B, 10), Reason.OVERLOADED);
        addRead(new StatusRead(READ_ID, order.requestId(), List.of(fill)));
        addRead(new BookRead(READ_ID, new Cursor(0, 3, 0)));
        builder.historyReads.add(new HistoryRead(SITE_C, true, builder.listEventHashes()));

        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void detectsCorruptionOfEachRuleAndNoOther(Rule rule) {
        getCorruption(rule).run();

        assertThat(builder.findViolatedRules()).containsExactly(rule);
    }

    /** The switch is exhaustive, so a new rule does not compile without a corruption. */
    private Runnable getCorruption(Rule rule) {
        List<Observation> traderLog = builder.trader.observations();
        return switch (rule) {
            case NO_OVERSELL -> () -> builder.addFill(SITE_C, builder.sendOrder(SITE_C, 1), soldOutPosting);
            case FILL_WITHIN_QUOTA_WAIT -> () -> fillQueuedOrder(3);
            case FILL_WITHIN_SUSPENSION_TIMEOUT -> () -> fillWithoutLastEventOfHome(4);
            case QUANTITY_AS_REQUESTED -> () -> builder.addAmend(SITE_A, soldOutPosting, 50, 101);
            case NO_LOST_INVENTORY -> () -> builder.addAmend(SITE_A, soldOutPosting, 101, 101);
            case ORDER_TERMS_RESPECTED -> () -> fillFromNewPosting(SITE_C, builder.sendOrder(SITE_B, 5));
            case EXECUTED_AT_MOST_ONCE ->
                () -> builder.addDealerReport(
                        SITE_A, ReportType.POSTED, soldOutPosting.requestId(), 0, 100, Protocol.UNKNOWN_QUANTITY);
            case REJECTION_CHANGES_NOTHING -> () -> builder.rejectRequest(order, Reason.OVERLOADED);
            case CANCEL_REASON_IS_TRUE ->
                () -> cancelWithReason(builder.addPosting(SITE_A, 5), Reason.UNKNOWN_TARGET, 0);
            case AMEND_REASON_IS_TRUE -> () -> rejectAmend(Reason.STALE_AMEND);
            case ORDER_TOTAL_IS_EXACT -> () -> cancelWithReason(order, Reason.TARGET_CLOSED, 0);
            case REFUSAL_REASON_IS_POSSIBLE ->
                () -> builder.rejectRequest(builder.sendOrder(SITE_B, 5), Reason.TARGET_CLOSED);
            case ORDER_REPORT_IS_WELL_FORMED ->
                () -> builder.addEvent(
                        builder.addUnshippedOrderReport(SITE_C, builder.sendOrder(SITE_C, 5), ReportType.EXPIRED, 0));
            case CUT_OFF_IS_EXACT ->
                () -> builder.cutOffs.add(new EventId(0, SITE_B, fill.eventId().position() + 1));
            case ORDER_TAKES_LOCAL_SHARE -> () -> expireOrderBesidePosting(5, Reason.NO_LOCAL_QUOTA);
            case SOLD_OUT_IS_TRUE -> () -> expireOrderBesidePosting(0, Reason.SOLD_OUT);
            case SOLD_OUT_POSTING_STAYS_CLOSED -> this::increaseSoldOutPosting;
            case HALT_STOPS_FILLS ->
                () -> builder.incidents.halts().add(new Halt(RecordBuilder.BOND.id(), 0, Long.MAX_VALUE));
            case REPORT_SURVIVES -> builder.history::removeLast;
            case CONFIRMED_FILL_SURVIVES -> this::loseConfirmedFill;
            case CONFIRMATION_NEEDS_SECOND_SITE ->
                () -> builder.incidents.isolations().add(new Isolation(SITE_B, 0, Long.MAX_VALUE));
            case FILL_IS_CONFIRMED -> () -> traderLog.removeIf(Confirmed.class::isInstance);
            case CUT_OFF_IS_REPORTED -> () -> builder.rejectRequest(builder.sendOrder(SITE_B, 5), Reason.HISTORY_LOST);
            case LOST_ORDER_ENDS -> this::restOrderAtRetiredSite;
            case SITES_IMPORT_DURING_UPGRADE -> () -> upgradeSites(List.of());
            case SITES_CONVERGE ->
                () -> builder.historyReads.add(
                        new HistoryRead(SITE_B, true, builder.listEventHashes().subList(0, 1)));
            case STABLE_HISTORY_IS_APPEND_ONLY ->
                () -> builder.historyReads.add(
                        new HistoryRead(SITE_B, false, builder.listEventHashes().reversed()));
            case HISTORY_IS_ORDERED -> () -> Collections.reverse(builder.history);
            case REPORTS_ARRIVE_IN_ORDER -> () -> traderLog.add(1, traderLog.get(1));
            case NO_FILL_IS_MISSED ->
                () -> builder.dealer
                        .observations()
                        .removeIf(observation -> observation instanceof Received received
                                && received.report().isFill());
            case READ_YOUR_WRITES -> () -> addRead(new StatusRead(READ_ID, order.requestId(), List.of()));
            case MONOTONIC_READS -> () -> addRead(new BookRead(READ_ID, new Cursor(1, 0, 0)));
            case WRITES_FOLLOW_READS -> this::stampOrderBeforeSeenFill;
            case REQUEST_IS_ANSWERED -> () -> builder.sendOrder(SITE_B, 5);
            case CANCEL_IS_ACCEPTED ->
                () -> builder.rejectRequest(builder.sendCancel(SITE_A, soldOutPosting), Reason.OVERLOADED);
            case CANCEL_IS_LOCAL -> this::delayCancel;
            case CANCEL_STOPS_LOCAL_FILLS -> this::fillAfterLocalCancel;
            case FINAL_CANCEL_IS_EXACT ->
                () -> builder.answerCancel(
                        SITE_A, builder.sendCancel(SITE_A, soldOutPosting), ReportType.CANCELLED, 99);
            case MASS_CANCEL_IS_ACKNOWLEDGED ->
                () -> builder.sendRequest(builder.dealer, SITE_A, new MassCancel(builder.nowNanos, RecordBuilder.BOND));
            case MASS_CANCEL_IS_COMPLETE ->
                () -> {
                    Post post = builder.addPosting(SITE_A, 5);
                    builder.addMassCancel(SITE_A, 1, 0);
                    builder.addFill(SITE_A, builder.sendOrder(SITE_A, 5), post);
                };
            case MASS_CANCEL_SPARES_LATER_ONES -> this::cancelPostingByEarlierMassCancel;
            case CLOSE_RUNS_ONCE -> () -> builder.addVenueEvent(SITE_A, "VENUE_CLOSED", -1);
            case POSTING_STARTS_BEFORE_EXPIRY ->
                () -> builder.incidents
                        .expiryWallNanosById()
                        .put(soldOutPosting.requestId(), builder.nowNanos - TimeUnit.MILLISECONDS.toNanos(1001));
            case CLOSE_ENDS_ORDERS ->
                () -> {
                    builder.addEvent(
                            builder.addUnshippedOrderReport(SITE_C, sendDayOrder(SITE_C), ReportType.RESTING, 0));
                    builder.addEventWithoutReport(SITE_C, "VENUE_CLOSED", 0, 0, 0);
                };
            case CLOCK_WITHIN_BOUND -> () -> fillWithClockOffsets(Duration.ofMillis(-601), Duration.ZERO);
            case TIMESTAMP_WITHIN_BOUND -> () -> fillWithClockOffsets(Duration.ZERO, Duration.ofMillis(601));
            case MINIMUM_SURVIVES_CUT_OFF -> this::splitFillOrKillOrderAtCutOff;
            case LIMIT_IS_ENFORCED -> () -> limitTrader(99, 1);
            case LIMIT_REFUSES_ONLY_EXCESS ->
                () -> builder.rejectRequest(builder.sendOrder(SITE_B, 5), Reason.RATE_LIMIT);
            case DISCONNECT_CANCELS_POSTINGS -> this::disconnectDealer;
            case CONNECTION_KEEPS_POSTINGS ->
                () -> {
                    cancelWithoutRequest();
                    disconnectDealer();
                };
            case FIX_FILLS_MATCH_HISTORY -> builder.fix.history::clear;
            case FIX_FILL_IS_CONFIRMED -> () -> builder.fix.replaceText("35=AE|17=x", "35=AE|17=y");
            case FIX_ORDER_IS_CONSISTENT -> () -> builder.fix.replaceText("14=4|151=0", "14=5|151=0");
            case FIX_REQUEST_HAS_ONE_OUTCOME -> () -> builder.fix.answers.add("35=9|11=2");
            case FIX_CONTRADICTION_IS_REJECTED -> () -> builder.fix.requests.set(2, "35=F|11=3|41=2|54=2");
            case FIX_FILL_NAMES_COUNTERPARTY -> () -> builder.fix.replaceText("448=2", "448=1");
            case FIX_QUOTE_FILLS_WITHIN_TERMS -> () -> builder.fix.convertToQuote(3);
            case DROP_COPY_MATCHES_HISTORY -> builder.fix.copies::removeFirst;
            case PRICE_IS_PROTECTED ->
                () -> holdParkedOffer(1, () -> fillFromNewPosting(SITE_A, builder.sendOrder(SITE_A, 5)));
            case REFUSAL_FETCHES_QUOTA ->
                () -> holdParkedOffer(3, () -> addUnfilledOrder(TimeInForce.IOC, ReportType.EXPIRED));
            case NO_FILLABLE_ORDER_RESTS ->
                () -> holdParkedOffer(10, () -> addUnfilledOrder(TimeInForce.DAY, ReportType.RESTING));
            case FILL_FOLLOWS_PRIORITY -> () -> fillSecondPostingFirst(RecordBuilder.PRICE);
            case FILL_IS_AT_POSTED_PRICE ->
                () -> {
                    builder.postedPrice--;
                    fillFromNewPosting(SITE_A, builder.sendOrder(SITE_A, 5));
                };
            case EXPORT_MATCHES_HISTORY -> () -> builder.exportCorruption = rows -> rows.subList(0, rows.size() - 1);
            case SUBSCRIPTION_MATCHES_HISTORY ->
                () -> builder.followCorruption = rows ->
                        Stream.concat(Stream.of(rows.getFirst()), rows.stream()).toList();
            case INSTRUMENT_RULES_HOLD -> () -> builder.instrumentRules = new InstrumentRules(1, 7, 1);
            case FILL_MEETS_INSTRUMENT_MINIMUM -> () -> fillUnderMinimumOf50(/* orderQuantity= */ 40);
            case REMAINDER_MEETS_INSTRUMENT_MINIMUM -> () -> fillUnderMinimumOf50(/* orderQuantity= */ 60);
            case DELISTING_ENDS_TRADING -> () -> builder.firstDelistedRequestId = 2;
            case FIRM_NEVER_TRADES_WITH_ITSELF -> () -> addControls().setFirms("Bank", "Bank");
            case FILL_NAMES_COUNTERPARTY_FIRM -> () -> addControls().setFirms("Fund", "Fund");
            case BLOCK_STOPS_FILLS -> () -> addControls().addRestriction(Cause.BLOCK, SITE_B, 0);
            case LOWER_DAILY_LIMIT_STOPS_FILLS -> () -> addControls().addRestriction(Cause.EXHAUSTED_LIMIT, SITE_B, 0);
            case PRE_OPEN_STOPS_FILLS -> () -> addControls().addRestriction(Cause.PRE_OPEN, SITE_B, 0);
            case SCHEDULED_CLOSE_STOPS_TRADING -> () -> addControls().addRestriction(Cause.CLOSED, SITE_B, 0);
            case PRICE_BAND_HOLDS -> () -> addControls().setRiskLimits(RecordBuilder.PRICE + 1, 1);
            case MAX_ORDER_VALUE_HOLDS -> () -> addControls().addFillOfValue(SITE_B, 101);
            case DAILY_LIMIT_HOLDS -> () -> addControls().addDailyLimit(0);
            case DAILY_LIMIT_EXPIRY_IS_TRUE ->
                () -> {
                    ControlRecordBuilder controls = addControls();
                    controls.addDailyLimit(10_000);
                    controls.addLimitExpiry(1);
                };
            case QUOTE_PROTECTION_STOPS_FILLS ->
                () -> {
                    ControlRecordBuilder controls = addControls();
                    controls.protectDealer(2);
                    controls.addFillOfValue(SITE_B, 2);
                    controls.addFillOfValue(SITE_B, 1);
                };
            case QUOTE_PROTECTION_IS_REPORTED ->
                () -> {
                    ControlRecordBuilder controls = addControls();
                    controls.protectDealer(2);
                    controls.addTrigger(/* isReported= */ false);
                };
            case ORDER_RECORD_MATCHES_REQUEST -> () -> addControls().addRecordedPosting("A-2");
            case BUST_MATCHES_COMMAND -> () -> addControls().addBust("Another reason", 1);
            case BUST_SURVIVES -> () -> addControls().addBustCommand(Bust.Stage.ACCEPTED);
            case BUST_IS_REPORTED -> () -> addControls().addBust("Wrong price", 0);
            case TRADE_REPORT_MATCHES_HISTORY -> () -> addControls().addTradeRead(List.of(TradeStatus.BUSTED));
            case TRADE_REPORT_IS_COMPLETE -> () -> addControls().addTradeRead(List.of());
            case EXPORT_IS_COMPLETE ->
                () -> builder.export = new ExportRecord(
                        Map.of(0, List.of(new ExportRecord.Row("a0-0-1", 5, "FILL", 1, 1, 1, 1))),
                        List.of(),
                        List.of(),
                        List.of(new ExportRecord.Boundary(5, 0)));
            case EXPORTS_ARE_IDENTICAL ->
                () -> builder.export = new ExportRecord(Map.of(), List.of(), List.of("a.csv"), List.of());
            case EXPORT_PASSES_AUDIT ->
                () -> builder.export = new ExportRecord(
                        Map.of(), List.of(new CommandResult(List.of("audit"), 1, "")), List.of(), List.of());
            case PLACEMENT_REACHES_GOAL ->
                () -> builder.placementStep = new PlacementStep(PlacementStep.Kind.DRAIN, RecordBuilder.SUCCESS, 1);
            case OLD_HISTORY_IS_ARCHIVED -> builder.archiveReads::clear;
            case ARCHIVING_LEAVES_NO_GAP -> () -> addArchiveRead(ArchiveRead.Kind.HISTORY_FROM_CURSOR, 1, 3);
        };
    }

    private ControlRecordBuilder addControls() {
        return new ControlRecordBuilder(builder, fill);
    }

    private void increaseSoldOutPosting() {
        Post post = builder.addPosting(SITE_A, 5);
        builder.addFill(SITE_A, builder.sendOrder(SITE_A, 5), post);
        builder.addAmend(SITE_A, post, 6, 6);
        builder.addFill(SITE_A, builder.sendOrder(SITE_A, 1), post);
    }

    private void splitFillOrKillOrderAtCutOff() {
        Post post = builder.addPosting(SITE_A, 10);
        Order whole =
                Order.buy(1000, RecordBuilder.BOND, RecordBuilder.PRICE, 10).withTimeInForce(TimeInForce.FOK);
        Order half = Order.buy(whole.requestId(), RecordBuilder.BOND, RecordBuilder.PRICE, 5);
        builder.sendRequest(builder.trader, SITE_C, whole);
        builder.unfilledQuantity = 5;
        builder.addFill(SITE_C, whole, post);
        builder.unfilledQuantity = 0;
        builder.retireSite(builder.addUnshippedFill(SITE_C, half, post));
        builder.addDealerReport(SITE_A, ReportType.IN_DOUBT, post.requestId(), 0, 5, Protocol.UNKNOWN_QUANTITY);
    }

    private void addRead(Observation answer) {
        builder.trader.observations().addAll(List.of(new ReadStarted(READ_ID), answer));
    }

    private void loseConfirmedFill() {
        Post post = builder.addPosting(SITE_A, 5);
        Report lostFill = builder.addUnshippedFill(SITE_C, builder.sendOrder(SITE_C, 5), post);
        builder.trader
                .observations()
                .add(new Confirmed(builder.nowNanos, SITE_C, lostFill.eventId().position()));
        builder.retireSite(lostFill);
        builder.addDealerReport(SITE_A, ReportType.IN_DOUBT, post.requestId(), 0, 5, Protocol.UNKNOWN_QUANTITY);
    }

    private void stampOrderBeforeSeenFill() {
        Post post = builder.addPosting(SITE_A, 10);
        builder.timestampOffsetNanos = 1000;
        builder.addFill(SITE_B, builder.sendOrder(SITE_B, 5), post);
        builder.timestampOffsetNanos = 0;
        builder.addFill(SITE_C, builder.sendOrder(SITE_C, 5), post);
        builder.history.sort(Comparator.comparingLong(HistoryEvent::timestamp));
    }

    private void delayCancel() {
        Cancel cancel = builder.sendCancel(SITE_A, soldOutPosting);
        builder.nowNanos += TimeUnit.SECONDS.toNanos(1);
        builder.rejectRequest(builder.sendOrder(SITE_A, 5), Reason.CLOCK_UNSYNCHRONIZED);
        builder.nowNanos += TimeUnit.SECONDS.toNanos(5);
        builder.answerCancel(SITE_A, cancel, ReportType.CANCELLED, 100);
    }

    private void fillAfterLocalCancel() {
        Post post = builder.addPosting(SITE_A, 10);
        Cancel cancel = builder.sendCancel(SITE_B, post);
        builder.answerCancel(SITE_B, cancel, ReportType.CANCEL_PENDING, Protocol.UNKNOWN_QUANTITY);
        builder.addFill(SITE_B, builder.sendOrder(SITE_B, 5), post);
        builder.answerCancel(SITE_B, cancel, ReportType.CANCELLED, 5);
    }

    private void fillWithClockOffsets(Duration wallOffset, Duration timestampOffset) {
        builder.wallOffsetNanos = wallOffset.toNanos();
        builder.timestampOffsetNanos = timestampOffset.toNanos();
        fillFromNewPosting(SITE_B, builder.sendOrder(SITE_B, 5));
    }

    private void fillUnderMinimumOf50(long orderQuantity) {
        builder.instrumentRules = builder.instrumentRules.withMinFillQuantity(50);
        Post post = builder.addPosting(SITE_A, 100);
        builder.addFill(SITE_B, builder.sendOrder(SITE_B, orderQuantity), post);
        builder.answerCancel(SITE_A, builder.sendCancel(SITE_A, post), ReportType.CANCELLED, orderQuantity);
    }
}
