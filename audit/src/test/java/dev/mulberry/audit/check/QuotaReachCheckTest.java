package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.audit.record.Incidents;
import org.junit.jupiter.api.Test;

class QuotaReachCheckTest extends CheckFixture {
    @Test
    void demandsPriceProtectionOnlyAfterAnUpgradeHasEnded() {
        builder.incidents.upgrades().add(new Incidents.Upgrade(builder.nowNanos));
        holdParkedOffer(1, () -> fillFromNewPosting(SITE_A, builder.sendOrder(SITE_A, 5)));
        assertThat(builder.findViolatedRules()).containsExactly(Rule.PRICE_IS_PROTECTED);

        builder.incidents.upgrades().add(new Incidents.Upgrade(builder.nowNanos));
        assertThat(builder.findViolatedRules()).isEmpty();
    }
}
