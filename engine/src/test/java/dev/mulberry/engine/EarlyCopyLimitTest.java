package dev.mulberry.engine;

import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.TimeInForce;
import org.junit.jupiter.api.Test;

/** Site b has accepted mass cancels and then an order, when one mass cancel of site a arrives ahead of a backlog. */
class EarlyCopyLimitTest extends ThreeSiteFixture {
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
