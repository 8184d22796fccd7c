package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.protocol.TimeInForce;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator at site a gives a close or a disable, which has ended when a site applies its watermark. */
class OperatorWatermarkTest extends ThreeSiteFixture {
    private static final int SEQUENCE = 10;

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 900", "1, -900", Withdrawals.ALL_ACCOUNTS + ", 0"})
    void importedPostingIsCoveredUnlessItsSiteHadTheChange(int accountId, int offsetMillis) {
        c.clockOffsetNanos = TimeUnit.MILLISECONDS.toNanos(offsetMillis);
        c.offer(1, 90);
        long firstPostingIndex = c.engine.getLastIndex(c.site);
        applyWatermark(a, accountId, TestSite.START_WALL_NANOS);
        applyWatermark(c, accountId, TestSite.START_WALL_NANOS);
        venue.getSites().forEach(TestSite::restartFromSnapshot);
        c.offer(2, 90);
        a.buy(3, TimeInForce.DAY, 5);

        a.importFrom(c, 0, c.site, 1, firstPostingIndex);
        a.runDueWork();
        venue.advancePastTimeouts();

        assertThat(a.findEvents(EventType.FILL))
                .map(fill -> fill.get(EventField.POSTING_REQUEST_ID))
                .containsExactly(2L);
    }

    @Test
    void siteWithoutAValidClockCoversAPostingThatItImportsLater() {
        venue.advance(60_000);
        c.offer(1, 90);
        b.stamping = false;
        applyWatermark(b, DEALER, TestSite.START_WALL_NANOS + a.nowNanos);
        b.stamping = true;
        b.runDueWork();

        b.importFrom(c);

        assertThat(b.buyLocally(2, 5)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void changeThatIsDatedInTheFutureSparesLaterPostings(boolean hasValidClock) {
        a.stamping = hasValidClock;
        applyWatermark(a, DEALER, TestSite.START_WALL_NANOS + TimeUnit.HOURS.toNanos(1));
        a.stamping = true;
        venue.advance(1100);

        offerEverywhere(c, 90);

        assertThat(a.buyLocally(2, 5)).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(ints = {TRADER, Withdrawals.ALL_ACCOUNTS})
    void changeThatArrivesBeforeASetbackIsNoticedEndsAnEarlierOrder(int accountId) {
        venue.setIsolated(c.site, true);
        c.hasReferenceTime = true;
        c.clockOffsetNanos = TimeUnit.MINUTES.toNanos(5);
        c.buy(1, TimeInForce.DAY, 5);
        c.clockOffsetNanos = 0;
        c.stamping = false;
        venue.advance(3000);

        applyWatermark(c, accountId, TestSite.START_WALL_NANOS + a.nowNanos);
        c.restartFromSnapshot();
        c.stamping = true;
        c.buy(2, TimeInForce.DAY, 5);
        c.offer(3, 90);
        venue.advancePastTimeouts();

        assertThat(c.findEvents(EventType.FILL)).map(Event::getRequestId).containsExactly(2L);
    }

    private void applyWatermark(TestSite site, int accountId, long wallNanos) {
        site.commit(site.commands.writeOperatorWatermark(
                SEQUENCE, accountId, /* cancelPostings= */ true, wallNanos, a.site, SEQUENCE));
    }
}
