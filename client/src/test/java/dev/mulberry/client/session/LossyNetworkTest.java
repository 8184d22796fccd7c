package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.session.FakeSite.FakeConnection;
import dev.mulberry.client.session.FakeSite.NodeState;
import java.util.Random;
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
    void waitsForARetransmissionWhileTheNodeServesAnotherSession() {
        FakeConnection original = site.getActive();
        original.stalledStepCount = RETRANSMISSION_MILLIS;

        sendOrder(1);
        serveAnotherSession(1_000);

        assertThat(site.getActive()).isSameAs(original);
    }

    @Test
    void leavesAHungConnectionAlthoughTheNodeServesAnotherSession() {
        site.getActive().stalledStepCount = Integer.MAX_VALUE;

        sendOrder(1);
        serveAnotherSession(MAX_STALL_MILLIS);

        assertThat(site.getActive().requestIds).containsExactly(1L);
    }

    @Test
    void failoversBecomeRareWhileLossesContinue() {
        sendOrdersWithLosses(/* durationSeconds= */ 600);

        assertThat(site.connections)
                .filteredOn(connection -> connection.subscribed)
                .hasSizeLessThan(10);
    }

    @Test
    void leavesAPausedNodeInTimeAfterManyLosses() {
        sendOrdersWithLosses(/* durationSeconds= */ 120);

        assertLeavesPausedNodeInTime();
    }

    @Test
    void leavesAPausedNodeInTimeAfterARetransmittedHeartbeat() {
        advanceMillis(4_990);
        site.getActive().stalledStepCount = RETRANSMISSION_MILLIS;
        serveAnotherSession(1_000);

        assertLeavesPausedNodeInTime();
    }

    private void assertLeavesPausedNodeInTime() {
        site.setActiveNodeState(NodeState.PAUSED);
        sendOrder(1_000);
        advanceMillis(MAX_STALL_MILLIS);

        assertThat(site.getActive().requestIds).containsExactly(1_000L);
    }

    /** Sends one order per second, each of which needs a retransmission. */
    private void sendOrdersWithLosses(int durationSeconds) {
        for (int requestId = 1; requestId <= durationSeconds; requestId++) {
            site.getActive().stalledStepCount = RETRANSMISSION_MILLIS;
            sendOrder(requestId);
            advanceMillis(RETRANSMISSION_MILLIS);
            site.getActive().sendFill(requestId, requestId);
            advanceMillis(1_000 - RETRANSMISSION_MILLIS);
        }
    }

    /** Runs a second session of the same thread and node, which gets a fill every millisecond. */
    private void serveAnotherSession(int durationMillis) {
        FakeSite sameSite = new FakeSite(0);
        SessionCore other = new SessionCore(sameSite, OPTIONS, this, codecs, this::getNowNanos, new Random(7));
        for (int step = 1; step <= durationMillis; step++) {
            other.poll();
            if (sameSite.connections.get(0).subscribed) {
                sameSite.getActive().sendFill(step, step);
            }
            sameSite.deliverMessages();
            advanceMillis(1);
        }
    }
}
