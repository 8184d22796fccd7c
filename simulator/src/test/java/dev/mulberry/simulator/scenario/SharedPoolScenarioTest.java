package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.session.Queries;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.node.control.ChangePage;
import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SessionDriver;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One account at its limit of commands or changes leaves room for every other. */
class SharedPoolScenarioTest extends Scenario {
    private static final int SESSION_COUNT = 24;

    private final List<SessionDriver> sessions = new ArrayList<>();

    @BeforeEach
    void startWithAViewer() {
        startCluster();
        runRows("accounts.define", List.of(List.of("auditor", "viewer", Cluster.SECRET)));
    }

    @Test
    void viewerLeavesRoomForAHalt() {
        Fault partition = dropMessages(Links.around("c"));
        floodCommands("auditor", "status");

        assertThat(simulation.awaitResult(simulation.getOperator("a").sendCommand("halt", List.of(List.of("BOND0")))))
                .contains("halted BOND0");
        closeSessions();
        partition.heal();
        runCommand("a", "resume", "BOND0");
    }

    @Test
    void dealerLeavesRoomForAnother() {
        Fault partition = dropMessages(Links.around("c"));
        SessionDriver other = connectSession("dealer-2");
        floodCommands("dealer-1", "dealer.set-quote-protection", "0");

        assertThat(simulation.awaitResult(sendCommand(other, "dealer.set-quote-protection", "0")))
                .contains("the quote protection of dealer-2 is off");
        closeSessions();
        partition.heal();
    }

    @Test
    void definitionIsPublishedWhileADealerKeepsChangingItsControls() {
        SessionDriver dealer = connectSession("dealer-1");
        var _ = sendCommand(dealer, "dealer.set-quote-protection", "0");
        CompletableFuture<String> load = simulation.getOperator("a").runCommand("instruments.load", "NEW");
        for (int count = 0; count < 90 && !load.isDone(); count++) {
            var _ = sendCommand(dealer, "dealer.set-quote-protection", "0");
            runForMillis(20);
        }

        assertThat(load).isCompleted();
        closeSessions();
    }

    @Test
    void resentCommandAddsNoChange() {
        SessionDriver dealer = connectSession("dealer-1");
        long initialVersion = readVersion();
        Fault partition = dropMessages(Links.around("c"));
        // The answer waits for site c, so each new connection resends the command.
        CompletableFuture<String> answer = sendCommand(dealer, "dealer.set-quote-protection", "0");
        runForMillis(300);
        long version = readVersion();
        for (int count = 0; count < 3; count++) {
            simulation.getNodes("a").forEach(node -> node.resetConnections());
            runForMillis(500);
        }
        partition.heal();

        assertThat(simulation.awaitResult(answer)).contains("was applied before");
        assertThat(readVersion()).isEqualTo(version).isGreaterThan(initialVersion);
        closeSessions();
    }

    @Test
    void changesOfALargeCounterpartyLoadAreListed() {
        String padding = "x".repeat(56);
        runRows(
                "accounts.define",
                IntStream.range(0, 280)
                        .mapToObj(index -> List.of(
                                "account-" + index,
                                index < 80 ? "dealer" : "trader",
                                Cluster.SECRET,
                                "",
                                "",
                                "",
                                "",
                                padding + index))
                        .toList());
        for (int firstDealer = 0; firstDealer < 80; firstDealer += 20) {
            runRows(
                    "counterparties.load",
                    IntStream.range(firstDealer * 200, (firstDealer + 20) * 200)
                            .mapToObj(index -> List.of(padding + index / 200, padding + (80 + index % 200), "true"))
                            .toList());
        }

        assertThat(ChangePage.readAllRows(
                        ChangePage.Filter.ALL,
                        arguments -> runCommand("a", "changes.list", arguments.toArray(String[]::new))))
                .hasSizeGreaterThan(80 * 200 / 10);
    }

    /** Keeps as many commands running as {@link #SESSION_COUNT} sessions may send. */
    private void floodCommands(String account, String command, String... arguments) {
        for (int index = 0; index < SESSION_COUNT; index++) {
            connectSession(account);
        }
        for (SessionDriver session : sessions.subList(sessions.size() - SESSION_COUNT, sessions.size())) {
            IntStream.range(0, 64).forEach(_ -> {
                var _ = sendCommand(session, command, arguments);
            });
        }
        runForMillis(5);
    }

    private SessionDriver connectSession(String account) {
        sessions.add(new SessionDriver(simulation.getCluster(), 0, account, SessionListener.NONE));
        runForMillis(50);
        return sessions.getLast();
    }

    private void closeSessions() {
        sessions.forEach(SessionDriver::close);
    }

    private static CompletableFuture<String> sendCommand(SessionDriver session, String command, String... arguments) {
        return session.sendQuery(Queries.runOperatorCommand(command, List.of(List.of(arguments))));
    }

    private long readVersion() {
        return getNode("a1").getNode().getContext().getReferenceData().getVersion();
    }

    private void runRows(String command, List<List<String>> rows) {
        simulation.awaitResult(simulation.getOperator("a").runCommand(command, rows));
    }
}
