package dev.mulberry.engine;

import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.TimeInForce;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Site b has applied two mass cancels of one scope without logging a copy, and then imports a posting that they cover.
 */
class EarlierUnloggedMassCancelTest extends Rules5Fixture {
    private static final long LATEST_CANCEL_ID = 1001;
    private static final long ORDER_ID = 2000;

    @BeforeEach
    void sendMassCancelsAhead() {
        venue.setIsolated(a.site, true);
        b.buy(ORDER_ID, TimeInForce.DAY, 5);
        for (long requestId = LATEST_CANCEL_ID - 1; requestId <= LATEST_CANCEL_ID; requestId++) {
            sendMassCancelAhead(requestId);
        }
    }

    @Test
    void importedPostingDoesNotFill() {
        assertPostingEndsWithoutFill();
    }

    @Test
    void importedPostingDoesNotFillAfterALocalRepeatOfTheLatestMassCancel() {
        b.commit(b.commands.writeMassCancel(DEALER, LATEST_CANCEL_ID, ALL_INSTRUMENTS));

        assertPostingEndsWithoutFill();
    }

    @Test
    void importedPostingDoesNotFillAfterMoreMassCancelsThanTheSiteKeeps() {
        venue.advance(2000);
        for (int index = 1; index <= 33_000; index++) {
            sendMassCancelAhead(ORDER_ID + index);
        }

        assertPostingEndsWithoutFill();
    }

    private void sendMassCancelAhead(long requestId) {
        a.commit(a.commands.writeMassCancel(DEALER, requestId, ALL_INSTRUMENTS));
        b.commit(b.commands.writeEarlyMassCancel(new PendingMassCancel(
                DEALER, requestId, ALL_INSTRUMENTS, a.engine.getLastTimestamp(a.site), /* followsTombstone= */ true)));
    }

    private void assertPostingEndsWithoutFill() {
        venue.advance(100);
        c.offer(LATEST_CANCEL_ID + 1, 90);
        venue.advance(2000);
        healSite(a);
        venue.advancePastTimeouts();

        assertThat(c.engine.getQueries().getPostingCount()).as("posting count").isZero();
        assertThat(b.sumFills(ORDER_ID)).as("filled quantity").isZero();
    }
}
