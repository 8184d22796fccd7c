package dev.mulberry.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.MassCancelAcceptedDecoder;
import dev.mulberry.protocol.MassCancelEncoder;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.SelectShardsEncoder;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.protocol.WithdrawRequestEncoder;
import java.util.Collections;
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
        assertThat(leader.getEngine().getQueries().getPostingCount()).isZero();
    }

    @Test
    void massCancelOutsideTheSelectedShardsIsAccepted() {
        FakeClient client = connectToShard1();

        sendMassCancel(client, 2, 0);
        venue.runMillis(50);

        assertThat(client.getTemplateIds()).contains(MassCancelAcceptedDecoder.TEMPLATE_ID);
        assertThat(leader.getEngine().getQueries().getPostingCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -1})
    void massCancelWithALiveTargetExceedsTheDiskAllowance(int instrumentId) {
        exhaustDiskAllowance();

        sendMassCancel(dealer, 6000, instrumentId);
        venue.runMillis(50);

        assertThat(leader.getEngine().getQueries().getPostingCount()).isZero();
    }

    @Test
    void withdrawalOfALiveTargetExceedsTheDiskAllowance() {
        exhaustDiskAllowance();

        dealer.sendMessage(
                new WithdrawRequestEncoder(),
                request -> request.massCancelId(6000).instrumentId(0).targetRequestId(1));
        venue.runMillis(50);

        assertThat(leader.getEngine().getQueries().getPostingCount()).isZero();
    }

    @Test
    void cancelOfAnOrderAtAnotherSiteIsAcceptedWithinTheDiskAllowance() {
        assertRemoteOrderIsCancelledAfter(/* ineffectiveCancelCount= */ 4095);
    }

    @Test
    void orderAtAStalledSiteExemptsOnlyItsFirstCancel() {
        venue.connect("b1", "trader-1")
                .sendOrder(2, order -> order.instrumentId(2).timeInForce(TimeInForce.DAY));
        leader.getNodeContext().getDisk().setDiskNearlyFull(true);
        trader.sendTogether(() -> LongStream.range(10, 10 + 4096).forEach(requestId -> trader.cancel(requestId, 2, 1)));
        venue.runMillis(1000);
        venue.getLeader(FakeVenue.SITE_B, 0).committing = false;

        trader.cancel(6000, 2, 2);
        venue.runMillis(100);
        trader.cancel(6001, 2, 2);
        venue.runMillis(100);

        assertThat(trader.reasons).containsExactly(Reason.DISK_FULL);
    }

    @Test
    void cancelOfAnOrderAtAnotherSiteExceedsTheDiskAllowance() {
        assertRemoteOrderIsCancelledAfter(/* ineffectiveCancelCount= */ 4096);
    }

    @Test
    void massCancelThatOnlySomeShardsRunIsNotReportedAsHavingChangedNothing() {
        cancelAllBeyondTheDiskAllowance();

        assertThat(dealer.reasons).containsExactly(Reason.OUTCOME_UNKNOWN);
        assertThat(countAcceptances(dealer)).isEqualTo(4096);
    }

    @Test
    void massCancelBeyondTheDiskAllowanceIsAcceptedAtAnotherSite() {
        cancelAllBeyondTheDiskAllowance();
        FakeClient relay = venue.connect("b1", "dealer-1");

        relay.cancelAll(6000);
        venue.runMillis(500);

        assertThat(relay.reasons).isEmpty();
        assertThat(countAcceptances(relay)).isOne();
    }

    @Test
    void refusedWithdrawalStopsItsTargetAtThisSite() {
        sendMassCancelWithRefusedWithdrawal();

        venue.connect("a1", "dealer-1").post(5999, 0, 30);
        venue.runMillis(500);
        assertThat(leader.getEngine().getQueries().getPostingCount()).isZero();
    }

    @Test
    void retryOfARefusedWithdrawalStopsItsTargetAtOtherSites() {
        sendMassCancelWithRefusedWithdrawal();

        withdrawAtAllSites();
        venue.runMillis(500);
        FakeClient remoteDealer = venue.connect("b1", "dealer-1");
        remoteDealer.post(5999, 0, 30);
        venue.runMillis(500);
        assertThat(remoteDealer.getReportTypes()).doesNotContain(ReportType.POSTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50})
    void massCancelIsNotAcceptedUntilItsWithdrawalIs(int pauseMillis) {
        exhaustDiskAllowance();
        dealer.reasons.clear();
        long acceptanceCount = countAcceptances(dealer);

        dealer.sendTogether(() -> {
            withdrawAtAllSites();
            if (pauseMillis == 0) {
                sendMassCancel(dealer, 6000, 0);
            }
        });
        if (pauseMillis > 0) {
            venue.runMillis(pauseMillis);
            sendMassCancel(dealer, 6000, 0);
        }
        venue.runMillis(50);

        assertThat(dealer.reasons).containsExactly(Reason.OUTCOME_UNKNOWN);
        assertThat(countAcceptances(dealer)).isEqualTo(acceptanceCount);
        assertThat(leader.getEngine().getQueries().getPostingCount()).isZero();

        leader.getNodeContext().getDisk().setDiskNearlyFull(false);
        withdrawAtAllSites();
        dealer.sendMessage(
                new MassCancelEncoder(),
                request -> request.requestId(6000).instrumentId(0).ageMillis(-1));
        venue.runMillis(50);

        assertThat(countAcceptances(dealer)).isEqualTo(acceptanceCount + 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, -1})
    void massCancelOfAnOrderAtAnotherSiteExceedsTheDiskAllowance(int instrumentId) {
        placeRemoteOrderBeyondTheDiskAllowance();

        sendMassCancel(trader, 6000, instrumentId);
        venue.runMillis(500);

        assertThat(trader.reasons).isEmpty();
        assertThat(venue.getLeader(FakeVenue.SITE_B, 0).getEngine().getQueries().getWaitingOrderCount())
                .isZero();
    }

    @Test
    void orderAtAStalledSiteExemptsOnlyItsFirstMassCancel() {
        placeRemoteOrderBeyondTheDiskAllowance();
        venue.getLeader(FakeVenue.SITE_B, 0).committing = false;

        sendMassCancel(trader, 6000, 2);
        venue.runMillis(500);
        sendMassCancel(trader, 6001, 2);
        venue.runMillis(500);

        assertThat(trader.reasons).containsExactly(Reason.DISK_FULL);
    }

    private void placeRemoteOrderBeyondTheDiskAllowance() {
        leader.getNodeContext().getDisk().setDiskNearlyFull(true);
        trader.sendTogether(
                () -> LongStream.range(10, 10 + 4096).forEach(requestId -> sendMassCancel(trader, requestId, 2)));
        venue.runMillis(3000);
        venue.connect("b1", "trader-1")
                .sendOrder(5000, order -> order.instrumentId(2).timeInForce(TimeInForce.DAY));
        venue.runMillis(500);
        assertThat(venue.getLeader(FakeVenue.SITE_B, 0).getEngine().getQueries().getWaitingOrderCount())
                .isOne();
    }

    private void sendMassCancelWithRefusedWithdrawal() {
        exhaustDiskAllowance();
        withdrawAtAllSites();
        sendMassCancel(dealer, 6000, 0);
        venue.runMillis(50);
        assertThat(dealer.reasons).endsWith(Reason.OUTCOME_UNKNOWN);
        leader.getNodeContext().getDisk().setDiskNearlyFull(false);
    }

    private void withdrawAtAllSites() {
        dealer.sendMessage(
                new WithdrawRequestEncoder(),
                request -> request.massCancelId(6000)
                        .instrumentId(0)
                        .targetRequestId(5999)
                        .atAllSites(Protocol.encodeBoolean(true)));
    }

    private static long countAcceptances(FakeClient client) {
        return Collections.frequency(client.getTemplateIds(), MassCancelAcceptedDecoder.TEMPLATE_ID);
    }

    private void cancelAllBeyondTheDiskAllowance() {
        for (int shardId = 0; shardId < FakeVenue.SHARD_COUNT; shardId++) {
            venue.getLeader(FakeVenue.SITE_A, shardId)
                    .getNodeContext()
                    .getDisk()
                    .setDiskNearlyFull(true);
        }
        dealer.sendTogether(() -> LongStream.range(10, 10 + 4096).forEach(dealer::cancelAll));
        venue.runMillis(3000);
        venue.connect("b1", "dealer-1").post(5000, 0, 30);
        venue.runMillis(500);

        dealer.cancelAll(6000);
        venue.runMillis(500);

        assertThat(leader.getEngine().getQueries().getPostingCount()).isZero();
    }

    private void assertRemoteOrderIsCancelledAfter(int ineffectiveCancelCount) {
        FakeClient remoteTrader = venue.connect("b1", "trader-1");
        remoteTrader.sendOrder(2, order -> order.instrumentId(2).timeInForce(TimeInForce.DAY));
        leader.getNodeContext().getDisk().setDiskNearlyFull(true);
        trader.sendTogether(() ->
                LongStream.range(10, 10 + ineffectiveCancelCount).forEach(requestId -> trader.cancel(requestId, 2, 1)));
        venue.runMillis(1000);

        trader.cancel(6000, 2, 2);
        venue.runMillis(500);

        assertThat(trader.reasons).isEmpty();
        assertThat(remoteTrader.getReportTypes()).contains(ReportType.RESTING);
        assertThat(venue.getLeader(FakeVenue.SITE_B, 0)
                        .getEngine()
                        .getMemory()
                        .waitingOrders()
                        .getCount())
                .isZero();
    }

    private void exhaustDiskAllowance() {
        leader.getNodeContext().getDisk().setDiskNearlyFull(true);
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
