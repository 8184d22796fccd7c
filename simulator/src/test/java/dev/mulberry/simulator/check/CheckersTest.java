package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Order;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Recorder;
import dev.mulberry.simulator.runtime.Scheduler;
import dev.mulberry.simulator.runtime.Violation;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Feeds each checker a history with one planted violation. */
class CheckersTest {
    private static final int DEALER = 1;
    private static final int TRADER = 2;
    private static final Instrument BOND = new Instrument(0, "BOND", 0);
    private static final Order ORDER = Order.buy(1, BOND, 100, 50);

    private final Scheduler scheduler = new Scheduler(1);
    private final Checkers checkers = new Checkers(ClusterSettings.DEFAULT, scheduler, new Recorder(scheduler, null));
    private final CommittedLogs logs = checkers.getLogs();
    private final EscrowChecker escrow = checkers.getEscrowChecker();
    private final RequestChecker requests = checkers.getRequestChecker();
    private final TimestampChecker timestamps = new TimestampChecker();
    private final SessionChecker session = checkers.createSessionChecker(TRADER);
    private long lastIndex;

    @Test
    void replacedCommittedEventIsCaught() {
        CommittedEvent original = commitEvent(0, createFill(1));
        assertViolation("was replaced", () -> logs.addEvent(0, new CommittedEvent(original.id(), 99, createFill(2))));
    }

    @Test
    void importOfAnUncommittedEventIsCaught() {
        assertViolation(
                "never committed", () -> logs.addEvent(1, new CommittedEvent(new EventId(0, 0, 1), 1, createFill(1))));
    }

    @Test
    void transferSpentTwiceIsCaughtBeforeAnyOversell() {
        postThirtyPerSite();
        escrow.checkCommit(commitEvent(
                0, new Event().reset(EventType.TRANSFER).set(EventField.SITE, 1).addItem(DEALER, 1, 0, 10)));
        escrow.checkCommit(commitEvent(1, createFill(40)));
        assertViolation("holds at most 0", () -> escrow.checkCommit(commitEvent(1, createFill(10))));
    }

    @Test
    void fillAboveAFinalReductionIsCaught() {
        postThirtyPerSite();
        escrow.checkCommit(commitEvent(0, createDealerEvent(EventType.AMENDED).set(EventField.QUANTITY, 20)));
        assertViolation("oversell", () -> escrow.checkCommit(commitEvent(1, createFill(21))));
    }

    @Test
    void increaseThatALostSiteAndItsSuccessorBothSellIsCaught() {
        postThirtyPerSite();
        logs.declareSiteLost(2);
        Event increase = createDealerEvent(EventType.AMENDED)
                .set(EventField.REQUEST_ID, 2)
                .set(EventField.QUANTITY, 1000);
        escrow.checkCommit(commitEvent(2, increase));
        escrow.checkCommit(commitEvent(2, createFill(940)));
        escrow.checkCommit(commitEvent(0, increase));
        escrow.checkCommit(commitEvent(0, createFill(60)));
        assertViolation("1001 of 1000", () -> escrow.checkCommit(commitEvent(0, createFill(1))));
    }

    @Test
    void fillAfterAFinalCancelIsCaught() {
        postThirtyPerSite();
        escrow.checkCommit(commitEvent(0, createDealerEvent(EventType.CANCELLED)));
        assertViolation("oversell", () -> escrow.checkCommit(commitEvent(2, createFill(1))));
    }

    @Test
    void repeatedExecutionAndFalseRefusalAreCaught() {
        session.trackRequest(ORDER, 0);
        Event first = createFill(1).set(EventField.FLAGS, Event.FLAG_FIRST);
        requests.checkCommit(commitEvent(0, first));
        assertViolation("ran twice", () -> requests.checkCommit(commitEvent(0, first)));
        assertViolation("executed request was refused", () -> session.onRejected(ORDER, Reason.OVERLOADED, ""));
    }

    @Test
    void refusedCancelIsCaught() {
        Cancel cancel = session.trackRequest(Cancel.of(2, ORDER), 0).getRequest();
        assertViolation("cancel was refused", () -> session.onRejected(cancel, Reason.OVERLOADED, ""));
    }

    @Test
    void earlyConfirmationIsCaught() {
        commitEvent(0, createFill(1));
        assertViolation("no second site", () -> session.onConfirmed(0, 0, lastIndex));
    }

    @Test
    void undeliveredFillIsCaught() {
        commitEvent(0, createFill(1));
        assertThat(session.findMissingDelivery(false).orElseThrow()).contains("no report");
    }

    @Test
    void readThatGoesBackwardsIsCaught() {
        session.beginRead(0).accept(new Cursor(5, 5, 5));
        assertViolation("after it had seen", () -> session.beginRead(0).accept(new Cursor(9, 4, 9)));
    }

