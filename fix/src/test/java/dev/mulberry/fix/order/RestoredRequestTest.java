package dev.mulberry.fix.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.ReportType;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A backup shows a request as unanswered, although the client may have received its refusal since. */
class RestoredRequestTest extends OrderEntryTestBase {
    private static final String TERMS = "55=BOND|54=1|40=2|44=99|38=100";

    RestoredRequestTest() {
        super(AccountRole.DEALER);
    }

    @Test
    void anUnansweredOrderIsCancelledInsteadOfResent() throws IOException {
        session.receiveRequest("D", "11=order|" + TERMS);
        Post post = session.takeRequest(Post.class);

        session.restartGateway();

        assertCancelIsOnlyRequest(post);
    }

    @Test
    void anUnansweredQuoteIsCancelledInsteadOfResent() throws IOException {
        session.receiveQuote("S", "117=quote|55=BOND|132=99|134=100");
        Post post = session.takeRequest(Post.class);

        session.restartGateway();

        session.deliverReport(assertCancelIsOnlyRequest(post), ReportType.CANCELLED);
        session.expectMessages("150=4", "117=quote|297=5");
    }

    @Test
    void anUnansweredReplaceCancelsItsPostingInsteadOfBeingResent() throws IOException {
        session.receiveRequest("D", "11=order|" + TERMS);
        Post post = session.takeRequest(Post.class);
        session.deliverReport(post, ReportType.POSTED);
        session.receiveRequest("G", "11=replace|41=order|" + TERMS);
        session.takeRequest(Amend.class);

        session.restartGateway();

        assertCancelIsOnlyRequest(post);
    }

    @Test
    void anUnansweredOrderThatRanStaysLive() throws IOException {
        session.receiveRequest("D", "11=order|" + TERMS);
        Post post = session.takeRequest(Post.class);
        session.logReport(post, ReportType.POSTED);

        session.restartGateway();
        session.deliverReport(post, ReportType.POSTED);

        session.expectNoRequest();
        session.expectMessages("11=order|150=0");
    }

    private Cancel assertCancelIsOnlyRequest(Post target) {
        Cancel cancel = session.takeRequest(Cancel.class);
        assertThat(cancel.targetRequestId()).isEqualTo(target.requestId());
        session.expectNoRequest();
        return cancel;
    }
}
