package dev.mulberry.fix;

import static dev.mulberry.fix.FixClient.getField;
import static dev.mulberry.fix.FixVenue.PASSWORD_FIELD;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.fix.message.FixText;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.testbed.cluster.Fault;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts with a dealer's offer of 3,000 at 99.5 at site a, and a trader at site b. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FixGatewayTest extends SharedVenueFixture {

    private String bond;
    private String dealerAccount;
    private FixClient dealer;
    private FixClient trader;

    @BeforeEach
    void postOffer() throws Exception {
        bond = venue.addInstrument();
        dealerAccount = venue.addAccount(AccountRole.DEALER);
        dealer = venue.logOn(0, dealerAccount, "");
        dealer.sendRequest("D", "11=offer|54=2|40=2|44=99.5|38=3000|" + bond);
        dealer.expectMessage("35=8|11=offer|150=0|39=0|151=3000");
        trader = venue.logOn(1, venue.addAccount(AccountRole.TRADER), "");
        venue.awaitOffer(1, bond, "99.5");
    }

    @AfterEach
    void disconnectClients() throws IOException {
        dealer.close();
        trader.close();
    }

    @Test
    void bothPartiesGetAFillAndThenItsConfirmation() throws Exception {
        trader.sendRequest("D", "11=buy|54=1|40=2|44=100|38=30|59=3|" + bond);

        String fill = trader.expectMessage("35=8|11=buy|150=F|39=2|32=30|31=99.5|14=30|151=0|6=99.5");
        String tradeId = getField(fill, 527);
        trader.expectMessage("35=AE|487=0|11=buy|17=" + getField(fill, 17) + "|880=" + tradeId);
        dealer.expectMessage("35=8|11=offer|150=F|39=1|32=30|14=30|151=2970|527=" + tradeId);
        dealer.expectMessage("35=AE|880=" + tradeId);
    }

    @Test
    void anOrderWithABoundOfZeroWaitsForTheBestPriceOfEverySite() throws Exception {
        dealer.sendRequest("D", "11=better|54=2|40=2|44=99.49|38=300|" + bond);
        dealer.expectMessage("35=8|11=better|150=0");
        venue.awaitOffer(1, bond, "99.49");

        trader.sendRequest("D", "11=buy|54=1|40=2|44=100|38=300|59=4|848=PriceProtectionBps=0|" + bond);

        trader.expectMessage("35=8|11=buy|150=0");
        trader.expectMessage("35=8|11=buy|150=F|39=2|32=300|31=99.49");
    }

    @Test
    void aDealerReplacesAndThenCancelsInTwoStages() throws Exception {
        dealer.sendRequest("G", "11=reprice|41=offer|54=2|40=2|44=99.25|38=4000|" + bond);
        dealer.expectMessage("35=8|150=5|39=0|11=reprice|41=offer|44=99.25|151=4000");

        dealer.sendRequest("F", "11=cancel|41=reprice|54=2|" + bond);
        dealer.expectMessage("35=8|150=6|39=6|11=cancel|41=reprice");
        dealer.expectMessage("35=8|150=4|39=4|11=cancel|41=reprice|151=0");

        dealer.sendRequest("F", "11=late|41=reprice|54=2|" + bond);
        dealer.expectMessage("35=9|11=late|39=4|102=0|434=1");
    }

    @Test
    void aTradersReplacementCountsEarlierFills() throws Exception {
        dealer.sendRequest("D", "11=small|54=2|40=2|44=90|38=1|" + bond);
        trader.sendRequest("D", "11=rest|54=1|40=2|44=95|38=10|" + bond);
        trader.expectMessage("150=0|39=0");
        trader.expectMessage("150=F|39=1|32=1|31=90|151=9");
        trader.expectMessage("35=AE");

        trader.sendRequest("G", "11=raise|41=rest|54=1|40=2|44=100|38=20|" + bond);

        trader.expectMessage("150=5|39=1|11=raise|41=rest|14=1|151=19");
        trader.expectMessage("150=F|39=2|11=raise|32=19|14=20|6=99.025");
    }

    @Test
    void anOrderThatIsReplacedBeforeItsAnswerIsStillAcknowledged() throws Exception {
        trader.sendMessage("H", "11=lookup|54=1|" + bond);
        trader.expectMessage("150=I");
        applyFault("pause", "b1");
        trader.sendRequest("D", "11=rest|54=1|40=2|44=90|38=10|" + bond);
        trader.sendRequest("G", "11=raise|41=rest|54=1|40=2|44=91|38=10|" + bond);
        trader.sendMessage("H", "11=rest|54=1|" + bond);
        trader.expectMessage("150=I");

        applyFault("resume", "b1");

        trader.expectMessage("150=0|11=rest|39=E");
        trader.expectMessage("150=5|11=raise|39=0");
    }

    @Test
    void aMassCancelAlsoStopsAReplacementInProgress() throws Exception {
        trader.sendRequest("D", "11=rest|54=1|40=2|44=90|38=10|" + bond);
        trader.expectMessage("150=0");
        trader.sendMessage("AF", "584=before|585=7");
        trader.expectMessage("150=I|11=rest|584=before|911=1|912=Y");

        trader.sendRequest("G", "11=raise|41=rest|54=1|40=2|44=91|38=10|" + bond);
        trader.sendRequest("q", "11=all|530=7");
        String answers = "";
        while (!answers.contains("|150=4|") || !answers.contains("|531=7|") || !answers.contains("|11=raise|")) {
            answers += trader.receiveMessage();
        }

        trader.sendMessage("AF", "584=after|585=7");
        trader.expectMessage("150=I|584=after|911=0");
    }

    @ParameterizedTest
    @CsvSource({
        "54=1|40=1|38=5,OrdType",
        "54=1|40=2|44=1|38=5|210=1,tag 210",
        "122=20200101-00:00:00|54=1|40=2|44=100|38=5,stale",
        "54=1|40=2|44=1|38=5|847=1,tag 847",
        "54=1|40=2|44=1|38=5|848=PriceProtectionBps=10001,PriceProtectionBps",
        "54=1|40=2|44=1|38=5|236=4.2,tag 236",
        "54=1|40=2|44=1|38=5|218=35,tag 218",
        "54=1|40=2|44=1|38=5|854=1,QtyType",
        "54=1|40=2|44=1|38=5|59=1,TimeInForce",
        "54=1|40=2|44=1|38=5|110=6,MinQty",
        "54=5|40=2|44=1|38=5,Side",
        "54=1|40=2|38=5,INVALID_PRICE",
        "54=1|40=2|44=0.000000001|38=5,8 decimals",
        "54=1|40=2|44=1|38=1.5,INVALID_QUANTITY",
        "54=1|40=2|44=1|38=9000000000000000000,INVALID_QUANTITY",
        "54=1|40=2|44=4.2|423=9|38=5,PriceType"
    })
    void anUnsupportedOrderIsRejectedWithItsCause(String fields, String expectedCause) throws Exception {
        trader.sendRequest("D", fields + "|11=bad|" + bond);

        assertThat(getField(trader.expectMessage("35=8|11=bad|150=8|39=8"), 58)).contains(expectedCause);
    }

    @Test
    void aReplaceAtAnotherSiteIsPendingUntilTheHomeAnswers() throws Exception {
        moveDealerToSite(1);
        applyFault("partition", "b");
        dealer.sendRequest("G", "11=reprice|41=offer|54=2|40=2|44=99|38=3000|" + bond);
        dealer.expectMessage("150=E|39=E");
        applyFault("heal", "b");
        dealer.expectMessage("150=5|39=0");
        venue.crashAndRestartGateway(0, 0);
    }

    @Test
    void aRejectedReplaceIsNoLongerPending() throws Exception {
        moveDealerToSite(1);
        applyFault("partition", "b");
        dealer.sendMessage("H", "11=offer|54=2|" + bond);
        long postingId = Long.parseLong(getField(dealer.expectMessage("150=I"), 37));

        venue.amendPosting(dealerAccount, bond, postingId, postingId + TimeUnit.MINUTES.toMicros(5));
        dealer.sendRequest("G", "11=stale|41=offer|54=2|40=2|44=97|38=3000|" + bond);
        dealer.expectMessage("150=E|39=E");

        applyFault("heal", "b");

        dealer.expectMessage("150=5|44=98|39=E");
        dealer.expectMessage("35=9|11=stale|39=0|434=2");
        venue.crashAndRestartGateway(0, 0);
    }

    @Test
    void aReplaceWithAnUnknownOutcomeIsSettledByCancellingThePosting() throws Exception {
        applyFault("pause", "a1");
        sendUnansweredReplace();

        moveDealerToSite(1);

        dealer.expectMessage("35=8|150=6|11=offer");
        applyFault("resume", "a1");
        String answers = "";
        while (!answers.contains("|150=4|") || !answers.contains("|11=reprice|")) {
            answers += dealer.receiveMessage();
        }
        assertThat(answers.contains("|35=9|")).as(answers).isNotEqualTo(answers.contains("|150=5|"));
        venue.crashAndRestartGateway(0, 0);
    }

    @Test
    void aStoredReplaceThatDidRunIsNotRejected() throws Exception {
        applyFault("pause", "a1");
        sendUnansweredReplace();
        // The crash begins here. Closing the gateway now could discard the replace before it is written to the socket.
        venue.getContext(0).commit().getTermination().cancel(false);
        applyFault("resume", "a1");
        venue.awaitOffer(1, bond, "99");
        venue.crashAndRestartGateway(0, 1);

        dealer.logOn(venue.openSocket(0), PASSWORD_FIELD).expectMessage("35=A");

        dealer.expectMessage("35=8|150=5|11=reprice|44=99");
        venue.crashAndRestartGateway(0, 0);
    }

    @Test
    void aLogonThatAsksForANewPasswordIsRefused() throws Exception {
        try (FixClient second =
                new FixClient(dealerAccount, "").logOn(venue.openSocket(0), "925=new|" + PASSWORD_FIELD)) {
            assertThat(second.expectMessage("35=5")).contains("NewPassword is not supported");
        }
    }

    @Test
    void case1SbASecondLogonDropsOnlyTheNewConnection() throws Exception {
        try (FixClient second =
                new FixClient(dealerAccount, "").logOn(venue.openSocket(0), "141=Y|" + PASSWORD_FIELD)) {
            assertThatThrownBy(second::receiveMessage).isInstanceOf(EOFException.class);
        }

        dealer.requestFullResend();
        dealer.expectMessage("35=8|43=Y|11=offer|150=0");
    }

    @ParameterizedTest
    @CsvSource({"0,'',MsgSeqNum too low", "0,141=Y|9999=1|,tag 9999", "-300,141=Y|,SendingTime"})
    void aRefusedLogonWithTheRightPasswordLeavesTheSessionUntouched(
            int clockOffsetSeconds, String fields, String expectedCause) throws Exception {
        String logon = FixText.frameBody("35=A|34=1|49=" + dealerAccount + "|56=MULBERRY|52="
                + FixText.formatTime(Instant.now().plusSeconds(clockOffsetSeconds)) + "|98=0|108=30|" + fields
                + PASSWORD_FIELD + "|");
        assertThat(exchangeUntilClosed(logon)).doesNotContain("35=A");
        dealer.sendMessage("5", "58=done");
        dealer.expectMessage("35=5|34=4");

        assertThat(exchangeUntilClosed(logon)).contains("35=5", expectedCause);

        dealer.logOn(venue.openSocket(0), PASSWORD_FIELD).expectMessage("35=A|34=5");
        dealer.requestFullResend();
        dealer.expectMessage("35=8|43=Y|11=offer|150=0");
    }

    @Test
    void aCancelJustBeforeALogoutReachesTheVenue() throws Exception {
        dealer.sendRequest("F", "11=cancel|41=offer|54=2|" + bond);
        dealer.sendMessage("5", "58=done");

        dealer.expectMessage("35=8|150=6");
    }

    @Test
    void aRequestThatContradictsItselfOrItsTargetIsRejected() throws Exception {
        String otherBond = venue.addInstrument();
        String otherSecurityId = "|48=" + otherBond.substring("55=".length());
        trader.sendRequest("D", "11=buy|54=1|40=2|44=100|38=30|" + bond + otherSecurityId);
        assertThat(trader.expectMessage("35=8|150=8")).contains("does not match Symbol");

        int cancelCount = 0;
        for (String fields :
                List.of("54=1|" + bond, "54=2|" + otherBond, "54=2|37=1|" + bond, "54=2|" + bond + otherSecurityId)) {
            String clOrdIdField = "11=cancel" + ++cancelCount;
            dealer.sendRequest("F", clOrdIdField + "|41=offer|" + fields);
            dealer.expectMessage("35=9|39=0|434=1|" + clOrdIdField);
        }
        dealer.sendRequest("q", "11=mass|530=1|" + bond + otherSecurityId);
        dealer.expectMessage("35=r|531=0|532=1");
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 100})
    void anAllOrNonePostingCanBeReduced(int minQuantity) throws Exception {
        dealer.sendRequest("D", "11=block|54=2|40=2|44=100|38=200|110=200|" + bond);
        dealer.expectMessage("150=0|110=200");

        dealer.sendRequest("G", "11=reduce|41=block|54=2|40=2|44=100|38=100|110=" + minQuantity + "|" + bond);

        dealer.expectMessage("35=8|150=5|38=100|110=100");
    }

    @Test
    void aMassCancelWithARepeatedClOrdIdIsNotCalledUnsupported() throws Exception {
        dealer.sendRequest("q", "11=offer|530=7");

        assertThat(dealer.expectMessage("35=r|531=0"))
                .contains("REQUEST_ID_REUSED")
                .doesNotContain("|532=");
    }

    @Test
    void aCancelOvertakesTheSessionsOwnMassStatusReports() throws Exception {
        int orderCount = 500;
        int requestCount = 100;
        for (int index = 1; index < orderCount; index++) {
            dealer.sendRequest("D", "11=" + index + "|54=2|40=2|44=101|38=3|" + bond);
        }
        for (int index = 1; index < orderCount; index++) {
            dealer.expectMessage("150=0");
        }
        for (int index = 0; index < requestCount; index++) {
            dealer.sendMessage("AF", "584=" + index + "|585=7");
        }
        for (int index = 1; index <= orderCount; index++) {
            dealer.expectMessage("584=0|911=" + orderCount + "|912=" + (index == orderCount ? "Y" : "N"));
        }

        dealer.sendRequest("F", "11=cancel|41=offer|54=2|" + bond);

        // The dealer reads nothing more, and its socket cannot hold the remaining reports.
        String bestPrice;
        do {
            trader.sendMessage("V", "262=book|263=0|264=1|267=1|269=1|146=1|" + bond);
            bestPrice = getField(trader.expectMessage("35=W"), 270);
        } while (bestPrice.equals("99.5"));
        assertThat(bestPrice).isEqualTo("101");
    }

    @Test
    void aQuoteThatIsUnansweredAtACrashIsAnsweredAfterTheNextLogon() throws Exception {
        applyFault("pause", "a1");
        dealer.sendMessage("S", "117=quote|1=BOOK|133=99|135=900|" + bond);
        dealer.sendMessage("H", "11=offer|54=2|" + bond);
        dealer.expectMessage("150=I");
        // The crash begins here. A logon withdraws a quote that has not run, so it waits until this one is live.
        venue.getContext(0).commit().getTermination().cancel(false);
        applyFault("resume", "a1");
        venue.awaitOffer(0, bond, "99");
        venue.crashAndRestartGateway(0, 0);

        dealer.logOn(venue.openSocket(0), PASSWORD_FIELD).expectMessage("35=A");

        dealer.expectMessage("35=AI|117=quote|297=0");
        dealer.sendMessage("S", "117=next|133=98|" + bond);
        dealer.expectMessage("35=AI|117=next|297=0");
        venue.buyAtAnyPrice(0, bond, 1);
        dealer.expectMessage("150=F|11=next|1=BOOK|31=98|151=899");
    }

    @ParameterizedTest
    @CsvSource({
        "G,41=offer|54=1,cannot change",
        "G,41=offer|54=2|110=5,cannot change",
        "G,41=missing|54=2,UNKNOWN_TARGET",
        "D,54=2|59=3,TimeInForce must be 0"
    })
    void aDealersUnsupportedRequestIsRejectedWithItsCause(String type, String fields, String expectedCause)
            throws Exception {
        dealer.sendRequest(type, fields + "|11=bad|40=2|44=99|38=3000|" + bond);

        assertThat(getField(dealer.expectMessage("11=bad"), 58)).contains(expectedCause);
    }

    @Test
    void anotherSessionsUseOfARequestIdOnAnotherInstrumentLeavesTheOrderUnchanged() throws Exception {
        dealer.sendMessage("H", "11=offer|54=2|" + bond);
        long postingId = Long.parseLong(getField(dealer.expectMessage("150=I"), 37));
        String otherBond = venue.addInstrument();

        venue.amendPosting(dealerAccount, otherBond, postingId - 1, postingId);

        dealer.sendRequest("D", "11=other|54=2|40=2|44=99|38=5|" + otherBond);
        dealer.expectMessage("11=other|150=0");
    }

    @Test
    void aMassCancelOfOneSideIsRejected() throws Exception {
        dealer.sendRequest("q", "11=bids|530=7|54=1");

        dealer.expectMessage("35=r|11=bids|531=0|532=0");
    }

    @Test
    void aRepeatedClOrdIdNeverCreatesASecondOrder() throws Exception {
        dealer.sendRequest("D", "11=offer|54=2|40=2|44=1|38=5|" + bond);
        dealer.expectMessage("150=8|103=6|39=0|38=3000");
        dealer.sendRequest("D", "97=Y|11=offer|54=2|40=2|44=99.5|38=3000|" + bond);
        dealer.expectMessage("150=I|39=0");

        dealer.sendMessage("H", "11=unknown|790=query|54=2|" + bond);
        dealer.expectMessage("150=I|39=8|103=5|790=query");
        dealer.sendRequest("D", "11=other|54=2|40=2|44=1|38=5|55=MISSING");
        assertThat(dealer.expectMessage("150=8")).contains("UNKNOWN_INSTRUMENT");
    }

    @Test
    void aWrongPasswordCannotResetOrEndASession() throws Exception {
        try (FixClient stranger = new FixClient(dealerAccount, "").logOn(venue.openSocket(0), "141=Y|554=wrong")) {
            stranger.expectMessage("35=5|58=AUTHENTICATION_FAILED");
        }

        dealer.requestFullResend();

        dealer.expectMessage("35=8|43=Y|11=offer|150=0");
    }

    @Test
    void aReportThatAnEngineMayHaveSkippedForARefusedLogonIsCopied() throws Exception {
        dealer.sendMessage("5", "58=done");
        dealer.expectMessage("35=5|34=4");
        int refusalCount = 3;
        for (int refusal = 0; refusal < refusalCount; refusal++) {
            try (FixClient refused = new FixClient(dealerAccount, "").logOn(venue.openSocket(0), "554=wrong")) {
                refused.expectMessage("35=5|58=AUTHENTICATION_FAILED");
            }
        }
        dealer.skipOutboundSequences(refusalCount);

        dealer.logOn(venue.openSocket(0), PASSWORD_FIELD).expectMessage("35=A|34=5");

        dealer.expectMessage("35=8|34=8|97=Y|11=offer");
    }

    @Test
    void aFillDuringAGatewayOutageArrivesAfterTheNextLogon() throws Exception {
        venue.crashAndRestartGateway(0, 0);
        trader.sendRequest("D", "11=buy|54=1|40=2|44=100|38=30|59=3|" + bond);
        trader.expectMessage("150=F");

        dealer.logOn(venue.openSocket(0), PASSWORD_FIELD).expectMessage("35=A");

        dealer.expectMessage("11=offer|150=F|14=30|151=2970");
    }

    /** A fill from another site takes two steps, so this replay would take more than a connection may hold. */
    @Test
    void aReplayLongerThanTheStepQueueArrivesWholeOnOneConnection() throws Exception {
        int fillCount = 200_000;
        dealer.sendRequest("D", "11=large|54=2|40=2|44=99|38=30000000|" + bond);
        dealer.expectMessage("11=large|150=0");
        venue.awaitOffer(1, bond, "99");
        venue.crashAndRestartGateway(0, 0);
        venue.buyUnits(1, bond, fillCount);

        dealer.logOn(venue.openSocket(0), PASSWORD_FIELD).expectMessage("35=A");

        for (int filledQuantity = 1; filledQuantity <= fillCount; filledQuantity++) {
            assertThat(getField(dealer.receiveMessage(), 14)).isEqualTo(Integer.toString(filledQuantity));
            assertThat(getField(dealer.receiveMessage(), 35)).isEqualTo("AE");
        }
    }

    @Test
    void crashesWithOrdersInFlightNeitherRepeatNorLoseAFill() throws Exception {
        int orderCount = 400;
        Set<String> openIds = new LinkedHashSet<>();
        Set<String> tradeIds = new HashSet<>();
        Random random = new Random(1);
        int lastClOrdId = 0;
        while (tradeIds.size() < orderCount) {
            for (String clOrdId : openIds) {
                trader.sendRequest("D", "97=Y|11=" + clOrdId + "|54=1|40=2|44=100|38=1|" + bond);
            }
            while (openIds.size() < Math.min(60, orderCount - tradeIds.size())) {
                openIds.add(Integer.toString(++lastClOrdId));
                trader.sendRequest("D", "11=" + lastClOrdId + "|54=1|40=2|44=100|38=1|" + bond);
            }
            int remainingCount = openIds.size() - Math.min(openIds.size(), random.nextInt(60));
            while (openIds.size() > remainingCount) {
                String message = trader.receiveMessage();
                if (message.contains("|150=F|")) {
                    assertThat(openIds.remove(getField(message, 11)))
                            .as(message)
                            .isTrue();
                    tradeIds.add(getField(message, 527));
                } else if (message.contains("|150=4|") || message.contains("|58=OUTCOME_UNKNOWN")) {
                    // The order was lost in a crash. A new ClOrdID takes its place, so a fill of it would fail the
                    // test.
                    openIds.remove(getField(message, message.contains("|35=j|") ? 379 : 11));
                }
            }
            venue.crashAndRestartGateway(1, 1);
            trader.resumeSession(() -> venue.openSocket(1), PASSWORD_FIELD);
        }

        dealer.sendRequest("F", "11=cancel|41=offer|54=2|" + bond);
        List<String> dealerTradeIds = new ArrayList<>();
        for (String message = dealer.receiveMessage();
                !message.contains("|150=4|");
                message = dealer.receiveMessage()) {
            if (message.contains("|150=F|")) {
                dealerTradeIds.add(getField(message, 527));
            }
        }
        assertThat(dealerTradeIds).hasSize(orderCount).containsExactlyInAnyOrderElementsOf(tradeIds);
    }

    @Test
    void aDropCopyReceivesFillsAndCannotTrade() throws Exception {
        try (FixClient ownCopy = venue.logOn(2, dealerAccount, "50=DROPCOPY|");
                FixClient venueCopy = venue.logOn(2, venue.addAccount(AccountRole.OPERATOR), "50=DROPCOPY|")) {
            for (FixClient copy : List.of(ownCopy, venueCopy)) {
                copy.sendRequest("D", "11=order|54=1|40=2|44=1|38=1|55=MISSING");
                copy.expectMessage("35=j|380=3");
            }

            trader.sendRequest("D", "11=buy|54=1|40=2|44=100|38=30|59=3|" + bond);

            ownCopy.expectMessage("35=8|797=Y|150=F|54=2|32=30|" + bond);
            venueCopy.expectMessage("35=8|797=Y|150=F|54=1|32=30|" + bond);
            venueCopy.expectMessage("35=AE|54=1");
            venueCopy.expectMessage("35=8|797=Y|150=F|54=2|32=30|" + bond);
        }
    }

    @Test
    void aGatewayRefusesTheKeyOfAnotherCertificate() {
        ClusterConfiguration cluster = venue.getCluster().getConfiguration();

        assertThatThrownBy(() -> new GatewayTls(
                        cluster.getCertificateFile(cluster.getNode("a1")), cluster.getKeyFile(cluster.getNode("b1"))))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("not the key of the certificate");
    }

    @Test
    void aSecondGatewayCannotOpenTheSameData() {
        assertThatThrownBy(() -> venue.startGateway(0, 0)).hasMessageContaining("another gateway");
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void whatWasLostWithASiteIsBustedOrCancelled() throws Exception {
        try (FixClient isolated = venue.logOn(2, venue.addAccount(AccountRole.TRADER), "");
                FixClient repricing = venue.logOn(2, venue.addAccount(AccountRole.DEALER), "");
                FixClient cancelling = venue.logOn(2, venue.addAccount(AccountRole.DEALER), "");
                FixClient reducing = venue.logOn(2, venue.addAccount(AccountRole.DEALER), "");
                FixClient inDoubt = venue.logOn(2, venue.addAccount(AccountRole.DEALER), "")) {
            // A posting that cannot be split stays whole at its home site.
            String indivisibleBond = venue.addInstrument();
            inDoubt.sendRequest("D", "11=offer|54=2|40=2|44=99.5|38=1|" + indivisibleBond);
            inDoubt.expectMessage("150=0");
            venue.awaitOffer(0, indivisibleBond, "99.5");
            String repricedBond = postReplicatedOffer(repricing);
            String reducedBond = postReplicatedOffer(reducing);
            postReplicatedOffer(cancelling);
            venue.awaitOffer(2, bond, "99.5");
            applyFault("partition", "c");
            isolated.sendRequest("D", "11=buy|54=1|40=2|44=100|38=30|59=3|" + bond);
            String execId = getField(isolated.expectMessage("150=F|39=2"), 17);

            repricing.sendRequest("G", "11=reprice|41=offer|54=2|40=2|44=101|38=3000|" + repricedBond);
            repricing.expectMessage("150=5");
            reducing.sendRequest("G", "11=reduce|41=offer|54=2|40=2|44=99.5|38=1|" + reducedBond);
            reducing.expectMessage("150=E");
            cancelling.sendRequest("q", "11=all|530=7");
            assertThat(cancelling.receiveMessage() + cancelling.receiveMessage())
                    .contains("|531=7|", "|150=6|");
            applyFault("kill", "c1");
            // At once, before the gateway saves resume tokens that cover the lost events.
            venue.crashAndRestartGateway(2, 0);
            venue.retireSite("c");
            isolated.logOn(venue.openSocket(2), PASSWORD_FIELD).expectMessage("35=A");

            isolated.expectMessage("35=8|150=H|39=4|14=0|151=0|19=" + execId);
            for (FixClient movedDealer : List.of(repricing, cancelling, inDoubt)) {
                movedDealer.logOn(venue.openSocket(2), PASSWORD_FIELD).expectMessage("35=A");
                while (!movedDealer.receiveMessage().contains("|150=4|")) {}
            }
            reducing.logOn(venue.openSocket(2), PASSWORD_FIELD).expectMessage("35=A");
            while (!reducing.receiveMessage().contains("|35=9|")) {}
        }
    }

    /** The status request returns once the replace is stored. */
    private void sendUnansweredReplace() throws Exception {
        dealer.sendRequest("G", "11=reprice|41=offer|54=2|40=2|44=99|38=3000|" + bond);
        dealer.sendMessage("H", "11=offer|54=2|" + bond);
        dealer.expectMessage("150=I");
    }

    private void moveDealerToSite(int site) throws Exception {
        venue.crashAndRestartGateway(0, site);
        dealer.logOn(venue.openSocket(0), PASSWORD_FIELD).expectMessage("35=A");
    }

    /** Posts on a new instrument, and returns its Symbol field once site a has the posting. */
    private static String postReplicatedOffer(FixClient postingDealer) throws Exception {
        String symbolField = venue.addInstrument();
        postingDealer.sendRequest("D", "11=offer|54=2|40=2|44=99.5|38=3000|" + symbolField);
        postingDealer.expectMessage("150=0");
        venue.awaitOffer(0, symbolField, "99.5");
        return symbolField;
    }

    private static void applyFault(String kind, String target) throws Exception {
        venue.getCluster().applyFault(Fault.parse(kind, target, ""));
    }

    private static String exchangeUntilClosed(String message) throws IOException {
        try (Socket socket = venue.openSocket(0)) {
            socket.getOutputStream().write(message.getBytes(ISO_8859_1));
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
        }
    }
}
