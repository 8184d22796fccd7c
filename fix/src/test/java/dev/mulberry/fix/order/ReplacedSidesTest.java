package dev.mulberry.fix.order;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Post;
import dev.mulberry.fix.loop.PagedTasks;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/**
 * A bid of 900 is live, of which sites 1 and 2 hold 300 each. After a later quote's answer, at most its size may trade.
 */
class ReplacedSidesTest extends OrderEntryTestBase {
    private static final List<Long> SHARES = List.of(200L, 200L, 200L);
    private static final List<Long> RESERVES = List.of(100L, 100L, 100L);

    private Post firstBid;
    private Cancel firstCancel;

    ReplacedSidesTest() {
        super(AccountRole.DEALER);
    }

    @BeforeEach
    void sendFirstQuote() {
        session.receiveQuote("S", "117=first|55=BOND|132=99|134=900");
        firstBid = acceptPosting();
        session.addQuota(firstBid, SHARES, RESERVES);
        session.expectMessages("117=first|297=0");
    }

    @Test
    void theAnswerFollowsTheLastFillOfTheReplacedSide() {
        assertThat(replaceFirstQuote(900).quantity()).isEqualTo(900);
        session.deliverFill(firstBid, 300);
        session.expectMessages("150=F|11=first");

        session.deliverReport(firstCancel, ReportType.CANCELLED);

        session.expectMessages("117=second|297=0");
        session.expectNoRequest();
    }

    @Test
    void aQuoteAfterAQuoteCancelWaitsToo() {
        session.receiveQuote("Z", "117=cancel|298=1|295=1|55=BOND");
        firstCancel = acceptCancel();
        session.receiveQuote("S", "117=second|55=BOND|132=99|134=900");
        acceptPosting();
        session.expectMessages("117=cancel|297=1");

        session.deliverReport(firstCancel, ReportType.CANCELLED);

        session.expectMessages("117=second|297=0");
    }

    @Test
    void whatASiteWithoutTheCancelHoldsIsWithheldUntilThatIsFinal() {
        replaceFirstQuote(900);
        session.runTimers(2);
        session.expectMessages();
        acceptReduction(600);
        session.expectMessages("150=D|378=5|11=second|151=600", "117=second|297=0");

        assertThat(requote(1000).quantity()).isEqualTo(700);
        session.expectMessages("150=D|151=700", "117=next|297=0");

        session.deliverReport(firstCancel, ReportType.CANCELLED);
        assertThat(requote(1000).quantity()).isEqualTo(1000);
        session.expectMessages("117=next|297=0");
    }

    @Test
    void theHealEndsTheWithholdingWhileLaterCancelsArePending() {
        replaceFirstQuote(900);
        session.runTimers(2);
        acceptReduction(600);
        session.receiveQuote("S", "117=third|55=BOND|132=99|134=900");
        acceptCancel();
        acceptPosting();

        session.deliverReport(firstCancel, ReportType.CANCELLED);

        assertThat(requote(900).quantity()).isEqualTo(900);
    }

    @Test
    void aPartitionedSiteAlsoWithholdsItsReserve() {
        replaceFirstQuote(900);

        session.runTimers(1, 2);

        acceptReduction(200);
    }

    /** Behind a slow link, site 2 fills each side before it imports that side's cancel. */
    @Test
    void successiveReplacedSidesAddUp() {
        session.addQuota(replaceFirstQuote(900), List.of(250L, 250L, 400L), List.of(0L, 0L, 0L));
        session.receiveQuote("S", "117=third|55=BOND|132=99|134=900");
        acceptCancel();
        acceptPosting();

        session.runTimers(2);

        acceptReduction(200);
        session.expectMessages("117=second|297=0", "150=D|151=200", "117=third|297=0");
    }

    @Test
    void aQuoteWhoseReplacedSidesExceedItsSizeStaysLiveAndIsAnsweredOnceTheyDoNot() {
        session.addQuota(replaceFirstQuote(900), SHARES, RESERVES);
        List<Cancel> cancels = new ArrayList<>(List.of(firstCancel));
        for (int index = 0; index < 3; index++) {
            session.receiveQuote("S", "117=fast" + index + "|55=BOND|132=99|134=900");
            cancels.add(acceptCancel());
            session.addQuota(acceptPosting(), SHARES, RESERVES);
        }

        session.runTimers(2);
        acceptReduction(600);
        session.expectMessages("117=second", "117=fast0", "117=fast1");

        cancels.subList(0, 2).forEach(cancel -> session.deliverReport(cancel, ReportType.CANCELLED));
        session.expectMessages();
        session.expectNoRequest();
        session.deliverReport(cancels.get(2), ReportType.CANCELLED);
        session.expectMessages("150=D|151=600", "117=fast2|297=0");
    }

