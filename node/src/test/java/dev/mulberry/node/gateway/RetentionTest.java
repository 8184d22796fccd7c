package dev.mulberry.node.gateway;

import static dev.mulberry.node.gateway.FakeVenue.SITE_A;
import static dev.mulberry.node.gateway.FakeVenue.SITE_C;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.retention.HistoryRetention;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RetentionTest extends VenueFixture {
    private static final Duration SHORT_PERIOD = Duration.ofMillis(1);

    @Test
    void archivesOnlyEventsOlderThanAConfiguredPeriod() {
        // Four seconds of orders. Retention takes whole segments, and one holds over a second of them.
        buyUnits(trader, 1, 40_000);
        assertThat(archiveEvents(Duration.ZERO)).isZero();
        assertThat(archiveEvents(Duration.ofHours(1))).isZero();
        assertThat(archiveEvents(Duration.ofSeconds(2))).isBetween(10_000L, 20_500L);
    }

    @Test
    void keepsEventsUntilEverySiteHasThem() {
        venue.getLeader(SITE_C, 0).committing = false;
        buyUnits(trader, 1, 20_000);
        assertThat(trader.getUnconfirmedFills()).isEmpty();
        assertThat(archiveEvents(SHORT_PERIOD)).isZero();

        venue.getLeader(SITE_C, 0).committing = true;
        venue.runMillis(3000);
        // The period starts when the events become stable, and only later events show that it has passed.
        for (int requestId = 20_001; requestId <= 20_002; requestId++) {
            trader.buy(requestId, 0, 1);
            venue.runMillis(300);
        }
        assertThat(archiveEvents(SHORT_PERIOD)).isPositive();
    }

    @Test
    void retiredSiteHoldsNothingBack() {
        venue.retireSite(SITE_C);
        buyUnits(trader, 1, 20_000);
        assertThat(archiveEvents(SHORT_PERIOD)).isPositive();
    }

    /** Returns how many of site a's events are in the archive afterwards. */
    private long archiveEvents(Duration period) {
        new HistoryRetention(leader.getEngine(), period).archiveEvents(leader.getHistory());
        venue.runMillis(1);
        return leader.getHistory().getLog(SITE_A).getStartPosition().index();
    }
}
