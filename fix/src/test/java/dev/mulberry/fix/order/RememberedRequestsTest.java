package dev.mulberry.fix.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the gateway must still know of a request after its answer, or after its connection. */
class RememberedRequestsTest extends OrderEntryTestBase {
    private static final String BID = "11=bid|55=BOND|54=1|40=2|44=99|38=100";

    RememberedRequestsTest() {
        super(AccountRole.DEALER);
    }

    @Test
    void theRepeatOfAnOrderThatTheGatewayRejectedDoesNotRun() throws IOException {
        session.receiveRequest("D", "122=20300102-03:00:00|" + BID);
        session.expectMessages("150=8|11=bid");
        session.restartGateway();

        session.receiveRequest("D", "97=Y|" + BID);
        session.receiveRequest("D", BID);

        session.expectNoRequest();
        session.expectMessages(
                "150=I|39=8|11=bid|58=INVALID_ARGUMENT: OrigSendingTime is 245 s old, so the price may be stale",
                "150=8|103=6");
    }

    @Test
    void theRepeatOfACancelThatTheGatewayRejectedDoesNotRun() {
        session.receiveRequest("F", "11=cancel|41=bid|55=BOND|54=1");
        session.receiveRequest("D", BID);
        session.deliverReport(session.takeRequest(Post.class), ReportType.POSTED);

        session.receiveRequest("F", "97=Y|11=cancel|41=bid|55=BOND|54=1");

        session.expectNoRequest();
        session.expectMessages("35=9|102=1|39=8", "150=0", "35=9|11=cancel|102=1|39=0");
    }

    @Test
    void theRepeatOfAMassCancelGetsItsAnswerAgain() {
        session.receiveRequest("q", "11=accepted|530=7");
        session.acceptMassCancel(session.takeRequest(MassCancel.class));
        session.receiveRequest("q", "11=rejected|530=7");
        session.rejectRequest(session.takeRequest(MassCancel.class), Reason.OVERLOADED);
        session.expectMessages("11=accepted|531=7", "11=rejected|531=0");

        session.receiveRequest("q", "97=Y|11=accepted|530=7");
        session.receiveRequest("q", "97=Y|11=rejected|530=7");

        session.expectNoRequest();
        session.expectMessages("11=accepted|531=7", "11=rejected|531=0|58=OVERLOADED");
    }

    @Test
    void aLogonRepeatsTheLatestMassCancelOfEachScopeWithoutAnotherAnswer() throws IOException {
        List<MassCancel> massCancels = new ArrayList<>();
        for (String fields : List.of("11=superseded|530=7", "11=all|530=7", "11=one|530=1|55=BOND")) {
            session.receiveRequest("q", fields);
            massCancels.add(session.takeRequest(MassCancel.class));
            session.acceptMassCancel(massCancels.getLast());
            session.expectMessages("35=r");
        }

        session.restartGateway();

        assertThat(session.takeRequest(MassCancel.class)).isEqualTo(massCancels.get(1));
        assertThat(session.takeRequest(MassCancel.class)).isEqualTo(massCancels.get(2));
        session.rejectRequest(massCancels.get(1), Reason.UNAVAILABLE);
        session.expectNoRequest();
        session.expectMessages();
    }

    /** The client library rejects every unanswered request in one of these ways when its session ends. */
    @ParameterizedTest
    @EnumSource(names = {"UNAVAILABLE", "OUTCOME_UNKNOWN"})
    void theGatewaysOwnCancelOutlivesTheVenueSession(Reason reason) throws IOException {
        session.receiveRequest("D", BID);
        session.rejectRequest(session.takeRequest(Post.class), Reason.OUTCOME_UNKNOWN);
        session.rejectRequest(session.takeRequest(Cancel.class), reason);

        session.restartGateway();

        session.deliverReport(session.takeRequest(Cancel.class), ReportType.CANCELLED);
        session.expectMessages("150=4|11=bid");
    }

    @Test
    @Timeout(60)
    void anOldPostingIsRememberedAfterItEnds() throws Exception {
        session.advanceClock(Duration.ofDays(-8));
        session.receiveRequest("q", "11=expired|530=7");
        session.rejectRequest(session.takeRequest(MassCancel.class), Reason.OVERLOADED);
        session.receiveRequest("D", BID);
        Post post = session.takeRequest(Post.class);
        session.deliverReport(post, ReportType.POSTED);
        session.advanceClock(Duration.ofDays(8));
        session.deliverFill(post, 100);
        session.expectMessages("35=r", "150=0", "150=F");

        session.restartGateway();
        // Expired requests are deleted after expired orders.
        while (!session.getStore()
                .getReader()
                .queryRows(_ -> 1, "SELECT 1 FROM requests WHERE cl_ord_id = 'expired'")
                .isEmpty()) {
            Thread.sleep(20);
        }

        session.receiveRequest("H", "11=bid|55=BOND|54=1");
        session.expectMessages("150=I|39=2|14=100");
    }
}
