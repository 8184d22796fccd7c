package dev.mulberry.fix.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Post;
import dev.mulberry.fix.message.FixText;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a quote's answer says must be what is live at the venue, in every order of the venue's answers. */
class QuoteOutcomeTest extends OrderEntryTestBase {
    private static final String ISIN = "48=US91282CJK80|22=4";

    QuoteOutcomeTest() {
        super(AccountRole.DEALER);
    }

    @Test
    void aQuoteIsRejectedOnlyOnceItsOtherSideCannotTrade() {
        Post bid = postBidAndRejectOffer();
        session.expectMessages();

        session.deliverReport(takeCancel(bid), ReportType.CANCELLED);

        session.expectMessages("150=4|54=1|14=0", "35=AI|117=quote|297=5|58=QUANTITY_LIMIT");
    }

    @Test
    void aQuoteThatTradedBeforeItWasWithdrawnIsNotCalledRejected() throws IOException {
        Post bid = postBidAndRejectOffer();
        takeCancel(bid);
        session.deliverFill(bid, 40);
        session.restartGateway();

        session.deliverReport(takeCancel(bid), ReportType.CANCELLED);

        session.expectMessages(
                "150=F|11=quote",
                "150=4|54=1|14=40",
                "150=4|54=2|14=0|58=QUANTITY_LIMIT",
                "35=AI|297=0|58=QUANTITY_LIMIT");
    }

    @Test
    void aRejectedRepriceLeavesTheNextQuoteLive() {
        sendAcceptedQuote("55=BOND");
        session.receiveQuote("S", "117=second|55=BOND|132=98");
        session.receiveQuote("S", "117=third|55=BOND|132=97");

        session.rejectRequest(session.takeRequest(Amend.class), Reason.RATE_LIMIT);
        session.deliverReport(session.takeRequest(Amend.class), ReportType.AMENDED);

        session.expectNoRequest();
        session.expectMessages("117=second|297=5", "117=third|297=0");
    }

