package dev.mulberry.testbed.check;

import static dev.mulberry.testbed.record.RecordBuilder.PRICE;
import static dev.mulberry.testbed.record.RecordBuilder.SITE_A;
import static dev.mulberry.testbed.record.RecordBuilder.SITE_B;
import static dev.mulberry.testbed.record.RecordBuilder.SITE_C;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.testbed.market.Request;
import dev.mulberry.testbed.market.Terms;
import dev.mulberry.testbed.record.Observations.AppliedFault;
import dev.mulberry.testbed.record.RecordBuilder;
import dev.mulberry.testbed.record.RecordBuilder.FillViews;
import dev.mulberry.testbed.record.Response;
import dev.mulberry.testbed.record.RunRecord;
import dev.mulberry.testbed.record.Verification.SiteDigest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Plants one fault per test in an otherwise correct record, and pairs the subtle ones with their legal neighbour. */
class CheckerTest {
    private final RecordBuilder venue = new RecordBuilder();
    private final Request posting = venue.postOffer(100, 0);

    @Test
    void acceptsPostingSoldOutAcrossThreeSites() {
        venue.confirmFill(venue.addTrade(SITE_A, posting, 40));
        venue.addTrade(SITE_B, posting, 30);
        venue.addTrade(SITE_C, posting, 30);
        assertViolations();
    }

    @Test
    void detectsTradeWithABlockedFirm() {
        venue.enableVenueControls().addTrade(SITE_A, posting, 40);
        assertViolations(ViolationKind.BLOCKED_COUNTERPARTY);
    }

    @Test
    void detectsOversellSummedOverSites() {
        venue.addTrade(SITE_A, posting, 60);
        venue.addTrade(SITE_B, posting, 41);
        assertViolations(ViolationKind.OVERSELL);
    }

    @Test
    void detectsOversellWhoseSumOverflows() {
        Request largePosting = venue.postOffer(Long.MAX_VALUE, 0);
        venue.addTrade(SITE_A, largePosting, Long.MAX_VALUE);
        venue.addTrade(SITE_B, largePosting, Long.MAX_VALUE);
        assertViolations(ViolationKind.OVERSELL);
    }

    @Test
    void detectsOversellThatALaterIncreaseWouldHide() {
        venue.addTrade(SITE_A, posting, 101);
        venue.addFinalReport(sendAmend(200), ReportType.AMENDED);
        assertViolations(ViolationKind.OVERSELL);
    }

    @Test
    void acceptsFillsOfAFinalOrUnansweredIncrease() {
        venue.addFinalReport(sendAmend(200), ReportType.AMENDED);
        venue.addTrade(SITE_A, posting, 200);
        assertViolations();
        sendAmend(300);
        venue.addTrade(SITE_A, posting, 100);
        assertViolations();
    }

    @Test
    void acceptsFillsBeforeAReductionIsFinalButNoneAfter() {
        Request amend = sendAmend(40);
        venue.addReport(amend, ReportType.AMEND_PENDING);
        venue.addTrade(SITE_B, posting, 60);
        venue.addFinalReport(amend, ReportType.AMENDED).quantity = 60;
        assertViolations();
        venue.addTrade(SITE_C, posting, 1);
        assertViolations(ViolationKind.OVERSELL);
    }

    @Test
    void detectsReductionReportedBelowTheFilledQuantity() {
        venue.addTrade(SITE_B, posting, 60);
        venue.addFinalReport(sendAmend(40), ReportType.AMENDED);
        assertViolations(ViolationKind.OVERSELL);
    }

    @Test
    void ignoresReportedTotalAboveTheRequestedOne() {
        venue.addFinalReport(sendAmend(40), ReportType.AMENDED).quantity = 100;
        venue.addTrade(SITE_B, posting, 60);
        assertViolations(ViolationKind.OVERSELL);
    }

    @Test
    void detectsResaleOfQuantityThatALostSiteHadFilled() {
        loseFill(venue.addTrade(SITE_C, posting, 30));
        assertViolations();
        venue.addTrade(SITE_A, posting, 100);
        assertViolations(ViolationKind.OVERSELL);
    }

    @Test
    void detectsOverfilledOrder() {
        Request order = venue.sendOrder(SITE_A, 10);
        venue.addFill(order, posting, 6);
        venue.addFill(order, posting, 6);
        assertViolations(ViolationKind.OVERFILLED_ORDER);
    }

    @Test
    void detectsFillOutsideTheLimit() {
        venue.addFill(
                venue.sendTraderRequest(SITE_A, Terms.createOrder(Side.BUY, TimeInForce.IOC, PRICE - 1, 10, 0)),
                posting,
                10);
        assertViolations(ViolationKind.WRONG_PRICE);
    }

    @Test
    void detectsPriceThatTheDealerNeverQuoted() {
        venue.addTrade(SITE_A, posting, 10).toList().forEach(view -> view.price--);
        assertViolations(ViolationKind.WRONG_PRICE);
    }

