package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReclaimedReserveMatchTest extends ThreeSiteFixture {
    /** Enough postings at a worse price for the scan after a retirement to span several entries. */
    private static final int WORSE_POSTING_COUNT = 10_000;

    @ParameterizedTest
    @ValueSource(ints = {20, 100})
    void orderTakesABetterPriceOfWhichItsSiteHeldNothingBeforeTheRetirement(int betterPostingCount) {
        c.setPolicy(PolicyKind.FORECAST, 50, 100);
        venue.setIsolated(c.site, true);
        for (int count = 1; count <= betterPostingCount; count++) {
            c.offer(count, PRICE - 1, 400, 0);
        }
        healSite(c);
        for (int count = 1; count <= WORSE_POSTING_COUNT; count++) {
            a.offer(betterPostingCount + count, 30);
        }
        venue.advancePastTimeouts();
        assertThat(a.getQuota(1).shares().get(a.site)).isZero();
        long reclaimedQuantity = betterPostingCount * (a.getQuota(1).reserves().get(c.site) / 2);
        assertThat(reclaimedQuantity).isPositive();
        venue.setIsolated(c.site, true);
        b.commit(b.commands.writeRetireSite(c.site, 0));
        a.importFrom(b);

        a.commit(a.commands.writeOrder(
                TRADER, 1, INSTRUMENT, Side.BUY, TimeInForce.IOC, PRICE, reclaimedQuantity, 0, 0));
        venue.advancePastTimeouts();

        assertThat(a.sumFills(1)).isEqualTo(reclaimedQuantity);
        assertThat(a.findEvents(EventType.FILL))
                .extracting(fill -> fill.get(EventField.PRICE))
                .containsOnly(PRICE - 1);
    }
}
