package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.session.Queries;
import dev.mulberry.simulator.runtime.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccountLoadScenarioTest extends Scenario {
    @Test
    void loadFailsIfAGeneratedSecretDoesNotTakeEffect() {
        startCluster();
        String firstSecret = "the-secret-of-the-first-load";
        runCommand("a", "accounts.load", "fund-9", "trader", firstSecret, "", "", "new");
        assertThat(runCommand("a", "accounts.load", "fund-9", "trader", firstSecret, "", "", "new"))
                .contains("1 existed");

        CompletableFuture<String> repeat = simulation
                .getOperator("a")
                .sendQuery(Queries.runOperatorCommand(
                        "accounts.load",
                        List.of(List.of("fund-9", "trader", "the-secret-of-the-second-load", "", "", "new"))));
        simulation.runUntil("the load is answered", repeat::isDone);

        assertThat(repeat.exceptionNow()).hasMessageContaining("fund-9 was created meanwhile with another secret");
    }

    @ParameterizedTest
    @ValueSource(strings = {"accounts.list", "dealer.list-counterparties", "dealer.list-quote-protections"})
    void restartedNodeGivesNoEmptyListBeforeItHasCaughtUp(String command) {
        startCluster();
        simulation.getNodes("a").forEach(SimulatedNode::kill);
        getNode("a1").start();

        CompletableFuture<String> list =
                simulation.getOperator("a").sendQuery(Queries.runOperatorCommand(command, List.of()));
        simulation.runUntil("the command is answered", list::isDone);

        assertThat(list.exceptionNow()).hasMessageContaining("has not caught up");
    }
}
