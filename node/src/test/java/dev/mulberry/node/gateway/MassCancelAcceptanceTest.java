package dev.mulberry.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.EarlierCopy;
import dev.mulberry.protocol.MassCancelAcceptedDecoder;
import dev.mulberry.protocol.MassCancelEncoder;
import dev.mulberry.protocol.MessageHeaderEncoder;
import dev.mulberry.protocol.PostEncoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.RequestRejectedDecoder;
import dev.mulberry.protocol.Side;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What holds once a client has received MassCancelAccepted. */
class MassCancelAcceptanceTest extends VenueFixture {
    private final FakeClient sender = venue.connect("a3", "dealer-1");

    @Test
    void heldPostNeverRunsAfterItsNodeHasFailed() {
        sender.sendMessage(
                new PostEncoder(),
                post -> post.requestId(2)
                        .instrumentId(0)
                        .putCursor(0, 1000, 0)
                        .side(Side.SELL)
                        .price(FakeClient.PRICE)
                        .quantity(30));
        sender.cancelAll(3);

        assertThat(resendPostAfterNodeFailure().getReportTypes()).containsExactly(ReportType.REJECTED);
    }

    @Test
    void postThatTheLeaderRefusedNeverRunsAfterItsNodeHasFailed() {
        venue.runMillis(30);
        leader.stamping = false;
        sender.sendTogether(() -> {
            sender.post(2, 0, 30);
            sender.cancelAll(3);
        });

        assertThat(resendPostAfterNodeFailure().getReportTypes()).containsExactly(ReportType.REJECTED);
    }

