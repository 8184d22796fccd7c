package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResendScenarioTest extends Scenario {
    @ParameterizedTest
    @CsvSource({
        "accounts.limit,trader-1;10;0,QUANTITY_LIMIT",
        "instruments.define,RULED;;100,INVALID_QUANTITY",
        "instruments.delist,RULED,HALTED"
    })
    void aRepeatGetsItsFirstAnswerAfterARuleHasChanged(String command, String arguments, Reason expectedReason) {
        startCluster();
        runCommand("a", "instruments.define", "RULED", "", "1");
        Instrument instrument =
                getNode("a1").getNode().getContext().getReferenceData().findInstrument("RULED");
        simulation.awaitOutcome(
                connectDealer("a").send(id -> Post.offer(id, instrument, SimulatedClient.DEFAULT_PRICE, 900)));
        LongFunction<Order> createOrder = id -> Order.buy(id, instrument, SimulatedClient.DEFAULT_PRICE, 50);
        SimulatedClient trader = connectTrader("a");
        TrackedRequest<Order> order = simulation.awaitOutcome(trader.send(createOrder));

        runCommand("a", command, arguments.split(";", -1));
        runForMillis(500);

        assertThat(awaitFilledQuantity(trader.repeat(order))).isEqualTo(50);
        assertThat(simulation.awaitOutcome(trader.send(createOrder)).getReason())
                .isEqualTo(expectedReason);
    }

    @Test
    void aCancelThatIsRepeatedAtASiteWithoutItsFinalReportGetsThatReport() {
        startCluster();
        SimulatedClient trader = connectTrader("a");
        TrackedRequest<Order> order = simulation.awaitOutcome(
                trader.send(id -> Order.buy(id, getInstrument(), 1, 10).withTimeInForce(TimeInForce.DAY)));
        runForMillis(300);
        Fault cut = dropMessages(Links.around("a"));
        TrackedRequest<Cancel> cancel = simulation.awaitOutcome(trader.send(id -> Cancel.of(id, order.getRequest())));
        trader.moveToSite("b", MovePolicy.ACCEPT_OLDER_STATE);
        TrackedRequest<Cancel> repeat = simulation.awaitAnswer(trader.repeat(cancel));

        cut.heal();

        Report cancelled = cancel.getReports().getLast();
        assertThat(simulation.awaitOutcome(repeat).getReports()).endsWith(cancelled);
        assertThat(simulation.awaitOutcome(trader.repeat(cancel)).getReports()).endsWith(cancelled);
    }
}
