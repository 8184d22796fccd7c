package dev.mulberry.fix.session;

import static dev.mulberry.fix.session.SessionFixture.POSSIBLE_DUPLICATE;

import dev.mulberry.fix.message.RequestRefusal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An engine that counts each refusal as a message misses no report. Each test starts with reports 2 and 3 sent. */
class RefusedLogonsTest extends SessionTestBase {
    @BeforeEach
    void sendReports() {
        session.sendReport("first");
        session.sendReport("second");
        session.expectMessages("34=2", "34=3");
    }

    @Test
    void noReportGetsANumberThatTheClientMayHaveSkipped() throws RequestRefusal {
        refuseLogons(2, 4, 6, 8);

        session.logOn(10, "");
        session.sendReport("third");

        session.expectMessages("35=A|34=4", "35=2|34=5", "35=0|34=6", "35=0|34=7", "11=third|34=8");
    }

    @Test
    void theGapOfAFirstLogonCountsAsRefusals() throws RequestRefusal {
        SessionFixture newSession = new SessionFixture(store, "new-account");

        newSession.logOn(5, "");
        newSession.sendReport("first");

        newSession.expectMessages("35=A|34=1", "35=2|34=2", "35=0|34=3", "35=0|34=4", "11=first|34=5");
    }

    @Test
    void aLostReportBeforeTheRequestedRangeIsCopiedOnce() throws RequestRefusal {
        refuseLogons(2);
        session.logOn(4, "");
        session.expectMessages("35=A|34=4", "35=2|34=5");

        session.receiveMessage("2", 5, "7=3|16=3|");
        session.expectMessages("11=second|34=3|43=Y", "11=first|34=6|97=Y");

        session.logOn(7, "");
        session.receiveMessage("4", 2, POSSIBLE_DUPLICATE + "123=Y|36=8|");
        session.expectMessages("35=A|34=7", "35=2|34=8");
    }

    @Test
    void lostReportsAreCopiedIfTheClientSeesNoGap() throws RequestRefusal {
        refuseLogons(2, 4);

        session.logOn(6, "");
        session.receiveMessage("4", 2, POSSIBLE_DUPLICATE + "123=Y|36=7|");

        session.expectMessages("35=A|34=4", "35=2|34=5", "11=first|34=6|97=Y", "11=second|34=7|97=Y");
    }

    @Test
    void aLostReportIsCopiedAfterTheClientHasFoundALogonTooLow() throws RequestRefusal {
        refuseLogons(2, 4);
        session.logOn(6, "");
        session.receiveMessage("5", 7, "");
        session.logOn(8, "");
        session.expectMessages("35=A|34=4", "35=2|34=5", "35=A|34=6", "35=2|34=7");

        session.receiveMessage("2", 9, "7=5|16=0|");

        session.expectMessages("35=4|34=5|36=8", "11=second|34=8|97=Y");
    }

    @Test
    void refusalsOfAnotherClientChangeNothing() throws RequestRefusal {
        refuseLogons(7, 9, 11);

        session.logOn(2, "");
        session.receiveMessage("0", 3, "");

        session.expectMessages("35=A|34=4");
    }

    @Test
    void aClientThatDoesNotAnswerRefusalsGetsNoCopies() throws RequestRefusal {
        refuseLogons(2, 3);

        session.logOn(4, "");
        session.receiveMessage("4", 2, POSSIBLE_DUPLICATE + "123=Y|36=5|");

        session.expectMessages("35=A|34=4", "35=2|34=5");
    }

    private void refuseLogons(int... sequences) {
        for (int sequence : sequences) {
            session.getMessages()
                    .getRefusedLogons()
                    .recordRefusal(session.parseLogon(session.formatBody("A", sequence, "98=0|108=30|")));
        }
    }
}
