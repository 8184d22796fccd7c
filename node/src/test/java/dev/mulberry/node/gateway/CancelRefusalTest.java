package dev.mulberry.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.MassCancelAcceptedDecoder;
import dev.mulberry.protocol.MassCancelEncoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.SelectShardsEncoder;
import dev.mulberry.protocol.WithdrawRequestEncoder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Limits and shard selections do not apply to a cancel whose target is live. */
class CancelRefusalTest extends VenueFixture {
    @Test
    void cancelOutsideTheSelectedShardsIsAccepted() {
        FakeClient client = connectToShard1();

        client.cancel(2, 0, 1);
        venue.runMillis(50);

        assertThat(client.getReportTypes()).containsExactly(ReportType.CANCEL_PENDING);
        assertThat(leader.getEngine().getPostingCount()).isZero();
    }

    @Test
    void massCancelOutsideTheSelectedShardsIsAccepted() {
        FakeClient client = connectToShard1();

        sendMassCancel(client, 2, 0);
        venue.runMillis(50);

        assertThat(client.getTemplateIds()).contains(MassCancelAcceptedDecoder.TEMPLATE_ID);
        assertThat(leader.getEngine().getPostingCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -1})
    void massCancelWithALiveTargetExceedsTheDiskAllowance(int instrumentId) {
        exhaustDiskAllowance();

        sendMassCancel(dealer, 6000, instrumentId);
        venue.runMillis(50);

        assertThat(leader.getEngine().getPostingCount()).isZero();
    }

    @Test
    void withdrawalOfALiveTargetExceedsTheDiskAllowance() {
        exhaustDiskAllowance();

        dealer.sendMessage(
                new WithdrawRequestEncoder(),
                request -> request.massCancelId(6000).instrumentId(0).targetRequestId(1));
        venue.runMillis(50);

        assertThat(leader.getEngine().getPostingCount()).isZero();
    }

    private void exhaustDiskAllowance() {
        leader.getNodeContext().setDiskNearlyFull(true);
        dealer.sendTogether(
                () -> LongStream.range(10, 5010).forEach(requestId -> sendMassCancel(dealer, requestId, 2)));
        venue.runMillis(1000);
        assertThat(dealer.reasons).hasSize(5000 - 4096).containsOnly(Reason.DISK_FULL);
    }

    private FakeClient connectToShard1() {
        return venue.openConnection("a1")
                .logOn("dealer-1", FakeVenue.SECRET)
                .sendMessage(new SelectShardsEncoder(), selection -> selection.shardMask(0b10))
                .subscribe(0, false);
    }

    private static void sendMassCancel(FakeClient client, long requestId, int instrumentId) {
        client.sendMessage(
                new MassCancelEncoder(), request -> request.requestId(requestId).instrumentId(instrumentId));
    }
}
