package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Order;
import dev.mulberry.engine.CommandWriter;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard applies all the changes that it has missed before it matches. A blocked order rests at site c. */
class ControlVersionScenarioTest extends OperatorScenario {
    /** Their value rules take more than one entry, between an unblock and a halt. */
    private static final int NEW_INSTRUMENT_COUNT = 200;

    private TrackedRequest<Order> blockedOrder;

    @BeforeEach
    void placeBlockedOrder() {
        startCluster();
        SimulatedClient dealer = connectDealer("c");
        SimulatedClient trader = connectTrader("c");
        runCommand("a", "accounts.define", "dealer-1", "dealer", "", "", "", "", "", "Bank");
        runCommand("a", "accounts.define", "trader-1", "trader", "", "", "", "", "", "Fund");
        runCommand("a", "counterparties.load", "Bank", "Fund", "false");
        postOffer(dealer, 900);
        blockedOrder = placeRestingOrder(trader);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unblockThatFollowedACloseFillsNothing(boolean isSiteDown) {
        if (isSiteDown) {
            simulation.getNodes("c").forEach(SimulatedNode::cutPower);
        } else {
            dropMessages(Links.around("c"));
        }
        runCommand("a", "close", "", "");
        unblockAndLoadInstruments();
        if (isSiteDown) {
            simulation.getNodes("c").forEach(SimulatedNode::start);
        }
        healLinks();

        assertThat(blockedOrder.isFinal()).isTrue();
        assertThat(blockedOrder.getFilledQuantity()).isZero();
        runCommand("a", "resume", "");
    }

    @Test
    void unblockThatFollowedTheInstrumentsHaltFillsAtTheResume() {
        dropMessages(Links.around("c"));
        runCommand("a", "halt", getInstrument().symbol());
        unblockAndLoadInstruments();
        healLinks();
        assertThat(blockedOrder.getFilledQuantity()).isZero();

        runCommand("a", "resume", getInstrument().symbol());

        simulation.runUntil("the order has filled", () -> blockedOrder.getFilledQuantity() == 10);
    }

    @Test
    void newLeaderThatLacksTheBegunVersionFillsNothingUntilItHasIt() {
        SimulatedClient trader = connectTrader("c");
        SimulatedNode leader = awaitLeader("c");
        Shard shard = leader.getShard(0);
        CommandWriter commands = new CommandWriter();
        int length = commands.writeBeginControlVersion(
                shard.getEngine().getControls().getControlVersion() + 1);
        shard.propose(commands.getBuffer(), 0, length);
        shard.requestPoll();
        runForMillis(100);
        leader.kill();
        runForMillis(2_000);

        TrackedRequest<Order> order = trader.buy(1);
        runForMillis(500);
        assertThat(order.getFilledQuantity()).isZero();

        runCommand("a", "counterparties.load", "Bank", "Fund", "true");
        simulation.runUntil("the order has filled", () -> blockedOrder.getFilledQuantity() == 10);
    }

    private void unblockAndLoadInstruments() {
        runCommand("a", "counterparties.load", "Bank", "Fund", "true");
        simulation.awaitResult(simulation
                .getOperator("a")
                .runCommand(
                        "instruments.define-all",
                        IntStream.range(0, NEW_INSTRUMENT_COUNT)
                                .mapToObj(index -> List.of("NEW" + index, "", "", "", "", "", "", "", "percent"))
                                .toList()));
    }
}
