package dev.mulberry.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OverdueCancelsTest extends VenueFixture {
    @BeforeEach
    void silenceTheFirstShard() {
        venue.silentShardId = 0;
        venue.runMillis(2600);
    }

    @Test
    void sendsASessionAwayOnlyOncePerCancel() {
        dealer.cancel(2, 0, 1);
        venue.runMillis(2200);
        assertThat(dealer.reasons).containsExactly(Reason.UNAVAILABLE);
        assertThat(dealer.closed).isTrue();

        FakeClient returned = reconnect(dealer, "a1", "dealer-1");
        returned.cancel(2, 0, 1);
        returned.cancel(3, 0, 1);
        venue.runMillis(5000);
        venue.silentShardId = FakeVenue.NO_SHARD;
        venue.runMillis(2600);

        assertThat(returned.reasons).isEmpty();
        assertThat(returned.getReportTypes()).endsWith(ReportType.CANCELLED);
    }

    @Test
    void reviewsAtMostOneOverdueCancelPerTenMicroseconds() {
        int cancelCount = 20_000;
        for (int requestId = 2; requestId < 2 + cancelCount; requestId++) {
            dealer.cancel(requestId, 0, 1);
        }
        venue.runMillis(3000);
        long initialCount = venue.getCounter("a1", "gateway_overdue_cancel_reviews");

        venue.runMillis(2000);

        assertThat(venue.getCounter("a1", "gateway_overdue_cancel_reviews") - initialCount)
                .isBetween(9L * cancelCount, 11L * cancelCount);
    }

    @Test
    void keepsOneCopyOfACancelThatClosedSessionsRepeated() {
        FakeClient client = dealer;
        for (int attempt = 0; attempt < 20; attempt++) {
            client.cancel(2, 0, 1);
            client = reconnect(client, "a1", "dealer-1");
        }
        venue.runMillis(2200);

        leader.committing = false;
        venue.shipping = false;
        venue.silentShardId = FakeVenue.NO_SHARD;
        venue.runMillis(2600);

        assertThat(leader.getProposalCount()).isEqualTo(1);
    }
}
