package dev.mulberry.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.MassCancelAcceptedDecoder;
import dev.mulberry.protocol.Reason;
import java.util.Collections;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DiskAllowanceTest extends VenueFixture {
    @Test
    void withdrawalsOfRefusedPostsDoNotCountAsMassCancels() {
        leader.getNodeContext().getDisk().setDiskNearlyFull(true);

        for (long firstId = 1000; firstId <= 30_000; firstId += 1000) {
            LongStream.range(firstId, firstId + 200).forEach(requestId -> dealer.post(requestId, 0, 30));
            venue.runMillis(50);
            dealer.cancelAll(firstId + 200);
            venue.runMillis(50);
        }

        assertThat(dealer.reasons).hasSize(30 * 200).containsOnly(Reason.DISK_FULL);
        assertThat(Collections.frequency(dealer.getTemplateIds(), MassCancelAcceptedDecoder.TEMPLATE_ID))
                .isEqualTo(30);
    }
}
