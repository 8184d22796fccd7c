package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.Reason;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LimitCheckTest extends CheckFixture {
    @Test
    void acceptsOrdersOnlyWithinRateAndBurst() {
        limitTrader(100, 1);
        builder.rejectRequest(builder.sendOrder(SITE_B, 5), Reason.RATE_LIMIT);
        builder.rejectRequest(builder.sendOrder(SITE_B, 101), Reason.QUANTITY_LIMIT);
        builder.nowNanos += TimeUnit.SECONDS.toNanos(1);
        fillFromNewPosting(SITE_B, builder.sendOrder(SITE_B, 5));
        assertThat(builder.findViolatedRules()).isEmpty();

        fillFromNewPosting(SITE_B, builder.sendOrder(SITE_B, 5));
        assertThat(builder.findViolatedRules()).containsExactly(Rule.LIMIT_IS_ENFORCED);
    }
}
