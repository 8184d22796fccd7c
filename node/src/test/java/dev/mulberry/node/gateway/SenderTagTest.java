package dev.mulberry.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.AmendEncoder;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.LogonAcceptedDecoder;
import dev.mulberry.protocol.MessageHeaderEncoder;
import dev.mulberry.protocol.PostEncoder;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.RequestIdQueryEncoder;
import dev.mulberry.protocol.RequestIdStatusDecoder;
import dev.mulberry.protocol.Side;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first report of a request names the sender whose copy ran, whichever leader ran it. */
class SenderTagTest extends VenueFixture {
    private static final long REQUEST_ID = 1_800_000_000_000_000L;
    private static final int FIRST_TAG = -7;
    private static final int SECOND_TAG = 8;

    private final FakeClient otherProcess = venue.connect("a2", "trader-1");

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void bothOfTwoEqualOrdersWithOneIdGetTheTagOfTheFirst(int delayMillis) {
        venue.runMillis(20);
        dealer.clearMessages();
        sendTaggedOrder(trader, FIRST_TAG);
        venue.runMillis(delayMillis);
        sendTaggedOrder(otherProcess, SECOND_TAG);
        venue.runMillis(20);

        assertThat(listTags(trader)).containsExactly(FIRST_TAG);
        assertThat(listTags(otherProcess)).containsOnly(FIRST_TAG);
        assertThat(listTags(dealer)).containsExactly(Protocol.NO_SENDER_TAG);
    }

    @ParameterizedTest
    @ValueSource(ints = {FIRST_TAG, Protocol.NO_SENDER_TAG})
    void aNewLeaderRepeatsTheTagOfTheCopyThatRan(int senderTag) {
        sendTaggedOrder(otherProcess, senderTag);
        venue.runMillis(40);
        leader.electLeader();
        venue.runMillis(200);
        trader.clearMessages();
        sendTaggedOrder(trader, SECOND_TAG);
        venue.runMillis(20);

        assertThat(trader.reasons).isEmpty();
        assertThat(trader.repeatedReports).hasSize(1);
        assertThat(listTags(trader)).containsExactly(senderTag);
    }

    @Test
    void aPostingAndAnAmendHaveTheirTags() {
        dealer.clearMessages();
        dealer.sendMessage(
                new PostEncoder(),
                post -> post.requestId(2)
                        .side(Side.SELL)
                        .price(FakeClient.PRICE)
                        .quantity(30)
                        .senderTag(FIRST_TAG));
        dealer.sendMessage(
                new AmendEncoder(),
                amend -> amend.requestId(3)
                        .targetRequestId(2)
                        .price(FakeClient.PRICE + 1)
                        .senderTag(SECOND_TAG));
        venue.runMillis(20);

        assertThat(listTags(dealer)).containsExactly(FIRST_TAG, SECOND_TAG);
    }

    /** The library of release 0.6.0 would otherwise announce its ids, and wait for an answer to that. */
    @ParameterizedTest
    @CsvSource({"4,false", "5,true"})
    void onlyAClientThatKnowsTagsGetsARequestIdSlot(int schemaVersion, boolean expectsSlot) {
        FakeClient client = venue.openConnection("a1");
        client.outputFilter = frame -> {
            new MessageHeaderEncoder()
                    .wrap(new UnsafeBuffer(frame), Integer.BYTES)
                    .version(schemaVersion);
            return frame;
        };
        client.logOn("trader-1", FakeVenue.SECRET);
        venue.runMillis(20);

        assertThat(client.mapMessages(
                        new LogonAcceptedDecoder(), logon -> logon.requestIdSlot() < Protocol.REQUEST_ID_SLOT_COUNT))
                .containsExactly(expectsSlot);
    }

    @Test
    void aQueryTellsWhetherAnIdHasRun() {
        trader.buy(7, 0, 10);
        venue.runMillis(20);
        for (long requestId : List.of(6L, 7L)) {
            otherProcess.sendMessage(
                    new RequestIdQueryEncoder(),
                    query -> query.queryId(requestId).requestId(requestId));
            venue.runMillis(20);
        }

        assertThat(otherProcess.mapMessages(
                        new RequestIdStatusDecoder(), status -> status.mayHaveRun() + " " + status.highestRequestId()))
                .containsExactly("FALSE 7", "TRUE 7");
    }

    private static void sendTaggedOrder(FakeClient client, int senderTag) {
        client.sendOrder(REQUEST_ID, order -> order.quantity(10).senderTag(senderTag));
    }

    private static List<Integer> listTags(FakeClient client) {
        return client.mapMessages(new ExecutionReportDecoder(), ExecutionReportDecoder::senderTag);
    }
}
