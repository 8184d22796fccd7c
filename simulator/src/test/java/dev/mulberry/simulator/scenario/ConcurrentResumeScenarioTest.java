package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two operators resume at about the same time, and only one of them has seen the latest close. */
class ConcurrentResumeScenarioTest extends OperatorScenario {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void closeNeverReturnsAfterAResumeThatSawIt(boolean isUpgraded) throws IOException {
        if (isUpgraded) {
            startCluster();
        } else {
            startClusterBeforeUpgrade();
        }
        SimulatedClient dealer = connectDealer("a");
        runCommand("b", "close", "cancel-postings");

        // Site b resumes without having seen site c's close, and site a after it has.
        dropMessages(Links.oneWay("a", "b").or(Links.oneWay("c", "b")).and(Scenario::isChangeBatch));
        runCommand("c", "close", "cancel-postings");
        Fault delayToSiteC = dropMessages(Links.oneWay("b", "c").and(Scenario::isChangeBatch));
        dropMessages(Links.oneWay("a", "c").and(Scenario::isChangeBatch));
        runCommand("b", "resume", "");
        runCommand("a", "resume", "");
        TrackedRequest<Post> posting = postOffer(dealer, 90);
        assertThat(posting.hasReport(ReportType.POSTED)).isTrue();

        // Site c receives site b's resume first.
        delayToSiteC.heal();
        runForMillis(2_000);
        healLinks();

        List<Boolean> haltsBySite = List.of("a", "b", "c").stream()
                .map(site -> getEngine(site).getControls().isHalted(Protocol.ALL_INSTRUMENTS))
                .toList();
        runCommand("a", "resume", "");
        assertThat(haltsBySite).containsOnly(false);
        assertThat(buy(connectTrader("b"), 90)).isEqualTo(90);
    }
}
