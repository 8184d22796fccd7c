package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.audit.record.Incidents.Retirement;
import dev.mulberry.audit.record.Observation.HistoryLost;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.Reason;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacementMayFillAResentOrderOnlyIfItsFirstFillIsVoid(boolean isFirstFillVoid) {
        Post post = builder.addPosting(SITE_A, 100);
        Order resent = builder.sendOrder(SITE_C, 5);
        if (isFirstFillVoid) {
            builder.retireSite(builder.addUnshippedFill(SITE_C, resent, post));
        } else {
            builder.addFill(SITE_C, resent, post);
        }
        builder.replaceSite(SITE_C);
        builder.addFill(SITE_C, resent, post);

        assertThat(builder.findViolatedRules().contains(Rule.ORDER_TERMS_RESPECTED))
                .isEqualTo(!isFirstFillVoid);
    }
}
