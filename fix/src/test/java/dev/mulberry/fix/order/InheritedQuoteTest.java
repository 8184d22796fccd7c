package dev.mulberry.fix.order;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.ReportType;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Release 0.5.0 has left a quote unanswered. Its bid trades, and the venue rejects its offer after the upgrade. */
class InheritedQuoteTest extends OrderEntryTestBase {
    private static final String OFFER_ENDED = "150=4|54=2|14=0";
    private static final String ACCEPTED = "35=AI|117=quote|297=0";

    InheritedQuoteTest() {
        super(AccountRole.DEALER);
    }

    /** That release stored no mark of a fill with the unanswered message. */
    @Test
    void aQuoteThatTradedBeforeTheUpgradeIsNotCalledRejected() throws IOException {
        session.receiveQuote("S", "117=quote|55=BOND|132=99|133=101|134=100|135=100");
        Post bid = session.takeRequest(Post.class);
        session.deliverReport(bid, ReportType.POSTED);
        session.editOrders(orders ->
                orders.saveOrder(orders.findOrder(bid.requestId()).orElseThrow().withFill(bid.price(), 40)));

        session.deliverReport(restartAndRejectOffer(), ReportType.CANCELLED);

        session.expectMessages("150=4|54=1|14=40", OFFER_ENDED, ACCEPTED);
    }

    /** That release kept an unchanged side without a request, and gave it the new QuoteID. */
    @Test
    void aQuoteWhoseUnchangedSideTradesIsNotCalledRejected() throws IOException {
        Post bid = sendAcceptedBid();
        String fields = "117=quote|55=BOND|132=99|133=101|135=100";
        session.receiveQuote("S", fields);
        long termsHash = QuoteParser.hashTerms(OrderEntryFixture.parseMessage("S", fields));
        long amendId = session.takeRequest(Amend.class).requestId();
        session.editOrders(orders -> {
            orders.closeRequest(amendId);
            FixRequest batch =
                    orders.findRequest("S\u0001quote\u0001" + termsHash).orElseThrow();
            List<Long> orderIds = batch.quotes().entries().getFirst().orderIds();
            orders.addRequest(batch.withQuotes(batch.quotes()
                    .withEntry(
                            0,
                            new QuoteBatch.Entry(
                                    "",
                                    "",
                                    "BOND",
                                    List.of(orderIds.getLast()),
                                    orderIds,
                                    null,
                                    /* traded= */ false))));
        });

        assertAcceptedAfterFill(bid);
    }

    /** That release did not store which amend had repriced a side. */
    @Test
    void aQuoteWhoseRepricedSideTradesIsNotCalledRejected() throws IOException {
        Post bid = sendAcceptedBid();
        session.receiveQuote("S", "117=quote|55=BOND|132=98|133=101|135=100");
        session.deliverReport(session.takeRequest(Amend.class), ReportType.AMENDED);

        assertAcceptedAfterFill(bid);
    }

    private void assertAcceptedAfterFill(Post bid) throws IOException {
        session.editOrders(orders -> orders.saveOrder(
                orders.findOrder(bid.requestId()).orElseThrow().withNewQuote("quote", "", /* size= */ 0)));

        Cancel cancel = restartAndRejectOffer();
        session.deliverFill(bid, 40);
        session.deliverReport(cancel, ReportType.CANCELLED);

        session.expectMessages("150=F|11=quote", "150=4|54=1|14=40", OFFER_ENDED, ACCEPTED);
    }

    private Post sendAcceptedBid() {
        session.receiveQuote("S", "117=first|55=BOND|132=99|134=100");
        Post bid = session.takeRequest(Post.class);
        session.deliverReport(bid, ReportType.POSTED);
        session.expectMessages("117=first|297=0");
        return bid;
    }

    /** Returns the gateway's cancel of the bid. */
    private Cancel restartAndRejectOffer() throws IOException {
        Post offer = session.takeRequest(Post.class);
        session.logReport(offer, ReportType.REJECTED);
        session.restartGateway();
        session.deliverReport(offer, ReportType.REJECTED);
        return session.takeRequest(Cancel.class);
    }
}
