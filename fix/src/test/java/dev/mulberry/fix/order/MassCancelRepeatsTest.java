package dev.mulberry.fix.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Post;
import dev.mulberry.fix.store.Database;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.ReportType;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The gateway restarts with a mass cancel that any site may or may not have accepted. */
class MassCancelRepeatsTest extends OrderEntryTestBase {
    MassCancelRepeatsTest() {
        super(AccountRole.DEALER);
    }

    @Test
    void anUnansweredMassCancelIsResentWithItsIdAheadOfNewPostings() throws IOException {
        session.receiveRequest("q", "11=all|530=7");
        MassCancel massCancel = session.takeRequest(MassCancel.class);

        session.restartGateway();
        session.receiveRequest("D", "11=new|55=BOND|54=1|40=2|44=99|38=100");

        assertThat(session.takeRequest(MassCancel.class)).isEqualTo(massCancel);
        session.takeRequest(Post.class);
        session.acceptMassCancel(massCancel);
        session.expectMessages("35=r|11=all|531=7");
    }

    /**
     * The site may have run the posting after another site's copy of the mass cancel, whose resend then ends nothing.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyTheEarlierPostingsOfItsScopeAreCancelledByName(boolean coveredIsAnswered) throws IOException {
        Post covered = sendPosting("covered", "BOND");
        Post other = sendPosting("other", "91282CJK8");
        session.receiveRequest("q", "11=bond|530=1|55=BOND");
        session.takeRequest(MassCancel.class);
        Post later = sendPosting("later", "BOND");
        for (Post posting : coveredIsAnswered ? List.of(covered, other, later) : List.of(other, later)) {
            session.deliverReport(posting, ReportType.POSTED);
        }

        session.restartGateway();

        assertThat(session.takeAllRequests())
                .satisfiesExactlyInAnyOrder(
                        request -> assertThat(request).isInstanceOf(MassCancel.class),
                        request -> assertThat(request)
                                .isEqualTo(new Cancel(request.requestId(), covered.instrument(), covered.requestId())));
    }

    @Test
    void aMassCancelWithTheRelayTimeOfRelease060IsUnanswered() throws IOException {
        FixRequest request = Database.parseJson(
                "{\"id\":1,\"kind\":\"MASS_CANCEL\",\"clOrdId\":\"all\",\"acceptanceMicros\":0,\"relayMicros\":5}",
                FixRequest.class);

        assertThat(request.isAnsweredMassCancel()).isFalse();
    }

    private Post sendPosting(String clOrdId, String symbol) {
        session.receiveRequest("D", "11=" + clOrdId + "|55=" + symbol + "|54=1|40=2|44=99|38=100");
        return session.takeRequest(Post.class);
    }
}