    @Test
    void badTimestampsAreCaught() {
        CommittedEvent fill = commitEvent(0, createFill(1));
        long nowNanos = scheduler.getWallNanos();
        TimestampChecker.ViewKey view = new TimestampChecker.ViewKey(0, 0, 0);
        assertViolation(
                "ahead of true time", () -> timestamps.checkCommit(view, fill, nowNanos - TimeUnit.SECONDS.toNanos(2)));
        timestamps.checkApplication(view, 1, 1, fill.event(), nowNanos);
        assertViolation("sorts before", () -> timestamps.checkCommit(view, fill, nowNanos));
        assertViolation("stable history", () -> timestamps.checkApplication(view, 2, 1, fill.event(), nowNanos));
    }

    @Test
    void oddLotIsCaughtEvenAfterAReserveWasReclaimed() {
        LotSizeChecker checker = new LotSizeChecker(BOND, 2);
        commitEvent(0, new Event().reset(EventType.PARK).addItem(DEALER, 1, 0, 10));
        commitEvent(1, new Event().reset(EventType.FENCE_VOTE));
        commitEvent(1, createFill(4));
        checker.checkEvents(logs);

        commitEvent(1, createFill(5));
        assertViolation("not in lots", () -> checker.checkEvents(logs));
    }

    @ParameterizedTest
    @ValueSource(strings = {"share", "fill", "move", "remainder"})
    void quantityBelowTheMinimumFillIsCaught(String kind) {
        postThirtyPerSite();
        commitEvent(0, new Event().reset(EventType.TRANSFER).addItem(DEALER, 1, 0, 10));
        commitEvent(1, createFill(40));
        new MinFillChecker(BOND, 10).checkEvents(logs);

        commitEvent(
                1,
                switch (kind) {
                    case "share" -> new Event().reset(EventType.POSTED).set(EventField.QUANTITY_B, 9);
                    case "fill" -> createFill(9);
                    case "move" -> new Event().reset(EventType.PARK).addItem(DEALER, 1, 0, 9);
                    default -> createDealerEvent(EventType.AMENDED).set(EventField.QUANTITY, 49);
                });
        assertViolation(kind + " of 9 is below", () -> new MinFillChecker(BOND, 10).checkEvents(logs));
    }

    @Test
    void fillAtAnEarlierPriceIsCaughtOnlyAtASiteThatWasSaidToHaveTheAmend() {
        RepriceChecker checker = new RepriceChecker(logs);
        CommittedEvent amend =
                commitEvent(0, createDealerEvent(EventType.REPRICED).set(EventField.PRICE, 101));
        commitEvent(1, createFill(1).set(EventField.PRICE, 100));
        checker.recordAnswer(amend.id(), /* pendingSites= */ List.of(2));
        commitEvent(1, createFill(1).set(EventField.PRICE, 101));
        commitEvent(2, createFill(1).set(EventField.PRICE, 100));
        checker.checkFills();

        commitEvent(1, createFill(1).set(EventField.PRICE, 100));
        assertViolation("has an earlier price", checker::checkFills);
    }

    private void postThirtyPerSite() {
        Event posted = new Event()
                .reset(EventType.POSTED)
                .set(EventField.ACCOUNT_ID, DEALER)
                .set(EventField.REQUEST_ID, 1)
                .set(EventField.QUANTITY, 90);
        IntStream.range(0, 3).forEach(site -> posted.set(EventField.getQuantityField(site), 30));
        escrow.checkCommit(commitEvent(0, posted));
    }

    private CommittedEvent commitEvent(int site, Event event) {
        lastIndex++;
        event.setTime(scheduler.getWallNanos(), scheduler.getWallNanos());
        CommittedEvent committed = new CommittedEvent(new EventId(0, site, lastIndex), lastIndex, event);
        logs.addEvent(site, committed);
        return committed;
    }

    private static Event createDealerEvent(EventType type) {
        return new Event().reset(type).set(EventField.ACCOUNT_ID, DEALER).set(EventField.TARGET_REQUEST_ID, 1);
    }

    private static Event createFill(long quantity) {
        return new Event()
                .reset(EventType.FILL)
                .set(EventField.ACCOUNT_ID, TRADER)
                .set(EventField.REQUEST_ID, ORDER.requestId())
                .set(EventField.POSTING_ACCOUNT_ID, DEALER)
                .set(EventField.POSTING_REQUEST_ID, 1)
                .set(EventField.QUANTITY, quantity);
    }

    private static void assertViolation(String expectedText, Runnable step) {
        assertThatThrownBy(step::run).isInstanceOf(Violation.class).hasMessageContaining(expectedText);
    }
}
