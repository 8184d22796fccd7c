package dev.mulberry.engine;

import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.TimeInForce;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Site b has accepted mass cancels and then an order, when one mass cancel of site a arrives ahead of a backlog. */
class EarlyCopyLimitTest extends ThreeSiteFixture {
    private static final long ORDER_ID = 10;
    private static final long CANCEL_ID = 11;

    @Test
    void earlyCopyEndsAnOrderThatFollowsOneLocalMassCancel() {
        assertEarlyCopyEndsOrder(1);
    }

    @Test
    @ExpectedToFail("site b drops the copy, because it has logged two mass cancels of the scope within 1 s")
    void earlyCopyEndsAnOrderThatFollowsTwoLocalMassCancels() {
        assertEarlyCopyEndsOrder(2);
    }

    private void assertEarlyCopyEndsOrder(int localMassCancelCount) {
        venue.setIsolated(a.site, true);
        for (int requestId = 1; requestId <= localMassCancelCount; requestId++) {
            b.commit(b.commands.writeMassCancel(TRADER, requestId, ALL_INSTRUMENTS));
        }
        b.buy(ORDER_ID, TimeInForce.DAY, 5);
        venue.advance(300);
        a.commit(a.commands.writeMassCancel(TRADER, CANCEL_ID, ALL_INSTRUMENTS));
        long timestamp = a.findEvents(EventType.MASS_CANCELLED).getLast().getTimestamp();

        b.commit(b.commands.writeEarlyMassCancel(TRADER, CANCEL_ID, ALL_INSTRUMENTS, timestamp));
        b.offer(1, 90);
        venue.advancePastTimeouts();

        assertThat(b.findEvents(EventType.FILL)).isEmpty();
    }
}
