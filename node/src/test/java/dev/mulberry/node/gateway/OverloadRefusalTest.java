package dev.mulberry.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.RequestRejectedDecoder;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An overloaded gateway states that an id is new, which spares the client a query, only while its feed shows that. */
class OverloadRefusalTest extends VenueFixture {
    @Test
    void theHighestIdCoversRequestsBeforeTheLogon() {
        buyUnits(trader, 7, 1);
        trader.disconnect();
        FakeClient restarted = venue.connect("a3", "trader-1");
        venue.runMillis(20);

        assertThat(sendRefusedOrders(restarted, 6, 7, 8)).containsExactly("6 NOT_CHECKED", "7 NOT_CHECKED", "8 NONE");
    }

    @Test
    void theHighestIdFollowsAnotherProcess() {
        buyUnits(venue.connect("a3", "trader-1"), 7, 1);

        assertThat(sendRefusedOrders(trader, 7, 8)).containsExactly("7 NOT_CHECKED", "8 NONE");
    }

    @Test
    void theHighestIdIsUnknownUntilTheStreamIsLive() {
        buyUnits(trader, 7, 1);
        venue.silentShardId = 0;

        assertThat(sendRefusedOrders(venue.connect("a2", "trader-1"), 7)).containsExactly("7 UNKNOWN");
    }

    @Test
    void theHighestIdIsUnknownWhileTheLeaderIsSilent() {
        FakeClient otherProcess = venue.connect("a3", "trader-1");
        venue.runMillis(20);
        venue.silentShardId = 0;
        buyUnits(otherProcess, 7, 1);
        venue.runMillis(1_000);

        assertThat(sendRefusedOrders(trader, 7)).containsExactly("7 UNKNOWN");
    }

    @Test
    void aRateLimitedIdIsCalledNewOnceTheLeaderHasAnswered() {
        venue.changeAccount("trader-1", account -> account.withLimits(100, 5));
        buyUnits(trader, 2, 6);
        venue.runMillis(5);

        assertThat(describeRefusals(trader)).containsExactly("7 NONE");
    }

    @Test
    void noRateLimitedIdIsCalledNewWhileTheEventOfItsFirstCopyIsDelayed() {
        venue.changeAccount("trader-1", account -> account.withLimits(100, 5));
        runOrderWithDelayedEvent(7);

        buyUnits(trader, 2, 6);
        venue.runMillis(1_020);

        assertThat(describeRefusals(trader)).containsExactly("7 NOT_CHECKED");
    }

    /** An overloaded gateway does not wait for the leader, so only the client can know of such a copy. */
    @Test
    void noMarkedResendIsCalledNewWhileTheEventOfItsFirstCopyIsDelayed() {
        runOrderWithDelayedEvent(7);
        sendRefusedOrders(trader);

        trader.sendOrder(7, order -> order.resend(BooleanType.TRUE));
        venue.runMillis(5);

        assertThat(describeRefusals(trader)).containsExactly("7 NOT_CHECKED");
    }

    private void runOrderWithDelayedEvent(int requestId) {
        FakeClient otherProcess = venue.connect("a3", "trader-1");
        venue.runMillis(20);
        venue.silentShardId = 0;
        buyUnits(otherProcess, requestId, 1);
    }

    /** Sends orders behind a backlog in the socket, and returns the id and {@code earlierCopy} of each refusal. */
    private List<String> sendRefusedOrders(FakeClient client, long... requestIds) {
        client.unreadInput = true;
        client.queryBook(1, 0);
        venue.runMillis(60);
        for (long requestId : requestIds) {
            client.buy(requestId, 0, 1);
        }
        venue.runMillis(5);
        return describeRefusals(client);
    }

    private static List<String> describeRefusals(FakeClient client) {
        return client.mapMessages(
                new RequestRejectedDecoder(), rejected -> rejected.requestId() + " " + rejected.earlierCopy());
    }
}
