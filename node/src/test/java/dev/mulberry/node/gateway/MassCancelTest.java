package dev.mulberry.node.gateway;

import static dev.mulberry.node.gateway.FakeVenue.SECRET;
import static dev.mulberry.node.gateway.FakeVenue.SITE_A;
import static dev.mulberry.protocol.ReportType.POSTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.PostingQuota;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.MassCancelAcceptedDecoder;
import dev.mulberry.protocol.MassCancelEncoder;
import dev.mulberry.protocol.MessageHeaderEncoder;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.WithdrawRequestEncoder;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void rejectsAnEarlierRequestOfItsOwnSessionOnly() {
        sendMassCancel(guarded, 10);
        guarded.post(8, 2, 30);
        FakeClient otherProcess = connectGuarded("a1");
        otherProcess.post(9, 2, 30);
        venue.runMillis(30);

        assertThat(leader.getEngine().getQueries().getPostingQuotas(2, 0, 10))
                .extracting(PostingQuota::requestId)
                .containsExactly(9L);
        assertThat(guarded.getReportTypes()).containsOnlyOnce(ReportType.REJECTED);
    }

    @Test
    void aHugeIdDoesNotBarItsSession() {
        sendMassCancel(guarded, Long.MAX_VALUE - 1);
        guarded.post(3, 2, 30);
        venue.runMillis(30);

        assertThat(countGuardedPostings()).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30})
    void aRefusedRequestCannotBeRetriedOnAnotherConnection(int millisBeforeMassCancel) {
        leader.stamping = false;
        guarded.post(3, 2, 30);
        venue.runMillis(millisBeforeMassCancel);
        sendMassCancel(guarded, 4);
        leader.stamping = true;
        FakeClient reconnected = reconnect(guarded, "a1", "dealer-2");
        reconnected.post(3, 2, 30);
        venue.runMillis(50);

        assertThat(reconnected.getReportTypes()).contains(ReportType.REJECTED).doesNotContain(POSTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOldIdIsARepeatOnAnyConnection(boolean resumed) {
        sendMassCancel(dealer, 3);
        dealer.post(4, 0, 30);
        venue.runMillis(21_000);
        FakeClient second = venue.openConnection("a1").logOn("dealer-1", SECRET);
        sendMassCancel(resumed ? second.resumeFrom(dealer) : second.subscribe(0, false), 3);

        assertThat(leader.getEngine().getQueries().getPostingQuotas(0, 0, 10)).hasSize(1);
    }

    @Test
    void acceptsTheShorterMassCancelOfSchemaVersion2() {
        dealer.post(2, 0, 30);
        venue.runMillis(2000);
        dealer.outputFilter = frame -> {
            UnsafeBuffer buffer = new UnsafeBuffer(Arrays.copyOf(frame, frame.length - 2 * Long.BYTES));
            buffer.putInt(0, buffer.getInt(0) - 2 * Long.BYTES);
            new MessageHeaderEncoder()
                    .wrap(buffer, Integer.BYTES)
                    .version(2)
                    .blockLength(MassCancelEncoder.ageMillisEncodingOffset());
            return buffer.byteArray();
        };

        sendMassCancel(dealer, 3);

        assertThat(dealer.getTemplateIds()).contains(MassCancelAcceptedDecoder.TEMPLATE_ID);
        assertThat(leader.getEngine().getQueries().getPostingQuotas(0, 0, 10)).isEmpty();
    }

    @Test
    void anEvictedIdRunsAgainUnlessItsCopyIsMarkedAsAccepted() {
        for (long requestId = 3; requestId < 33_000; requestId++) {
            long massCancelId = requestId;
            dealer.sendMessage(
                    new MassCancelEncoder(),
                    request -> request.requestId(massCancelId).instrumentId(-1));
            venue.runMillis(requestId % 4 == 0 ? 1 : 0);
        }
        dealer.post(33_000, 0, 30);
        FakeClient second = venue.connect("a1", "dealer-1");

        second.sendMessage(
                new MassCancelEncoder(),
                request -> request.requestId(3).instrumentId(-1).ageMillis(1));
        venue.runMillis(100);
        assertThat(leader.getEngine().getQueries().getPostingQuotas(0, 0, 10)).hasSize(1);

        sendMassCancel(second, 4);

        assertThat(second.mapMessages(new MassCancelAcceptedDecoder(), MassCancelAcceptedDecoder::repeated))
                .containsExactly(BooleanType.TRUE, BooleanType.FALSE);
        assertThat(leader.getEngine().getQueries().getPostingQuotas(0, 0, 10)).isEmpty();
    }

    @Test
    void aRequestWhoseRefusalWasLostWithTheLeaderDoesNotRunWhenResent() {
        leader.committing = false;
        guarded.post(3, 2, 30);
        sendMassCancel(guarded, 4);
        leader.stamping = false;
        leader.commitProposals();
        leader.stamping = true;
        leader.committing = true;
        leader.electLeader();
        venue.runMillis(200);

        assertThat(guarded.getReportTypes()).contains(ReportType.REJECTED);
        assertThat(countGuardedPostings()).isZero();
    }

    @Test
    void theOverdueWithdrawalsOfAClosedSessionAreNotTakenForCopies() {
        leader.committing = false;
        FakeClient closing = venue.connect("a3", "dealer-1");
        venue.runMillis(30);
        // These fill the window to the leader, so that the rest wait in the gateway.
        LongStream.range(10, 5000)
                .forEach(targetId -> closing.sendMessage(
                        new WithdrawRequestEncoder(),
                        request -> request.massCancelId(5000).instrumentId(0).targetRequestId(targetId)));
        closing.sendMessage(
                new MassCancelEncoder(), request -> request.requestId(5000).instrumentId(0));
        venue.runMillis(200);
        closing.disconnect();
        venue.runMillis(3000);
        leader.committing = true;
        venue.runMillis(1000);
        LongStream.range(1, 50).forEach(index -> dealer.post(100 * index, 0, 30));
        venue.runMillis(100);

        assertThat(leader.getEngine().getQueries().getPostingQuotas(0, 0, 10)).isEmpty();
    }

    @Test
    void aWithdrawnRequestNeverRuns() {
        guarded.sendMessage(
                new WithdrawRequestEncoder(),
                request -> request.massCancelId(4).instrumentId(2).targetRequestId(3));
        venue.runMillis(30);
        connectGuarded("a1").post(3, 2, 30);
        venue.runMillis(30);

        assertThat(guarded.getReportTypes()).containsExactly(POSTED, POSTED, ReportType.REJECTED);
        assertThat(guarded.getTemplateIds()).doesNotContain(MassCancelAcceptedDecoder.TEMPLATE_ID);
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

    private void sendMassCancel(FakeClient client, long requestId) {
        client.sendMessage(
                new MassCancelEncoder(), request -> request.requestId(requestId).instrumentId(-1));
        venue.runMillis(100);
    }

    private FakeClient connectGuarded(String nodeName) {
        return venue.openConnection(nodeName).logOn("dealer-2", SECRET).subscribe(200, false);
    }

    private int countGuardedPostings() {
        assertThat(dealer.getReportTypes()).containsExactly(POSTED);
        return leader.getEngine().getQueries().getPostingCount()
                - 1
                + venue.getLeader(SITE_A, 1).getEngine().getQueries().getPostingCount();
    }
}
