package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.CancelEndedEncoder;
import dev.mulberry.protocol.ExecutionReportEncoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.RequestStatusEncoder;
import dev.mulberry.protocol.RequestStatusQueryDecoder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A resent cancel whose final report the stream has passed reads that report when it gets {@code CancelEnded}. */
class ResentCancelTest extends SessionFixture {
    @BeforeEach
    void resendCancel() {
        startSession(OPTIONS);
        site.getActive().sendStreamPosition(20);
        sendRequest(new Cancel(2, BOND, 1));
    }

    @Test
    void finalReportIsReadAfterAFailoverHasInterruptedTheRepeatedAnswer() {
        repeatAcceptance();
        killActiveNode();
        repeatAcceptance();

        assertCancelEndedStartsStatusQuery();
    }

    @Test
    void finalReportIsReadIfTheStreamOvertakesTheRepeatedAnswer() {
        assertCancelEndedStartsStatusQuery();
    }

    @Test
    void finalReportOfAnotherSiteMayHaveTheTimestampOfTheAcceptance() {
        repeatAcceptance();

        site.getActive()
                .sendReport(
                        2,
                        11,
                        report -> report.timestamp(10)
                                .reportType(ReportType.CANCELLED)
                                .flags()
                                .duplicate(true));

        assertEvents("repeated 2", "repeated 2");
    }

    @Test
    void outcomeIsUnknownIfOnlyTheFinalReportIsArchived() {
        repeatAcceptance();
        assertCancelEndedStartsStatusQuery();
        FrameWriter reports = new FrameWriter();
        reports.endFrame(reports.beginFrame(new ExecutionReportEncoder())
                .requestId(2)
                .timestamp(10)
                .reportType(ReportType.CANCEL_PENDING)
                .counterpartyFirm(""));
        site.getActive()
                .sendMessage(
                        new RequestStatusEncoder(),
                        status -> status.queryId(site.getActive().lastQueryId)
                                .archivedThroughTimestamp(11)
                                .last(BooleanType.TRUE)
                                .putReports(reports.getBuffer(), 0, reports.getLength()));

        assertEvents("repeated 2", "OUTCOME_UNKNOWN 2");
    }

    private void repeatAcceptance() {
        site.getActive()
                .sendReport(
                        2,
                        10,
                        report -> report.reportType(ReportType.CANCEL_PENDING)
                                .flags()
                                .terminal(false)
                                .duplicate(true));
        assertEvents("repeated 2");
    }

    private void assertCancelEndedStartsStatusQuery() {
        site.getActive()
                .sendMessage(
                        new CancelEndedEncoder(), ended -> ended.requestId(2).instrumentId(BOND.id()));
        advanceMillis(5);

        assertThat(site.getActive().templateIds).contains(RequestStatusQueryDecoder.TEMPLATE_ID);
    }
}
