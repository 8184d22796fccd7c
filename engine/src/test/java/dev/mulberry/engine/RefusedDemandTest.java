package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Orders that may not wait must not be refused for long while quota is within reach. */
class RefusedDemandTest extends ThreeSiteFixture {
    private static final int PARK_IDLE_MILLIS = 320;

    @Test
    void refusalReleasesTheReserveOncePerRoundTrip() {
        selectParkPercent(100);
        offerEverywhere(a, 3000);

        assertThat(LongStream.range(2, 50).map(id -> c.buyLocally(id, 1)).sum()).isZero();
        assertThat(c.findEvents(EventType.RELEASE)).hasSize(1);
        venue.advance(TestVenue.ROUND_TRIP_MILLIS);

        assertThat(LongStream.range(50, 150).map(id -> c.buyLocally(id, 1)).sum())
                .isEqualTo(100);
    }

    @Test
    void refusalFetchesAPriceThatOnlyAPeerWithUnfillableDemandHolds() {
        selectParkPercent(0);
        offerAtHomeOnly(a, 300);
        c.offer(2, PRICE + 1, 1_000_000, 0);
        for (long id = 100; id < 200; id++) {
            a.commit(a.commands.writeOrder(TRADER, id, INSTRUMENT, Side.BUY, TimeInForce.IOC, PRICE - 1, 1000, 0, 0));
            venue.advance(TestVenue.TICK_MILLIS);
        }

        assertThat(c.buyLocally(3, 10)).isZero();
        venue.advance(TestVenue.ROUND_TRIP_MILLIS);

        assertThat(c.buyLocally(4, 100)).isEqualTo(100);
    }

    @Test
    void orderTakesTheReserveThatItsOwnFillReleasedWhileASiteIsRetired() {
        retireSite(c, a);
        selectParkPercent(70);
        a.setReachable(b.site, false);
        a.offer(1, 300);
        a.setReachable(b.site, true);
        venue.advancePastTimeouts();
        assertThat(a.getQuota(1).reserves()).containsExactly(210L, 0L, 0L);

        assertThat(a.buyLocally(2, 300)).isEqualTo(300);
    }

    @ParameterizedTest
    @CsvSource({"3,0", "4,300"})
    void pushDuringAnUndecidedParkTakesTheWholeShareOnlyUnderOlderRules(int rulesVersion, long expectedShare) {
        venue.getSites().forEach(site -> site.rulesVersion = rulesVersion);
        selectParkPercent(70);
        venue.setIsolated(c.site, true);
        c.offer(1, 1000);
        venue.setIsolated(c.site, false);
        venue.advance(PARK_IDLE_MILLIS);

        b.commit(b.commands.writeOrder(TRADER, 2, INSTRUMENT, Side.BUY, TimeInForce.IOC, PRICE - 1, 1, 0, 0));
        venue.advance(2 * TestVenue.ROUND_TRIP_MILLIS);

        assertThat(c.getQuota(1).shares().get(c.site)).isEqualTo(expectedShare);
    }

    private void selectParkPercent(int parkPercent) {
        venue.getSites().forEach(site -> site.setPolicy(PolicyKind.FORECAST, parkPercent, PARK_IDLE_MILLIS));
    }
}
