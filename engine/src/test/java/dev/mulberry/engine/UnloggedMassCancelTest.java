package dev.mulberry.engine;

import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.TimeInForce;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Site b has applied a mass cancel of site a without logging a copy. */
class UnloggedMassCancelTest extends Rules5Fixture {
    private static final long CANCEL_ID = 1000;
    private static final long REQUEST_ID = 2000;

    @BeforeEach
    void isolateSite() {
        venue.setIsolated(a.site, true);
    }

    @ParameterizedTest
    @ValueSource(ints = {INSTRUMENT, ALL_INSTRUMENTS})
    void postingIsRefusedUntilTheMassCancelWouldSpareIt(int instrumentId) {
        sendMassCancelAhead(DEALER, CANCEL_ID, instrumentId);
        b.restartFromSnapshot();
        venue.advance(900);
        b.offer(REQUEST_ID, 90);
        venue.advance(200);
        b.offer(REQUEST_ID, 90);
        healSite(a);

        assertThat(b.engine.getQueries().getPostingCount()).isOne();
        assertThat(b.refusals).containsExactly(Reason.NOT_CAUGHT_UP);
    }

    @Test
    void orderIsRefusedUntilTheSiteLogsACopy() {
        sendMassCancelAhead(TRADER, CANCEL_ID, ALL_INSTRUMENTS);
        b.buy(REQUEST_ID, TimeInForce.DAY, 5);
        b.commit(b.commands.writeMassCancel(TRADER, CANCEL_ID, ALL_INSTRUMENTS));
        b.buy(REQUEST_ID, TimeInForce.DAY, 5);
        healSite(a);

        assertThat(b.engine.getQueries().getWaitingOrderCount()).isOne();
        assertThat(b.refusals).containsExactly(Reason.NOT_CAUGHT_UP);
    }

    @Test
    void copyOfTheLatestMassCancelDoesNotEndTheRefusalForAnEarlierOne() {
        sendMassCancelAhead(DEALER, CANCEL_ID, ALL_INSTRUMENTS);
        sendMassCancelAhead(DEALER, CANCEL_ID + 1, ALL_INSTRUMENTS);
        b.commit(b.commands.writeMassCancel(DEALER, CANCEL_ID + 1, ALL_INSTRUMENTS));

        b.offer(REQUEST_ID, 90);

        assertThat(b.refusals).containsExactly(Reason.NOT_CAUGHT_UP);
    }

    @Test
    void requestsOfOtherScopesAreAccepted() {
        sendMassCancelAhead(DEALER, CANCEL_ID, INSTRUMENT + 1);
        sendMassCancelAhead(TRADER, CANCEL_ID, ALL_INSTRUMENTS);

        b.offer(REQUEST_ID, 90);

        assertThat(b.engine.getQueries().getPostingCount()).isOne();
    }

    @Test
    void withdrawnRequestIsRejectedAtOnce() {
        b.commit(b.commands.writeEarlyCancel(DEALER, CANCEL_ID, INSTRUMENT, CANCEL_ID - 1));
        sendMassCancelAhead(DEALER, CANCEL_ID, ALL_INSTRUMENTS);

        b.offer(CANCEL_ID - 1, 90);

        assertThat(b.findEvents(EventType.REJECTED)).map(Event::getReason).containsExactly(Reason.TARGET_CLOSED);
    }

    @Test
    void massCancelWithAFutureTimestampCausesNoRefusal() {
        b.offer(1, 90);
        long timestamp = b.engine.getLastTimestamp(b.site) + TimeUnit.MINUTES.toNanos(5);
        b.commit(b.commands.writeEarlyMassCancel(
                new PendingMassCancel(TRADER, CANCEL_ID, ALL_INSTRUMENTS, timestamp, /* followsTombstone= */ true)));

        assertThat(b.buyLocally(REQUEST_ID, 5)).isEqualTo(5);
    }

