package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.audit.record.ArchiveRead;
import dev.mulberry.audit.record.CommandResult;
import dev.mulberry.audit.record.ExportRecord;
import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.Incidents;
import dev.mulberry.audit.record.Incidents.Halt;
import dev.mulberry.audit.record.Incidents.Isolation;
import dev.mulberry.audit.record.Incidents.Retirement;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.record.Observation.BookRead;
import dev.mulberry.audit.record.Observation.Confirmed;
import dev.mulberry.audit.record.Observation.HistoryLost;
import dev.mulberry.audit.record.Observation.ReadStarted;
import dev.mulberry.audit.record.Observation.Received;
import dev.mulberry.audit.record.Observation.Restarted;
import dev.mulberry.audit.record.Observation.StatusRead;
import dev.mulberry.audit.record.PlacementStep;
import dev.mulberry.audit.record.ShardRecord.HistoryRead;
import dev.mulberry.audit.record.ShardRecord.SessionLog;
import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.InstrumentRules;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.TimeInForce;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class FindingsTest {
    private static final int SITE_A = 0;
    private static final int SITE_B = 1;
    private static final int SITE_C = 2;
    private static final long READ_ID = 1;

    private final RecordBuilder builder = new RecordBuilder();
    private final Post soldOutPosting = builder.addPosting(SITE_A, 100);
    private final Order order = builder.sendOrder(SITE_B, 100);
    private final Report fill = builder.addFill(SITE_B, order, soldOutPosting);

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

    @Test
    void detectsLateTargetOfAMassCancelFromBeforeAnUpgrade() {
        builder.addEventWithoutReport(SITE_A, "MASS_CANCEL_ACCEPTED", builder.dealer.accountId(), Long.MAX_VALUE, 0);
        fillFromNewPosting(SITE_B, builder.sendOrder(SITE_B, 5));

        assertThat(builder.findViolatedRules()).containsExactly(Rule.MASS_CANCEL_IS_COMPLETE);
    }

    @Test
    void acceptsVoidFillOfQuantityInDoubt() {
        Post post = builder.addPosting(SITE_A, 10);
        builder.retireSite(builder.addUnshippedFill(SITE_C, builder.sendOrder(SITE_C, 4), post));
        builder.addDealerReport(SITE_A, ReportType.IN_DOUBT, post.requestId(), 0, 5, Protocol.UNKNOWN_QUANTITY);
        builder.addFill(SITE_A, builder.sendOrder(SITE_A, 5), post);

        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @Test
    void detectsUnansweredOrderAtRetiredSite() {
        builder.incidents.retirements().add(new Retirement(SITE_C, 0));
        builder.sendOrder(SITE_C, 5);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.REQUEST_IS_ANSWERED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsVoidRestingOrderOnlyAfterRejectionOrRestart(boolean restarted) {
        Order lostOrder = builder.sendOrder(SITE_C, 5);
        builder.retireSite(builder.addUnshippedOrderReport(SITE_C, lostOrder, ReportType.RESTING, 0));
        assertThat(builder.findViolatedRules()).containsExactly(Rule.LOST_ORDER_ENDS);

        if (restarted) {
            builder.trader.observations().add(new Restarted());
        } else {
            builder.rejectRequest(lostOrder, Reason.HISTORY_LOST);
        }

        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @Test
    void acceptsExpiryAtRetiredSiteOnlyWithSurvivingQuantity() {
        builder.addEvent(builder.addUnshippedOrderReport(SITE_A, restOrderAtRetiredSite(), ReportType.EXPIRED, 0));
        assertThat(builder.findViolatedRules()).isEmpty();

        builder.addEvent(builder.addUnshippedOrderReport(SITE_A, restOrderAtRetiredSite(), ReportType.EXPIRED, 1));
        assertThat(builder.findViolatedRules()).containsExactly(Rule.LOST_ORDER_ENDS);
    }

    @Test
    void detectsHistoryLostRejectionOfSurvivingOrder() {
        builder.trader.observations().add(new HistoryLost(fill.eventId()));
        builder.rejectRequest(order, Reason.HISTORY_LOST);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.REJECTION_CHANGES_NOTHING);
    }

    @Test
    void acceptsTargetClosedOnlyForTargetThatWasLogged() {
        Order refusedOrder = builder.sendOrder(SITE_B, 5);
        builder.rejectRequest(refusedOrder, Reason.OUTCOME_UNKNOWN);
        cancelWithReason(order, Reason.TARGET_CLOSED, Protocol.UNKNOWN_QUANTITY);
        cancelWithReason(order, Reason.OUTCOME_UNKNOWN, Protocol.UNKNOWN_QUANTITY);
        builder.addEventWithoutReport(
                SITE_A, "POSTED", /* accountId= */ 3, refusedOrder.requestId(), RecordBuilder.PRICE);
        cancelWithReason(refusedOrder, Reason.UNKNOWN_TARGET, 0);
        assertThat(builder.findViolatedRules()).isEmpty();

        cancelWithReason(refusedOrder, Reason.TARGET_CLOSED, Protocol.UNKNOWN_QUANTITY);
        assertThat(builder.findViolatedRules()).containsExactly(Rule.CANCEL_REASON_IS_TRUE);
    }

    @Test
    void detectsAmendRejectedBeforeItsPostingClosed() {
        rejectAmend(Reason.TARGET_CLOSED);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.AMEND_REASON_IS_TRUE);
    }

    @Test
    void detectsReportOutsideLeaderRoute() {
        SessionLog otherRoute = new SessionLog(builder.dealer.accountId(), false, new ArrayList<>());
        builder.sessions.add(otherRoute);
        assertThat(builder.findViolatedRules()).isEmpty();

        otherRoute.observations().add(builder.dealer.observations().get(1));
        assertThat(builder.findViolatedRules()).containsExactly(Rule.REPORTS_ARRIVE_IN_ORDER);
    }

    @Test
    void detectsResaleOfQuantityThatLostSiteSold() {
        Post post = builder.addPosting(SITE_A, 10);
        builder.retireSite(builder.addUnshippedFill(SITE_C, builder.sendOrder(SITE_C, 4), post));
        builder.addFill(SITE_A, builder.sendOrder(SITE_A, 10), post);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.NO_OVERSELL);
    }

    @Test
    void detectsOversellThatLaterIncreaseCovers() {
        builder.addFill(SITE_C, builder.sendOrder(SITE_C, 1), soldOutPosting);
        builder.addAmend(SITE_A, soldOutPosting, 101, 101);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.NO_OVERSELL);
    }

    @Test
    void acceptsOrdersOnlyWithinRateAndBurst() {
        limitTrader(100, 1);
        builder.rejectRequest(builder.sendOrder(SITE_B, 5), Reason.RATE_LIMIT);
        builder.rejectRequest(builder.sendOrder(SITE_B, 101), Reason.QUANTITY_LIMIT);
        builder.nowNanos += TimeUnit.SECONDS.toNanos(1);
        fillFromNewPosting(SITE_B, builder.sendOrder(SITE_B, 5));
        assertThat(builder.findViolatedRules()).isEmpty();

        fillFromNewPosting(SITE_B, builder.sendOrder(SITE_B, 5));
        assertThat(builder.findViolatedRules()).containsExactly(Rule.LIMIT_IS_ENFORCED);
    }

    @Test
    void acceptsUnsolicitedCancelAfterDisconnect() {
        disconnectDealer();
        cancelWithoutRequest();

        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @Test
    void acceptsFixBustOnlyOfFillThatHistoryLacks() {
        builder.fix.bustFill();
        assertThat(builder.findViolatedRules()).containsExactly(Rule.FIX_FILLS_MATCH_HISTORY);

        builder.fix.history.clear();
        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @Test
    void acceptsReadFromBeginningOnlyAsSuffix() {
        addArchiveRead(ArchiveRead.Kind.HISTORY_FROM_BEGINNING, 1, 3);
        assertThat(builder.findViolatedRules()).isEmpty();

        addArchiveRead(ArchiveRead.Kind.HISTORY_FROM_BEGINNING, 1, 2);
        assertThat(builder.findViolatedRules()).containsExactly(Rule.ARCHIVING_LEAVES_NO_GAP);
    }

    @Test
    void acceptsPassingOverOnlyPostingWithWorsePrice() {
        fillSecondPostingFirst(RecordBuilder.PRICE + 1);
        assertThat(builder.findViolatedRules()).isEmpty();

        fillSecondPostingFirst(RecordBuilder.PRICE - 1);
        assertThat(builder.findViolatedRules()).containsExactly(Rule.FILL_FOLLOWS_PRIORITY);
    }

    @Test
    void distinguishesPostingsOfTwoAccountsWithOneRequestId() {
        Post post = builder.addPosting(SITE_A, 5);
        builder.addEventWithoutReport(SITE_A, "POSTED", /* accountId= */ 3, post.requestId(), RecordBuilder.PRICE - 1);
        builder.addFill(SITE_A, builder.sendOrder(SITE_A, 5), post);

        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"INVALID_PRICE", "REQUEST_ID_REUSED", "HALTED", "UNKNOWN_TARGET", "SITE_RETIRED"})
    void detectsImpossibleRefusalOfOrder(Reason reason) {
        builder.rejectRequest(builder.sendOrder(SITE_B, 5), reason);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.REFUSAL_REASON_IS_POSSIBLE);
    }

    @Test
    void acceptsExpiryForQuotaAtAnotherSite() {
        expireOrderBesidePosting(0, Reason.NO_LOCAL_QUOTA);

        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"900, true, false, true", "1100, true, false, false", "0, true, true, false", "0, false, false, false"})
    void acceptsPassingOverPostingBeforeRemoteCancelOnlyBrieflyPermanentlyAndInAnUpgrade(
            long delayMillis, boolean hasUpgrade, boolean filledLater, boolean valid) {
        if (hasUpgrade) {
            builder.incidents.upgrades().add(new Incidents.Upgrade(Long.MAX_VALUE));
        }
        builder.shareOfSiteA = 5;
        Post first = builder.addPosting(SITE_A, 5);
        fillFromNewPosting(SITE_A, builder.sendOrder(SITE_A, 5));
        if (filledLater) {
            builder.addFill(SITE_A, builder.sendOrder(SITE_A, 1), first);
        }
        builder.nowNanos += TimeUnit.MILLISECONDS.toNanos(delayMillis);
        builder.addDealerReport(SITE_B, ReportType.CANCELLED, 0, first.requestId(), 0, filledLater ? 1 : 0);

        assertThat(builder.findViolatedRules()).isEqualTo(valid ? List.of() : List.of(Rule.FILL_FOLLOWS_PRIORITY));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsPassingOverPostingOnlyAfterAWithdrawalThatCoversIt(boolean covered) {
        builder.shareOfSiteA = 5;
        builder.addWithdrawal(SITE_A);
        Post first = builder.addPosting(SITE_A, 5);
        if (covered) {
            builder.addWithdrawal(SITE_A);
        }
        fillFromNewPosting(SITE_A, builder.sendOrder(SITE_A, 5));
        builder.addDealerReport(SITE_A, ReportType.CANCELLED, 0, first.requestId(), 0, 0);

        assertThat(builder.findViolatedRules()).isEqualTo(covered ? List.of() : List.of(Rule.FILL_FOLLOWS_PRIORITY));
    }

    @Test
    void detectsFillAfterWithdrawal() {
        Post post = builder.addPosting(SITE_A, 5);
        builder.addWithdrawal(SITE_A);
        builder.addFill(SITE_A, builder.sendOrder(SITE_A, 5), post);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.MASS_CANCEL_IS_COMPLETE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsFillAfterMassCancelOnlyIfPostingFollowsAnEarlierCopy(boolean hasEarlierCopy) {
        if (hasEarlierCopy) {
            builder.addEventWithoutReport(SITE_A, "MASS_CANCELLED", builder.dealer.accountId(), 1, 0);
        }
        Post post = builder.addPosting(SITE_A, 5);
        builder.addEventWithoutReport(SITE_B, "MASS_CANCELLED", builder.dealer.accountId(), 1, 0);
        builder.exchangeAcknowledgementsForOneSecond();
        builder.addFill(SITE_B, builder.sendOrder(SITE_B, 5), post);

        assertThat(builder.findViolatedRules())
                .isEqualTo(hasEarlierCopy ? List.of() : List.of(Rule.MASS_CANCEL_IS_COMPLETE));
    }

    @Test
    void acceptsUnacknowledgedFixOrderOnlyIfItsCancelEndedIt() {
        builder.fix.requests.add("35=D|11=8|54=1|38=2");
        assertThat(builder.findViolatedRules()).containsExactly(Rule.FIX_REQUEST_HAS_ONE_OUTCOME);

        builder.fix.requests.add("35=F|11=9|41=8|54=1");
        builder.fix.answers.add("35=8|11=9|41=8|37=80|150=4|38=2|14=0|151=0");
        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"900, true", "1100, false"})
    void acceptsPassingOverPostingOnlyIfMassCancelCanCoverIt(long delayMillis, boolean valid) {
        builder.addEventWithoutReport(SITE_B, "MASS_CANCELLED", builder.dealer.accountId(), 1, 0);
        builder.nowNanos += TimeUnit.MILLISECONDS.toNanos(delayMillis);
        fillSecondPostingFirst(RecordBuilder.PRICE);

        assertThat(builder.findViolatedRules()).isEqualTo(valid ? List.of() : List.of(Rule.FILL_FOLLOWS_PRIORITY));
    }

    @ParameterizedTest
    @ValueSource(ints = {SITE_A, SITE_B})
    void detectsPassingOverPostingWhoseSiteHadAppliedTheMassCancel(int massCancelSite) {
        builder.addEventWithoutReport(massCancelSite, "MASS_CANCELLED", builder.dealer.accountId(), 1, 0);
        builder.addSiteEvent(SITE_A, "IMPORTED", List.of());
        fillSecondPostingFirst(RecordBuilder.PRICE);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.FILL_FOLLOWS_PRIORITY);
    }

    @Test
    void demandsPriceProtectionOnlyAfterAnUpgradeHasEnded() {
        builder.incidents.upgrades().add(new Incidents.Upgrade(builder.nowNanos));
        getCorruption(Rule.PRICE_IS_PROTECTED).run();
        assertThat(builder.findViolatedRules()).containsExactly(Rule.PRICE_IS_PROTECTED);

        builder.incidents.upgrades().add(new Incidents.Upgrade(builder.nowNanos));
        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @Test
    void detectsFillOfPassedOverPostingAfterRetirement() {
        builder.incidents.upgrades().add(new Incidents.Upgrade(Long.MAX_VALUE));
        builder.shareOfSiteA = 5;
        Post first = builder.addPosting(SITE_A, 5);
        fillFromNewPosting(SITE_A, builder.sendOrder(SITE_A, 5));
        builder.addEventWithoutReport(SITE_A, "SITE_RETIRED", 0, 0, 0);
        builder.addFill(SITE_A, builder.sendOrder(SITE_A, 1), first);
        builder.answerCancel(SITE_B, builder.sendCancel(SITE_B, first), ReportType.CANCELLED, 1);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.FILL_FOLLOWS_PRIORITY);
    }

    @ParameterizedTest
    @CsvSource({"false, 12, false", "true, 12, true", "true, 13, false"})
    void acceptsVoidFillBeyondPostingOnlyWithinIncreaseForwardedToLostHome(
            boolean forwarded, long fillQuantity, boolean valid) {
        Post post = builder.addPosting(SITE_C, 10);
        if (forwarded) {
            Amend amend = builder.sendRequest(builder.dealer, SITE_A, Amend.ofQuantity(++builder.nowNanos, post, 12));
            builder.addDealerReport(
                    SITE_A,
                    ReportType.AMEND_PENDING,
                    amend.requestId(),
                    post.requestId(),
                    12,
                    Protocol.UNKNOWN_QUANTITY);
        }
        builder.retireSite(builder.addUnshippedFill(SITE_C, builder.sendOrder(SITE_C, fillQuantity), post));

        assertThat(builder.findViolatedRules().contains(Rule.NO_OVERSELL)).isEqualTo(!valid);
    }

    @Test
    void acceptsUnknownTargetWithoutTotalOnlyBeforeAnUpgradeHasEnded() {
        builder.incidents.upgrades().add(new Incidents.Upgrade(builder.nowNanos));
        cancelWithReason(order, Reason.UNKNOWN_TARGET, Protocol.UNKNOWN_QUANTITY);
        assertThat(builder.findViolatedRules()).containsExactly(Rule.CANCEL_REASON_IS_TRUE);

        builder.incidents.upgrades().add(new Incidents.Upgrade(builder.nowNanos));
        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @Test
    void detectsRepeatedMassCancelAfterManyOthersOfItsScope() {
        for (long requestId = 1; requestId <= 20; requestId++) {
            builder.addEventWithoutReport(SITE_A, "MASS_CANCELLED", builder.dealer.accountId(), requestId, 0);
        }
        cancelPostingByEarlierMassCancel();

        assertThat(builder.findViolatedRules()).containsExactly(Rule.MASS_CANCEL_SPARES_LATER_ONES);
    }

    /** The switch is exhaustive, so a new rule does not compile without a corruption. */
    private Runnable getCorruption(Rule rule) {
        List<Observation> traderLog = builder.trader.observations();
        return switch (rule) {
            case NO_OVERSELL -> () -> builder.addFill(SITE_C, builder.sendOrder(SITE_C, 1), soldOutPosting);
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
                    builder.addEventWithoutReport(SITE_A, "MASS_CANCELLED", builder.dealer.accountId(), 1, 0);
                    builder.addFill(SITE_A, builder.sendOrder(SITE_A, 5), post);
                };
            case MASS_CANCEL_SPARES_LATER_ONES -> this::cancelPostingByEarlierMassCancel;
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
            case DELISTING_ENDS_TRADING -> () -> builder.firstDelistedRequestId = 2;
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

    /** Parks a better offer at site a, waits until its links count as healthy, and then runs {@code action} once a second. */
    private void holdParkedOffer(int secondCount, Runnable action) {
        builder.shareOfSiteA = 5;
        builder.postedPrice--;
        Post parked = builder.addPosting(SITE_A, 5);
        builder.postedPrice++;
        builder.addPark(SITE_A, parked);
        for (int second = -7; second < secondCount; second++) {
            builder.exchangeAcknowledgementsForOneSecond();
            if (second >= 0) {
                action.run();
            }
        }
        builder.nowNanos += TimeUnit.SECONDS.toNanos(3);
        builder.answerCancel(SITE_A, builder.sendCancel(SITE_A, parked), ReportType.CANCELLED, 0);
    }

    private void addUnfilledOrder(TimeInForce timeInForce, ReportType answer) {
        Order unfilled = Order.buy(builder.nowNanos, RecordBuilder.BOND, RecordBuilder.PRICE, 5)
                .withTimeInForce(timeInForce);
        builder.sendRequest(builder.trader, SITE_A, unfilled);
        builder.expiryReason = Reason.NO_LOCAL_QUOTA;
        builder.addEvent(builder.addUnshippedOrderReport(SITE_A, unfilled, answer, 0), "ORDER_" + answer);
    }

    private Order sendDayOrder(int site) {
        return builder.sendRequest(
                builder.trader,
                site,
                Order.buy(builder.nowNanos, RecordBuilder.BOND, RecordBuilder.PRICE, 5)
                        .withTimeInForce(TimeInForce.DAY));
    }

    private void expireOrderBesidePosting(long localShare, Reason reason) {
        builder.shareOfSiteA = localShare;
        builder.expiryReason = reason;
        Post post = builder.addPosting(SITE_A, 5);
        builder.addEvent(
                builder.addUnshippedOrderReport(SITE_A, builder.sendOrder(SITE_A, 5), ReportType.EXPIRED, 0),
                "ORDER_EXPIRED");
        builder.answerCancel(SITE_A, builder.sendCancel(SITE_A, post), ReportType.CANCELLED, 0);
    }

    private void increaseSoldOutPosting() {
        Post post = builder.addPosting(SITE_A, 5);
        builder.addFill(SITE_A, builder.sendOrder(SITE_A, 5), post);
        builder.addAmend(SITE_A, post, 6, 6);
        builder.addFill(SITE_A, builder.sendOrder(SITE_A, 1), post);
    }

    private void fillSecondPostingFirst(long firstPrice) {
        builder.shareOfSiteA = 5;
        builder.postedPrice = firstPrice;
        Post first = builder.addPosting(SITE_A, 5);
        builder.postedPrice = RecordBuilder.PRICE;
        fillFromNewPosting(SITE_A, builder.sendOrder(SITE_A, 5));
        builder.answerCancel(SITE_A, builder.sendCancel(SITE_A, first), ReportType.CANCELLED, 0);
    }

    private void cancelWithReason(Request target, Reason reason, long filledQuantity) {
        builder.dealerReason = reason;
        Cancel cancel = new Cancel(++builder.nowNanos, RecordBuilder.BOND, target.requestId());
        builder.answerCancel(
                SITE_C, builder.sendRequest(builder.dealer, SITE_C, cancel), ReportType.CANCELLED, filledQuantity);
    }

    private void rejectAmend(Reason reason) {
        builder.dealerReason = reason;
        Amend amend =
                builder.sendRequest(builder.dealer, SITE_A, Amend.ofQuantity(++builder.nowNanos, soldOutPosting, 5));
        builder.addDealerReport(
                SITE_A, ReportType.REJECTED, amend.requestId(), amend.targetRequestId(), 0, Protocol.UNKNOWN_QUANTITY);
    }

    private void limitTrader(long maxQuantity, long maxRequestsPerSecond) {
        builder.incidents
                .limits()
                .add(new Incidents.Limit(builder.trader.accountId(), maxQuantity, maxRequestsPerSecond));
    }

    private void disconnectDealer() {
        builder.dealer.observations().add(new Observation.Disconnected(++builder.nowNanos));
    }

    private void cancelWithoutRequest() {
        builder.addDealerReport(SITE_A, ReportType.CANCELLED, 0, soldOutPosting.requestId(), 0, 100);
    }

    private void addArchiveRead(ArchiveRead.Kind kind, int startIndex, int endIndex) {
        List<EventId> events = RecordBuilder.OLD_EVENTS;
        builder.archiveReads.add(new ArchiveRead(kind, SITE_A, events, events.subList(startIndex, endIndex), false));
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

    private void cancelPostingByEarlierMassCancel() {
        builder.addEventWithoutReport(SITE_A, "MASS_CANCELLED", builder.dealer.accountId(), 1, 0);
        Post post = builder.addPosting(SITE_A, 5);
        builder.addFill(SITE_B, builder.sendOrder(SITE_B, 5), post);
        builder.addEventWithoutReport(SITE_A, "CANCEL_PENDING", builder.dealer.accountId(), 1, 0, post.requestId());
    }

    private void fillFromNewPosting(int site, Order newOrder) {
        builder.addFill(site, newOrder, builder.addPosting(SITE_A, newOrder.quantity()));
    }

    private Order restOrderAtRetiredSite() {
        Order restingOrder = sendDayOrder(SITE_C);
        builder.addEvent(builder.addUnshippedOrderReport(SITE_C, restingOrder, ReportType.RESTING, 0));
        builder.incidents.retirements().add(new Retirement(SITE_C, 0));
        return restingOrder;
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
}
