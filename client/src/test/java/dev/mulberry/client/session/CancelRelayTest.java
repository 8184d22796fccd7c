package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.protocol.MassCancelAcceptedEncoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CancelRelayTest extends SessionFixture {
    private static final int DELAY_MILLIS = 3020;

    private final FakeSite siteB = new FakeSite(1);
    private final FakeSite siteC = new FakeSite(2);

    @BeforeEach
    void advertiseOtherSites() {
        site.otherSites.put("b1", siteB);
        site.otherSites.put("::1", siteC);
    }

    @Test
    void onlyAnUnansweredCancelIsCopiedAndItsReportsStillComeFromItsOwnSite() {
        startSession(OPTIONS);
        sendOrder(1);
        sendRequest(new Cancel(2, BOND, 1));
        sendRequest(new Cancel(3, BOND, 1));
        answerCancel(site, 3, 1);

        advanceMillis(DELAY_MILLIS);
        assertThat(siteB.getActive().requestIds).containsExactly(2L);
        answerCancel(siteB, 2, 9);
        answerCancel(site, 2, 2);

        assertEvents("CANCELLED 3", "relayed 2 to 1", "CANCELLED 2");
        assertThat(siteB.connections).allMatch(connection -> connection.closed);
    }

    @Test
    void newestMassCancelReachesTheThirdSiteWhileTwoAreDown() {
        startSession(OPTIONS);
        Arrays.fill(site.nodeStates, FakeSite.NodeState.DOWN);
        Arrays.fill(siteB.nodeStates, FakeSite.NodeState.PAUSED);
        sendRequest(new MassCancel(1, null));
        sendRequest(new MassCancel(2, null));

        advanceMillis(2 * DELAY_MILLIS);
        assertThat(siteC.getActive().requestIds).containsExactly(2L);
        siteC.getActive().sendMessage(new MassCancelAcceptedEncoder(), accepted -> accepted.requestId(2));

        assertEvents("relayed 2 to 2");
    }

    /** If mass cancel 2 stays unanswered, 3 is sent again with the names that 2 carried. */
    @ParameterizedTest
    @ValueSource(longs = {2, 3})
    void originalsOfARelayedMassCancelAreMarkedAndNameTheEarlierOrders(long firstAcceptedId) {
        startSession(OPTIONS);
        Arrays.fill(site.nodeStates, FakeSite.NodeState.DOWN);
        advanceMillis(2000);
        sendOrder(1);
        sendRequest(new MassCancel(2, null));
        sendRequest(new MassCancel(3, null));
        sendOrder(4);
        advanceMillis(DELAY_MILLIS);
        siteB.getActive().sendMessage(new MassCancelAcceptedEncoder(), accepted -> accepted.requestId(firstAcceptedId));
        advanceMillis(2);
        siteB.getActive().sendMessage(new MassCancelAcceptedEncoder(), accepted -> accepted.requestId(3));
        advanceMillis(5000);

        core.moveToSite(siteC, MovePolicy.ACCEPT_OLDER_STATE);
        advanceMillis(100);

        assertThat(siteC.getActive().massCancelAgesMillis).containsExactly(-1L, 1L);
        assertThat(siteC.getActive().withdrawnIds).containsOnly(1L);
    }

    @Test
    void massCancelThatItsRelayedCopyOvertakesIsSentAgainAsAResend() {
        startSession(OPTIONS.withCancelRelayDelay(Duration.ofMillis(100)));
        sendRequest(new MassCancel(2, null));
        advanceMillis(120);

        site.getActive().sendRejection(2, Reason.REQUEST_ID_REUSED);
        advanceMillis(200);

        assertEvents();
        assertThat(site.getActive().massCancelAgesMillis).containsExactly(0L, -1L);
    }

    @Test
    void massCancelWithdrawsTheEarlierOrdersThatWaitAtTheFirstSite() {
        startSession(OPTIONS);
        sendOrder(1);
        sendRequest(new MassCancel(2, null));
        sendOrder(3);

        advanceMillis(DELAY_MILLIS);

        assertThat(siteB.getActive().withdrawnIds).containsExactly(1L);
    }

    @Test
    void cancelOutsideTheLeaderRouteIsRelayedWhileItsSiteIsDown() {
        startSession(OPTIONS.withLeaderRoute(new LeaderRoute(0, ~(1L << FakeSite.SHARD))));
        Arrays.fill(site.nodeStates, FakeSite.NodeState.DOWN);
        sendRequest(new Cancel(2, BOND, 1));

        advanceMillis(DELAY_MILLIS);

        assertThat(siteB.connections)
                .flatMap(connection -> connection.requestIds)
                .containsExactly(2L);
        answerCancel(siteB, 2, 9);
        assertEvents("relayed 2 to 1");
    }

    @Test
    void slowSitesGetOneCopyEachAndTheFirstCanStillAcceptIt() {
        startSession(OPTIONS);
        sendRequest(new Cancel(2, BOND, 1));

        advanceMillis(20 * DELAY_MILLIS);

        assertThat(listRequestIds(siteB)).containsExactly(2L);
        assertThat(listRequestIds(siteC)).containsExactly(2L);
        answerCancel(siteB, 2, 9);
        assertEvents("relayed 2 to 1");
        assertThat(siteB.connections).allMatch(connection -> connection.closed);
        assertThat(siteC.connections).allMatch(connection -> connection.closed);
    }

    @Test
    void slowSitesGetOneConnectionAndOneWindowOfCopiesButEveryMassCancel() {
        startSession(OPTIONS);
        sendCancels(1000);
        sendRequest(new MassCancel(5000, null));

        advanceMillis(3 * DELAY_MILLIS);

        for (FakeSite slowSite : List.of(siteB, siteC)) {
            assertThat(slowSite.connections).hasSize(1);
            assertThat(listRequestIds(slowSite))
                    .hasSize(CancelRelay.MIN_WINDOW_SIZE + 1)
                    .contains(5000L);
        }
    }

    @Test
    void fewCopiesAreSentWhileTheOwnSiteWorksThroughItsBacklogAndMoreOnceItStops() {
        startSession(OPTIONS);
        Arrays.fill(siteB.nodeStates, FakeSite.NodeState.PAUSED);
        sendCancels(1);
        advanceMillis(1000);
        LongStream.range(10, 1000).forEach(index -> core.sendRequest(new Cancel(2 * index, BOND, 2 * index - 1)));
        advanceMillis(DELAY_MILLIS - 100);
        answerCancel(site, 2, 1);
        Arrays.fill(siteB.nodeStates, FakeSite.NodeState.RUNNING);

        advanceMillis(2000);
        assertThat(listRequestIds(siteB)).hasSize(CancelRelay.BACKLOG_WINDOW_SIZE);

        advanceMillis(1100);
        assertThat(listRequestIds(siteB)).hasSize(CancelRelay.MIN_WINDOW_SIZE);
    }

    @ParameterizedTest
    @CsvSource({"70, 1000", "1000, 192"})
    void onlyFastAcceptancesEnlargeTheWindow(int roundTripMillis, int expectedCopyCount) {
        startSession(OPTIONS);
        sendCancels(1000);
        advanceMillis(DELAY_MILLIS);

        int answeredCount = 0;
        for (int round = 0; round < 5; round++) {
            advanceMillis(roundTripMillis);
            for (List<Long> copyIds = listRequestIds(siteB); answeredCount < copyIds.size(); answeredCount++) {
                siteB.getActive()
                        .sendReport(
                                copyIds.get(answeredCount),
                                answeredCount + 1,
                                report -> report.reportType(ReportType.CANCELLED));
            }
            advanceMillis(3);
        }

        assertThat(listRequestIds(siteB)).hasSize(expectedCopyCount).doesNotHaveDuplicates();
    }

    @Test
    void siteThatReturnsAfterTheConnectTimeoutGetsTheCopy() {
        startSession(OPTIONS);
        Arrays.fill(siteB.nodeStates, FakeSite.NodeState.DOWN);
        Arrays.fill(siteC.nodeStates, FakeSite.NodeState.DOWN);
        sendRequest(new Cancel(2, BOND, 1));
        advanceMillis(15 * DELAY_MILLIS);

        Arrays.fill(siteC.nodeStates, FakeSite.NodeState.RUNNING);
        advanceMillis(DELAY_MILLIS);

        assertThat(listRequestIds(siteC)).containsExactly(2L);
    }

    @Test
    void rejectedCopyIsSentAgain() {
        startSession(OPTIONS);
        sendRequest(new Cancel(2, BOND, 1));
        advanceMillis(DELAY_MILLIS);

        siteB.getActive().sendRejection(2, Reason.NOT_PERMITTED);
        advanceMillis(2 * DELAY_MILLIS);

        assertThat(listRequestIds(siteB)).containsExactly(2L, 2L);
    }

    @Test
    void copyOfAnAnsweredMassCancelIsNotDeliveredLater() {
        startSession(OPTIONS);
        Arrays.fill(siteB.nodeStates, FakeSite.NodeState.DOWN);
        sendRequest(new MassCancel(2, null));
        sendRequest(new Cancel(3, BOND, 1));
        advanceMillis(DELAY_MILLIS);
        site.getActive().sendMessage(new MassCancelAcceptedEncoder(), accepted -> accepted.requestId(2));
        advanceMillis(DELAY_MILLIS);

        Arrays.fill(siteB.nodeStates, FakeSite.NodeState.RUNNING);
        advanceMillis(2 * DELAY_MILLIS);

        assertThat(listRequestIds(siteB)).containsExactly(3L);
    }

    @Test
    void closingTheSessionClosesItsRelay() {
        startSession(OPTIONS);
        sendRequest(new Cancel(2, BOND, 1));
        advanceMillis(DELAY_MILLIS);

        core.close();

        assertThat(siteB.connections).isNotEmpty().allMatch(connection -> connection.closed);
    }

    @Test
    void delayOfZeroDisablesTheRelay() {
        startSession(OPTIONS.withCancelRelayDelay(Duration.ZERO));
        sendRequest(new Cancel(2, BOND, 1));

        advanceMillis(DELAY_MILLIS);

        assertThat(siteB.connections).isEmpty();
    }

    private void sendCancels(int cancelCount) {
        LongStream.rangeClosed(1, cancelCount)
                .forEach(index -> core.sendRequest(new Cancel(2 * index, BOND, 2 * index - 1)));
    }

    private static List<Long> listRequestIds(FakeSite receivingSite) {
        return receivingSite.connections.stream()
                .flatMap(connection -> connection.requestIds.stream())
                .toList();
    }

    private void answerCancel(FakeSite answeringSite, long requestId, long position) {
        answeringSite.getActive().sendReport(requestId, position, report -> report.reportType(ReportType.CANCELLED));
        advanceMillis(2);
    }
}
