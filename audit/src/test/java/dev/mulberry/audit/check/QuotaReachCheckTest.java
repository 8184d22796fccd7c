package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.audit.record.Incidents;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.TimeInForce;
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

    @Test
    void demandsThatRefusalsFetchQuotaDuringAnUpgrade() {
        holdParkedOffer(3, () -> addUnfilledOrder(TimeInForce.IOC, ReportType.EXPIRED));
        builder.incidents.upgrades().add(new Incidents.Upgrade(builder.nowNanos));

        assertThat(builder.findViolatedRules()).contains(Rule.REFUSAL_FETCHES_QUOTA);
    }

    @Test
    void demandsThatNoFillableOrderRestsDuringAnUpgrade() {
        holdParkedOffer(10, () -> addUnfilledOrder(TimeInForce.DAY, ReportType.RESTING));
        builder.incidents.upgrades().add(new Incidents.Upgrade(builder.nowNanos));

        assertThat(builder.findViolatedRules()).contains(Rule.NO_FILLABLE_ORDER_RESTS);
    }
}
