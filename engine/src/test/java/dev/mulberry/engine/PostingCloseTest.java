package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.protocol.TimeInForce;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A close that cancels postings needs one event for each, from its home. */
class PostingCloseTest extends ThreeSiteFixture {
    private static final int POSTING_COUNT = 600;

    @Test
    void eachPostingGetsOneEventAndNoPendingRow() {
        for (int index = 0; index < POSTING_COUNT; index++) {
            venue.getSite(index % 3).offer(1 + index, 90);
        }
        venue.advancePastTimeouts();

        venue.getSites().forEach(PostingCloseTest::closeVenue);
        venue.getSites().forEach(TestSite::restartFromSnapshot);
        venue.advance(10_000);

        for (TestSite site : venue.getSites()) {
            assertThat(countOwnEvents(site, EventType.CANCEL_PENDING)).isZero();
            assertThat(countOwnEvents(site, EventType.CANCELLED)).isEqualTo(POSTING_COUNT / 3);
            assertThat(site.engine.getQueries().getPostingCount()).isZero();
        }
    }

    @Test
    void finalQuantityIncludesTheFillOfASiteThatGetsTheCloseLate() {
        offerEverywhere(a, 90);
        venue.setIsolated(c.site, true);
        List.of(a, b).forEach(PostingCloseTest::closeVenue);
        venue.advance(10_000);
        assertThat(countOwnEvents(a, EventType.CANCEL_PENDING)).isOne();
        assertThat(countOwnEvents(b, EventType.CANCEL_PENDING)).isZero();
        assertThat(countOwnEvents(a, EventType.CANCELLED)).isZero();

        assertThat(c.buyLocally(2, 5)).isEqualTo(5);
        healSite(c);
        venue.advancePastTimeouts();

        assertThat(a.findEvents(EventType.CANCELLED))
                .map(event -> event.get(EventField.FILLED_QUANTITY))
                .containsOnly(5L);
    }

    @Test
    void siteMovesNoQuotaOnceItHasTheClose() {
        offerEverywhere(a, 90);
        venue.setCut(b.site, c.site, true);
        venue.setCut(b.site, a.site, true);
        closeVenue(b);

        c.buy(2, TimeInForce.IOC, 90);
        venue.advance(TestVenue.ROUND_TRIP_MILLIS);

        assertThat(countOwnEvents(a, EventType.TRANSFER)).isPositive();
        assertThat(countOwnEvents(b, EventType.TRANSFER)).isZero();
    }

    @Test
    void nextHomeCancelsThePostingsOfAHomeThatIsLostBeforeItsSweep() {
        offerEverywhere(c, 90);
        venue.getSites().forEach(PostingCloseTest::closeVenue);
        venue.advance(TestVenue.ROUND_TRIP_MILLIS);
        venue.setIsolated(c.site, true);
        venue.advance(10_000);
        assertThat(a.engine.getQueries().getPostingCount()).isOne();

        retireSite(c, a);
        venue.advancePastTimeouts();

        assertThat(List.of(
                        a.engine.getQueries().getPostingCount(),
                        b.engine.getQueries().getPostingCount()))
                .containsOnly(0);
    }

    private static long countOwnEvents(TestSite site, EventType type) {
        return site.getLog(site.site).stream()
                .filter(logged -> logged.event().getType() == type)
                .count();
    }

    private static void closeVenue(TestSite site) {
        site.commit(site.commands.writeOperatorWithdrawal(
                /* controlVersion= */ 10, Withdrawals.ALL_ACCOUNTS, /* cancelPostings= */ true, -1));
    }
}
