package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Book;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.session.FakeSite.NodeState;
import dev.mulberry.protocol.BookEncoder;
import dev.mulberry.protocol.BookQueryDecoder;
import dev.mulberry.protocol.HeartbeatDecoder;
import dev.mulberry.protocol.LogoutEncoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.UnsubscribeDecoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest extends SessionFixture {
    @Test
    void idleSessionWithCancelOnDisconnectLeavesAHungNodeBeforeTheLeadersDropIt() {
        startSession(OPTIONS.withCancelOnDisconnect(Duration.ofSeconds(1)));
        int hungIndex = site.getActive().nodeIndex;

        site.setActiveNodeState(FakeSite.NodeState.PAUSED);
        advanceMillis(1_400);

        assertThat(site.getActive().nodeIndex).isNotEqualTo(hungIndex);
    }

    @Test
    void sessionWithOneAddressLogsOnAgainAfterARotation() {
        site.nodeCount = 1;
        startSession(OPTIONS);

        site.getActive()
                .sendMessage(
                        new LogoutEncoder(),
                        logout -> logout.reason(Reason.AUTHENTICATION_FAILED).detail("rotated"));
        advanceMillis(100);

        assertThat(core.isClosed()).isFalse();
        assertThat(site.connections).hasSize(2).last().isSameAs(site.getActive());
    }

    @Test
    void holdsARequestUntilItsReportsCanBeResumed() {
        site.startsStreams = false;
        startSession(OPTIONS);
        sendOrder(1);
        assertThat(site.getActive().requestIds).isEmpty();

        site.getActive().sendStreamPosition(5);
        advanceMillis(2);

        assertThat(site.getActive().requestIds).containsExactly(1L);
    }

    @Test
    void resendsInOrderOnTheStandbyWithoutAHandshake() {
        startSession(OPTIONS);
        LongStream.rangeClosed(1, 4).forEach(this::sendOrder);
        site.getActive().sendFill(2, 10);

        killActiveNode();

        assertThat(site.getActive().requestIds).containsExactly(1L, 3L, 4L);
        assertThat(site.connections).hasSize(2);
    }

    @Test
    void replacesTheStandbyAfterAFailover() {
        startSession(OPTIONS);
        killActiveNode();

        advanceMillis(41_000);

        assertThat(site.connections)
                .filteredOn(connection -> !connection.closed)
                .hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"true,200", "false,200", "true,60"})
    void leavesAPausedNodeAtTheFailoverTimeout(boolean standby, int timeoutMillis) {
        startSession(OPTIONS.withStandbyConnection(standby).withFailoverTimeout(Duration.ofMillis(timeoutMillis)));
        site.setActiveNodeState(NodeState.PAUSED);
        sendOrder(1);

        advanceMillis(timeoutMillis + 10);

        assertThat(site.getActive().requestIds).containsExactly(1L);
    }

    @ParameterizedTest
    @CsvSource({"true,1", "false,1", "true,200"})
    void leavesANodeThatSendsReportsButReceivesNoRequests(boolean standby, int fillsPerRead) {
        startSession(OPTIONS.withStandbyConnection(standby));
        site.getActive().inputStalled = true;
        sendRequest(new Cancel(2, BOND, 1));

        sendFillsOfEarlierRequest(fillsPerRead, 1_800);

        assertThat(site.getActive().requestIds).containsExactly(2L);
    }

    @Test
    void aTimeoutThatASlowRecoveryRaisedDoesNotAddToTheWaitForAnOverdueAnswer() {
        startSession(OPTIONS);
        Arrays.fill(site.nodeStates, NodeState.PAUSED);
        sendOrder(1);
        advanceMillis(500);
        Arrays.fill(site.nodeStates, NodeState.RUNNING);
        site.getActive().sendFill(1, 1);
        advanceMillis(100);
        site.getActive().inputStalled = true;
        sendRequest(new Cancel(2, BOND, 1));

        sendFillsOfEarlierRequest(1, 2_100);

        assertThat(site.getActive().requestIds).containsExactly(2L);
    }

    @Test
    void staysOnANodeThatSendsReportsWhileOneShardIsSlow() {
        startSession(OPTIONS);
        sendOrder(2);

        sendFillsOfEarlierRequest(1, 15_000);

        assertThat(site.connections).hasSize(2).noneMatch(connection -> connection.closed);
    }

    @Test
    void staysOnANodeWhileItReadsABacklogOfReports() {
        startSession(OPTIONS);
        site.getActive().inputStalled = true;
        sendOrder(2);

        sendFillsOfEarlierRequest(100, 1_500);

        assertThat(site.connections).hasSize(2).noneMatch(connection -> connection.closed);
    }

    @Test
    void sendsNoProbeWhileRequestsAreAnsweredLate() {
        startSession(OPTIONS);
        for (int requestId = 1; requestId <= 1_500; requestId++) {
            sendOrder(requestId);
            site.getActive().sendFill(requestId / 2, requestId);
        }

        assertThat(site.getActive().templateIds).doesNotContain(HeartbeatDecoder.TEMPLATE_ID);
    }

    private void sendFillsOfEarlierRequest(int fillsPerRead, int durationMillis) {
        long position = 0;
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 20) {
            for (int index = 0; index < fillsPerRead; index++) {
                site.getActive().sendFill(1, ++position);
            }
            advanceMillis(20);
        }
    }

    @Test
    void anIdleSessionLeavesAPausedNodeAfterAHeartbeat() {
        startSession(OPTIONS.withFailoverTimeout(Duration.ofMillis(80)));
        FakeSite.FakeConnection paused = site.getActive();
        site.setActiveNodeState(NodeState.PAUSED);

        advanceMillis(5_210);

        assertThat(site.getActive()).isNotSameAs(paused);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSlowShardCausesNoReconnectionOrResend(boolean standby) {
        startSession(OPTIONS.withStandbyConnection(standby));
        sendOrder(1);

        advanceMillis(20_000);

        assertThat(site.connections).hasSize(standby ? 2 : 1).noneMatch(connection -> connection.closed);
        assertThat(site.getActive().requestIds).containsExactly(1L);
    }

    @Test
    void aPauseOfTheClientOrTheWholeSiteCausesNoReconnection() {
        startSession(OPTIONS);
        sendOrder(1);

        skipMillis(3_000);
        advanceMillis(10);
        Arrays.fill(site.nodeStates, NodeState.PAUSED);
        advanceMillis(3_000);
        Arrays.fill(site.nodeStates, NodeState.RUNNING);
        advanceMillis(10);

        assertThat(site.connections).hasSize(2).noneMatch(connection -> connection.closed);
    }

    @Test
    void staysOnASilentNodeLongerWhenTheStandbyIsSlowToo() {
        startSession(OPTIONS);
        FakeSite.FakeConnection original = site.getActive();
        Arrays.fill(site.nodeStates, NodeState.PAUSED);
        sendOrder(1);
        advanceMillis(400);

        Arrays.fill(site.nodeStates, NodeState.RUNNING);
        site.setActiveNodeState(NodeState.PAUSED);
        advanceMillis(1_500);
        assertThat(site.getActive()).isSameAs(original);

        advanceMillis(1_000);
        assertThat(site.getActive()).isNotSameAs(original);
    }

    @Test
    void triesTheThirdNodeWhenItsConnectionStallsWhileTheStandbyIsPaused() {
        startSession(OPTIONS);
        site.getActive().stalledStepCount = Integer.MAX_VALUE;
        site.nodeStates[site.connections.get(1).nodeIndex] = NodeState.PAUSED;
        sendRequest(new Cancel(2, BOND, 1));

        advanceMillis(3_200);

        assertThat(site.getActive().requestIds).containsExactly(2L);
    }

    @Test
    void triesTheThirdNodeWhenItsConnectionStallsWhileANewStandbyHangsBeforeItsLogon() {
        for (int pausedOffset = 1; pausedOffset <= 2; pausedOffset++) {
            site = new FakeSite(0);
            startSession(OPTIONS);
            site.getActive().listener.onClosed(new MulberryException(Reason.UNAVAILABLE, "connection reset"));
            advanceMillis(5);
            site.getActive().stalledStepCount = Integer.MAX_VALUE;
            site.nodeStates[(site.getActive().nodeIndex + pausedOffset) % 3] = NodeState.PAUSED;
            sendRequest(new Cancel(2, BOND, 1));

            advanceMillis(3_500);

            assertThat(site.getActive().requestIds).containsExactly(2L);
        }
    }

    @Test
    void givesEachFurtherStandbyMoreTimeForItsHandshake() {
        startSession(OPTIONS.withHeartbeatInterval(Duration.ofSeconds(60)));
        Arrays.fill(site.nodeStates, NodeState.PAUSED);
        sendOrder(1);

        advanceMillis(20_000);

        assertThat(site.connections).hasSize(4);
    }

    @Test
    void backsOffWhileTheSiteIsDownAndReturnsWithIt() {
        startSession(OPTIONS);
        Arrays.fill(site.nodeStates, NodeState.DOWN);
        advanceMillis(60_000);
        sendOrder(1);
        site.nodeStates[2] = NodeState.RUNNING;

        advanceMillis(2_000);

        assertThat(site.getActive().requestIds).containsExactly(1L);
        assertThat(site.connections).hasSizeLessThan(200);
    }

    @Test
    void oneNodeRefusingTheLogonDoesNotEndTheSession() {
        site.nodeStates[1] = NodeState.REFUSING;
        startSession(OPTIONS);
        killActiveNode();
        advanceMillis(1_000);

        assertThat(site.getActive().nodeIndex).isNotEqualTo(1);
    }

    @Test
    void aWrongSecretEndsTheSessionAtOnce() {
        Arrays.fill(site.nodeStates, NodeState.REFUSING);
        startSession(OPTIONS);

        assertEvents("closed AUTHENTICATION_FAILED");
    }

    @Test
    void theFirstLogonTimesOut() {
        Arrays.fill(site.nodeStates, NodeState.DOWN);
        startSession(OPTIONS.withConnectTimeout(Duration.ofSeconds(1)));
        sendOrder(1);
        advanceMillis(1_000);

        assertEvents("OUTCOME_UNKNOWN 1", "closed UNAVAILABLE");
    }

    @Test
    void neverResendsToAnAddressOfAnotherSite() {
        startSession(OPTIONS.withStandbyConnection(false));
        sendOrder(1);
        site.site = 1;

        killActiveNode();

        assertEvents("OUTCOME_UNKNOWN 1", "closed INVALID_ARGUMENT");
        assertThat(site.connections.get(1).requestIds).isEmpty();
    }

    @Test
    void leavesANodeThatSendsAnInvalidFrame() {
        startSession(OPTIONS);
        FakeSite.FakeConnection faulty = site.getActive();

        faulty.output.appendFrames(new UnsafeBuffer(new byte[12]), 0, 12);
        advanceMillis(5);

        assertThat(site.getActive()).isNotSameAs(faulty);
    }

    @Test
    void renewsABookSubscriptionUntilItIsCancelled() {
        startSession(OPTIONS);
        List<Book> books = new ArrayList<>();
        Query<Void> subscription = Queries.subscribeToBook(BOND, 5, Duration.ofMillis(10), books::add);
        Consumer<BookEncoder> emptyBook =
                book -> book.queryId(site.getActive().lastQueryId).levelsCount(0);
        core.sendQuery(subscription);
        killActiveNode();

        site.getActive().sendMessage(new BookEncoder(), emptyBook);
        advanceMillis(40_000);
        assertThat(subscription.getResult().cancel(false)).isTrue();
        site.getActive().sendMessage(new BookEncoder(), emptyBook);
        advanceMillis(2);

        assertThat(books).hasSize(1);
        assertThat(site.getActive().templateIds)
                .containsSubsequence(BookQueryDecoder.TEMPLATE_ID, UnsubscribeDecoder.TEMPLATE_ID);
    }
}
