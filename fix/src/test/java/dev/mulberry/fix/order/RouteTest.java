package dev.mulberry.fix.order;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.ReportType;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A hub routes each answer by the DeliverTo fields that match its request's OnBehalfOf fields. */
class RouteTest extends OrderEntryTestBase {
    private static final String ON_BEHALF_OF = "115=FUND|116=DESK|";
    private static final String DELIVER_TO = "128=FUND|129=DESK|";

    RouteTest() {
        super(AccountRole.DEALER);
    }

    @Test
    void anOrderKeepsItsRouteAcrossARestart() throws IOException {
        session.receiveRequest("D", ON_BEHALF_OF + "11=order|55=BOND|54=1|40=2|44=99|38=100");
        Post post = session.takeRequest(Post.class);
        session.deliverReport(post, ReportType.POSTED);
        session.restartGateway();
        session.deliverFill(post, 10);
        session.receiveRequest("F", "11=cancel|41=order|55=BOND|54=1");
        session.deliverReport(session.takeRequest(Cancel.class), ReportType.CANCELLED);

        session.expectMessages(DELIVER_TO + "150=0", DELIVER_TO + "150=F", DELIVER_TO + "150=4");
    }

    @Test
    void refusalsAndMassCancelsHaveTheRouteOfTheirRequest() {
        session.receiveRequest("D", ON_BEHALF_OF + "11=order|55=MISSING|54=1|40=2|44=99|38=100");
        session.receiveRequest("F", ON_BEHALF_OF + "11=cancel|41=missing|55=BOND|54=1");
        session.receiveRequest("q", ON_BEHALF_OF + "11=all|530=7");
        session.acceptMassCancel(session.takeRequest(MassCancel.class));

        session.expectMessages(DELIVER_TO + "150=8", DELIVER_TO + "35=9", DELIVER_TO + "35=r");
    }

    @Test
    void aRepriceMayRepeatItsQuotesRouteButNotChangeIt() {
        session.receiveQuote("S", ON_BEHALF_OF + "117=first|1=BOOK|55=BOND|132=99|134=100");
        session.deliverReport(session.takeRequest(Post.class), ReportType.POSTED);
        session.receiveQuote("S", ON_BEHALF_OF + "117=second|55=BOND|132=98");
        session.deliverReport(session.takeRequest(Amend.class), ReportType.AMENDED);
        session.receiveQuote("S", "115=OTHER|117=third|55=BOND|132=97");
        session.deliverReport(session.takeRequest(Cancel.class), ReportType.CANCEL_PENDING);

        session.expectMessages(DELIVER_TO + "297=0", DELIVER_TO + "297=0", "128=OTHER|297=5");
    }
}
