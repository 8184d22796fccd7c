package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Report;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.ExecutionReportEncoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.RequestStatusEncoder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A forwarded amend has its final report in the home's log, which retention cuts separately. */
class ArchivedAmendTest extends SessionFixture {
    private static final int PENDING_SECONDS = 10;

    @Test
    void statusFailsIfTheFinalReportMayBeArchived() {
        assertThatThrownBy(() -> queryPendingAmend(PENDING_SECONDS + 1).getNow(List.of()))
                .hasMessageContaining("HISTORY_EXPIRED");
    }

    @Test
    void amendThatFollowsTheArchiveIsPending() {
        assertThat(queryPendingAmend(PENDING_SECONDS - 2).getNow(List.of()))
                .map(Report::type)
                .containsExactly(ReportType.AMEND_PENDING);
    }

    private CompletableFuture<List<Report>> queryPendingAmend(int archivedThroughSeconds) {
        startSession(OPTIONS);
        site.getActive().sendStreamPosition(20);
        RequestStatusQuery query = new RequestStatusQuery(BOND, 2, /* minTimestamp= */ 0);
        core.sendQuery(query);
        advanceMillis(5);
        FrameWriter reports = new FrameWriter();
        reports.endFrame(reports.beginFrame(new ExecutionReportEncoder())
                .requestId(2)
                .timestamp(TimeUnit.SECONDS.toNanos(PENDING_SECONDS))
                .reportType(ReportType.AMEND_PENDING)
                .counterpartyFirm(""));
        site.getActive()
                .sendMessage(
                        new RequestStatusEncoder(),
                        status -> status.queryId(site.getActive().lastQueryId)
                                .archivedThroughTimestamp(TimeUnit.SECONDS.toNanos(archivedThroughSeconds))
                                .last(BooleanType.TRUE)
                                .putReports(reports.getBuffer(), 0, reports.getLength()));
        advanceMillis(5);
        return query.getResult();
    }
}
