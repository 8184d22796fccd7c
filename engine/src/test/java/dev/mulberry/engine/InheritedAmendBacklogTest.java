package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventType;
import org.junit.jupiter.api.Test;

class InheritedAmendBacklogTest extends ThreeSiteFixture {
    private static final int AMEND_COUNT = 5000;

    @Test
    void newAmendDoesNotOvertakeInheritedOnes() {
        offerEverywhere(c, 900);
        venue.setIsolated(c.site, true);
        for (int count = 1; count <= AMEND_COUNT; count++) {
            a.amend(1 + count, 1, PRICE + count, UNCHANGED);
        }
        venue.advancePastTimeouts();
        b.commit(b.commands.writeRetireSite(c.site, 0));
        a.importFrom(b);
        assertThat(a.findEvents(EventType.REPRICED)).hasSizeLessThan(AMEND_COUNT);

        a.amend(2 + AMEND_COUNT, 1, PRICE, UNCHANGED);
        venue.advancePastTimeouts();

        assertThat(a.findEvents(EventType.REJECTED)).isEmpty();
        assertThat(a.findEvents(EventType.REPRICED)).hasSize(AMEND_COUNT + 1);
    }
}