    @Test
    void repeatThatIsTheFirstCopyAtThisSiteEndsAllThatPrecedesIt() {
        dealer.post(3, 0, 30);
        venue.runMillis(30);
        sender.sendMessage(
                new MassCancelEncoder(),
                request -> request.requestId(2).instrumentId(0).ageMillis(3000));
        venue.runMillis(200);

        assertThat(listRepeatedFlags(sender)).containsExactly(BooleanType.FALSE);
        assertThat(leader.getEngine().getQueries().getPostingQuotas(0, 0, 10)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reusedIdIsRefused(boolean isSameConnection) {
        cancelAllAndPost();

        assertReusedIdIsRefused(isSameConnection ? sender : venue.connect("a2", "dealer-1"));
    }

    @Test
    void reusedIdOfAnEarlierSchemaIsRefusedJustAfterAReconnection() {
        cancelAllAndPost();
        FakeClient reconnected = reconnect(sender, "a2", "dealer-1");

        sendMassCancel(reconnected, /* schemaVersion= */ 3, /* ageMillis= */ 0);

        assertThat(reconnected.reasons).containsExactly(Reason.REQUEST_ID_REUSED);
    }

    @Test
    void idThatAnotherSiteHasJustAcceptedIsRefused() {
        venue.connect("b1", "dealer-1").cancelAll(2);
        venue.runMillis(1000);
        sender.post(3, 0, 30);

        assertReusedIdIsRefused(sender);
    }

    @Test
    void reusedIdIsRefusedJustAfterAReconnection() {
        cancelAllAndPost();

        assertReusedIdIsRefused(reconnect(sender, "a2", "dealer-1"));
    }

    @ParameterizedTest
    @CsvSource({"3,-1", "4,-1", "5,-1", "5,1"})
    void resendAfterAReconnectionIsAcceptedAsARepeat(int schemaVersion, long ageMillis) {
        sender.cancelAll(2);
        FakeClient reconnected = reconnect(sender, "a2", "dealer-1");
        venue.runMillis(100);
        sendMassCancel(reconnected, schemaVersion, ageMillis);

        assertThat(listRepeatedFlags(reconnected)).containsExactly(BooleanType.TRUE);
    }

    @Test
    void repeatWithAnAgeIsAccepted() {
        cancelAllAndPost();
        dealer.sendMessage(
                new MassCancelEncoder(),
                request -> request.requestId(2).instrumentId(-1).ageMillis(100));
        venue.runMillis(100);

        assertThat(hasAcceptance(dealer)).isTrue();
    }

    @Test
    void secondCopyOfAnUnansweredMassCancelIsNotRefused() {
        sender.sendTogether(() -> {
            sender.cancelAll(2);
            sender.cancelAll(2);
        });
        venue.runMillis(100);

        assertThat(hasAcceptance(sender)).isTrue();
        assertThat(sender.reasons).isEmpty();
    }

    @Test
    void firstCopyIsAcceptedAfterItsRelayedCopyWasImported() {
        sendWithSenderId(venue.connect("b1", "dealer-1"), 2);
        venue.runMillis(1000);

        sendWithSenderId(sender, 2);

        assertThat(sender.reasons).isEmpty();
        assertThat(listRepeatedFlags(sender)).containsExactly(BooleanType.FALSE);
    }

    @ParameterizedTest
    @CsvSource({"77,TRUE,true", "88,FALSE,true", "88,TRUE,false"})
    void resendIsRefusedIfItsSenderGeneratedAnIdThatAnotherHasUsed(
            long senderId, BooleanType generated, boolean isAccepted) {
        sendWithSenderId(sender, 2);
        dealer.sendMessage(
                new MassCancelEncoder(),
                request -> request.requestId(2)
                        .instrumentId(-1)
                        .ageMillis(-1)
                        .senderId(senderId)
                        .generated(generated));
        venue.runMillis(100);

        assertThat(hasAcceptance(dealer)).isEqualTo(isAccepted);
        assertThat(dealer.reasons).isEqualTo(isAccepted ? List.of() : List.of(Reason.REQUEST_ID_REUSED));
        assertThat(dealer.mapMessages(new RequestRejectedDecoder(), RequestRejectedDecoder::earlierCopy))
                .isEqualTo(isAccepted ? List.of() : List.of(EarlierCopy.INVALID));
    }

    @Test
    void lowerIdOfTheSameSenderEndsNothing() {
        sendWithSenderId(sender, 3);
        sender.post(4, 0, 30);

        sendWithSenderId(sender, 2);

        assertThat(listRepeatedFlags(sender)).hasSize(2);
        assertThat(leader.getEngine().getQueries().getPostingQuotas(0, 0, 10))
                .singleElement()
                .matches(quota -> quota.requestId() == 4);
    }

    @Test
    void idThatAnotherSiteAcceptedOver30SecondsAgoIsRefused() {
        venue.connect("b1", "dealer-1").cancelAll(2);
        venue.runMillis(31_000);
        FakeClient client = venue.connect("a2", "dealer-1");
        client.post(3, 0, 30);

        assertReusedIdIsRefused(client);
    }

    @Test
    void idOfADeferredMassCancelIsRefused() {
        leader.stamping = false;
        sender.cancelAll(2);
        venue.runMillis(100);
        assertThat(hasAcceptance(sender)).isTrue();

        assertReusedIdIsRefused(sender);
    }

    @Test
    void reusedIdIsRefusedInASchemaVersionWithoutAges() {
        cancelAllAndPost();
        sendMassCancel(sender, /* schemaVersion= */ 2, /* ageMillis= */ 0);

        assertThat(sender.reasons).containsExactly(Reason.REQUEST_ID_REUSED);
    }

    private void sendMassCancel(FakeClient client, int schemaVersion, long ageMillis) {
        client.sendMessage(new MassCancelEncoder(), request -> {
            request.requestId(2).instrumentId(-1).ageMillis(ageMillis);
            new MessageHeaderEncoder()
                    .wrap(request.buffer(), request.offset() - MessageHeaderEncoder.ENCODED_LENGTH)
                    .version(schemaVersion);
        });
        venue.runMillis(100);
    }

    private void sendWithSenderId(FakeClient client, long requestId) {
        client.sendMessage(
                new MassCancelEncoder(),
                request -> request.requestId(requestId).instrumentId(-1).senderId(77));
        venue.runMillis(100);
    }

    private static List<BooleanType> listRepeatedFlags(FakeClient client) {
        return client.mapMessages(new MassCancelAcceptedDecoder(), MassCancelAcceptedDecoder::repeated);
    }

    private void cancelAllAndPost() {
        sender.cancelAll(2);
        sender.post(3, 0, 30);
        venue.runMillis(100);
    }

    private void assertReusedIdIsRefused(FakeClient client) {
        client.clearMessages();
        client.cancelAll(2);
        venue.runMillis(100);

        assertThat(hasAcceptance(client)).isFalse();
        assertThat(client.reasons).containsExactly(Reason.REQUEST_ID_REUSED);
        assertThat(leader.getEngine().getQueries().getPostingCount()).isOne();
    }

    private FakeClient resendPostAfterNodeFailure() {
        for (int millis = 0; millis < 100 && !hasAcceptance(sender); millis++) {
            leader.committing = true;
            leader.commitProposals();
            leader.committing = false;
            venue.runMillis(1);
        }
        assertThat(hasAcceptance(sender)).isTrue();
        venue.killGateway("a3");
        leader.stamping = true;
        leader.committing = true;
        // The first election chooses the node that has failed.
        leader.electLeader();
        leader.electLeader();
        venue.runMillis(200);

        FakeClient reconnected = venue.connect("a2", "dealer-1");
        reconnected.post(2, 0, 30);
        venue.runMillis(100);
        return reconnected;
    }

    private static boolean hasAcceptance(FakeClient client) {
        return client.getTemplateIds().contains(MassCancelAcceptedDecoder.TEMPLATE_ID);
    }
}
