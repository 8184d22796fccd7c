package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.mulberry.client.model.Order;
import dev.mulberry.protocol.Protocol;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class InitialAgeTest extends SessionFixture {
    private static final long REFERENCE_OFFSET_NANOS = 1_800_000_000_000_000_000L;

    @Test
    void ageShortensTheTimeoutOfOnlyItsOwnRequest() {
        startSession(OPTIONS);
        site.getActive().sendStreamPosition(20);
        sendOrder(1);

        core.sendRequest(Order.buy(2, BOND, 100, 10), TimeUnit.SECONDS.toNanos(29));
        advanceMillis(3000);

        assertEvents("OUTCOME_UNKNOWN 2");
    }

    @Test
    void eachCopyOfARequestWithAnAgeExpiresAtTheEndOfItsTimeoutInReferenceTime() {
        site.referenceOffsetNanos = REFERENCE_OFFSET_NANOS;
        startSession(OPTIONS);
        sendOrder(1);
        core.sendRequest(Order.buy(2, BOND, 100, 10), TimeUnit.SECONDS.toNanos(20));
        advanceMillis(100);
        killActiveNode();

        assertThat(site.getActive().expiryTimestamps).hasSize(2).startsWith(Protocol.NO_TIMESTAMP);
        assertThat(site.getActive().expiryTimestamps.get(1) - REFERENCE_OFFSET_NANOS)
                .isCloseTo(TimeUnit.SECONDS.toNanos(10), within(TimeUnit.MILLISECONDS.toNanos(10)));
    }

    @Test
    void aBusySessionFollowsReferenceTime() {
        startSession(OPTIONS.withStandbyConnection(false));
        site.referenceOffsetNanos = REFERENCE_OFFSET_NANOS;
        for (int requestId = 1; requestId <= 40; requestId++) {
            sendOrder(requestId);
            site.getActive().sendFill(requestId, requestId);
            advanceMillis(1000);
        }

        assertThat(core.getReferenceClock().getTimestampAt(0))
                .isCloseTo(REFERENCE_OFFSET_NANOS, within(TimeUnit.MILLISECONDS.toNanos(10)));
    }
}
