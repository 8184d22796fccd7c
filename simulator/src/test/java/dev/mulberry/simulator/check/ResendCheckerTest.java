package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Order;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.ExecutionReportEncoder;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Recorder;
import dev.mulberry.simulator.runtime.Scheduler;
import dev.mulberry.simulator.runtime.Violation;
import java.time.Duration;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The checks of resent requests fire. */
class ResendCheckerTest {
    private static final int TRADER = 2;
    private static final Order ORDER = Order.buy(1, new Instrument(0, "BOND", 0), 100, 50);

    private final Scheduler scheduler = new Scheduler(1);
    private final Checkers checkers = new Checkers(ClusterSettings.DEFAULT, scheduler, new Recorder(scheduler, null));
    private final SessionChecker session = checkers.createSessionChecker(TRADER);

    @Test
    void refusedRepeatOfAnExecutedOrderIsCaught() {
        startOrder();
        session.trackRequest(ORDER, 0);

        assertViolation("executed request was refused", () -> session.onRejected(ORDER, Reason.RATE_LIMIT, ""));
        assertViolation(
                "resend was refused",
                () -> session.trackResends(List.of(ORDER)).onRejected(ORDER, Reason.RATE_LIMIT, ""));
    }

    @Test
    void unknownOutcomeOfARememberedOrderIsCaught() {
        startOrder();
        ResendChecker resends = session.trackResends(List.of(ORDER));
        resends.onRejected(
                ORDER, Reason.OUTCOME_UNKNOWN, "the request may have been executed (UNAVAILABLE: no leader)");
        assertViolation("must remember", () -> resends.onRejected(ORDER, Reason.OUTCOME_UNKNOWN, "evicted"));

        scheduler.runFor(Duration.ofSeconds(21));
        resends.onRejected(ORDER, Reason.OUTCOME_UNKNOWN, "evicted");
    }

    @Test
    void repeatAfterTheStartOfAReplacementKeepsTheLossOfItsFirstCopy() {
        session.trackRequest(ORDER, 0);
        checkers.getLogs().declareSiteLost(0);
        checkers.recordSiteReplacement(0);

        assertThat(session.trackRequest(ORDER, 0).mayHaveReachedLostSite()).isTrue();
        assertThat(session.trackRequest(Order.buy(2, ORDER.instrument(), 100, 50), 0)
                        .mayHaveReachedLostSite())
                .isFalse();
    }

    @Test
    void resendWithoutItsFirstFillIsCaught() {
        ResendChecker resends = session.trackResends(List.of(ORDER));
        resends.onEncodedReport(encodeFill(30, 50));
        assertThat(session.findMissingDelivery(false)).get().asString().contains("no complete outcome");

        resends.onEncodedRepeatedAnswer(encodeFill(20, 20));
        assertThat(session.findMissingDelivery(false)).isEmpty();
    }

    @Test
    void answerThatTheLibraryWouldIgnoreIsCaught() {
        session.trackRequest(ORDER, 1);
        assertViolation("does not match", () -> session.onEncodedReport(encodeFill(50, 50)));
    }

    private void startOrder() {
        session.trackRequest(ORDER, 0);
        Event queued = new Event()
                .reset(EventType.ORDER_QUEUED)
                .set(EventField.ACCOUNT_ID, TRADER)
                .set(EventField.REQUEST_ID, ORDER.requestId())
                .set(EventField.FLAGS, Event.FLAG_FIRST);
        queued.setTime(scheduler.getWallNanos(), scheduler.getWallNanos());
        checkers.getRequestChecker().checkCommit(new CommittedEvent(new EventId(0, 0, 1), 1, queued));
    }

    private static ExecutionReportDecoder encodeFill(long quantity, long filledQuantity) {
        UnsafeBuffer buffer = new UnsafeBuffer(
                new byte[ExecutionReportEncoder.BLOCK_LENGTH + ExecutionReportEncoder.counterpartyFirmHeaderLength()]);
        new ExecutionReportEncoder()
                .wrap(buffer, 0)
                .reportType(ReportType.FILL)
                .requestId(ORDER.requestId())
                .quantity(quantity)
                .filledQuantity(filledQuantity)
                .remainingQuantity(ORDER.quantity() - filledQuantity)
                .flags()
                .terminal(filledQuantity == ORDER.quantity());
        return new ExecutionReportDecoder()
                .wrap(buffer, 0, ExecutionReportDecoder.BLOCK_LENGTH, ExecutionReportDecoder.SCHEMA_VERSION);
    }

    private static void assertViolation(String expectedText, Runnable step) {
        assertThatThrownBy(step::run).isInstanceOf(Violation.class).hasMessageContaining(expectedText);
    }
}
