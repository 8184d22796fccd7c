package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Report;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;
import dev.mulberry.simulator.runtime.Recorder;
import dev.mulberry.simulator.runtime.Scheduler;
import org.junit.jupiter.api.Test;

/** The rules for two processes with one generated id fire. */
class CollisionCheckerTest {
    private static final int TRADER = 2;
    private static final int FIRST_TAG = 11;
    private static final int SECOND_TAG = 12;
    private static final Order ORDER = Order.buy(1, new Instrument(0, "BOND", 0), 100, 50);
    private static final EventId EVENT_ID = new EventId(0, 0, 1);

    private final CommittedLogs logs = new CommittedLogs();
    private final CollisionChecker checker = new CollisionChecker(
            new TrackedRequest<>(ORDER, TRADER, 0, _ -> false), logs, new Recorder(new Scheduler(1), null));
    private final CollisionChecker.Sender first = addSender(FIRST_TAG);
    private final CollisionChecker.Sender second = addSender(SECOND_TAG);

    @Test
    void oneOutcomeAndOneRefusalPass() {
        logFirstEvent();
        first.onReport(createReport());
        assertThat(checker.findMissingOutcome()).get().asString().contains("no answer to the sender " + SECOND_TAG);

        second.onRejected(ORDER, Reason.REQUEST_ID_REUSED, "");
        assertThat(checker.findMissingOutcome()).isEmpty();
    }

    @Test
    void outcomeOfAnotherSenderIsCaught() {
        logFirstEvent();

        assertThatThrownBy(() -> second.onReport(createReport())).hasMessageContaining("for its outcome");
    }

    @Test
    void runAfterARefusalIsCaught() {
        first.onRejected(ORDER, Reason.OVERLOADED, "");
        logFirstEvent();

        assertThatThrownBy(checker::findMissingOutcome).hasMessageContaining("but has run");
    }

    @Test
    void refusalForAnIdThatNoRequestHasTakenIsCaught() {
        assertThatThrownBy(() -> second.onRejected(ORDER, Reason.REQUEST_ID_REUSED, ""))
                .hasMessageContaining("no request has taken");
    }

    private CollisionChecker.Sender addSender(int senderTag) {
        CollisionChecker.Sender sender = checker.addSender();
        sender.recordSend(senderTag, _ -> false);
        return sender;
    }

    private void logFirstEvent() {
        Event queued = new Event()
                .reset(EventType.ORDER_QUEUED)
                .set(EventField.ACCOUNT_ID, TRADER)
                .set(EventField.REQUEST_ID, ORDER.requestId());
        queued.setSenderTag(FIRST_TAG);
        logs.addEvent(0, new CommittedEvent(EVENT_ID, 1, queued));
    }

    private static Report createReport() {
        return new Report(
                EVENT_ID,
                0,
                ReportType.QUEUED,
                Reason.NONE,
                false,
                false,
                false,
                TRADER,
                0,
                ORDER.requestId(),
                0,
                Side.BUY,
                100,
                0,
                0,
                50,
                0,
                0);
    }
}
