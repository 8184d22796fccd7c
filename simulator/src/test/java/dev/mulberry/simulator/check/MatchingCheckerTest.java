package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Order;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The venue keeps a block that the checker is told was removed, so an order rests against a posting. */
class MatchingCheckerTest {
    private static final CounterpartyChecker.Pair PAIR =
            new CounterpartyChecker.Pair("Bank", "Fund", /* byDealer= */ false);

    private final Simulation simulation = Simulation.start(ClusterSettings.DEFAULT);
    private final CommittedLogs logs = new CommittedLogs();
    private final CounterpartyChecker counterparties = new CounterpartyChecker(logs, () -> 0, _ -> 0);
    private final MatchingChecker checker = new MatchingChecker(counterparties);

    @Test
    void crossedOrderOfAnUnblockedPairIsFoundAfterTheLossOfAnotherSite() {
        runCommand("accounts.define", "dealer-1", "DEALER", "", "", "", "", "", "Bank");
        runCommand("accounts.define", "trader-1", "TRADER", "", "", "", "", "", "Fund");
        counterparties.expectFirms(Map.of(
                simulation.getAccount("dealer-1").id(),
                "Bank",
                simulation.getAccount("trader-1").id(),
                "Fund"));
        runCommand("counterparties.load", "Bank", "Fund", "false");
        counterparties.beginAttempt(0, PAIR, /* blocks= */ true).accept(List.of());
        simulation.awaitOutcome(simulation.connectDealer("a").offer(90));
        Instrument instrument = simulation.getInstruments().getFirst();
        checker.recordRequest(simulation.awaitOutcome(simulation
                .connectTrader("a")
                .send(id -> Order.buy(id, instrument, SimulatedClient.DEFAULT_PRICE, 1)
                        .withTimeInForce(TimeInForce.DAY))));
        logs.declareSiteLost(2);
        assertThat(checker.findCrossedOrder(getEngine())).isEmpty();

        counterparties.beginAttempt(0, PAIR, /* blocks= */ false).accept(List.of());

        assertThat(checker.findCrossedOrder(getEngine())).get().asString().contains("rests against");
    }

    @Test
    void entryThatVisitsTooManyRowsIsCaught() {
        MatchingChecker.checkEntryWork(getEngine(), /* inputCount= */ 1, /* rowCount= */ 40_256);

        assertThatThrownBy(
                        () -> MatchingChecker.checkEntryWork(getEngine(), /* inputCount= */ 1, /* rowCount= */ 40_257))
                .hasMessageContaining("visits 40257 rows");
    }

    private void runCommand(String command, String... arguments) {
        simulation.awaitResult(simulation.getOperator("a").runCommand(command, arguments));
    }

    private ShardEngine getEngine() {
        return simulation.awaitLeader("a", 0).getShard(0).getEngine();
    }
}