    /** Another site has the rejected quote's price until it imports the next one. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aRejectedQuoteWhosePriceWasAppliedIsAnsweredOnlyOnceItCannotTrade(boolean isRefusedFirst, boolean fills) {
        Post bid = sendAcceptedQuote("55=BOND");
        session.receiveQuote("S", "117=second|55=BOND|132=100|133=101|135=5000");
        session.receiveQuote("S", "117=third|55=BOND|132=98");
        Amend secondPrice = session.takeRequest(Amend.class);
        Post offer = session.takeRequest(Post.class);
        Cancel offerCancel = takeCancel(offer);
        Amend thirdPrice = session.takeRequest(Amend.class);

        if (isRefusedFirst) {
            session.rejectRequest(offer, Reason.QUANTITY_LIMIT);
        }
        session.deliverReport(secondPrice, ReportType.AMENDED);
        session.deliverReport(thirdPrice, ReportType.AMENDED);
        session.rejectRequest(offer, Reason.QUANTITY_LIMIT);
        session.deliverReport(offerCancel, ReportType.CANCELLED);
        session.expectMessages("117=third|297=0");
        if (fills) {
            session.deliverFill(bid, secondPrice, 40);
            session.expectMessages("150=F|11=second|44=100|31=100");
        }
        session.deliverReport(takeCancel(bid), ReportType.CANCELLED);

        List<String> messages = session.takeAllMessages();
        FixText.assertHasFields(messages.getFirst(), "150=4|11=third");
        FixText.assertHasFields(messages.getLast(), "117=second|297=" + (fills ? 0 : 5));
    }

    @Test
    void onlyASideThatWasNeverWithdrawnPassesOnItsTimePriority() {
        String quote = "117=quote|55=BOND|132=99|134=100";
        session.receiveQuote("S", quote);
        Post first = session.takeRequest(Post.class);
        session.receiveQuote("S", quote);
        takeCancel(first);
        Post second = session.takeRequest(Post.class);

        session.receiveQuote("Z", "117=cancel|298=1|295=1|55=BOND");
        session.deliverReport(takeCancel(second), ReportType.CANCELLED);
        session.receiveQuote("S", quote);

        assertThat(second.replacedRequestId()).isEqualTo(first.requestId());
        assertThat(session.takeRequest(Post.class).replacedRequestId()).isZero();
    }

    @Test
    void aRepriceOfAQuoteThatWasNeverLiveIsRejected() {
        session.receiveQuote("S", "117=first|55=BOND|132=99|134=100");
        session.receiveQuote("S", "117=second|55=BOND|132=98");

        session.rejectRequest(session.takeRequest(Post.class), Reason.HALTED);
        session.rejectRequest(session.takeRequest(Amend.class), Reason.TARGET_CLOSED);

        session.expectMessages("117=first|297=5|58=HALTED", "117=second|297=5");
    }

    @Test
    void aRepriceWithAnUnknownOutcomeIsNotCalledAccepted() {
        Post bid = sendAcceptedQuote("55=BOND");
        session.receiveQuote("S", "117=second|55=BOND|132=98");

        session.rejectRequest(session.takeRequest(Amend.class), Reason.OUTCOME_UNKNOWN);
        session.deliverReport(takeCancel(bid), ReportType.CANCELLED);

        session.expectMessages("150=4", "117=second|297=5");
    }

    @Test
    void aFillHasTheQuoteIdOfARepriceOnlyOnceThatIsApplied() {
        Post bid = sendAcceptedQuote("55=BOND|1=BOOK");
        session.receiveQuote("S", "117=second|55=BOND|132=98");

        session.deliverFill(bid, 10);
        session.deliverReport(session.takeRequest(Amend.class), ReportType.AMENDED);
        session.deliverFill(bid, 10);

        session.expectMessages("150=F|11=first", "117=second|297=0", "150=F|11=second|1=BOOK");
    }

    @Test
    void aFillInFlightNeitherReducesARefreshedQuoteNorGetsItsQuoteId() {
        Post bid = sendAcceptedQuote("55=BOND");

        session.receiveQuote("S", "117=second|55=BOND|132=99|134=100");
        Cancel cancel = takeCancel(bid);
        session.deliverReport(cancel, ReportType.CANCEL_PENDING);
        Post refreshedBid = session.takeRequest(Post.class);
        session.deliverReport(refreshedBid, ReportType.POSTED);
        session.deliverFill(bid, 40);
        session.deliverReport(cancel, ReportType.CANCELLED);

        assertThat(refreshedBid.quantity()).isEqualTo(100);
        session.expectMessages("150=F|11=first", "117=second|297=0");
    }

    @Test
    void aRepriceCannotChangeTheAccount() {
        Post bid = sendAcceptedQuote("55=BOND|1=BOOK-A");

        session.receiveQuote("S", "117=second|55=BOND|1=BOOK-B|132=98");

        session.deliverReport(takeCancel(bid), ReportType.CANCEL_PENDING);
        session.expectMessages("117=second|297=5");
    }

    @Test
    void aQuoteCancelFindsAQuoteByTheIsinOfItsSymbol() {
        Post bid = sendAcceptedQuote("55=91282CJK8|" + ISIN);

        session.receiveQuote("Z", "117=cancel|298=1|295=1|55=[N/A]|" + ISIN);

        session.deliverReport(takeCancel(bid), ReportType.CANCEL_PENDING);
        session.expectMessages("117=cancel|297=1");
    }

    @Test
    void aQuoteCancelIsRejectedForAnUnknownInstrumentButNotForAnUnquotedOne() {
        session.receiveQuote("Z", "117=unknown|298=1|295=1|55=MISSING");
        session.receiveQuote("Z", "117=unquoted|298=1|295=1|55=BOND");

        session.expectMessages("117=unknown|297=5", "117=unquoted|297=1");
    }

    @Test
    void aSecondQuoteCancelIsNotAnsweredWhileTheQuoteIsLive() {
        Post bid = sendAcceptedQuote("55=BOND");

        session.receiveQuote("Z", "117=cancel|298=1|295=1|55=BOND");
        session.receiveQuote("Z", "117=repeat|298=1|295=1|55=BOND");
        session.expectMessages();

        session.deliverReport(takeCancel(bid), ReportType.CANCEL_PENDING);
        session.expectMessages("117=cancel|297=1", "117=repeat|297=1");
    }

    @Test
    void aQuoteCancelIsNotAnsweredWhileASideOfARejectedQuoteIsLive() {
        Cancel firstCancel = takeCancel(postBidAndRejectOffer());

        session.receiveQuote("Z", "117=cancel|298=1|295=1|55=BOND");
        session.expectMessages();

        session.deliverReport(firstCancel, ReportType.CANCEL_PENDING);
        session.expectMessages("117=cancel|297=1");
        session.deliverReport(firstCancel, ReportType.CANCELLED);
        session.expectMessages("150=4|54=1", "117=quote|297=5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"55=BOND|48=OTHER", "55=OTHER|48=BOND", "55=BOND|65=WI"})
    void aQuoteWhoseInstrumentIsRefusedWithdrawsThePreviousOne(String instrumentFields) {
        Post bid = sendAcceptedQuote("55=BOND");

        session.receiveQuote("S", "117=second|" + instrumentFields + "|132=98|134=100");

        session.deliverReport(takeCancel(bid), ReportType.CANCEL_PENDING);
        session.expectMessages("117=second|297=5");
    }

    @Test
    void aMassQuoteWithTooManyEntriesWithdrawsThePreviousQuotes() {
        Post bid = sendAcceptedQuote("55=BOND");

        session.receiveQuote(
                "i",
                "117=large|296=1|302=set|304=101|295=101" + "|299=other|55=91282CJK8|132=98|134=100".repeat(100)
                        + "|299=last|55=BOND|132=98|134=100");

        session.deliverReport(takeCancel(bid), ReportType.CANCEL_PENDING);
        session.expectNoRequest();
        session.expectMessages("35=b|117=large|297=5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"298=4", "298=1|295=1|55=BOND"})
    void aResentQuoteCancelSparesLaterQuotes(String fields) {
        session.receiveQuote("Z", "117=cancel|" + fields);
        if (fields.equals("298=4")) {
            session.acceptMassCancel(session.takeRequest(MassCancel.class));
        }
        session.expectMessages("117=cancel");
        sendAcceptedQuote("55=BOND");

        session.receiveQuote("Z", "97=Y|117=cancel|" + fields);

        session.expectNoRequest();
    }

    /** The first copy of the second cancel never arrived, so its PossResend is no repeat. */
    @ParameterizedTest
    @ValueSource(strings = {"298=1|295=1|55=BOND", "298=4"})
    void aResentQuoteCancelRunsIfItsQuoteIdWasUsedForAnotherScope(String fields) {
        session.receiveQuote("Z", "117=cancel|298=1|295=1|55=91282CJK8");
        session.expectMessages("117=cancel|297=1");
        Post bid = sendAcceptedQuote("55=BOND");

        session.receiveQuote("Z", "97=Y|117=cancel|" + fields);

        if (fields.equals("298=4")) {
            session.takeRequest(MassCancel.class);
        } else {
            takeCancel(bid);
        }
    }