    @Test
    void detectsPartlyFilledFokOrder() {
        venue.addFill(
                venue.sendTraderRequest(SITE_A, Terms.createOrder(Side.BUY, TimeInForce.FOK, PRICE, 10, 0)),
                posting,
                9);
        assertViolations(ViolationKind.MINIMUM_QUANTITY);
    }

    @Test
    void detectsOrderFilledBelowItsMinimum() {
        venue.addFill(
                venue.sendTraderRequest(SITE_A, Terms.createOrder(Side.BUY, TimeInForce.IOC, PRICE, 10, 5)),
                posting,
                4);
        assertViolations(ViolationKind.MINIMUM_QUANTITY);
    }

    @Test
    void acceptsFillBelowThePostingMinimumOnlyAsTheWholeRemainder() {
        Request block = venue.postOffer(100, 60);
        venue.addTrade(SITE_A, block, 70);
        venue.addTrade(SITE_B, block, 30);
        assertViolations();
        venue.addTrade(SITE_A, venue.postOffer(100, 60), 59);
        assertViolations(ViolationKind.MINIMUM_QUANTITY);
    }

    @Test
    void detectsFillDeliveredTwice() {
        venue.responses.add(venue.addTrade(SITE_A, posting, 10).trader());
        assertViolations(ViolationKind.DUPLICATE_FILL, ViolationKind.HISTORY_REGRESSION);
    }

    @Test
    void detectsAcceptedFillMissingFromTheHistory() {
        venue.responses.remove(venue.addTrade(SITE_A, posting, 10).history());
        assertViolations(ViolationKind.LOST_FILL);
    }

    @Test
    void reportsAnUnreadableHistoryInsteadOfLostFills() {
        FillViews fill = venue.addTrade(SITE_A, posting, 10);
        venue.confirmFill(fill);
        venue.responses.removeIf(response -> response.kind == Response.Kind.HISTORY_FILL);
        venue.digests.clear();
        venue.lostSites.addAll(List.of(SITE_A, SITE_B, SITE_C));
        assertViolations(ViolationKind.UNREADABLE_HISTORY);
    }

    @Test
    void detectsConfirmedFillLostWithItsSite() {
        FillViews fill = venue.addTrade(SITE_C, posting, 10);
        venue.confirmFill(fill);
        loseFill(fill);
        assertViolations(ViolationKind.LOST_FILL);
    }

    @Test
    void treatsAReportFromAnotherSiteAsAConfirmation() {
        venue.responses.remove(venue.addTrade(SITE_C, posting, 10).history());
        venue.lostSites.add(SITE_C);
        assertViolations(ViolationKind.LOST_FILL);
    }

    @Test
    void detectsFillThatTheDealerNeverReceived() {
        venue.responses.remove(venue.addTrade(SITE_B, posting, 10).dealer());
        assertViolations(ViolationKind.UNREPORTED_FILL);
    }

    @Test
    void detectsFillThatTheTraderNeverReceivedUnlessItsSiteWasLost() {
        venue.responses.remove(venue.addTrade(SITE_C, posting, 10).trader());
        assertViolations(ViolationKind.UNREPORTED_FILL);
        venue.lostSites.add(SITE_C);
        assertViolations();
    }

    @Test
    void detectsDealerReportThatDiffersFromTheTraders() {
        venue.addTrade(SITE_B, posting, 10).dealer().quantity = 9;
        assertViolations(ViolationKind.INCONSISTENT_REPORTS);
    }

    @Test
    void detectsOrderTotalThatDiffersFromItsFills() {
        Request order = venue.sendOrder(SITE_A, 10);
        venue.addFill(order, posting, 4);
        venue.addFinalReport(order, ReportType.EXPIRED).filledQuantity = 7;
        assertViolations(ViolationKind.INCONSISTENT_REPORTS);
    }

    @Test
    void acceptsRemoteButNotLocalFillsWhileACancelIsPending() {
        venue.addReport(sendCancel(), ReportType.CANCEL_PENDING);
        venue.addTrade(SITE_B, posting, 10);
        assertViolations();
        venue.addTrade(SITE_A, posting, 10);
        assertViolations(ViolationKind.FILL_AFTER_CLOSE);
    }

    @Test
    void detectsFillAfterAFinalCancel() {
        venue.addTrade(SITE_B, posting, 10);
        venue.addFinalReport(sendCancel(), ReportType.CANCELLED).filledQuantity = 10;
        assertViolations();
        venue.addTrade(SITE_B, posting, 10);
        assertViolations(ViolationKind.FILL_AFTER_CLOSE, ViolationKind.INCONSISTENT_REPORTS);
    }

    @Test
    void detectsFillAfterTheOrderExpired() {
        Request order = venue.sendOrder(SITE_A, 10);
        venue.addFinalReport(order, ReportType.EXPIRED);
        venue.addFill(order, posting, 4);
        assertViolations(ViolationKind.FILL_AFTER_CLOSE);
    }

