package dev.mulberry.simulator.scenario;

import static dev.mulberry.engine.EntryWriter.MAX_RULES_VERSION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.runtime.SimulatedNode;
import org.junit.jupiter.api.Test;

/** A new site of a cluster that runs only this release logs no entry under an earlier rules version. */
class InitialRulesScenarioTest extends Scenario {
    @Test
    void firstEntryOfANewClusterWaitsForTheSurvey() {
        simulation = new Simulation(ClusterSettings.DEFAULT, 1, null);
        Fault lostSurveys = dropMessages(InitialRulesScenarioTest::isRulesCall);
        simulation.getLiveNodes().forEach(SimulatedNode::start);
        awaitLeader("a");
        var _ = simulation.getOperator("a").addInstruments(1);
        runForMillis(3000);
        int versionBeforeSurvey = getEngine("a").getRulesVersion();
        lostSurveys.heal();
        runForMillis(3000);
        int versionAfterSurvey = getEngine("a").getRulesVersion();
        startCluster(simulation);

        assertThat(versionBeforeSurvey).isZero();
        assertThat(versionAfterSurvey).isEqualTo(MAX_RULES_VERSION);
    }

    @Test
    void replacementRunsAnEarlyMassCancelUnderTheRulesOfTheOtherSites() {
        startCluster();
        postOffer(connectDealer("a"), 90);
        destroySite("c");
        runCommand("a", "site.retire", "c");
        runForMillis(2000);
        Fault lostSurveys = dropMessages(Links.around("c").and(InitialRulesScenarioTest::isRulesCall));
        runCommand("a", "site.join", "c");
        simulation.replaceSite("c");
        runForMillis(3000);

        TrackedRequest<MassCancel> massCancel = simulation
                .connectAccount(simulation.getAccount("dealer-1"), "c")
                .send(id -> MassCancel.ofAllInstruments(id + 1000));
        runForMillis(1000);
        lostSurveys.heal();
        simulation.awaitOutcome(massCancel);
        runForMillis(4000);

        assertThat(listEvents("c", EventType.MASS_CANCELLED)).isEmpty();
        assertThat(listEvents("a", EventType.MASS_CANCEL_APPLIED)).hasSize(1);
        assertThat(getEngine("a").getQueries().getPostingCount()).isZero();
    }

    private static boolean isRulesCall(Message message) {
        return message.bytes()
                .getStringWithoutLengthAscii(0, message.bytes().capacity())
                .contains("rules.");
    }
}
