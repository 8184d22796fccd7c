package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.PostingQuota;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.session.Queries;
import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.feed.codec.FeedBatchDecoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.time.codec.ProbeDecoder;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.raft.RaftGroup;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.runtime.SessionDriver;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A fill is stamped before its dealer logs on at site a, which commits that fill only after the logon. */
class LateImportScenarioTest extends Scenario {
    private final List<Report> reports = new ArrayList<>();
    private final SessionListener listener = new SessionListener() {
        @Override
        public void onReport(Report report) {
            reports.add(report);
        }
    };

    /** @param localOrderCount the events of site a between its last import and the logon */
    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "true, 300"})
    void streamDeliversOnlyTheFillThatArrivesAfterTheLogon(boolean startsLate, int localOrderCount) {
        startCluster();
        postOffer(connectDealer("b"), 900);
        SimulatedClient remoteTrader = connectTrader("b");
        SimulatedClient localTrader = connectTrader("a");
        assertThat(buyLocally(remoteTrader, 1)).isEqualTo(1);
        runForMillis(1000);
        Fault shippingOutage =
                dropMessages(message -> isEventBatch(message) && Address.getSite(message.destination()) == 0);
        assertThat(buyLocally(remoteTrader, 2)).isEqualTo(2);
        for (int count = 0; count < localOrderCount; count++) {
            assertThat(awaitFilledQuantity(sendFillOrKill(localTrader, 1000))).isZero();
        }
        runForMillis(2000);

        Fault feedOutage = dropMessages(message -> startsLate && isFeedOfSiteA(message));
        SessionDriver session =
                new SessionDriver(simulation.getCluster(), 0, "dealer-1", listener, ResumeToken.PRESENT);
        runForMillis(2100);
        assertThat(session.getResumeToken().getStartedShardMask()).isEqualTo(startsLate ? 0 : 1);
        shippingOutage.heal();
        runForMillis(3000);
        feedOutage.heal();
        runForMillis(5000);

        assertThat(reports)
                .filteredOn(report -> report.type() == ReportType.FILL)
                .extracting(Report::quantity)
                .containsExactly(2L);
    }

    /** A fill of 1 precedes the logon, and one of 2 follows it. Site a cannot stamp when it imports either. */
    @ParameterizedTest
    @CsvSource({"true, 2, false", "false, 2, false", "false, 3600, false", "false, -3600, false", "false, 2, true"})
    void lateStreamOmitsAnEarlierImportThatItsSiteCouldNotAcknowledge(
            boolean gatewayHasImport, int clockOffsetSeconds, boolean restartsSite) {
        startCluster();
        postOffer(connectDealer("b"), 900);
        SimulatedClient remoteTrader = connectTrader("b");
        setClockOffsetOfSiteA(clockOffsetSeconds);
        runForMillis(3000);
        Fault earlyOutage = dropMessages(message -> !gatewayHasImport && isFeedOfSiteA(message));
        assertThat(buyLocally(remoteTrader, 1)).isEqualTo(1);
        runForMillis(5000);
        Fault outage = restartsSite ? preventElectionsAtSiteA() : dropMessages(LateImportScenarioTest::isFeedOfSiteA);
        if (restartsSite) {
            cyclePower("a");
            runForMillis(5000);
        }

        connectWithLateStream();
        assertThat(buyLocally(remoteTrader, 2)).isEqualTo(2);
        runForMillis(1000);
        setClockOffsetOfSiteA(0);
        earlyOutage.heal();
        outage.heal();
        runForMillis(5000);

        assertThat(listFillQuantities()).containsExactly(2L);
    }

    @ParameterizedTest
    @ValueSource(ints = {3600, -3600})
    void wrongClockOfAGatewayWithoutReferenceTimeDoesNotMoveTheStart(int clockOffsetSeconds) {
        startCluster();
        postOffer(connectDealer("b"), 900);
        SimulatedClient remoteTrader = connectTrader("b");
        assertThat(buyLocally(remoteTrader, 1)).isEqualTo(1);
        runForMillis(2000);
        setClockOffsetOfSiteA(clockOffsetSeconds);
        Fault probeOutage = dropMessages(message ->
                message.getSchemaId() == ProbeDecoder.SCHEMA_ID && Address.getSite(message.destination()) == 0);
        Fault outage = preventElectionsAtSiteA();
        cyclePower("a");
        runForMillis(5000);

        connectWithLateStream();
        assertThat(buyLocally(remoteTrader, 2)).isEqualTo(2);
        probeOutage.heal();
        runForMillis(3000);
        Fault feedOutage = dropMessages(LateImportScenarioTest::isFeedOfSiteA);
        outage.heal();
        runForMillis(3000);
        feedOutage.heal();
        runForMillis(5000);
        setClockOffsetOfSiteA(0);

        assertThat(listFillQuantities()).containsExactly(2L);
    }

    @Test
    void fillThatWasInFlightAtTheOutageReachesAResumedSessionAndTheReadsOfANewOne() {
        startCluster();
        postOffer(connectDealer("b"), 900);
        SimulatedClient trader = connectTrader("a");
        assertThat(buyLocally(trader, 1)).isEqualTo(1);
        SessionDriver earlierSession = new SessionDriver(simulation.getCluster(), 0, "dealer-1", SessionListener.NONE);
        runForMillis(1000);
        ResumeToken token = earlierSession.getResumeToken();
        earlierSession.close();
        int leaderId = awaitLeader("a").getId();
        Fault acknowledgementOutage = dropMessages(message ->
                message.getSchemaId() == RaftGroup.SCHEMA_ID && Address.getNodeId(message.destination()) == leaderId);
        trader.buy(2);
        runForMillis(20);
        Fault outage = dropMessages(selectRaftAround("a1").or(selectRaftAround("a2")));
        runForMillis(3000);
        assertThat(listEvents("a", EventType.FILL)).hasSize(1);

        SessionDriver resumedSession = new SessionDriver(simulation.getCluster(), 0, "dealer-1", listener, token);
        SessionDriver session = new SessionDriver(simulation.getCluster(), 0, "dealer-1", SessionListener.NONE);
        runForMillis(2100);
        acknowledgementOutage.heal();
        outage.heal();
        runForMillis(5000);

        assertThat(listEvents("a", EventType.FILL)).hasSize(2);
        assertThat(session.getResumeToken().getStartedShardMask()).isOne();
        assertThat(resumedSession.getResumeToken().getStartedShardMask()).isOne();
        assertThat(reports).extracting(Report::quantity).containsExactly(2L);
        assertThat(simulation.awaitResult(session.sendQuery(Queries.readQuota(getInstrument()))))
                .extracting(PostingQuota::filled)
                .containsExactly(3L);
    }

    private void connectWithLateStream() {
        SessionDriver session =
                new SessionDriver(simulation.getCluster(), 0, "dealer-1", listener, ResumeToken.PRESENT);
        runForMillis(2100);
        assertThat(session.getResumeToken().getStartedShardMask()).isZero();
    }

    /** Spares the control group, without which a node that has restarted accepts no logon. */
    private Fault preventElectionsAtSiteA() {
        return dropMessages(selectRaftAround("a1")
                .or(selectRaftAround("a2"))
                .and(message -> message.destination() != Address.ofControl(message.getDestinationNodeId())));
    }

    private void setClockOffsetOfSiteA(int offsetSeconds) {
        simulation.getNodes("a").forEach(node -> node.getClock().setOffset(Duration.ofSeconds(offsetSeconds)));
    }

    private List<Long> listFillQuantities() {
        return reports.stream().filter(Report::isFill).map(Report::quantity).toList();
    }

    private static boolean isFeedOfSiteA(Message message) {
        return message.getSchemaId() == FeedBatchDecoder.SCHEMA_ID && Address.getSite(message.destination()) == 0;
    }
}