    @Test
    void aSideIsNotReducedBelowWhatThePendingSiteHoldsOfIt() {
        session.addQuota(replaceFirstQuote(900), SHARES, RESERVES);
        session.receiveQuote("S", "117=third|55=BOND|132=99|134=900");
        acceptCancel();
        session.addQuota(acceptPosting(), List.of(250L, 250L, 400L), List.of(0L, 0L, 0L));

        session.runTimers(2);

        acceptReduction(600);
        session.expectMessages("117=second|297=0");
    }

    @Test
    void aCancelThatAClockFaultDefersIsPendingAtAllOtherSites() {
        session.receiveQuote("S", "117=second|55=BOND|132=99|134=900");
        session.deferCancel(session.takeRequest(Cancel.class));
        acceptPosting();

        session.runTimers(1, 2);

        acceptReduction(200);
    }

    @Test
    void theFirstReplacementInAKnownPartitionIsPostedReduced() {
        session.changeReachability(2, /* reachable= */ false);

        assertThat(replaceFirstQuote(900).quantity()).isEqualTo(600);
        session.runTimers(2);

        session.expectNoRequest();
        session.expectMessages(
                "35=B|148=SITE_UNREACHABLE c",
                "150=D|151=600",
                "117=second|297=0|58=not final at site c, which may fill at the previous terms");
    }

    @Test
    void aPartitionThatHasHealedWithholdsNothing() {
        session.changeReachability(2, /* reachable= */ false);
        session.changeReachability(2, /* reachable= */ true);

        assertThat(replaceFirstQuote(900).quantity()).isEqualTo(900);
        session.expectMessages("148=SITE_UNREACHABLE c", "148=SITE_REACHABLE c");
    }

    @Test
    void aSizeThatAnUnreachableSiteCanFillAloneIsRejected() {
        session.changeReachability(2, /* reachable= */ false);

        session.receiveQuote("S", "117=second|55=BOND|132=99|134=300");
        acceptCancel();

        session.expectNoRequest();
        session.expectMessages("35=B", "117=second|297=5");
    }

    @Test
    void aPostedSizeBelowTheExposureIsCancelledAndAnsweredAfterTheHeal() {
        replaceFirstQuote(100);

        session.runTimers(2);
        session.deliverReport(session.takeRequest(Cancel.class), ReportType.CANCELLED);
        session.expectMessages("150=4|11=second");

        session.deliverReport(firstCancel, ReportType.CANCELLED);
        session.expectMessages("117=second|297=0");
    }

    /** Site 2 was given more of the second bid than its reduced size, so the reduction needs that site. */
    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void aQuoteFromThePartitionsFirstSecondIsAnsweredBeforeTheHeal() {
        replaceFirstQuote(900);
        session.runTimers(2);
        Amend reduction = session.takeRequest(Amend.class);
        assertThat(reduction.quantity()).isEqualTo(600);

        session.deliverReport(reduction, ReportType.AMEND_PENDING);
        session.runTimers(2);

        assertAll(() -> assertThat(session.takeAllMessages()).anyMatch(message -> message.contains("117=second")));
    }

    @Test
    void aSideWhoseAnswerWaitsForTheHealIsReportedAsLiveOnce() {
        replaceFirstQuote(900);
        session.runTimers(2);
        session.deliverReport(session.takeRequest(Amend.class), ReportType.AMEND_PENDING);

        for (int second = 0; second < 4; second++) {
            session.runTimers(2);
        }

        assertThat(session.takeAllMessages())
                .singleElement()
                .asString()
                .contains("150=D", "11=second", "58=ANSWER_PENDING");
    }

    @Test
    void aSideWhoseReductionIsRefusedIsCancelled() {
        Post secondBid = replaceFirstQuote(900);
        session.runTimers(2);

        session.rejectRequest(session.takeRequest(Amend.class), Reason.RATE_LIMIT);

        assertThat(session.takeRequest(Cancel.class).targetRequestId()).isEqualTo(secondBid.requestId());
        session.expectMessages();
    }

    /** That cancel is final only once all sites have acknowledged it, which a partition delays. */
    @Test
    void noAnswerWaitsForACancelThatOvertookItsPosting() {
        session.receiveQuote("S", "117=second|55=BOND|132=99|134=900");
        session.deliverReport(session.takeRequest(Cancel.class), ReportType.CANCELLED);
        Post overtakenBid = session.takeRequest(Post.class);
        session.receiveQuote("S", "117=third|55=BOND|132=99|134=900");
        acceptCancel();

        session.deliverReport(overtakenBid, ReportType.REJECTED);
        acceptPosting();

        session.expectMessages("117=second|297=5", "117=third|297=0");
    }

