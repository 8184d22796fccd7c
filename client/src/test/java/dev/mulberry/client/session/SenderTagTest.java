package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.protocol.EarlierCopy;
import dev.mulberry.protocol.ExecutionReportEncoder;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** If two processes generate one id, only the one whose request ran takes its reports as an answer. */
class SenderTagTest extends SessionFixture {
    private static final int FOREIGN_TAG = 77;

    @BeforeEach
    void startSessionWithGeneratedId() {
        generateIds(1);
        startSession(OPTIONS.withRequestTimeout(Duration.ofSeconds(2)));
    }

    @Test
    void eachCopyOfAGeneratedIdHasTheSameTagAndAChosenIdHasNone() {
        sendOrder(1);
        sendOrder(2);
        int senderTag = site.getActive().senderTags.get(0);
        killActiveNode();

        assertThat(senderTag).isNotZero();
        assertThat(site.getActive().senderTags).containsExactly(senderTag, Protocol.NO_SENDER_TAG);
    }

    @Test
    void aReportWithTheOwnTagIsTheAnswer() {
        sendOrder(1);
        int senderTag = site.getActive().senderTags.get(0);
        site.getActive().sendReport(1, 1, report -> report.senderTag(senderTag));
        advanceMillis(3_000);

        assertEvents("FILL 1");
    }

    @Test
    void anEqualOrderOfAnotherProcessIsNoOutcomeAfterAFailover() {
        site.getActive().inputStalled = true;
        sendOrder(1);
        killActiveNode();
        site.getActive().sendReport(1, 1, report -> report.senderTag(FOREIGN_TAG));
        advanceMillis(3_000);

        assertEvents("REQUEST_ID_REUSED 1", "FILL 1");
    }

    @Test
    void aDifferentOrderOfAnotherProcessIsADefiniteRejectionAfterAFailover() {
        sendOrder(1);
        killActiveNode();
        site.getActive().sendRejection(1, Reason.REQUEST_ID_REUSED);

        assertEvents("REQUEST_ID_REUSED 1");
    }

    @Test
    void aForeignTagAtAnotherSiteOrInstrumentIsNoCollision() {
        sendOrder(1);
        site.getActive()
                .sendReport(1, 1, report -> report.senderTag(FOREIGN_TAG).origin((short) 1));
        site.getActive()
                .sendReport(1, 1, report -> report.senderTag(FOREIGN_TAG).instrumentId(BOND.id() + 1));

        assertEvents("FILL 1", "confirmed b0-1-1", "FILL 1");
        assertThat(core.isAwaitingStart(1)).isTrue();
    }

    @Test
    void laterReportsOfAnotherProcessAreIgnoredUntilItsFirstIsRepeated() {
        site.getActive().sendStreamPosition(1);
        sendOrder(1);
        site.getActive().sendReport(1, 2, report -> report.flags().queued(true));
        advanceMillis(1);
        assertThat(core.isAwaitingStart(1)).isTrue();
        repeatQueuedReport(FOREIGN_TAG);

        assertEvents("FILL 1", "REQUEST_ID_REUSED 1");
    }

    /** A standby process has resent the order before this session's copy arrived. */
    @Test
    void anUntaggedFirstReportIsTheAnswerAndSkippedReportsAreRequestedAgain() {
        site.getActive().sendStreamPosition(1);
        sendOrder(1);
        site.getActive().sendReport(1, 2, report -> report.flags().queued(true));
        repeatQueuedReport(Protocol.NO_SENDER_TAG);
        advanceMillis(150);
        assertThat(site.getActive().requestIds).containsExactly(1L, 1L);
        site.getActive().sendReport(1, 2, report -> report.flags().queued(true).duplicate(true));
        advanceMillis(3_000);

        assertEvents("FILL 1", "repeated 1", "repeated 1");
    }

    @Test
    void theApplicationsResendAfterAnUnknownOutcomeKeepsTheTag() {
        site.getActive().sendStreamPosition(1);
        sendOrder(1);
        advanceMillis(2_200);
        sendOrder(1);
        repeatQueuedReport(FOREIGN_TAG);

        assertEvents("OUTCOME_UNKNOWN 1", "REQUEST_ID_REUSED 1");
    }

    @Test
    void theTagOutlastsARefusedResend() {
        site.getActive().sendStreamPosition(1);
        sendOrder(1);
        advanceMillis(2_200);
        sendOrder(1);
        site.getActive().sendRejection(1, Reason.OVERLOADED);
        advanceMillis(1);
        sendOrder(1);
        repeatQueuedReport(FOREIGN_TAG);

        assertEvents("OUTCOME_UNKNOWN 1", "OUTCOME_UNKNOWN 1", "REQUEST_ID_REUSED 1");
    }

    @Test
    void aGeneratedMassCancelIdOfAnotherProcessIsADefiniteRejectionAfterAFailover() {
        sendRequest(MassCancel.ofAllInstruments(1));
        killActiveNode();
        site.getActive().sendRejection(1, Reason.REQUEST_ID_REUSED, EarlierCopy.INVALID);

        assertEvents("REQUEST_ID_REUSED 1");
    }

    @Test
    void anEvictedMassCancelIdIsAnUnknownOutcomeAfterAFailover() {
        sendRequest(MassCancel.ofAllInstruments(1));
        killActiveNode();
        site.getActive().sendRejection(1, Reason.REQUEST_ID_REUSED);

        assertEvents("OUTCOME_UNKNOWN 1");
    }

    @Test
    void theEndOfAPendingAmendOfAnotherProcessIsNoOutcome() {
        sendAmendReport(
                1,
                ReportType.AMEND_PENDING,
                report -> report.senderTag(FOREIGN_TAG).flags().terminal(false));
        sendRequest(new Amend(1, BOND, 9, Protocol.UNCHANGED, 500));
        sendAmendReport(2, ReportType.AMENDED, report -> {});
        site.getActive().sendRejection(1, Reason.REQUEST_ID_REUSED);

        assertEvents("AMEND_PENDING 1", "AMENDED 1", "REQUEST_ID_REUSED 1");
    }

    private void repeatQueuedReport(int senderTag) {
        site.getActive()
                .sendReport(
                        1,
                        1,
                        report -> report.senderTag(senderTag)
                                .reportType(ReportType.QUEUED)
                                .flags()
                                .terminal(false)
                                .duplicate(true));
    }

    private void sendAmendReport(long position, ReportType type, Consumer<ExecutionReportEncoder> changes) {
        site.getActive()
                .sendReport(
                        1,
                        position,
                        report -> changes.accept(
                                report.reportType(type).targetRequestId(9).quantity(600)));
    }
}
