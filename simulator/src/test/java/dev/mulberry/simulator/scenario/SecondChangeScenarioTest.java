package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Order;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.workload.SimulatedClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site that has run one close or disable also runs a second one that it missed. */
class SecondChangeScenarioTest extends OperatorScenario {
    @Test
    void closeThatIsStillInForceRunsEvenIfTheFirstOutlastedItsCommand() {
        startCluster();
        SimulatedClient trader = connectTrader("c");
        runCommand("a", "close", "");
        dropMessages(Links.around("c"));
        runCommand("a", "resume", "");
        runCommand("a", "close", "");
        runCommand("c", "resume", "");

        boolean isFinal = placeOrderAndHealLinks(trader).isFinal();
        runCommand("a", "resume", "");
        assertThat(isFinal).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void disableThatHasEndedRunsAtTheHeal(boolean isReplacement) {
        startCluster();
        if (isReplacement) {
            replaceSiteC();
        }
        SimulatedClient trader = connectTrader("c");
        disableAndEnableTrader();
        dropMessages(Links.around("c"));
        disableAndEnableTrader();
        TrackedRequest<Order> order = placeOrderAndHealLinks(trader);
        postOffer(connectDealer("a"), 90);
        runForMillis(1_000);

        assertThat(order.getFilledQuantity()).isZero();
        assertThat(order.isFinal()).isTrue();
    }

    private void disableAndEnableTrader() {
        runCommand("a", "accounts.disable", "trader-1");
        runCommand("a", "accounts.enable", "trader-1");
    }

    private TrackedRequest<Order> placeOrderAndHealLinks(SimulatedClient trader) {
        TrackedRequest<Order> order = placeRestingOrder(trader);
        healLinks();
        return order;
    }
}
