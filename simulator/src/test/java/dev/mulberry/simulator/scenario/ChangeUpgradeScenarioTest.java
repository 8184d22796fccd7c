package dev.mulberry.simulator.scenario;

import static dev.mulberry.engine.EntryWriter.MAX_RULES_VERSION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.engine.cancel.OperatorWithdrawals;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Closes and disables pass from the numbers of rules version 5 to the ids of version 6. */
class ChangeUpgradeScenarioTest extends OperatorScenario {
    private static final String ID = "2027-01-08";

    @BeforeEach
    void startMixedCluster() throws IOException {
        startClusterBeforeUpgrade();
    }

    @ParameterizedTest
    @CsvSource({
        "close, cancel-postings, false",
        "close, cancel-postings, true",
        "accounts.disable, dealer-1, false",
        "accounts.disable, dealer-1, true"
    })
    void changeOnBothSidesRunsOnceBeforeEverySiteIsUpgraded(String command, String argument, boolean upgradesAtHeal) {
        SimulatedClient dealer = connectDealer("c");
        postOffer(dealer, 900);
        dropMessages(Links.around("c"));
        assertThat(runCommand("a", command, argument, ID)).contains("it has no id");
        runAndReverseCommand("c", command, argument, ID);
        reverseCommand("a", command, argument);
        postOffer(dealer, 90);
        if (upgradesAtHeal) {
            upgradeLastNode();
        }
        healLinks();

        assertThat(buy(connectTrader("b"), 1_000)).isEqualTo(90);
    }

    @ParameterizedTest
    @CsvSource({"close, cancel-postings", "accounts.disable, dealer-1"})
    void numberedChangeDoesNotRunAgainAfterTheUpgradeOrARestart(String command, String argument) {
        SimulatedClient dealer = connectDealer("a");
        postOffer(dealer, 900);
        runCommand("a", command, argument);
        finishUpgrade();
        assertThat(runCommand("b", command, argument, ID)).contains("(id " + ID + ")");
        reverseCommand("c", command, argument);
        postOffer(dealer, 90);

        simulation.getLiveSiteNames().forEach(this::cyclePower);
        runForMillis(5_000);
        runAndReverseCommand("b", "accounts.disable", "dealer-2");

        assertThat(buy(connectTrader("b"), 1_000)).isEqualTo(90);
    }

    @Test
    void replacementRepeatsNoCloseOfEitherKind() {
        runAndReverseCommand("c", "close", "cancel-postings");
        finishUpgrade();
        runAndReverseCommand("c", "close", "cancel-postings");
        postOffer(connectDealer("a"), 90);
        replaceSiteC();

        assertThat(listEvents("c", EventType.VENUE_CLOSED)).hasSize(2);
        assertThat(buy(connectTrader("a"), 90)).isPositive();
    }

    @Test
    void closeWithAnIdRunsAtASiteThatHasNotLearntOfTheNewRules() {
        TrackedRequest<Order> order = placeRestingOrder(connectTrader("c"));
        upgradeAllButSiteC();

        runAndReverseCommand("a", "close", "");

        assertThat(order.isFinal()).isTrue();
        assertThat(getEngine("c").getRulesVersion()).isEqualTo(OperatorWithdrawals.FIRST_RULES_VERSION);
    }

    @ParameterizedTest
    @CsvSource({"close, cancel-postings", "accounts.disable, dealer-1"})
    void numberedChangeRunsAtSitesThatHaveTheNewRules(String command, String argument) {
        SimulatedClient dealer = connectDealer("a");
        postOffer(dealer, 900);
        upgradeAllButSiteC();

        runAndReverseCommand("c", command, argument);
        postOffer(dealer, 90);

        assertThat(buy(connectTrader("b"), 1_000)).isEqualTo(90);
    }

    /** Only a partition that begins as the last node is upgraded can do this. */
    @Test
    void closeUnderDifferentRulesOnTheTwoSidesRunsTwice() {
        SimulatedClient trader = connectTrader("c");
        upgradeAllButSiteC();
        dropMessages(Links.around("c"));
        runAndReverseCommand("a", "close", "", ID);
        assertThat(runCommand("c", "close", "", ID)).contains("it has no id");
        runCommand("c", "resume", "");
        TrackedRequest<Order> order = placeRestingOrder(trader);
        healLinks();

        assertThat(order.isFinal()).isTrue();
    }

    @Test
    void eachReplicaTakesOneCheckpointAfterTheUpgrade() {
        postOffer(connectDealer("a"), 90);
        runForMillis(3_000);
        assertThat(countCheckpoints()).containsOnly(0L);

        finishUpgrade();
        postOffer(connectDealer("a"), 90);
        runForMillis(3_000);
        assertThat(countCheckpoints()).containsOnly(1L);

        simulation.getLiveSiteNames().forEach(this::cyclePower);
        runForMillis(5_000);
        assertThat(countCheckpoints()).containsOnly(0L);
        assertThat(getEngine("a").getQueries().getPostingCount()).isEqualTo(2);
    }

    @Test
    void checkpointWaitsUntilNoPostingIsHeld() {
        SimulatedClient dealer = connectDealer("c");
        SimulatedClient sessionWithLaterIds = simulation.connectAccount(dealer.getAccount(), "c");
        sessionWithLaterIds.setLastRequestId(1_000);
        Predicate<Message> eventBatches = Links.around("c").and(Scenario::isEventBatch);
        dropMessages(eventBatches);
        runForMillis(3_000);
        postOffer(sessionWithLaterIds, 90);
        dealer.send(MassCancel::ofAllInstruments);
        runForMillis(1_000);

        upgradeLastNode();
        removeFaults();
        dropMessages(eventBatches);
        runForMillis(4_000);
        assertThat(getEngine("c").getRulesVersion()).isEqualTo(MAX_RULES_VERSION);
        assertThat(getEngine("c").hasHeldPostings()).isTrue();
        assertThat(getCounter("c1", "checkpoints")).isZero();

        healLinks();
        assertThat(countCheckpoints()).containsOnly(1L);
    }

    private List<Long> countCheckpoints() {
        return simulation.getLiveNodes().stream()
                .map(SimulatedNode::getName)
                .map(nodeName -> getCounter(nodeName, "checkpoints"))
                .toList();
    }

    private void finishUpgrade() {
        upgradeLastNode();
        healLinks();
        assertThat(getEngine("c").getRulesVersion()).isEqualTo(MAX_RULES_VERSION);
    }

    /** Site c answers the other sites' surveys, but its own are lost. */
    private void upgradeAllButSiteC() {
        upgradeLastNode();
        removeFaults();
        dropMessages(
                Links.oneWay("c", "a").or(Links.oneWay("c", "b")).and(message -> containsCommand(message, "rules.")));
        runForMillis(3_000);
        assertThat(List.of("a", "b", "c"))
                .map(site -> getEngine(site).getRulesVersion())
                .containsExactly(MAX_RULES_VERSION, MAX_RULES_VERSION, 5);
    }
}
