package dev.mulberry.engine;

import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.TimeInForce;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site b has accepted mass cancels and then an order, when one mass cancel of site a arrives ahead of a backlog. */
class EarlyCopyLimitTest extends Rules5Fixture {
    private static final long ORDER_ID = 10;
    private static final long CANCEL_ID = 11;

    @Test
    void earlyCopyEndsAnOrderThatFollowsOneLocalMassCancel() {
        assertEarlyCopyEndsOrder(1);
    }

    @Test
    void earlyCopyEndsAnOrderThatFollowsTwoLocalMassCancels() {
        assertEarlyCopyEndsOrder(2);
    }

    @Test
    void copyAboveTheLimitEndsOnlyTheOrdersThatItCovers() {
        reachEarlyCopyLimit(TRADER);
        b.buy(ORDER_ID, TimeInForce.DAY, 5);
        a.commit(a.commands.writeMassCancel(TRADER, CANCEL_ID, ALL_INSTRUMENTS));
        venue.advance(1500);
        b.buy(CANCEL_ID + 1, TimeInForce.DAY, 5);

        sendLastMassCancelAhead();
        b.restartFromSnapshot();
        b.offer(1, 90);
        venue.advancePastTimeouts();

        assertThat(b.findEvents(EventType.FILL)).map(Event::getRequestId).containsExactly(CANCEL_ID + 1);
        assertThat(b.findEvents(EventType.MASS_CANCELLED)).hasSize(2);
    }

    @Test
    void copyAboveTheLimitEndsAPosting() {
        reachEarlyCopyLimit(DEALER);
        b.offer(3, 90);
        a.commit(a.commands.writeMassCancel(DEALER, CANCEL_ID, ALL_INSTRUMENTS));

        sendLastMassCancelAhead();
        b.buy(ORDER_ID, TimeInForce.DAY, 5);
        healSite(a);
        venue.advancePastTimeouts();

        assertThat(b.findEvents(EventType.FILL)).isEmpty();
    }

    @Test
    void copyAboveTheLimitEndsAThirdSitesPostingAfterItsFirstSiteIsLost() {
        reachEarlyCopyLimit(DEALER);
        venue.advance(TestVenue.ROUND_TRIP_MILLIS);
        offerEverywhere(c, 90);
        a.commit(a.commands.writeMassCancel(DEALER, CANCEL_ID, ALL_INSTRUMENTS));
        sendLastMassCancelAhead();

        retireSite(a, b);
        venue.advance(6000);

        assertThat(c.findEvents(EventType.MASS_CANCELLED)).hasSize(2);
        assertThat(c.findAnswerTypes(CANCEL_ID)).containsExactly(EventType.CANCEL_PENDING, EventType.CANCELLED);
        assertThat(c.engine.getQueries().getPostingCount()).isZero();
    }

    @Test
    void loggedCopyOfARepeatSparesAPostingThatFollowsTheFirstCopy() {
        assertRepeatSparesLaterPosting(/* followsTombstone= */ false);
    }

    @Test
    void unloggedCopyOfARepeatSparesAPostingThatFollowsTheFirstCopy() {
        assertRepeatSparesLaterPosting(/* followsTombstone= */ true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void postingThatAnUnloggedFirstCopyHoldsIsCancelled(boolean isFirstSiteLost) {
        venue.setIsolated(a.site, true);
        postAndSendCopyAhead(/* followsTombstone= */ true);
        assertThat(b.findEvents(EventType.SUSPENDED)).hasSize(1);

        if (isFirstSiteLost) {
            retireSite(a, c);
        } else {
            healSite(a);
        }

        assertThat(b.findAnswerTypes(CANCEL_ID)).contains(EventType.CANCELLED);
        assertThat(b.engine.getQueries().getPostingCount()).isZero();
    }

    private void assertRepeatSparesLaterPosting(boolean followsTombstone) {
        venue.setIsolated(c.site, true);
        c.commit(c.commands.writeMassCancel(DEALER, CANCEL_ID, ALL_INSTRUMENTS));
        postAndSendCopyAhead(followsTombstone);

        healSite(c);
        venue.advance(6000);

        assertThat(b.buyLocally(ORDER_ID + 1, 5)).isEqualTo(5);
    }

    private void postAndSendCopyAhead(boolean followsTombstone) {
        venue.advance(5000);
        b.offer(CANCEL_ID + 1, 90);
        a.commit(a.commands.writeMassCancel(DEALER, CANCEL_ID, ALL_INSTRUMENTS));
        b.commit(b.commands.writeEarlyMassCancel(new PendingMassCancel(
                DEALER, CANCEL_ID, ALL_INSTRUMENTS, a.engine.getLastTimestamp(a.site), followsTombstone)));
        b.restartFromSnapshot();
        assertThat(b.buyLocally(ORDER_ID, 5)).isZero();
    }

    private void reachEarlyCopyLimit(int accountId) {
        venue.setIsolated(a.site, true);
        for (int requestId = 1; requestId <= 2; requestId++) {
            a.commit(a.commands.writeMassCancel(accountId, requestId, ALL_INSTRUMENTS));
            sendLastMassCancelAhead();
        }
    }

    private void sendLastMassCancelAhead() {
        Event event = a.findEvents(EventType.MASS_CANCELLED).getLast();
        b.commit(b.commands.writeEarlyMassCancel(
                event.getAccountId(), event.getRequestId(), ALL_INSTRUMENTS, event.getTimestamp()));
    }

    private void assertEarlyCopyEndsOrder(int localMassCancelCount) {
        venue.setIsolated(a.site, true);
        for (int requestId = 1; requestId <= localMassCancelCount; requestId++) {
            b.commit(b.commands.writeMassCancel(TRADER, requestId, ALL_INSTRUMENTS));
        }
        b.buy(ORDER_ID, TimeInForce.DAY, 5);
        venue.advance(300);
        a.commit(a.commands.writeMassCancel(TRADER, CANCEL_ID, ALL_INSTRUMENTS));

        sendLastMassCancelAhead();
        b.offer(1, 90);
        venue.advancePastTimeouts();

        assertThat(b.findEvents(EventType.FILL)).isEmpty();
        assertThat(b.findEvents(EventType.MASS_CANCELLED)).hasSize(localMassCancelCount + 1);
    }
}
