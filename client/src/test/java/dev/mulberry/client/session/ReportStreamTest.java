package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.FillBust;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.ConfirmationEncoder;
import dev.mulberry.protocol.FillBustedEncoder;
import dev.mulberry.protocol.LogClosedEncoder;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReportStreamTest extends SessionFixture {
    private String tokenOfLastReport;
    private ResumeToken tokenOfLastConfirmation;
    private ResumeToken tokenOfLastRejection;
    private ResumeToken tokenOfLastLoss;
    private FillBust lastBust;

    @BeforeEach
    void logOn() {
        startSession(OPTIONS);
        site.getActive().sendStreamPosition(5);
    }

    @Test
    void resumesAfterTheLastReportAndDropsRepeats() {
        site.getActive().sendFill(1, 10);
        killActiveNode();
        site.getActive().sendFill(1, 10);
        site.getActive().sendFill(2, 11);

        assertThat(site.getActive().resumeCursor).isEqualTo(new Cursor(10, 0, 0));
        assertEvents("FILL 1", "FILL 2");
    }

    @Test
    void requestsCarryOnlyWhatTheApplicationHasSeen() {
        site.getActive().sendFill(1, 10);
        site.getActive().sendStreamPosition(90);
        sendOrder(2);

        assertThat(site.getActive().lastOrderCursor).isEqualTo(new Cursor(10, 0, 0));
    }

    @ParameterizedTest
    @CsvSource({"REQUIRE_SEEN_HISTORY,10", "ACCEPT_OLDER_STATE,0"})
    void aMoveGivesUpSeenHistoryOnlyByChoice(MovePolicy policy, long expectedPosition) {
        site.getActive().sendFill(1, 10);
        advanceMillis(1);

        site = new FakeSite(1);
        core.moveToSite(site, policy);
        sendOrder(2);

        assertThat(site.getActive().lastOrderCursor.a()).isEqualTo(expectedPosition);
        assertThat(site.getActive().resumeCursor.a()).isEqualTo(10);
    }

    @Test
    void asksTheNextNodeOnlyForOutstandingConfirmations() {
        site.getActive().sendFill(1, 10);
        killActiveNode();
        assertThat(site.getActive().unconfirmedPositions).containsExactly(10L);

        site.getActive()
                .sendMessage(
                        new ConfirmationEncoder(),
                        confirmation ->
                                confirmation.shard((short) FakeSite.SHARD).position(12));
        killActiveNode();

        assertThat(site.getActive().unconfirmedPositions).isEmpty();
        assertEvents("FILL 1", "confirmed a0-1-12");
    }

    @Test
    void aFillFromAnotherSiteIsConfirmedOnArrival() {
        site.getActive().sendReport(1, 3, report -> report.origin((short) 2));

        assertEvents("FILL 1", "confirmed c0-1-3");
    }

    @Test
    void anAnswerFromBeforeTheSessionIsMarkedAsRepeated() {
        sendOrder(1);
        site.getActive().sendReport(1, 3, report -> report.flags().duplicate(true));
        site.getActive().sendReport(1, 3, report -> report.flags().duplicate(true));

        assertEvents("repeated 1");
    }

    @Test
    void aSuspensionOfAPostingDoesNotAnswerItsRepeatedPost() {
        sendRequest(Post.offer(1, BOND, 100, 10));
        site.getActive()
                .sendReport(
                        1,
                        10,
                        report ->
                                report.reportType(ReportType.SUSPENDED).flags().terminal(false));
        site.getActive()
                .sendReport(
                        1,
                        3,
                        report -> report.reportType(ReportType.POSTED).flags().duplicate(true));

        assertEvents("SUSPENDED 1", "repeated 1");
    }

    @Test
    void aMoveBetweenTwoPartsOfARepeatedAnswerEndsTheRequestAsUnknown() {
        sendOrder(1);
        site.getActive()
                .sendReport(1, 3, report -> report.flags().duplicate(true).terminal(false));
        advanceMillis(1);

        core.moveToSite(new FakeSite(1), MovePolicy.REQUIRE_SEEN_HISTORY);

        assertEvents("repeated 1", "OUTCOME_UNKNOWN 1");
    }

    @Test
    void aRepeatedAnswerThatOvertakesTheStreamIsDeliveredOnce() {
        sendOrder(1);
        site.getActive().sendReport(1, 10, report -> report.flags().duplicate(true));
        site.getActive().sendFill(1, 10);

        assertEvents("FILL 1");
    }

    @Test
    void aDropCopyGetsBothSidesOfAFillThatAFailoverSplits() {
        site.getActive().sendReport(1, 10, report -> report.flags().continued(true));
        killActiveNode();
        site.getActive().sendReport(1, 10, report -> report.flags().continued(true));
        site.getActive().sendFill(2, 10);

        assertThat(site.getActive().resumeCursor.a()).isLessThan(10);
        assertEvents("FILL 1", "FILL 2");
    }

    @Test
    void aTokenStoredBetweenTheSidesOfAFillResumesWithTheSecond() {
        site.getActive().sendReport(1, 10, report -> report.flags().continued(true));
        restartFromTokenOfLastReport();
        site.getActive().sendReport(1, 10, report -> report.flags().continued(true));
        site.getActive().sendFill(2, 10);

        assertThat(site.getActive().resumeCursor.a()).isLessThan(10);
        assertEvents("FILL 1", "closed", "FILL 2");
        assertThat(tokenOfLastReport).startsWith("v1.");
    }

    @Test
    void aTokenStoredWithAFillFromAnotherSiteAsksForItsConfirmation() {
        site.getActive().sendReport(1, 3, report -> report.origin((short) 2));
        restartFromTokenOfLastReport();

        assertThat(site.getActive().unconfirmedPositions).containsExactly(3L);
    }

    @Test
    void aCancelAcceptedWithoutATimestampIsReportedOnce() {
        sendRequest(new Cancel(2, BOND, 1));
        site.getActive().sendReport(2, 0, report -> report.reportType(ReportType.CANCEL_PENDING));
        site.getActive().sendReport(2, 0, report -> report.reportType(ReportType.CANCEL_PENDING));

        assertEvents("CANCEL_PENDING 2");
    }

    @Test
    void aRetiredSitesCutoffVoidsLaterFillsAndUnblocksTheSession() {
        site.getActive().sendFill(1, 10);
        site.getActive()
                .sendMessage(
                        new LogClosedEncoder(),
                        closed -> closed.shard((short) FakeSite.SHARD).lastPosition(8));
        sendOrder(2);
        site.getActive().sendFill(2, LogPosition.pack(1, 9));

        assertThat(site.getActive().lastOrderCursor.a()).isEqualTo(8);
        assertEvents("FILL 1", "confirmed a0-1-8", "lost after a0-1-8", "FILL 2");
    }

    @Test
    void aTokenStoredWithTheConfirmationOfACutoffStillAsksForTheLoss() {
        site.getActive().sendFill(1, 10);
        site.getActive()
                .sendMessage(
                        new LogClosedEncoder(),
                        closed -> closed.shard((short) FakeSite.SHARD).lastPosition(8));
        advanceMillis(1);
        core.close();

        startSession(OPTIONS.withResumeToken(tokenOfLastConfirmation));

        assertThat(site.getActive().unconfirmedPositions).containsExactly(10L);
    }

    @Test
    void aTokenStoredWithACollisionDoesNotCoverTheReportThatShowedIt() {
        generateIds(1);
        sendOrder(1);
        site.getActive().sendReport(1, 10, report -> report.senderTag(~core.getSenderTag()));

        assertEvents("REQUEST_ID_REUSED 1", "FILL 1");
        assertThat(tokenOfLastRejection.getDeliveredCursor(FakeSite.SHARD).a()).isLessThan(10);
    }

    @ParameterizedTest
    @CsvSource({
        "0, 9, 'busted by a0-1-10;lost after a0-1-9;busted by b0-1-20'",
        "0, 10, 'busted by a0-1-10;lost after a0-1-10'",
        "1, 19, 'busted by a0-1-10;lost after b0-1-19'"
    })
    void anotherSitesBustIsReportedOnlyIfTheReportedOneIsLost(short lostOrigin, long lastPosition, String expected) {
        sendBust(0, 10);
        sendBust(1, 20);
        sendBust(2, 30);
        site.getActive()
                .sendMessage(
                        new LogClosedEncoder(),
                        closed -> closed.shard((short) FakeSite.SHARD)
                                .origin(lostOrigin)
                                .lastPosition(lastPosition));
        advanceMillis(1);

        assertThat(events).filteredOn(event -> !event.startsWith("confirmed")).containsExactly(expected.split(";", -1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aResumedSessionGetsTheBustThatSurvivesTheReportedOne(boolean diesAfterTheLoss) {
        sendBust(0, 10);
        sendBust(1, 20);
        advanceMillis(1);
        FillBust expected = lastBust;
        restartFromToken(core.getResumeToken());
        site.getActive()
                .sendMessage(
                        new LogClosedEncoder(),
                        closed -> closed.shard((short) FakeSite.SHARD).lastPosition(9));
        advanceMillis(1);
        if (diesAfterTheLoss) {
            events.clear();
            restartFromToken(tokenOfLastLoss);
        }

        assertThat(events).endsWith("busted by b0-1-20").containsOnlyOnce("busted by b0-1-20");
        assertThat(lastBust)
                .usingRecursiveComparison()
                .ignoringFields("eventId")
                .isEqualTo(expected);
        assertThat(core.getResumeToken().toString()).startsWith("v1.");
    }

    @Test
    void aTokenKeepsASecondBustOnlyUntilTheReportedOneIsConfirmed() {
        sendBust(0, 10);
        sendBust(1, 20);
        advanceMillis(1);
        restartFromToken(core.getResumeToken());
        assertThat(site.getActive().unconfirmedPositions).containsExactly(10L);

        site.getActive()
                .sendMessage(
                        new ConfirmationEncoder(),
                        confirmation ->
                                confirmation.shard((short) FakeSite.SHARD).position(10));

        assertEvents("busted by a0-1-10", "closed", "confirmed a0-1-10");
        assertThat(core.getResumeToken().toString()).startsWith("v1.");
    }

    @Test
    void aStoredTokenContinuesTheStreamInAnotherProcess() {
        site.getActive().sendFill(1, 10);
        advanceMillis(1);
        String token = core.getResumeToken().toString();
        core.close();

        startSession(OPTIONS.withResumeToken(ResumeToken.parse(token)));

        assertThat(site.getActive().resumeCursor).isEqualTo(new Cursor(10, 0, 0));
        assertThat(site.getActive().unconfirmedPositions).containsExactly(10L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTruncatedTokenIsRefused(boolean continued) {
        site.getActive().sendReport(1, 10, report -> report.flags().continued(continued));
        advanceMillis(1);
        String token = tokenOfLastReport;

        new Random(3)
                .ints(200, 0, token.length() - 3)
                .forEach(length -> assertThatThrownBy(() -> ResumeToken.parse(token.substring(0, length)))
                        .isInstanceOf(IllegalArgumentException.class));
    }

    @Override
    public void onReport(Report report) {
        super.onReport(report);
        tokenOfLastReport = core.getResumeToken().toString();
    }

    @Override
    public void onConfirmed(int shard, int origin, long position) {
        super.onConfirmed(shard, origin, position);
        tokenOfLastConfirmation = core.getResumeToken();
    }

    @Override
    public void onRejected(Request request, Reason reason, String detail) {
        super.onRejected(request, reason, detail);
        tokenOfLastRejection = core.getResumeToken();
    }

    @Override
    public void onHistoryLost(EventId lastSurvivor) {
        super.onHistoryLost(lastSurvivor);
        tokenOfLastLoss = core.getResumeToken();
    }

    @Override
    public void onFillBusted(FillBust bust) {
        super.onFillBusted(bust);
        lastBust = bust;
    }

    private void restartFromTokenOfLastReport() {
        advanceMillis(1);
        restartFromToken(ResumeToken.parse(tokenOfLastReport));
    }

    private void restartFromToken(ResumeToken token) {
        core.close();
        startSession(OPTIONS.withResumeToken(ResumeToken.parse(token.toString())));
    }

    private void sendBust(int origin, long position) {
        site.getActive()
                .sendMessage(
                        new FillBustedEncoder(),
                        bust -> bust.shard((short) FakeSite.SHARD)
                                .origin((short) origin)
                                .position(position)
                                .fillOrigin((short) 0)
                                .fillPosition(1)
                                .requestId(2)
                                .price(3)
                                .quantity(4)
                                .accountId(5)
                                .instrumentId(6)
                                .maker(BooleanType.FALSE)
                                .side(Side.BUY)
                                .reason("Wrong price"));
    }
}
