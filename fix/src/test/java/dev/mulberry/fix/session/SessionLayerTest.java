package dev.mulberry.fix.session;

import static dev.mulberry.fix.session.SessionFixture.NOW;
import static dev.mulberry.fix.session.SessionFixture.POSSIBLE_DUPLICATE;
import static dev.mulberry.fix.session.SessionFixture.formatOrder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.fix.message.FixText;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.fix.store.Store;
import dev.mulberry.fix.store.StoreFixtures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The acceptor's session-level test cases of FIX 4.4, volume 2, named by their numbers there. Those that need a socket
 * or the application are in {@code FixConnectionTest} (2S), {@code FixGatewayTest} (1S b, 1S c, 2r, 14m, 16, 19) and
 * {@code UnavailableVenueTest} (14l). Each test starts logged on, with both sides at MsgSeqNum 2.
 */
class SessionLayerTest {
    private static final String RESEND_FROM_2 = "35=2|7=2|16=0";
    private static Store store;
    private static int sessionCount;

    private SessionFixture session;

    @BeforeAll
    static void openStore(@TempDir Path directory) throws IOException {
        store = new Store(directory);
    }

    @AfterAll
    static void closeStore() {
        store.close();
    }

    @BeforeEach
    void logOn() throws RequestRefusal {
        session = new SessionFixture(store, "client-" + ++sessionCount);
        session.logOn(1, "");
        session.expectMessages("35=A|34=1|49=MULBERRY|98=0|108=30");
    }

    @Test
    void case1SaALogonAheadOfSequenceIsAnsweredBeforeTheResendRequest() throws RequestRefusal {
        session.logOn(4, "");
        session.expectMessages("35=A|34=2", RESEND_FROM_2);

        session.receiveMessage("4", 2, POSSIBLE_DUPLICATE + "123=Y|36=4|");

        session.expectState(5);
    }

    @ParameterizedTest
    @CsvSource({
        "56=MULBERRY,56=OTHER,expected TargetCompID MULBERRY",
        "|108=30,'',REQUIRED_TAG_MISSING: tag 108",
        "108=30,108=30|9999=1,INVALID_TAG_NUMBER: tag 9999",
        "108=30,108=-1,HeartBtInt must be",
        "52=20300102,52=20300101,SendingTime is not within 120 s",
        "34=1|,'',MsgSeqNum is missing",
        "34=1|,34=7|,must have MsgSeqNum 1",
        "98=0,98=2,EncryptMethod must be 0"
    })
    void cases1Sc1SdAnd17AnInvalidLogonIsRefusedWithItsCause(
            String validField, String invalidField, String expectedCause) {
        LogonRequest logon = session.parseLogon(
                session.formatBody("A", 1, "98=0|108=30|141=Y|").replace(validField, invalidField));

        assertThatThrownBy(() -> logon.requireValid(NOW)).hasMessageContaining(expectedCause);
        FixText.assertHasFields(FixText.validateMessage(logon.formatRefusal("cause", NOW)), "35=5|34=1|58=cause");
        session.expectState(2);
    }

    /** These are the cases 2a, 2h, 2j, 2l, 2n, 2p, 2s, 3a and 3d. */
    @Test
    void case2aAValidMessageInSequenceIsDelivered() {
        session.receiveMessage("D", 2, formatOrder("first"));

        session.expectState(3, "first");
    }

    @Test
    void case2bAGapGetsOneResendRequestAndDelaysTheLaterMessages() {
        session.receiveMessage("D", 3, formatOrder("second"));
        session.receiveMessage("D", 4, formatOrder("third"));
        session.expectMessages(RESEND_FROM_2);
        session.expectState(2);

        session.receiveMessage("D", 2, POSSIBLE_DUPLICATE + formatOrder("first"));
        session.receiveMessage("D", 3, POSSIBLE_DUPLICATE + formatOrder("second"));

        session.expectState(5, "first", "second", "third");
    }

