package dev.mulberry.fix.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.ReportType;
import org.junit.jupiter.api.Test;

/** The second copy of a message has no effect on later requests, and no message stays unanswered. */
class RepeatedCancelAndQuoteTest extends OrderEntryTestBase {
    private static final String QUOTE = "117=quote|55=BOND|132=99|134=100";

    RepeatedCancelAndQuoteTest() {
        super(AccountRole.DEALER);
    }

    @Test
    void anIdenticalQuoteWithPossResendIsAnsweredAndDoesNotRun() {
        session.receiveQuote("S", QUOTE);
        acceptPosting();
        session.expectMessages("117=quote|297=0");

        session.receiveQuote("S", "97=Y|" + QUOTE);

        session.expectMessages("35=j|372=S|379=quote");
        session.expectNoRequest();
    }

    @Test
    void anIdenticalQuoteCancelWithPossResendIsAnsweredAndKeepsALaterQuote() {
        session.receiveQuote("Z", "117=cancel|298=1|295=1|55=BOND");
        session.receiveQuote("S", QUOTE);
        acceptPosting();
        session.expectMessages("117=cancel|297=1", "117=quote|297=0");

        session.receiveQuote("Z", "97=Y|117=cancel|298=1|295=1|55=BOND");

        session.expectMessages("35=j|372=Z|379=cancel");
        session.expectNoRequest();
    }

    @Test
    void theResendOfAMassCancelThatRanOutOfSequenceDoesNotRun() {
        session.receiveRequestOutOfSequence("q", "11=all|530=7");
        session.takeRequest(MassCancel.class);

        session.receiveRequest("q", "97=Y|11=all|530=7");

        session.expectNoRequest();
    }

    @Test
    void thePossDupOfAQuoteCancelRunsUnlessThatCopyRanOutOfSequence() {
        session.receiveRequestOutOfSequence("Z", "117=all|298=4");
        session.acceptMassCancel(session.takeRequest(MassCancel.class));
        session.expectMessages("117=all|297=4");

        session.receiveQuote("Z", "43=Y|122=20300102-03:04:05|117=all|298=4");
        session.expectNoRequest();

        session.receiveQuote("Z", "43=Y|122=20300102-03:04:04|117=all|298=4");
        session.takeRequest(MassCancel.class);
    }

    @Test
    void theResendOfACancelRunsIfItsOrigClOrdIdWasInTheGap() {
        String cancel = "11=cancel|41=replace|55=BOND|54=1";
        session.receiveRequest("D", "11=order|55=BOND|54=1|40=2|44=99|38=100");
        Post posting = acceptPosting();
        session.receiveRequestOutOfSequence("F", cancel);
        session.expectMessages("150=0", "35=9|11=cancel");

        session.receiveRequest("G", "97=Y|11=replace|41=order|55=BOND|54=1|40=2|44=98|38=100");
        session.receiveRequest("F", "97=Y|" + cancel);

        assertThat(session.takeRequest(Cancel.class).targetRequestId()).isEqualTo(posting.requestId());
    }

    @Test
    void aReplaceOutOfSequenceIsRefusedAndTheCancelThatNamesItRuns() {
        session.receiveRequest("D", "11=order|55=BOND|54=1|40=2|44=99|38=100");
        Post posting = acceptPosting();

        session.receiveRequestOutOfSequence("G", "11=replace|41=order|55=BOND|54=1|40=2|44=98|38=100");
        session.receiveRequestOutOfSequence("F", "11=cancel|41=replace|55=BOND|54=1");

        session.expectMessages("150=0", "35=9|11=replace");
        assertThat(session.takeRequest(Cancel.class).targetRequestId()).isEqualTo(posting.requestId());
        session.expectNoRequest();
    }

    private Post acceptPosting() {
        Post posting = session.takeRequest(Post.class);
        session.deliverReport(posting, ReportType.POSTED);
        return posting;
    }
}
