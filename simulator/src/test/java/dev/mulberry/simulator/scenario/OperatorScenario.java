package dev.mulberry.simulator.scenario;

import static dev.mulberry.simulator.workload.SimulatedClient.DEFAULT_PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Order;
import dev.mulberry.node.control.RulesNegotiator;
import dev.mulberry.node.control.RulesVersionFile;
import dev.mulberry.node.control.codec.CommandCallDecoder;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.Message;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The steps of the scenarios in which operators give closes and disables. */
abstract class OperatorScenario extends Scenario {
    private boolean isUpgradeBlocked;

    /** Gives a close or a disable with a random id, and then its resume or enable. */
    final void runAndReverseCommand(String site, String command, String argument) {
        runAndReverseCommand(site, command, argument, "");
    }

    final void runAndReverseCommand(String site, String command, String argument, String id) {
        runCommand(site, command, argument, id);
        reverseCommand(site, command, argument);
    }

    final void reverseCommand(String site, String command, String argument) {
        if (command.equals("close")) {
            runCommand(site, "resume", "");
        } else {
            runCommand(site, "accounts.enable", argument);
        }
    }

    /** Leaves the change in force at site c only. */
    final void partitionSiteCDuringChange(String command, String argument) {
        runCommand("a", command, argument);
        dropMessages(Links.around("c"));
        reverseCommand("a", command, argument);
    }

    /**
     * Partitions site c, and gives a change there and then another at site a, with opposite clock offsets. Returns the
     * orders that {@code traderAtSiteC} placed before and after site a's change, once the links have healed.
     */
    final List<TrackedRequest<Order>> placeOrdersAroundMissedChange(
            SimulatedClient traderAtSiteC, String command, String argument, int offsetMillis) {
        setClockOffset("c", offsetMillis);
        setClockOffset("a", -offsetMillis);
        runForMillis(3_000);
        dropMessages(Links.around("c"));
        runAndReverseCommand("c", command, argument);
        TrackedRequest<Order> earlierOrder = placeRestingOrder(traderAtSiteC);
        runAndReverseCommand("a", command, argument);
        TrackedRequest<Order> laterOrder = placeRestingOrder(traderAtSiteC);
        healLinks();
        return List.of(earlierOrder, laterOrder);
    }

    /** Likewise for an offer of 90 before site a's change and one of 30 after it. Returns the quantity that is left. */
    final long buyOffersAroundMissedChange(String command, String argument) {
        SimulatedClient dealer = connectDealer("c");
        dropMessages(Links.around("c"));
        runAndReverseCommand("c", command, argument);
        postOffer(dealer, 90);
        runAndReverseCommand("a", command, argument);
        postOffer(dealer, 30);
        healLinks();
        return buy(connectTrader("b"), 120);
    }

    final TrackedRequest<Order> placeRestingOrder(SimulatedClient trader) {
        TrackedRequest<Order> order = simulation.awaitOutcome(trader.send(
                id -> Order.buy(id, getInstrument(), DEFAULT_PRICE, 10).withTimeInForce(TimeInForce.DAY)));
        assertThat(order.hasReport(ReportType.RESTING)).isTrue();
        return order;
    }

    final void setClockOffset(String site, int offsetMillis) {
        simulation.getNodes(site).forEach(node -> node.getClock().setOffset(Duration.ofMillis(offsetMillis)));
    }

    final void replaceSiteC() {
        destroySite("c");
        simulation.awaitResult(simulation.getOperator("a").retireSite("c"));
        simulation.replaceSite("c");
        simulation.awaitResult(simulation.getOperator("a").joinSite("c"));
        runForMillis(10_000);
    }

    /** Heals every fault except that of {@link #startClusterBeforeUpgrade}. */
    final void removeFaults() {
        simulation.getNetwork().healAll();
        if (isUpgradeBlocked) {
            blockUpgrade();
        }
    }

    final void healLinks() {
        removeFaults();
        runForMillis(4_000);
    }

    /** Starts a cluster that stays under rules version 5, as if node b3 still ran release 0.6.0. */
    final void startClusterBeforeUpgrade() throws IOException {
        startClusterBeforeUpgrade(ClusterSettings.DEFAULT);
    }

    final void startClusterBeforeUpgrade(ClusterSettings settings) throws IOException {
        simulation = new Simulation(settings, 1, null);
        for (SimulatedNode node : simulation.getLiveNodes()) {
            RulesVersionFile.writeVersion(node.getDisk(), 5);
        }
        isUpgradeBlocked = true;
        blockUpgrade();
        startCluster(simulation);
        assertThat(getEngine("a").getRulesVersion()).isEqualTo(5);
    }

    /** Lets the next heal start the newest rules. */
    final void upgradeLastNode() {
        isUpgradeBlocked = false;
    }

    private void blockUpgrade() {
        int nodeId = getNode("b3").getId();
        dropMessages(message -> (message.getSourceNodeId() == nodeId || message.getDestinationNodeId() == nodeId)
                && containsCommand(message, RulesNegotiator.VERSION_COMMAND));
    }

    static boolean containsCommand(Message message, String command) {
        return message.getSchemaId() == CommandCallDecoder.SCHEMA_ID
                && message.bytes()
                        .getStringWithoutLengthAscii(0, message.bytes().capacity())
                        .contains(command);
    }
}