    @Test
    void acceptsFillAfterUnknownOutcomeButNotAfterRejection() {
        Request uncertainOrder = venue.sendOrder(SITE_A, 10);
        venue.rejectRequest(uncertainOrder, Reason.OUTCOME_UNKNOWN);
        venue.addFill(uncertainOrder, posting, 10);
        assertViolations();
        Request refusedOrder = venue.sendOrder(SITE_A, 10);
        venue.rejectRequest(refusedOrder, Reason.OVERLOADED);
        venue.addFill(refusedOrder, posting, 10);
        assertViolations(ViolationKind.FILL_AFTER_CLOSE);
    }

    @Test
    void detectsRefusedCancel() {
        venue.rejectRequest(sendCancel(), Reason.OVERLOADED);
        assertViolations(ViolationKind.REFUSED_CANCEL);
    }

    @Test
    void detectsLateCancelUnlessANodeOfItsSiteWasStopped() {
        Request cancel = sendCancel();
        venue.advanceMillis(5_100);
        venue.addReport(cancel, ReportType.CANCEL_PENDING).otherRequestId = posting.requestId();
        venue.faults.add(new AppliedFault(0, "partition", "a", 0));
        venue.faults.add(new AppliedFault(0, "clock-offset", "a1", 2_000));
        venue.faults.add(new AppliedFault(0, "kill", "b1", 0));
        assertViolations(ViolationKind.LATE_CANCEL);

        venue.faults.add(new AppliedFault(0, "pause", "a2", 0));
        assertViolations();
    }

    @Test
    void detectsReportsDeliveredOutOfOrder() {
        FillViews first = venue.addTrade(SITE_B, posting, 10);
        venue.addTrade(SITE_B, posting, 10);
        venue.responses.remove(first.dealer());
        venue.responses.add(first.dealer());
        assertViolations(ViolationKind.HISTORY_REGRESSION);
    }

    @Test
    void detectsTimestampFromAClockTwoSecondsFast() {
        venue.addTrade(SITE_B, posting, 10).toList().forEach(view -> view.timestamp += 2_000_000_000);
        assertViolations(ViolationKind.FUTURE_TIMESTAMP);
    }

    @Test
    void acceptsTimestampsThatFollowAStepOfTheHostClock() {
        venue.hostClockStepMillis = 30_000;
        venue.addTrade(SITE_B, posting, 10).toList().forEach(view -> view.timestamp += 30_000_000_000L);
        assertViolations();
    }

    @Test
    void detectsFutureTimestampBeforeAStepOfTheHostClock() {
        venue.hostClockStepMillis = 30_000;
        venue.hostClockStepTimeMillis = 10_000;
        venue.addTrade(SITE_B, posting, 10).toList().forEach(view -> view.timestamp += 2_000_000_000L);
        assertViolations(ViolationKind.FUTURE_TIMESTAMP);
    }

    @Test
    void detectsTimestampBeyondAStepOfTheHostClock() {
        venue.hostClockStepMillis = 30_000;
        venue.addTrade(SITE_B, posting, 10).toList().forEach(view -> view.timestamp += 32_000_000_000L);
        assertViolations(ViolationKind.FUTURE_TIMESTAMP);
    }

    @Test
    void detectsReportForARequestThatWasNeverSent() {
        venue.addFinalReport(venue.sendOrder(SITE_A, 10), ReportType.EXPIRED).requestId = 99;
        assertViolations(ViolationKind.UNEXPECTED_RESPONSE);
    }

    @Test
    void detectsFillBetweenTwoSellers() {
        venue.addFill(
                venue.sendTraderRequest(SITE_A, Terms.createOrder(Side.SELL, TimeInForce.IOC, PRICE, 10, 0)),
                posting,
                10);
        assertViolations(ViolationKind.UNEXPECTED_RESPONSE);
    }

    @Test
    void detectsDivergedDigest() {
        venue.digests.add(new SiteDigest(0, SITE_C, 8, true));
        assertViolations(ViolationKind.DIVERGED_HISTORY);
    }

    @Test
    void detectsSiteThatNeverCaughtUp() {
        venue.digests.add(new SiteDigest(0, SITE_C, venue.digests.getFirst().digest(), false));
        assertViolations(ViolationKind.DIVERGED_HISTORY);
    }

    @Test
    void countsUnexplainedNodeExit() {
        venue.clusterFailures.add("a1 exited");
        assertViolations(ViolationKind.CLUSTER_FAILURE);
    }

    private Request sendAmend(long quantity) {
        return venue.sendDealerRequest(Terms.createAmend(posting.requestId(), 0, quantity));
    }

    private Request sendCancel() {
        return venue.sendDealerRequest(Terms.createCancel(posting.requestId()));
    }

    private void loseFill(FillViews fill) {
        venue.responses.remove(fill.dealer());
        venue.responses.remove(fill.history());
        venue.lostSites.add(fill.trader().site);
    }

    private void assertViolations(ViolationKind... expected) {
        try (RunRecord record = venue.buildRecord()) {
            Violations violations = Checker.checkRecord(record, _ -> {}).violations();
            assertThat(violations.getCounts().keySet())
                    .as("%s", violations.getExamples())
                    .containsExactlyInAnyOrder(expected);
        }
    }
}
