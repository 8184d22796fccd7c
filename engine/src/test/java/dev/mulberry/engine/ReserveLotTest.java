package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.command.PolicyKind;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReserveLotTest extends ThreeSiteFixture {
    @Test
    void reclaimedReserveStaysInWholeLotsEvenAtSitesThatLackTheRule() {
        c.commit(c.commands.writeInstrument(0, INSTRUMENT, 100, /* minFillQuantity= */ 0, /* delisted= */ false));
        offerAtHomeOnly(c, 500);
        c.setPolicy(PolicyKind.NAIVE, 60, 100);
        venue.advancePastTimeouts();
        assertThat(a.getQuota(1).reserves()).containsExactly(0L, 0L, 300L);
        b.restartFromSnapshot();
        venue.setIsolated(c.site, true);

        List.of(a, b).forEach(voter -> voter.commit(voter.commands.writeFenceVote(c.site)));
        venue.advancePastTimeouts();

        assertThat(a.getQuota(1).shares())
                .containsExactly(200L, 100L, 200L)
                .isEqualTo(b.getQuota(1).shares());
    }
}