    @ParameterizedTest
    @CsvSource({"0,''", "4,123=Y|36=9|"})
    void cases2cAnd10dALowSequenceWithoutPossDupEndsTheSession(String type, String fields) {
        session.receiveMessage(type, 1, fields);

        session.expectDisconnectAfter("35=5|58=MsgSeqNum too low, expecting 2 but received 1");
    }

    @Test
    void case2cALogonWithALowSequenceIsRefused() {
        LogonRequest logon = session.parseLogon(session.formatBody("A", 1, "98=0|108=30|"));

        assertThat(logon.findSequenceError(session.getMessages()))
                .isEqualTo("MsgSeqNum too low, expecting 2 but received 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2d", "2m short", "2m long", "2t first", "2t third", "3b", "3c", "3e", "14k"})
    void aGarbledMessageIsIgnored(String caseName) {
        String body = session.formatBody("D", 2, formatOrder("garbled"));
        String valid = FixText.frameBody(body);
        session.receiveBytes(
                switch (caseName) {
                    case "2d" -> FixText.frameBody(body + "4x4=1|");
                    case "2m short" -> FixText.appendChecksum("8=FIX.4.4|9=" + (body.length() - 4) + "|" + body);
                    case "2m long" -> FixText.appendChecksum("8=FIX.4.4|9=" + (body.length() + 40) + "|" + body);
                    case "2t first" ->
                        FixText.appendChecksum("35=D|8=FIX.4.4|9=" + body.length() + "|" + body.substring(5));
                    case "2t third" -> FixText.frameBody(body.replace("35=D|34=2|", "34=2|35=D|"));
                    case "3b" -> valid.replace("garbled", "garblee");
                    case "3c" -> valid.substring(0, valid.length() / 2);
                    case "3e" -> valid.substring(0, valid.length() - 2) + '\u0001';
                    default -> FixText.frameBody(body + "58=two|parts|");
                });
        session.expectState(2);

        session.receiveMessage("D", 2, formatOrder("valid"));

        session.expectState(3, "valid");
    }

    @ParameterizedTest
    @CsvSource({"0,''", "4,123=Y|36=9|"})
    void cases2eAnd10cADuplicateIsIgnored(String type, String fields) {
        session.receiveMessage(type, 1, POSSIBLE_DUPLICATE + fields);

        session.expectState(2);
    }

    @Test
    void case2fAnOriginalSentAfterItsDuplicateEndsTheSession() {
        session.receiveMessage(
                "D", 2, "43=Y|122=" + FixText.formatTime(NOW.plusSeconds(1)) + "|" + formatOrder("first"));

        session.expectDisconnectAfter("35=3|45=2|371=122|373=10", "35=5");
        session.expectDelivered();
    }

    @ParameterizedTest
    @CsvSource({"1,2", "2,3"})
    void case2gADuplicateWithoutOrigSendingTimeIsRejected(int sequence, int expectedNextSequence) {
        session.receiveMessage("D", sequence, "43=Y|" + formatOrder("first"));

        session.expectMessages("35=3|371=122|373=1|45=" + sequence);
        session.expectState(expectedNextSequence);
    }

    @Test
    void case2iAnotherBeginStringEndsTheSession() {
        String body = session.formatBody("0", 2, "");

        session.receiveBytes(FixText.appendChecksum("8=FIX.4.2|9=" + body.length() + "|" + body));

        session.expectDisconnectAfter("35=5|58=Incorrect BeginString, expecting FIX.4.4");
    }

