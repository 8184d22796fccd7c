package dev.mulberry.client.session;

import dev.mulberry.client.model.Order;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class InitialAgeTest extends SessionFixture {
    @Test
    void ageShortensTheTimeoutOfOnlyItsOwnRequest() {
        startSession(OPTIONS);
        site.getActive().sendStreamPosition(20);
        sendOrder(1);

        core.sendRequest(Order.buy(2, BOND, 100, 10), TimeUnit.SECONDS.toNanos(29));
        advanceMillis(3000);

        assertEvents("OUTCOME_UNKNOWN 2");
    }
}