    @ParameterizedTest
    @CsvSource({"100, 0", "1100, 5"})
    void importedPostingFillsOnlyIfTheMassCancelSparesIt(int delayMillis, long expectedQuantity) {
        b.buy(REQUEST_ID, TimeInForce.DAY, 5);
        sendMassCancelAhead(DEALER, CANCEL_ID, ALL_INSTRUMENTS);
        b.restartFromSnapshot();
        venue.advance(delayMillis);

        c.offer(CANCEL_ID + 1, 90);
        venue.advancePastTimeouts();

        assertThat(b.sumFills(REQUEST_ID)).isEqualTo(expectedQuantity);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void earlierPostingThatIsImportedLateEndsWithoutAFill(boolean isFirstSiteLost) {
        b.buy(REQUEST_ID, TimeInForce.DAY, 5);
        c.offer(1, 90);
        venue.setIsolated(c.site, true);
        sendMassCancelAhead(DEALER, CANCEL_ID, INSTRUMENT);
        venue.advance(3000);

        healSite(c);
        if (isFirstSiteLost) {
            retireSite(a, b);
        } else {
            healSite(a);
        }
        venue.advance(6000);

        assertThat(b.sumFills(REQUEST_ID)).isZero();
        assertThat(c.engine.getQueries().getPostingCount()).isZero();
    }

    @Test
    void repeatWithoutAnAgeSparesALaterOrder() {
        sendMassCancelAhead(TRADER, CANCEL_ID, ALL_INSTRUMENTS);
        venue.advance(2000);
        b.buy(REQUEST_ID, TimeInForce.DAY, 5);

        b.commit(b.commands.writeMassCancel(TRADER, CANCEL_ID, ALL_INSTRUMENTS));
        healSite(a);

        assertThat(b.findEvents(EventType.ORDER_CANCELLED)).isEmpty();
        assertThat(b.engine.getQueries().getWaitingOrderCount()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"true, -2, 1", "false, -2, 1", "true, 500, 0", "false, 500, 0"})
    void repeatOfAnEarlierMassCancelSparesALaterOrder(boolean isStamping, long ageMillis, int expectedDuplicateCount) {
        for (int index = 0; index < 20; index++) {
            sendMassCancelAhead(TRADER, CANCEL_ID + index, ALL_INSTRUMENTS);
        }
        venue.advance(2000);
        b.buy(REQUEST_ID, TimeInForce.DAY, 5);
        b.restartFromSnapshot();

        b.stamping = isStamping;
        b.commit(b.commands.writeMassCancel(
                TRADER, CANCEL_ID, ALL_INSTRUMENTS, /* afterReconnection= */ false, ageMillis));
        venue.advance(500);
        b.stamping = true;
        b.commit(0);
        healSite(a);

        assertThat(b.engine.getQueries().getWaitingOrderCount()).isOne();
        assertThat(b.duplicateIndexes).hasSize(expectedDuplicateCount);
    }

    @Test
    void repeatEndsAnOrderAtTheThirdSiteAlthoughTheFirstIsLost() {
        c.buy(REQUEST_ID, TimeInForce.DAY, 5);
        sendMassCancelAhead(TRADER, CANCEL_ID, ALL_INSTRUMENTS);
        venue.advance(2000);

        b.commit(b.commands.writeMassCancel(TRADER, CANCEL_ID, ALL_INSTRUMENTS));
        retireSite(a, b);

        assertThat(c.engine.getQueries().getWaitingOrderCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatThatTheThirdSiteSendsAheadSparesALaterOrder(boolean followsTombstone) {
        sendMassCancelAhead(TRADER, CANCEL_ID, ALL_INSTRUMENTS);
        venue.advance(2000);
        b.buy(REQUEST_ID, TimeInForce.DAY, 5);

        c.commit(c.commands.writeMassCancel(TRADER, CANCEL_ID, ALL_INSTRUMENTS));
        b.commit(b.commands.writeEarlyMassCancel(new PendingMassCancel(
                TRADER, CANCEL_ID, ALL_INSTRUMENTS, c.engine.getLastTimestamp(c.site), followsTombstone)));

        assertThat(b.engine.getQueries().getWaitingOrderCount()).isOne();
    }

    private void sendMassCancelAhead(int accountId, long requestId, int instrumentId) {
        a.commit(a.commands.writeMassCancel(accountId, requestId, instrumentId));
        b.commit(b.commands.writeEarlyMassCancel(new PendingMassCancel(
                accountId, requestId, instrumentId, a.engine.getLastTimestamp(a.site), /* followsTombstone= */ true)));
    }
}
