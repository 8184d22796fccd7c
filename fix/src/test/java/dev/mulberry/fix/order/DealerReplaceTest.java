package dev.mulberry.fix.order;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with a posting of 100, and a reduction to 50 that is unanswered. */
class DealerReplaceTest extends OrderEntryTestBase {
    private Post post;
    private Amend amend;

    DealerReplaceTest() {
        super(AccountRole.DEALER);
    }

    @BeforeEach
    void sendReplace() {
        session.receiveRequest("D", "11=bid|55=BOND|54=1|40=2|44=99|38=100");
        post = session.takeRequest(Post.class);
        session.deliverReport(post, ReportType.POSTED);
        session.expectMessages("150=0");
        session.receiveRequest("G", "11=replace|41=bid|55=BOND|54=1|40=2|44=99|38=50");
        amend = session.takeRequest(Amend.class);
    }

    @Test
    void aReplaceThatTimesOutUnsentCancelsItsPosting() {
        session.advanceClock(Duration.ofSeconds(30));

        session.rejectRequest(amend, Reason.UNAVAILABLE);

        session.deliverReport(session.takeRequest(Cancel.class), ReportType.CANCELLED);
        session.expectMessages("35=9|11=replace|58=UNAVAILABLE", "150=4|11=bid");
    }

    @Test
    void aReplaceThatIsRejectedInTimeLeavesItsPosting() {
        session.rejectRequest(amend, Reason.UNAVAILABLE);

        session.expectNoRequest();
        session.expectMessages("35=9|11=replace|39=0");
    }

    @Test
    void aReplaceThatIsLostWithItsSiteIsAnsweredAfterThePostingSoldOut() {
        EventId lastSurvivor = session.getLastEventId();
        session.deliverReport(amend, ReportType.AMEND_PENDING);
        session.replaceSite();
        session.deliverFill(post, 100);
        session.expectMessages("150=E", "150=F|39=2");

        session.loseHistoryAfter(lastSurvivor);

        session.deliverReport(session.takeRequest(Cancel.class), ReportType.CANCELLED);
        session.expectMessages("35=9|11=replace|39=2");
    }

    @Test
    void aReplaceThatIsLostWithItsSiteIsAnsweredAfterALaterOneRan() {
        EventId lastSurvivor = session.getLastEventId();
        session.deliverReport(amend, ReportType.AMEND_PENDING);
        session.replaceSite();
        session.receiveRequest("G", "11=later|41=bid|55=BOND|54=1|40=2|44=98|38=100");
        session.deliverReport(session.takeRequest(Amend.class), ReportType.AMENDED);
        session.expectMessages("150=E|11=replace", "150=5|11=later");

        session.loseHistoryAfter(lastSurvivor);

        session.deliverReport(session.takeRequest(Cancel.class), ReportType.CANCELLED);
        session.expectMessages("150=4", "35=9|11=replace|39=4");
    }

    /** The surviving sites hold the start of the reduction but not its end, so they end it again. */
    @Test
    void aReplaceWhoseAnswerIsLostWithItsSiteIsNotAnsweredTwice() {
        session.deliverReport(amend, ReportType.AMEND_PENDING);
        session.deliverReport(amend, ReportType.AMENDED);
        session.replaceSite();

        session.deliverReport(amend, ReportType.REJECTED);

        session.expectMessages("150=E|11=replace", "150=5|11=replace");
    }
}
