package dev.mulberry.client.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResolutionTest {
    private static final long TARGET_ID = 1;
    private static final long CANCEL_ID = 2;

    private final List<Report> status = new ArrayList<>();

    @Test
    void fillsCountEvenIfAnotherSiteRejectedACopy() {
        addTargetReport(ReportType.FILL, 20);
        addTargetReport(ReportType.FILL, 30);
        addTargetReport(ReportType.REJECTED, 0);

        Resolution resolution = Resolution.of(addFinalCancel(Reason.OUTCOME_UNKNOWN), status);

        assertThat(resolution.hasRun()).isTrue();
        assertThat(resolution.getFilledQuantity()).isEqualTo(50);
    }

    @Test
    void amendCountsAsRunFromItsAcceptanceUntilItsRejection() {
        Report cancelled = addFinalCancel(Reason.OUTCOME_UNKNOWN);
        assertThat(Resolution.of(cancelled, status).hasRun()).isFalse();
        addTargetReport(ReportType.AMEND_PENDING, 0);
        assertThat(Resolution.of(cancelled, status).hasRun()).isTrue();
        addTargetReport(ReportType.REJECTED, 0);
        assertThat(Resolution.of(cancelled, status).hasRun()).isFalse();
    }

    @Test
    void incompleteStatusLeavesTheOutcomeUnknown() {
        Report cancelled = addFinalCancel(Reason.TARGET_CLOSED);

        assertThatThrownBy(() -> Resolution.of(cancelled, List.of()))
                .hasMessageContainingAll("OUTCOME_UNKNOWN", "lacks");
        assertThatThrownBy(() -> Resolution.of(cancelled, status))
                .hasMessageContainingAll("OUTCOME_UNKNOWN", "archived");
    }

    private void addTargetReport(ReportType type, long quantity) {
        addReport(type, Reason.NONE, TARGET_ID, quantity);
    }

    private Report addFinalCancel(Reason reason) {
        addReport(ReportType.CANCELLED, reason, CANCEL_ID, 0);
        return status.get(status.size() - 1);
    }

    private void addReport(ReportType type, Reason reason, long requestId, long quantity) {
        status.add(new Report(
                new EventId(0, 0, status.size() + 1),
                0,
                type,
                reason,
                false,
                false,
                false,
                1,
                0,
                requestId,
                requestId == CANCEL_ID ? TARGET_ID : 0,
                Side.BUY,
                100,
                quantity,
                Protocol.UNKNOWN_QUANTITY,
                Protocol.UNKNOWN_QUANTITY,
                0,
                0));
    }
}
