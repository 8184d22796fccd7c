package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.mulberry.client.session.Queries;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.simulator.runtime.SessionDriver;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

    @Test
    void dealersPageOfQuoteProtectionsRevealsNoAccountName() {
        startCluster();
        SessionDriver dealer = new SessionDriver(simulation.getCluster(), 0, "dealer-1", SessionListener.NONE);
        simulation.awaitResult(dealer.sendQuery(
                Queries.runOperatorCommand("dealer.set-quote-protection", List.of(List.of("1000", "1000")))));

        assertThat(Stream.of("", "dealer-1", "dealer-2", "operator", "nobody"))
                .map(name -> simulation
                        .awaitResult(dealer.sendQuery(
                                Queries.runOperatorCommand("dealer.list-quote-protections", List.of(List.of(name)))))
                        .contains("dealer-1"))
                .containsExactly(true, false, false, false, false);
    }

    @Test
    void idleAccountsAddNoAllocationToTrading() {
        startCluster();
        SimulatedClient trader = connectTrader("a");
        postOffer(connectDealer("a"), 9000);
        fillOrders(trader, 10);
        long baselineBytes = measureFillAllocation(trader);
        for (int firstIndex = 0; firstIndex < 20_000; firstIndex += 4000) {
            List<List<String>> rows = IntStream.range(firstIndex, firstIndex + 4000)
                    .mapToObj(index -> List.of("idle-" + index, "trader", "the-secret-of-an-idle-account", "", ""))
                    .toList();
            simulation.awaitResult(
                    simulation.getOperator("a").sendQuery(Queries.runOperatorCommand("accounts.load", rows)));
        }
        runForMillis(2000);

        assertThat(measureFillAllocation(trader)).isLessThan(baselineBytes * 5 / 4);
    }

    private long measureFillAllocation(SimulatedClient trader) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        fillOrders(trader, 10);
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }
}