    @ParameterizedTest
    @CsvSource({
        "49=client,49=other,9",
        "56=MULBERRY,56=OTHER,9",
        "03:04:05.000,03:02:04.000,10",
        "03:04:05.000,03:06:06.000,10"
    })
    void cases2kAnd2oAWrongCompIdOrSendingTimeIsRejectedAndEndsTheSession(
            String validText, String invalidText, int reason) {
        session.receiveBytes(FixText.frameBody(
                session.formatBody("D", 2, formatOrder("first")).replace(validText, invalidText)));

        session.expectDisconnectAfter("35=3|45=2|373=" + reason, "35=5");
        session.expectDelivered();
        assertThat(session.getMessages().getNextInboundSequence()).isEqualTo(3);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "2q,35=D,35=?,372=?|373=11",
        "14a,40=2,40=2|9999=1,371=9999|373=0",
        "14a zero,40=2,40=2|0=1,371=0|373=0",
        "14b,40=2|,'',371=40|373=1",
        "14b header,56=MULBERRY|,'',371=56|373=1",
        "14c,40=2,40=2|112=probe,371=112|373=2",
        "14d,55=BOND,55=,371=55|373=4",
        "14e,54=1,54=Z,371=54|373=5",
        "14f,40=2,40=2|38=+1x,371=38|373=6",
        "14g,35=D|,35=D|38=5|,371=34|373=14",
        "14h,40=2,40=2|40=2,371=40|373=13",
        "14i,40=2,40=2|453=2|448=desk,371=453|373=16",
        "14j,40=2,40=2|453=1|448=desk|452=1|447=D,371=447|373=15",
        "14j delimiter,40=2,40=2|453=1|452=1|448=desk,373=15"
    })
    void aMessageThatFailsTheDictionaryIsRejectedAndUsesItsSequence(
            String caseName, String validText, String invalidText, String expectedFields) {
        session.receiveBytes(FixText.frameBody(
                session.formatBody("D", 2, formatOrder(caseName)).replace(validText, invalidText)));

        session.expectMessages("35=3|45=2|" + expectedFields);
        session.expectState(3);
    }

    @Test
    void cases4aAnd5AnIdleSessionExchangesHeartbeats() {
        for (int sequence = 2; sequence < 6; sequence++) {
            session.runSeconds(29);
            session.receiveMessage("0", sequence, "");
            session.expectState(sequence + 1);

            session.runSeconds(1);

            session.expectMessages("35=0|34=" + sequence);
        }
    }

    @Test
    void case4bATestRequestIsEchoed() {
        session.receiveMessage("1", 2, "112=probe|");

        session.expectMessages("35=0|112=probe");
    }

    @Test
    void case6ASilentClientIsProbedAndThenDisconnected() {
        session.runSeconds(37);
        session.expectMessages("35=0", "35=1|112=TEST");
        session.receiveMessage("0", 2, "112=TEST|");
        session.runSeconds(72);
        session.expectMessages("35=0", "35=1", "35=0");
        session.expectState(3);

        session.runSeconds(1);

        session.expectDisconnectAfter("35=5|58=HEARTBEAT_TIMEOUT: no message for 72 s");
    }

    @Test
    void aClientIsNotSilentWhileItsMessagesAreQueued() {
        session.runSeconds(90, /* inputWaiting= */ true);

        session.expectMessages("35=0", "35=0", "35=0");
        session.expectState(2);
    }

    @Test
    void case7ARejectFromTheClientOnlyUsesItsSequence() {
        session.receiveMessage("3", 2, "45=1|");

        session.expectState(3);
    }

    @Test
    void case8AResendRepeatsApplicationMessagesAndFillsTheGaps() {
        session.sendReport("first");
        session.receiveMessage("1", 2, "112=a|");
        session.receiveMessage("1", 3, "112=b|");
        session.sendReport("second");
        session.receiveMessage("1", 4, "112=c|");
        session.expectMessages("11=first", "35=0", "35=0", "11=second", "35=0");

        session.receiveMessage("2", 5, "7=1|16=0|");
        session.expectMessages(
                "35=4|34=1|43=Y|123=Y|36=2",
                "34=2|43=Y|11=first|122=" + FixText.formatTime(NOW),
                "35=4|34=3|36=5",
                "34=5|43=Y|11=second",
                "35=4|34=6|36=7");
        session.receiveMessage("2", 6, "7=2|16=3|");
        session.expectMessages("34=2|11=first", "35=4|34=3|36=4");
        session.receiveMessage("2", 7, "7=6|16=999999|");
        session.expectMessages("35=4|34=6|36=7");
    }

    @ParameterizedTest
    @CsvSource({"7=3|16=0,7", "7=50|16=60,7", "7=0|16=0,7", "7=2|16=1,16"})
    void aResendRequestForNoSentMessageIsRejected(String range, int expectedTag) {
        session.sendReport("first");

        session.receiveMessage("2", 2, range + "|");

        session.expectMessages("11=first", "35=3|34=3|373=5|371=" + expectedTag);
        session.expectState(3);
    }

    @Test
    void aLongResendWaitsForTheClientWhileItsOrdersAreServed() {
        List<String> expectedFields = IntStream.range(2, 200)
                .mapToObj(sequence -> "34=" + sequence + "|11=" + sequence)
                .toList();
        IntStream.range(2, 199).forEach(sequence -> session.sendReport(Integer.toString(sequence)));
        session.expectMessages(expectedFields.subList(0, 197).toArray(String[]::new));
        session.setOutputBlocked(true);

        session.receiveMessage("2", 2, "7=2|16=0|");
        session.receiveMessage("D", 3, formatOrder("first"));
        session.sendReport("199");
        session.expectState(4, "first");
        session.setOutputBlocked(false);

        session.expectMessages(expectedFields.toArray(String[]::new));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void case9AResetLogonRestartsBothSequencesAndDiscardsSentMessages(boolean newConnection) throws RequestRefusal {
        session.sendReport("old");
        session.runSeconds(5);
        session.receiveMessage("0", 2, "112=DELIVERY-3|");
        if (newConnection) {
            session.logOn(1, "141=Y|");
        } else {
            session.receiveMessage("A", 1, "98=0|108=30|141=Y|");
        }
        session.receiveMessage("1", 2, "112=probe|");
        session.receiveMessage("2", 3, "7=1|16=0|");

        session.expectMessages("11=old", "35=1", "35=A|34=1|141=Y", "35=0|34=2", "35=4|34=1|36=3");
    }

    @Test
    void aFurtherLogonWithoutAResetEndsTheSession() {
        session.receiveMessage("A", 2, "98=0|108=30|");

        session.expectDisconnectAfter("35=5");
    }

    @Test
    void cases10aAnd10bAGapFillTakesEffectOnlyInSequence() {
        session.receiveMessage("4", 3, "123=Y|36=10|");
        session.expectMessages(RESEND_FROM_2);
        session.expectState(2);

        session.receiveMessage("4", 2, "123=Y|36=3|");

        session.expectState(10);
    }

    @Test
    void case10eAGapFillThatDoesNotAdvanceIsRejected() {
        session.receiveMessage("4", 2, "123=Y|36=2|");

        session.expectMessages("35=3|371=36|373=5");
        session.expectState(3);
    }

    @ParameterizedTest
    @CsvSource({"0,25", "2,25", "50,25", "2,2"})
    void cases11aAnd11bASequenceResetIgnoresItsOwnSequence(int sequence, int newSequence) {
        session.receiveMessage("4", sequence, "36=" + newSequence + "|");

        session.expectState(newSequence);
    }

    @Test
    void case11cASequenceResetCannotLowerTheSequence() {
        session.receiveMessage("4", 2, "36=1|");

        session.expectMessages("35=3|371=36|373=5");
        session.expectState(2);
    }

    /** The gateway sends the first Logout only for an error, so it does not wait, and the answer becomes a gap. */
    @Test
    void cases12And13aTheSessionContinuesAfterTheGatewaysLogout() throws RequestRefusal {
        session.receiveMessage("0", 1, "");
        session.expectDisconnectAfter("35=5|34=2");

        session.logOn(3, "");
        session.receiveMessage("4", 2, POSSIBLE_DUPLICATE + "123=Y|36=4|");

        session.expectMessages("35=A|34=3", RESEND_FROM_2);
        session.expectState(4);
    }

    @Test
    void case13bALogoutIsConfirmed() {
        session.receiveMessage("5", 2, "");

        session.expectDisconnectAfter("35=5|34=2");
        assertThat(session.getMessages().getNextInboundSequence()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void aLogoutAfterAGapIsConfirmedOnceTheGapIsFilled(int sequenceAfterGapFill) {
        session.receiveMessage("5", 4, "");
        session.expectMessages(RESEND_FROM_2);
        session.receiveMessage("D", 2, POSSIBLE_DUPLICATE + formatOrder("lost"));
        session.expectState(3, "lost");

        session.receiveMessage("4", 3, POSSIBLE_DUPLICATE + "123=Y|36=" + sequenceAfterGapFill + "|");

        session.expectDisconnectAfter("35=5");
        assertThat(session.getMessages().getNextInboundSequence()).isEqualTo(5);
    }

    @Test
    void aLogoutWhoseGapStaysOpenTimesOutAndKeepsTheGap() {
        session.receiveMessage("5", 3, "");

        session.runSeconds(10);

        session.expectDisconnectAfter(
                RESEND_FROM_2, RESEND_FROM_2, "35=5|58=PROTOCOL_VIOLATION: MsgSeqNum 2 was not resent within 10 s");
        assertThat(session.getMessages().getNextInboundSequence()).isEqualTo(2);
    }

    @Test
    void aClientThatNeverClosesItsGapIsLoggedOut() {
        for (int count = 0; count <= InboundGap.MAX_MESSAGE_COUNT; count++) {
            session.receiveMessage("0", 3 + count, "");
        }

        session.expectDisconnectAfter(
                RESEND_FROM_2, "35=5|58=PROTOCOL_VIOLATION: MsgSeqNum 2 was not resent within 20000 messages");
    }

    @Test
    void case15FieldsMayComeInAnyOrderWithinHeaderAndBody() {
        String header = session.formatBody("D", 2, "").replace("34=2|", "") + "34=2|";

        session.receiveBytes(FixText.frameBody(header + "60=20300102-03:04:05|40=2|54=1|55=BOND|11=first|"));

        session.expectState(3, "first");
    }

    @Test
    void case18AThirdPartysMessageIsAcceptedAndItsRejectIsRoutedBack() {
        session.receiveMessage("D", 2, "115=FUND|" + formatOrder("first"));
        session.receiveMessage("D", 3, "115=FUND|116=DESK|11=second|");

        session.expectMessages("35=3|128=FUND|129=DESK");
        session.expectState(4, "first");
    }

    @Test
    void case20AResendRequestIsServedDuringTheGatewaysOwnGap() {
        session.sendReport("report");
        session.receiveMessage("0", 3, "");
        session.expectMessages("11=report", RESEND_FROM_2);

        session.receiveMessage("2", 4, "7=2|16=0|");
        session.expectMessages("34=2|43=Y|11=report", "35=4|34=3|36=4");
        session.runSeconds(5);
        session.expectMessages(RESEND_FROM_2, "35=1");
        session.receiveMessage("D", 2, POSSIBLE_DUPLICATE + formatOrder("first"));

        session.expectState(5, "first");
    }

    /** The last report is only in that gateway's redo log. */
    @Test
    void resendsWhatRelease040Stored(@TempDir Path directory) throws Exception {
        try (Store oldStore = new Store(StoreFixtures.unpackFixture("gateway-0.4.0.zip", directory))) {
            SessionFixture dealer = new SessionFixture(oldStore, "dealer-1");

            dealer.logOn(3, "");
            dealer.receiveMessage("2", 4, "7=1|16=0|");

            dealer.expectMessages(
                    "35=A|34=4",
                    "35=4|34=1|36=2",
                    "34=2|43=Y|11=offer|150=0|122=20270108-18:21:27.150",
                    "34=3|43=Y|150=F|151=6",
                    "35=4|34=4|36=5");
        }
    }
}
