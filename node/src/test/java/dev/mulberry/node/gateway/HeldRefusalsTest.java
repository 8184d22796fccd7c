package dev.mulberry.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.RequestRejectedDecoder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeldRefusalsTest extends VenueFixture {
    /** Each {@code NOT_CHECKED} costs the client a query, and a rate limit admits later ids all the time. */
    @ParameterizedTest
    @CsvSource({"7, 7 NOT_CHECKED", "8, 7 NONE"})
    void onlyAnEventWithItsOwnIdChangesAHeldRefusal(long otherRequestId, String expectedRefusal) {
        venue.changeAccount("trader-1", account -> account.withLimits(100, 5));
        FakeClient otherProcess = venue.connect("a3", "trader-1");
        venue.runMillis(20);
        buyUnits(trader, 2, 5);

        otherProcess.buy(otherRequestId, 0, 1);
        buyUnits(trader, 7, 1);

        assertThat(trader.mapMessages(
                        new RequestRejectedDecoder(), rejected -> rejected.requestId() + " " + rejected.earlierCopy()))
                .containsExactly(expectedRefusal);
    }
}
