package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.Reason;
import org.junit.jupiter.api.Test;

/**
 * A node holds a {@code RATE_LIMIT} refusal until its feed is current, so the answers of later requests can overtake
 * it.
 */
class DelayedRefusalTest extends SessionFixture {
    @Test
    void aNewCounterIdIsRejectedAfterManyLaterIdsHaveRun() {
        startSession(OPTIONS);
        sendOrder(1);
        for (int requestId = 2; requestId <= 100; requestId++) {
            sendOrder(requestId);
            site.getActive().sendFill(requestId, requestId);
        }

        site.getActive().sendRejection(1, Reason.RATE_LIMIT);
        advanceMillis(5);

        assertThat(events).last().isEqualTo("RATE_LIMIT 1");
    }
}
