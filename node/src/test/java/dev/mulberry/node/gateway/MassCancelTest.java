package dev.mulberry.node.gateway;

import static dev.mulberry.node.gateway.FakeVenue.SECRET;
import static dev.mulberry.node.gateway.FakeVenue.SITE_A;
import static dev.mulberry.protocol.ReportType.POSTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.MassCancelAcceptedDecoder;
import dev.mulberry.protocol.MassCancelEncoder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MassCancelTest extends VenueFixture {
    private final FakeClient guarded = connectGuarded("a3");

    @BeforeEach
    void postOnBothShards() {
        guarded.post(1, 2, 30);
        guarded.post(2, 3, 30);
        venue.runMillis(30);
    }

    @Test
    void acceptsAMassCancelOnlyAfterEveryShardHasCommittedIt() {
        leader.committing = false;
        guarded.sendMessage(
                new MassCancelEncoder(), request -> request.requestId(3).instrumentId(-1));
        venue.runMillis(50);
        assertThat(guarded.getTemplateIds()).doesNotContain(MassCancelAcceptedDecoder.TEMPLATE_ID);
        leader.committing = true;
        leader.electLeader();
        venue.runMillis(100);
        assertThat(guarded.getTemplateIds()).containsOnlyOnce(MassCancelAcceptedDecoder.TEMPLATE_ID);
        assertThat(countGuardedPostings()).isZero();
    }

    @Test
    void cancelsAfterTheDisconnectTimeout() {
        guarded.disconnect();
        venue.runMillis(190);
        assertThat(countGuardedPostings()).isEqualTo(2);
        venue.runMillis(100);
        assertThat(countGuardedPostings()).isZero();
    }

    @Test
    void keepsPostingsThroughAReconnectAndALeaderChange() {
        guarded.disconnect();
        venue.runMillis(100);
        connectGuarded("a1");
        venue.runMillis(500);
        leader.electLeader();
        venue.runMillis(5000);
        assertThat(countGuardedPostings()).isEqualTo(2);
    }

    @Test
    void cancelsWhenTheGatewayAndALeaderDieTogether() {
        venue.killGateway("a3");
        leader.electLeader();
        venue.runMillis(3500);
        assertThat(countGuardedPostings()).isZero();
    }

    private FakeClient connectGuarded(String nodeName) {
        return venue.openConnection(nodeName).logOn("dealer-2", SECRET).subscribe(200, false);
    }

    private int countGuardedPostings() {
        assertThat(dealer.getReportTypes()).containsExactly(POSTED);
        return leader.getEngine().getPostingCount()
                - 1
                + venue.getLeader(SITE_A, 1).getEngine().getPostingCount();
    }
}
