package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Report;
import dev.mulberry.client.session.Queries;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopRole;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A retirement is one decision of both surviving sites, and a command that fails leaves nothing in force. */
class RetirementDecisionScenarioTest extends Scenario {
    @BeforeEach
    void openMarket() {
        startCluster();
        postOffer(connectDealer("a"), 300);
    }

    @Test
    void failedCommandDoesNotRetireTheSiteThatHoldsConfirmedFills() {
        SimulatedClient trader = connectTrader("c");
        Fault cut = dropMessages(Links.around("a"));
        Report fill = simulation.awaitOutcome(trader.buy(10)).getReports().getFirst();
        simulation.runUntil("the fill is confirmed", () -> trader.isConfirmed(fill));
        destroySite("b");

        assertThatThrownBy(() -> simulation.awaitResult(sendRetireCommand("a", "c")))
                .hasMessageContaining("site b")
                .hasMessageContaining("Nothing changed");
        assertThat(runCommand("a", "status")).doesNotContain("site retire");
        cut.heal();
        runForMillis(3000);
        runCommand("a", "site.retire", "b");
        assertLogCloses("a", "b");

        assertThat(listVoteTargets()).containsExactly("b");
        assertThat(readQuota("a").filled()).isEqualTo(10);
    }

    @ParameterizedTest
    @CsvSource({"c, a, 0", "c, a, 50", "c, a, 150", "b, a, 0", "b, a, 50", "c, b, 0", "c, b, 50", "b, c, 0"})
    void concurrentCommandsRetireOneSite(String secondSite, String secondTarget, int delayMillis) {
        if (secondSite.equals("c") && secondTarget.equals("a")) {
            dropMessages(Links.between("a", "c"));
        }

        var _ = sendRetireCommand("a", "c");
        runForMillis(delayMillis);
        var _ = sendRetireCommand(secondSite, secondTarget);
        simulation.runUntil("a site is retired", () -> !listRetiredSites().isEmpty());
        String retiredSite = listRetiredSites().getFirst();
        simulation.declareSiteLost(retiredSite);
        runForMillis(15_000);

        assertThat(listRetiredSites()).containsExactly(retiredSite);
        assertThat(listVoteTargets()).containsExactly(retiredSite);
        simulation.getLiveSiteNames().forEach(site -> assertLogCloses(site, retiredSite));
    }

    @ParameterizedTest
    @CsvSource({"a, true", "b, true", "a, false", "b, false"})
    void rolledBackSiteIsNoSurvivor(String operatorSite, boolean isLeaderAnswered) {
        List<SimulatedNode> nodes = simulation.getNodes("b");
        List<MemoryFileSystem> oldDisks =
                nodes.stream().map(node -> node.getDisk().copy()).toList();
        assertThat(buyLocally(connectTrader("b"), 10)).isEqualTo(10);
        runForMillis(300);
        simulation.declareSiteLost("b");
        nodes.forEach(node -> node.replaceDisk(oldDisks.get(nodes.indexOf(node))));
        Fault shardCut = dropMessages(Links.oneWay("a c", "b")
                .and(message -> !isLeaderAnswered && Address.getRole(message.destination()) == LoopRole.SHARD));
        nodes.forEach(SimulatedNode::reboot);
        nodes.forEach(SimulatedNode::start);
        attestSite("b");
        runForMillis(4000);

        assertThatThrownBy(() -> simulation.awaitResult(sendRetireCommand(operatorSite, "c")))
                .hasMessageContaining("cannot vote");
        shardCut.heal();
        runCommand("a", "site.retire", "b");
        assertLogCloses("c", "b");

        assertThat(listVoteTargets()).containsExactly("b");
    }

    @ParameterizedTest
    @CsvSource({"b", "c"})
    void siteThatIsLostDuringItsOwnCommandCanBeRetired(String operatorSite) {
        var _ = sendRetireCommand("a", "c");
        waitForConsentOfSiteB();
        dropMessages(Links.around("a"));
        runForMillis(20_000);
        simulation.declareSiteLost("a");

        assertThat(simulation.awaitResult(sendRetireCommand(operatorSite, "a")))
                .contains("retired incarnation 0 of site a");
        assertLogCloses("b", "a");
    }

    /** Site a logs its order, which no other site receives until one of them has consented to retire site a. */
    @ParameterizedTest
    @CsvSource({"b, c", "c, b"})
    void orderThatNoOtherSiteHoldsIsVoidOnceItsSiteIsRetired(String operatorSite, String consentingSite) {
        CompletableFuture<String> firstCommand = sendRetireCommand("a", "c");
        waitForConsentOfSiteB();
        dropMessages(selectChanges("a", operatorSite));
        Fault cut = dropMessages(selectChanges("a", consentingSite));
        runForMillis(35_000);
        assertThatThrownBy(() -> firstCommand.getNow("unanswered")).hasMessageContaining("OUTCOME_UNKNOWN");
        assertThatThrownBy(() -> simulation.awaitResult(simulation
                        .getOperator("a")
                        .sendQuery(Queries.runOperatorCommand("site.join", List.of(List.of("c"))))))
                .hasMessageContaining("the logs of site c are not closed");
        simulation.declareSiteLost("a");

        var _ = sendRetireCommand(operatorSite, "a");
        waitForConsent(consentingSite, "a");
        Fault orderCut = dropMessages(selectChanges(operatorSite, consentingSite));
        cut.heal();
        runForMillis(2000);
        orderCut.heal();
        runForMillis(2000);

        assertLogCloses("b", "a");
        assertThat(listVoteTargets()).containsExactly("a");
        assertThat(buyLocally(connectTrader("c"), 10)).isEqualTo(10);
    }

