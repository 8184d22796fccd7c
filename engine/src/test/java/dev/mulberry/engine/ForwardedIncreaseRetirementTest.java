package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site c sells an increase that site a forwarded, and is retired before any survivor learns of that. */
class ForwardedIncreaseRetirementTest extends ThreeSiteFixture {
    @ParameterizedTest
    @ValueSource(ints = {EntryWriter.MIN_RULES_VERSION, EntryWriter.MAX_RULES_VERSION})
    void survivorsSellAnIncreaseOnce(int rulesVersion) {
        List.of(a, b, c).forEach(site -> site.rulesVersion = rulesVersion);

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
