package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Reason;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.SessionDriver;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.search.RulesUpgrade;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Rules version 5 refuses the resend of a mass cancel whose id the shard has evicted. */
class EvictedMassCancelScenarioTest extends Scenario {
    /** More ids than a shard of the simulator keeps. */
    private static final int MASS_CANCEL_COUNT = 700;

    @Test
    void resendOfAMassCancelThatHasRunIsNotReportedAsACollision() {
        Simulation singleSite = new Simulation(ClusterSettings.DEFAULT.withNodeCounts(3), 1, null);
        RulesUpgrade.holdPreviousRules(singleSite);
        startCluster(singleSite);
        Map<Long, Reason> reasonsByRequestId = new HashMap<>();
        SessionDriver session = new SessionDriver(simulation.getCluster(), 0, "dealer-1", new SessionListener() {
            @Override
            public void onRejected(Request request, Reason reason, String detail) {
                reasonsByRequestId.put(request.requestId(), reason);
            }
        });
        runForMillis(500);
        Fault readStall = session.stopReading();
        LongStream.rangeClosed(1, MASS_CANCEL_COUNT)
                .forEach(requestId -> session.sendNewRequest(new MassCancel(requestId, getInstrument())));
        runForMillis(1000);
        assertThat(listEvents("a", EventType.MASS_CANCELLED)).hasSize(MASS_CANCEL_COUNT);

        // The acceptances are lost with the output buffer of the gateway.
        simulation.getNodes("a").forEach(SimulatedNode::kill);
        simulation.getNodes("a").forEach(SimulatedNode::start);
        readStall.heal();
        runForMillis(10_000);

        assertThat(reasonsByRequestId).containsKey(1L);
        assertThat(reasonsByRequestId.values()).containsOnly(Reason.OUTCOME_UNKNOWN);
    }
}
