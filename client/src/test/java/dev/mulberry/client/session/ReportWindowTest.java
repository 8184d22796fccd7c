package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.LimitReportsDecoder;
import dev.mulberry.protocol.SubscribeReportsDecoder;
import org.junit.jupiter.api.Test;

class ReportWindowTest extends SessionFixture {
    private static final int WINDOW_BYTES = 1000;

    @Test
    void aSessionWithoutAWindowSendsNoLimit() {
        startSession(OPTIONS);

        receiveFills();

        assertThat(site.getActive().reportLimits).isEmpty();
    }

    @Test
    void theLimitPrecedesTheSubscriptionAndFollowsTheReceivedBytes() {
        startSession(OPTIONS.withReportWindow(WINDOW_BYTES));

        receiveFills();

        assertThat(site.getActive().templateIds)
                .containsSequence(LimitReportsDecoder.TEMPLATE_ID, SubscribeReportsDecoder.TEMPLATE_ID);
        assertThat(site.getActive().reportLimits)
                .hasSize(2)
                .doesNotHaveDuplicates()
                .isSorted();
    }

    @Test
    void aPauseHoldsTheLimitAcrossAFailover() {
        startSession(OPTIONS.withReportWindow(WINDOW_BYTES));
        core.setReportsPaused(true);
        receiveFills();
        assertThat(site.getActive().reportLimits).hasSize(1);
        killActiveNode();
        assertThat(site.getActive().reportLimits).containsExactly(0L);

        core.setReportsPaused(false);
        advanceMillis(1);

        assertThat(site.getActive().reportLimits.get(1)).isGreaterThan(WINDOW_BYTES);
    }

    private void receiveFills() {
        for (int position = 1; position <= 10; position++) {
            site.getActive().sendFill(position, position);
        }
        advanceMillis(2);
    }
}
