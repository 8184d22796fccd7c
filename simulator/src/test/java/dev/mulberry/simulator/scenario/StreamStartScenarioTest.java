package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.node.feed.codec.FeedBatchDecoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.SessionDriver;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A dealer connects to site a while the shard has no leader there. Site b fills 1 of its posting before the connection,
 * and 2 once {@code connect} has completed.
 */
class StreamStartScenarioTest extends Scenario {
    enum Interruption {
        NONE,
        RECONNECTION,
        MOVE_TO_ANOTHER_SITE,
        APPLICATION_RESTART
    }

    private final List<Report> reports = new ArrayList<>();
    private final SessionListener listener = new SessionListener() {
        @Override
        public void onReport(Report report) {
            reports.add(report);
        }
    };

    private SimulatedClient trader;
    private SessionDriver session;
    private Fault outage;

    @BeforeEach
    void connectDuringAnOutage() {
        startCluster();
        postOffer(connectDealer("b"), 900);
        trader = connectTrader("b");
        buyLocally(trader, 1);
        runForMillis(1000);
        outage = dropMessages(selectRaftAround("a1").or(selectRaftAround("a2")));
        runForMillis(2000);
        session = connectSession(ResumeToken.PRESENT);
        runForMillis(2100);
        assertThat(session.getResumeToken().getStartedShardMask()).isZero();
        buyLocally(trader, 2);
    }

    @ParameterizedTest
    @EnumSource
    void sessionGetsTheReportsSinceItsConnection(Interruption interruption) {
        ResumeToken storedToken = ResumeToken.parse(session.getResumeToken().toString());
        switch (interruption) {
            case NONE -> {
                // The shard imports the fill before it serves the gateway.
                Fault feedOutage = dropMessages(message -> message.getSchemaId() == FeedBatchDecoder.SCHEMA_ID
                        && Address.getSite(message.destination()) == 0);
                endOutage();
                feedOutage.heal();
            }
            case RECONNECTION -> {
                simulation.getNodes("a").forEach(SimulatedNode::kill);
                runForMillis(1000);
                outage.heal();
                simulation.getNodes("a").forEach(SimulatedNode::start);
            }
            case MOVE_TO_ANOTHER_SITE -> session.moveToSite(1, MovePolicy.ACCEPT_OLDER_STATE);
            case APPLICATION_RESTART -> {
                session.close();
                endOutage();
                session = connectSession(storedToken);
            }
        }
        runForMillis(5000);
        buyLocally(trader, 3);
        runForMillis(1000);

        assertThat(reports)
                .allMatch(report -> report.type() == ReportType.FILL)
                .extracting(Report::quantity)
                .containsExactly(2L, 3L);
    }

    @Test
    void sessionCancelsWhileTheShardIsDown() {
        session.sendRequest(MassCancel.ofAllInstruments(1000));
        runForMillis(5000);

        assertThat(buyLocally(trader, 1)).isZero();
    }

    private void endOutage() {
        outage.heal();
        runForMillis(4000);
    }

    private SessionDriver connectSession(ResumeToken token) {
        return new SessionDriver(simulation.getCluster(), 0, "dealer-1", listener, token);
    }
}
