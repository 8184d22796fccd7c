package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.audit.record.ShardRecord.SessionLog;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class SessionCheckTest extends CheckFixture {
    @Test
    void detectsReportOutsideLeaderRoute() {
        SessionLog otherRoute = new SessionLog(builder.dealer.accountId(), false, new ArrayList<>());
        builder.sessions.add(otherRoute);
        assertThat(builder.findViolatedRules()).isEmpty();

        otherRoute.observations().add(builder.dealer.observations().get(1));
        assertThat(builder.findViolatedRules()).containsExactly(Rule.REPORTS_ARRIVE_IN_ORDER);
    }
}