    @Test
    void recordOfChangesShowsTheOrderWithoutItsInternalSettings() {
        destroySite("c");
        runCommand("a", "site.retire", "c");

        assertThat(runCommand("b", "changes.list", "0")).contains("retire site").doesNotContain("retirement.");
    }

    @Test
    void orderThatArrivesLateStillRetiresItsTarget() {
        var _ = sendRetireCommand("a", "c");
        waitForConsentOfSiteB();
        Fault cut = dropMessages(selectChanges("a", "b c"));
        runForMillis(35_000);
        assertThat(listVoteTargets()).isEmpty();

        simulation.declareSiteLost("c");
        cyclePower("a");
        cut.heal();
        runForMillis(3000);

        assertLogCloses("a", "c");
        assertThat(runCommand("a", "status")).doesNotContain("retirement.");
    }

    @Test
    void consentBindsASiteUntilItLearnsThatTheCommandFailed() {
        CompletableFuture<String> command = sendRetireCommand("a", "c");
        waitForConsentOfSiteB();
        Fault cut = dropMessages(Links.around("a"));

        assertThatThrownBy(() -> simulation.awaitResult(command)).hasMessageContaining("Nothing changed");
        cyclePower("b");
        runForMillis(4000);
        assertThatThrownBy(() -> simulation.awaitResult(sendRetireCommand("c", "a")))
                .hasMessageContaining("has consented to retire site c");
        cut.heal();
        runForMillis(4000);
        assertThat(listRetiredSites()).isEmpty();
        assertThat(runCommand("b", "status")).doesNotContain("retirement.");

        destroySite("a");
        runCommand("c", "site.retire", "a");
        assertLogCloses("b", "a");
    }

    @Test
    void unansweredCommandHasAnUnknownOutcome() {
        CompletableFuture<String> command = sendRetireCommand("a", "c");
        runForMillis(20);
        simulation.getNodes("a").forEach(SimulatedNode::cutPower);
        runForMillis(31_000);

        assertThatThrownBy(command::join).hasMessageContaining("OUTCOME_UNKNOWN");
    }

    @Test
    void statusAdvisesAReplacementOnlyOnceTheSurvivorsHoldTheRetiredLog() {
        Fault cut = dropMessages(Links.between("a", "b").and(Scenario::isEventBatch));
        simulation.declareSiteLost("c");
        runCommand("a", "site.retire", "c");
        runForMillis(1000);

        assertThat(runCommand("a", "status"))
                .contains("Keep its data directories")
                .doesNotContain("site join");
        cut.heal();
        runForMillis(3000);
        assertThat(runCommand("a", "status")).contains("site join c").doesNotContain("Keep its data directories");
    }

    private CompletableFuture<String> sendRetireCommand(String site, String target) {
        return simulation
                .getOperator(site)
                .sendQuery(Queries.runOperatorCommand("site.retire", List.of(List.of(target))));
    }

    private static Predicate<Message> selectChanges(String sources, String destinations) {
        return Links.oneWay(sources, destinations).and(Scenario::isChangeBatch);
    }

    private void waitForConsentOfSiteB() {
        waitForConsent("b", "c");
    }

    private void waitForConsent(String site, String target) {
        simulation.runUntil(
                "site " + site + " has consented to retire site " + target,
                () -> simulation.getNodes(site).stream()
                        .anyMatch(node -> node.getNode()
                                .getContext()
                                .getReferenceData()
                                .getSettings()
                                .getOrDefault("retirement.consent." + site, "")
                                .startsWith(target)));
    }

    private void assertLogCloses(String site, String target) {
        runForMillis(2000);
        assertThat(getEngine(site).getCutoffIndex(NodeId.parseSiteName(target), 0))
                .isNotEqualTo(ShardEngine.NO_CUTOFF);
    }

    private List<String> listRetiredSites() {
        return Stream.of("a", "b", "c")
                .filter(site -> simulation.getCluster().getNodes().stream()
                        .anyMatch(node -> node.getNode()
                                .getContext()
                                .getReferenceData()
                                .getSiteState(NodeId.parseSiteName(site))
                                .retired()))
                .toList();
    }

    private List<String> listVoteTargets() {
        return simulation.getCommittedLogs().getEvents().stream()
                .filter(committed -> committed.event().getType() == EventType.SITE_RETIRED)
                .map(committed -> NodeId.formatSiteName(committed.event().getInt(EventField.SITE)))
                .distinct()
                .toList();
    }
}
