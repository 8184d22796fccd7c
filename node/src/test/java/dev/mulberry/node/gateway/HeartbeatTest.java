package dev.mulberry.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.HeartbeatDecoder;
import dev.mulberry.protocol.HeartbeatEncoder;
import org.junit.jupiter.api.Test;

class HeartbeatTest extends VenueFixture {
    @Test
    void withholdsTheEchoOfAWaitingSessionUntilAnotherNodeIsHeard() {
        FakeClient waiting = venue.connect("a3", "trader-2");
        waiting.requestCursor.set(FakeVenue.SITE_B, 1_000);
        waiting.buy(1, 0, 1);
        venue.skipMillis(150);

        waiting.sendMessage(new HeartbeatEncoder(), heartbeat -> heartbeat.sequence(7));
        venue.forwardRequests();
        assertThat(waiting.getTemplateIds()).doesNotContain(HeartbeatDecoder.TEMPLATE_ID);
        venue.runMillis(5);

        assertThat(waiting.mapMessages(new HeartbeatDecoder(), HeartbeatDecoder::sequence))
                .containsExactly(7L);
    }
}
