package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.audit.record.Observation.Restarted;
import dev.mulberry.client.model.Order;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostOrderCheckTest extends CheckFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsVoidRestingOrderOnlyAfterRejectionOrRestart(boolean restarted) {
        Order lostOrder = builder.sendOrder(SITE_C, 5);
        builder.retireSite(builder.addUnshippedOrderReport(SITE_C, lostOrder, ReportType.RESTING, 0));
        assertThat(builder.findViolatedRules()).containsExactly(Rule.LOST_ORDER_ENDS);

        if (restarted) {
            builder.trader.observations().add(new Restarted());
        } else {
            builder.rejectRequest(lostOrder, Reason.HISTORY_LOST);
        }

        assertThat(builder.findViolatedRules()).isEmpty();
    }

    @Test
    void acceptsExpiryAtRetiredSiteOnlyWithSurvivingQuantity() {
        builder.addEvent(builder.addUnshippedOrderReport(SITE_A, restOrderAtRetiredSite(), ReportType.EXPIRED, 0));
        assertThat(builder.findViolatedRules()).isEmpty();

        builder.addEvent(builder.addUnshippedOrderReport(SITE_A, restOrderAtRetiredSite(), ReportType.EXPIRED, 1));
        assertThat(builder.findViolatedRules()).containsExactly(Rule.LOST_ORDER_ENDS);
    }
}
