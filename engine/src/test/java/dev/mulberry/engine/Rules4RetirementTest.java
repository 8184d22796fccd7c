package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Site c sells an increase that site a forwarded, and is retired before any survivor learns of that. */
class Rules4RetirementTest extends ThreeSiteFixture {
    @Test
    void upgradedSurvivorsSellAnIncreaseOnce() {
        assertThat(sellBeforeAndAfterRetirement()).isEqualTo(1000);
    }

    @Test
    @ExpectedToFail("two survivors that run release 0.5.0 close a log under rules version 4")
    void olderSurvivorsSellAnIncreaseOnce() {
        List.of(a, b, c).forEach(site -> site.rulesVersion = 4);

        assertThat(sellBeforeAndAfterRetirement()).isEqualTo(1000);
    }

    private long sellBeforeAndAfterRetirement() {
        offerEverywhere(c, 90);
        a.amend(2, 1, UNCHANGED, 1000);
        c.importFrom(a);
        long voidQuantity = c.buyLocally(1, 1000);
        venue.setIsolated(c.site, true);
        retireSite(c, b);
        return voidQuantity + a.buyLocally(2, 1000) + b.buyLocally(3, 1000);
    }
}
