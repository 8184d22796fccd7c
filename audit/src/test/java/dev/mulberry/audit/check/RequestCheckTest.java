package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.audit.record.Incidents.Retirement;
import dev.mulberry.audit.record.Observation.HistoryLost;
import dev.mulberry.protocol.Reason;
import org.junit.jupiter.api.Test;

class RequestCheckTest extends CheckFixture {
    @Test
    void detectsUnansweredOrderAtRetiredSite() {
        builder.incidents.retirements().add(new Retirement(SITE_C, 0));
        builder.sendOrder(SITE_C, 5);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.REQUEST_IS_ANSWERED);
    }

    @Test
    void detectsHistoryLostRejectionOfSurvivingOrder() {
        builder.trader.observations().add(new HistoryLost(fill.eventId()));
        builder.rejectRequest(order, Reason.HISTORY_LOST);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.REJECTION_CHANGES_NOTHING);
    }
}