    @Test
    void aQuoteThatSellsOutAndIsReplacedDuringItsWaitIsAnswered() {
        session.deliverFill(replaceFirstQuote(100), 100);
        session.receiveQuote("S", "117=third|55=BOND|132=99|134=100");
        acceptPosting();

        session.deliverReport(firstCancel, ReportType.CANCELLED);

        session.expectMessages("150=F|11=second", "117=second|297=0", "117=third|297=0");
    }

    /** Refused quotes accumulate on the last side, and each report of a backlog would visit them all. */
    @Test
    void aReportOfAReplacedSideNotifiesOnlyASideThatIsAwaitedAndNowWithinItsSize() {
        Post secondBid = replaceFirstQuote(900);
        List<Long> notifiedIds = new ArrayList<>();

        session.editOrders(orders -> {
            ReplacedSides sides = new ReplacedSides(
                    orders, /* venue= */ null, session, new SiteNotices(), /* reportSteps= */ null, notifiedIds::add);
            PagedTasks.runAllPages(sides.resumeTracking());
            FixOrder secondSide = orders.findOrder(secondBid.requestId()).orElseThrow();
            sides.checkSizeOrSubscribe(secondSide);
            sides.onOrderChanged(firstBid.requestId());
            orders.saveOrder(secondSide.withQuoteWithdrawn());
            sides.onOrderChanged(firstBid.requestId());
            sides.onOrderChanged(firstBid.requestId());
        });

        assertThat(notifiedIds).containsExactly(secondBid.requestId());
    }

    @Test
    void whatWasWithheldForAFinalCancelIsReleasedWhileAnotherIsPending() {
        Post secondBid = replaceFirstQuote(900);
        session.receiveQuote("S", "117=third|55=BOND|132=99|134=900");
        Cancel secondCancel = acceptCancel();
        session.addQuota(secondBid, List.of(400L, 0L, 500L), List.of(0L, 0L, 0L));
        acceptPosting();
        session.runTimers(2);
        acceptReduction(100);

        session.deliverReport(secondCancel, ReportType.CANCELLED);

        assertThat(requote(900).quantity()).isEqualTo(600);
    }

    @Test
    void aLaterConnectionContinues() throws IOException {
        replaceFirstQuote(900);

        session.restartGateway();
        session.takeRequest(Cancel.class);
        session.expectMessages();
        session.runTimers(2);

        acceptReduction(600);
        session.expectMessages("150=D|151=600", "117=second|297=0");
    }

    @Test
    void aRepriceSaysWhichSiteLacksIt() {
        session.receiveRequest("D", "11=order|55=BOND|54=1|40=2|44=99|38=100");
        acceptPosting();
        session.changeReachability(1, /* reachable= */ false);

        session.receiveRequest("G", "11=replace|41=order|55=BOND|54=1|40=2|44=98|38=100");
        session.deliverReport(session.takeRequest(Amend.class), ReportType.AMENDED);

        session.expectMessages("150=0", "35=B", "150=5|58=not final at site b, which may fill at the previous terms");
    }

    private Post replaceFirstQuote(long size) {
        session.receiveQuote("S", "117=second|55=BOND|132=99|134=" + size);
        firstCancel = acceptCancel();
        return acceptPosting();
    }

    /** Replaces a side whose cancel is final at once. */
    private Post requote(long size) {
        session.receiveQuote("S", "117=next|55=BOND|132=99|134=" + size);
        session.deliverReport(session.takeRequest(Cancel.class), ReportType.CANCELLED);
        return acceptPosting();
    }

    private Cancel acceptCancel() {
        Cancel cancel = session.takeRequest(Cancel.class);
        session.deliverReport(cancel, ReportType.CANCEL_PENDING);
        return cancel;
    }

    private Post acceptPosting() {
        Post posting = session.takeRequest(Post.class);
        session.deliverReport(posting, ReportType.POSTED);
        return posting;
    }

    private void acceptReduction(long expectedQuantity) {
        Amend amend = session.takeRequest(Amend.class);
        assertThat(amend.price()).isEqualTo(Protocol.UNCHANGED);
        assertThat(amend.quantity()).isEqualTo(expectedQuantity);
        session.deliverReport(amend, ReportType.AMENDED);
        session.expectNoRequest();
    }
}
