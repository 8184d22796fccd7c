package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cancel that is sent ahead of a backlog which still holds its target. */
class EarlyCancelTargetTest extends ThreeSiteFixture {
    private static final long CANCEL_ID = 1_000_000;

    @Test
    void timeoutOfAStoppedPostingSparesAnotherAccountsPostingInItsRow() {
        int otherDealer = DEALER + 100;
        b.commit(b.commands.writeEarlyCancel(DEALER, CANCEL_ID, INSTRUMENT, 1));
        offerEverywhere(a, 90);
        a.cancel(DEALER, CANCEL_ID, 1);
        venue.advance(3000);
        assertThat(b.engine.getQueries().getPostingCount()).isZero();

        b.commit(b.commands.writeEarlyCancel(otherDealer, 2, INSTRUMENT, 1));
        a.commit(a.commands.writePost(otherDealer, 1, INSTRUMENT, Side.SELL, PRICE, 90, 0, 0));
        venue.advance(10_000);

        assertThat(b.findEvents(EventType.CANCEL_PENDING))
                .filteredOn(event -> event.getAccountId() == otherDealer)
                .extracting(event -> event.getRequestId())
                .containsExactly(2L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void earlyCancelStopsAPostingThatIsImportedLater(boolean isHomeLost) {
        b.buy(1, TimeInForce.DAY, 5);
        venue.advancePastTimeouts();
        a.offer(2, 90);
        venue.setIsolated(a.site, true);
        b.commit(b.commands.writeEarlyCancel(DEALER, CANCEL_ID, INSTRUMENT, 2));
        b.restartFromSnapshot();
        b.importFrom(a);
        a.cancel(DEALER, CANCEL_ID, 2);

        if (isHomeLost) {
            retireSite(a, b);
        } else {
            healSite(a);
        }
        venue.advance(6000);

        assertThat(b.findEvents(EventType.FILL)).isEmpty();
        assertThat(c.engine.getQueries().getPostingCount()).isZero();
        assertThat(c.findEvents(EventType.CANCELLED)).hasSize(1);
    }
}