    /** The gateway would otherwise take the side for ended, and no later quote would replace it. */
    @Test
    void anUnsolicitedCancelThatIsLostWithItsSiteIsRepeated() {
        Post bid = sendAcceptedQuote("55=BOND");
        EventId lastSurvivor = session.getLastEventId();
        session.deliverReport(new Cancel(0, bid.instrument(), bid.requestId()), ReportType.CANCEL_PENDING);

        session.loseHistoryAfter(lastSurvivor);

        session.deliverReport(takeCancel(bid), ReportType.CANCELLED);
        session.expectMessages("150=6", "150=4");
    }

    @Test
    void aSideEndsIfARestoreHasRemovedItsInstrument() throws IOException {
        EventId lastSurvivor = session.getLastEventId();
        Post bid = sendAcceptedQuote("55=BOND");
        session.loseHistoryAfter(lastSurvivor);
        takeCancel(bid);
        session.runTimers();
        session.expectMessages();
        session.removeInstruments();

        session.restartGateway();
        session.runTimers();

        session.expectMessages("150=4|11=first|58=HISTORY_LOST");
    }

    /** A site that has not heard of the instrument yet gives that answer too, while the side is live at another. */
    @Test
    void aSideThatWasNotLostStaysOpenIfItsInstrumentIsUnknown() {
        Post bid = sendAcceptedQuote("55=BOND");
        session.receiveQuote("Z", "117=cancel|298=1|295=1|55=BOND");

        session.rejectRequest(takeCancel(bid), Reason.UNKNOWN_INSTRUMENT);
        session.removeInstruments();
        session.runTimers();

        session.expectMessages();
    }

    @Test
    void aSuspensionIsReportedOnlyOfALiveSide() {
        Post bid = sendAcceptedQuote("55=BOND");
        session.deliverReport(bid, ReportType.SUSPENDED);
        session.deliverReport(bid, ReportType.RESUMED);
        session.deliverReport(new Cancel(0, bid.instrument(), bid.requestId()), ReportType.CANCELLED);
        session.deliverReport(bid, ReportType.SUSPENDED);

        session.expectMessages("150=D|58=SUSPENDED: site a", "150=D|58=RESUMED: site a", "150=4|11=first");
    }

    private Post sendAcceptedQuote(String fields) {
        session.receiveQuote("S", "117=first|" + fields + "|132=99|134=100");
        Post bid = session.takeRequest(Post.class);
        session.deliverReport(bid, ReportType.POSTED);
        session.expectMessages("117=first|297=0");
        return bid;
    }

    private Post postBidAndRejectOffer() {
        session.receiveQuote("S", "117=quote|55=BOND|132=99|134=100|133=100|135=5000");
        Post bid = session.takeRequest(Post.class);
        session.rejectRequest(session.takeRequest(Post.class), Reason.QUANTITY_LIMIT);
        session.deliverReport(bid, ReportType.POSTED);
        return bid;
    }

    private Cancel takeCancel(Post target) {
        Cancel cancel = session.takeRequest(Cancel.class);
        assertThat(cancel.targetRequestId()).isEqualTo(target.requestId());
        return cancel;
    }
}
