package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.session.FakeSite.NodeState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LossyNetworkTest extends SessionFixture {
    private static final int RETRANSMISSION_MILLIS = 220;
    private static final int MAX_STALL_MILLIS = 400;

    @BeforeEach
    void connect() {
        startSession(OPTIONS);
    }

    @Test
    void singleRetransmissionsCauseNoFailover() {
        sendDelayedOrders(RETRANSMISSION_MILLIS);

        assertThat(site.connections).hasSize(2);
    }

    @Test
    void failoversBecomeRareWhileSegmentsAreLostTwice() {
        sendDelayedOrders(3 * RETRANSMISSION_MILLIS);

        assertThat(site.connections)
                .filteredOn(connection -> connection.subscribed)
                .hasSizeLessThan(10);
    }

    @Test
    void leavesAPausedNodeInTimeAfterManyLosses() {
        sendDelayedOrders(RETRANSMISSION_MILLIS);

        assertLeavesPausedNodeInTime();
    }

    @Test
    void leavesAPausedNodeInTimeAfterARetransmittedHeartbeat() {
        advanceMillis(4_990);
        site.getActive().stalledStepCount = RETRANSMISSION_MILLIS;
        advanceMillis(1_000);

        assertLeavesPausedNodeInTime();
    }

    private void assertLeavesPausedNodeInTime() {
        site.setActiveNodeState(NodeState.PAUSED);
        sendOrder(1_000);
        advanceMillis(MAX_STALL_MILLIS);

        assertThat(site.getActive().requestIds).containsExactly(1_000L);
    }

    /** Sends one order per second for ten minutes. */
    private void sendDelayedOrders(int delayMillis) {
        for (int requestId = 1; requestId <= 600; requestId++) {
            site.getActive().stalledStepCount = delayMillis;
            sendOrder(requestId);
            advanceMillis(delayMillis);
            site.getActive().sendFill(requestId, requestId);
            advanceMillis(1_000 - delayMillis);
        }
    }
}
