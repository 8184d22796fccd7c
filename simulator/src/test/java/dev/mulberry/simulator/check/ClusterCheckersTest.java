package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.Queries;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fires the rules that read a running cluster, with a planted event, or a command that differs from its record. */
class ClusterCheckersTest {
    private final Simulation simulation = Simulation.start(ClusterSettings.DEFAULT);

    @Test
    void fillOfAPostingThatWasStoppedAtARetirementIsCaught() {
        SimulatedClient dealer = simulation.connectDealer("a");
        var posting = simulation.awaitOutcome(dealer.offer(90));
        simulation.getNetwork().dropMessages(Links.around("a"));
        simulation.awaitAnswer(dealer.cancel(posting));
        StoppedPostingChecker checker = new StoppedPostingChecker();
        TimestampChecker.ViewKey view = new TimestampChecker.ViewKey(0, 0, 0);
        List<CommittedEvent> events = List.copyOf(simulation.getCommittedLogs().getEvents());
        events.forEach(committed -> checker.checkCommit(view, committed));
        checker.recordApplication(
                view,
                new Event().reset(EventType.SITE_RETIRED),
                simulation.awaitLeader("a", 0).getShard(0).getEngine());

        Event fill = new Event()
                .reset(EventType.FILL)
                .set(EventField.POSTING_ACCOUNT_ID, posting.getAccountId())
                .set(EventField.POSTING_REQUEST_ID, posting.getRequest().requestId());
        assertThatThrownBy(() -> checker.checkCommit(
                        view, new CommittedEvent(events.getLast().id(), 0, fill)))
                .hasMessageContaining("had stopped for a cancel");
    }

    @ParameterizedTest
    @CsvSource({"close, cancel-postings", "accounts.disable, dealer-1"})
    void changeThatSparesWhatAPartitionedSiteAcceptedAfterItsCommandIsCaught(String command, String argument) {
        SimulatedClient dealer = simulation.connectDealer("c");
        simulation.runFor(Duration.ofSeconds(1));
        simulation.getNetwork().dropMessages(Links.around("c"));
        recordCommand("a", command, argument, "day-1", () -> runCommand("a", "close", "", "day-1"));
        runCommand("a", "resume", "");
        simulation.awaitOutcome(dealer.offer(90));
        simulation.getNetwork().healAll();
        simulation.runFor(Duration.ofSeconds(3));

        assertThatThrownBy(() ->
                        simulation.awaitOutcome(simulation.connectTrader("c").buy(1)))
                .hasMessageContainingAll("follows the command", "which ends");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "cancel-postings"})
    void closeWithOneIdThatRunsTwiceIsCaught(String option) {
        SimulatedClient client = option.isEmpty() ? simulation.connectTrader("c") : simulation.connectDealer("c");
        simulation.runFor(Duration.ofSeconds(1));
        simulation.getNetwork().dropMessages(Links.around("c"));
        for (String site : List.of("a", "c")) {
            recordCommand(site, "close", option, "day-1", () -> runCommand(site, "close", option, "day-1-at-" + site));
            runCommand(site, "resume", "");
        }
        Instrument instrument = simulation.getInstruments().getFirst();
        simulation.awaitOutcome(client.<Request>send(id -> option.isEmpty()
                ? Order.buy(id, instrument, SimulatedClient.DEFAULT_PRICE, 1).withTimeInForce(TimeInForce.DAY)
                : Post.offer(id, instrument, SimulatedClient.DEFAULT_PRICE, 90)));
        simulation.getNetwork().healAll();

        assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(5)))
                .hasMessageContaining("after every close, disable and cancel-on-disconnect");
    }

    @Test
    void groupWithMostVotersInOneZoneIsFound() {
        List<SimulatedNode> nodes = simulation.getNodes("a");
        Map<Integer, String> zonesByNodeId = new HashMap<>();
        nodes.forEach(node -> zonesByNodeId.put(node.getId(), "zone-" + node.getName()));
        assertThat(ZoneChecker.findDependentGroup(nodes, zonesByNodeId)).isEmpty();

        zonesByNodeId.put(simulation.getNode("a2").getId(), "zone-a1");
        assertThat(ZoneChecker.findDependentGroup(nodes, zonesByNodeId)).isPresent();
    }

    /** Tells the checkers of a command, while {@code actualCommand} runs in its place. */
    private void recordCommand(String site, String command, String argument, String id, Runnable actualCommand) {
        Consumer<Boolean> outcome = simulation
                .getOperatorCommands()
                .beginAttempt(NodeId.parseSiteName(site), command, List.of(List.of(argument, id)));
        actualCommand.run();
        outcome.accept(true);
    }

    /** Runs a command without the knowledge of the checkers. */
    private void runCommand(String site, String command, String... arguments) {
        simulation.awaitResult(simulation
                .getOperator(site)
                .sendQuery(Queries.runOperatorCommand(command, List.of(List.of(arguments)))));
    }
}
