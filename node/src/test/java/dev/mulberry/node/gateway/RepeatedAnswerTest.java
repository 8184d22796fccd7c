package dev.mulberry.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RepeatedAnswerTest extends VenueFixture {
    @Test
    void aRepeatGetsItsAnswerAfterTheReadHasTimedOut() {
        trader.buy(1, 0, 10);
        venue.runMillis(20);
        trader.buy(1, 0, 10);
        for (int millis = 0; millis < 20 && venue.getCounter("a2", "gateway_repeated_answers") == 0; millis++) {
            venue.runMillis(1);
        }
        venue.silentShardId = 0;
        venue.runMillis(6000);
        assertThat(trader.repeatedReports).isEmpty();

        venue.silentShardId = FakeVenue.NO_SHARD;
        venue.runMillis(3000);

        assertThat(trader.details).isEmpty();
        assertThat(trader.repeatedReports).isEqualTo(trader.reports).hasSize(1);
    }
}
