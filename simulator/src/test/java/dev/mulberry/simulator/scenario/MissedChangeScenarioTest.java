package dev.mulberry.simulator.scenario;

import static dev.mulberry.simulator.workload.SimulatedClient.DEFAULT_PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Order;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A close or disable ends what was accepted before it, even at a site that has run another one with the same number. */
class MissedChangeScenarioTest extends Scenario {
    @BeforeEach
    void startDefaultCluster() {
        startCluster();
    }

    @ParameterizedTest
    @CsvSource({
        "close, '', 0",
        "close, '', 450",
        "close, '', -450",
        "accounts.disable, trader-1, 0",
        "accounts.disable, trader-1, 450",
        "accounts.disable, trader-1, -450"
    })
    void changeEndsOnlyEarlierOrdersAtASiteThatRanItsOwn(String command, String argument, int offsetMillis) {
        setClockOffset("c", offsetMillis);
        setClockOffset("a", -offsetMillis);
        runForMillis(3_000);
        SimulatedClient trader = connectTrader("c");
        dropMessages(Links.around("c"));
        runAndReverseCommand("c", command, argument);
        TrackedRequest<Order> earlierOrder = placeRestingOrder(trader);
        runAndReverseCommand("a", command, argument);
        TrackedRequest<Order> laterOrder = placeRestingOrder(trader);
        healLinks();
        postOffer(connectDealer("a"), 90);
        runForMillis(1_000);

        assertThat(earlierOrder.getFilledQuantity()).isZero();
        assertThat(earlierOrder.isFinal()).isTrue();
        assertThat(laterOrder.getFilledQuantity()).isEqualTo(10);
    }

    @ParameterizedTest
    @CsvSource({"close, cancel-postings, 30", "accounts.disable, dealer-1, 30", "close, '', 120"})
    void changeEndsOnlyEarlierPostingsAtASiteThatRanItsOwn(String command, String argument, long expectedQuantity) {
        SimulatedClient dealer = connectDealer("c");
        dropMessages(Links.around("c"));
        runAndReverseCommand("c", command, argument);
        postOffer(dealer, 90);
        runAndReverseCommand("a", command, argument);
        postOffer(dealer, 30);
        healLinks();

        assertThat(buy(connectTrader("b"), 120)).isEqualTo(expectedQuantity);
    }

    @ParameterizedTest
    @CsvSource({"close, cancel-postings, true", "accounts.disable, dealer-1, true", "accounts.disable, dealer-1, false"
    })
    void operatorsSiteDoesNotFillAnEarlierPostingThatItImportsAtTheHeal(
            String command, String argument, boolean hasEarlierChange) {
        SimulatedClient dealer = connectDealer("c");
        dropMessages(Links.around("c"));
        if (hasEarlierChange) {
            runAndReverseCommand("c", command, argument);
        }
        postOffer(dealer, 90);
        runForMillis(2_000);
        runAndReverseCommand("a", command, argument);
        TrackedRequest<Order> order = placeRestingOrder(connectTrader("a"));
        healLinks();

        assertThat(order.getFilledQuantity()).isZero();
        assertThat(getEngine("a").getPostingCount()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"close, cancel-postings", "accounts.disable, dealer-1"})
    void postingJustAfterABriefChangeStaysLive(String command, String argument) {
        SimulatedClient dealer = connectDealer("c");
        runAndReverseCommand("a", command, argument);
        postOffer(dealer, 90);

        assertThat(buy(connectTrader("b"), 90)).isEqualTo(90);
    }

    @Test
    void renumberedCloseRunsAtASiteThatReceivesItWithItsResume() {
        Fault cut = dropMessages(Links.around("c"));
        runCommand("a", "close", "");
        runAndReverseCommand("c", "close", "");
        TrackedRequest<Order> order = placeRestingOrder(connectTrader("c"));
        dropMessages(Links.oneWay("a", "c").or(Links.oneWay("b", "c")).and(Scenario::isChangeBatch));
        cut.heal();
        runForMillis(3_000);
        runCommand("a", "resume", "");
        healLinks();

        assertThat(order.isFinal()).isTrue();
    }

    @Test
    void replacementDoesNotRenumberItsPredecessorsClose() {
        Fault cut = dropMessages(Links.around("c"));
        runCommand("c", "close", "");
        runAndReverseCommand("a", "close", "");
        dropMessages(Links.oneWay("a", "c").or(Links.oneWay("b", "c")).and(Scenario::isChangeBatch));
        cut.heal();
        runForMillis(3_000);
        // This change fills a batch, which therefore ends before the renumbered close.
        simulation.awaitResult(simulation.getOperator("a").addAccounts(60));
        healLinks();
        runCommand("a", "resume", "");
        replaceSiteC();

        boolean isHalted = getEngine("a").isHalted(Protocol.ALL_INSTRUMENTS);
        runCommand("a", "resume", "");
        assertThat(isHalted).isFalse();
    }

    @Test
    void replacementRunsACloseThatTheSurvivorsSkipped() {
        runCommand("c", "close", "");
        dropMessages(Links.around("c"));
        runCommand("c", "resume", "");
        runAndReverseCommand("c", "close", "");
        runAndReverseCommand("a", "close", "");
        healLinks();
        replaceSiteC();

        assertThat(getEngine("a").getCloseCount()).isEqualTo(1);
        assertThat(getEngine("c").getCloseCount()).isEqualTo(2);
    }

    private void replaceSiteC() {
        destroySite("c");
        simulation.awaitResult(simulation.getOperator("a").retireSite("c"));
        simulation.replaceSite("c");
        simulation.awaitResult(simulation.getOperator("a").joinSite("c"));
        runForMillis(10_000);
    }

    private void setClockOffset(String site, int offsetMillis) {
        simulation.getNodes(site).forEach(node -> node.getClock().setOffset(Duration.ofMillis(offsetMillis)));
    }

    private void runAndReverseCommand(String site, String command, String argument) {
        runCommand(site, command, argument);
        if (command.equals("close")) {
            runCommand(site, "resume", "");
        } else {
            runCommand(site, "accounts.enable", argument);
        }
    }

    private TrackedRequest<Order> placeRestingOrder(SimulatedClient trader) {
        TrackedRequest<Order> order = simulation.awaitOutcome(trader.send(
                id -> Order.buy(id, getInstrument(), DEFAULT_PRICE, 10).withTimeInForce(TimeInForce.DAY)));
        assertThat(order.hasReport(ReportType.RESTING)).isTrue();
        return order;
    }

    private void healLinks() {
        simulation.getNetwork().healAll();
        runForMillis(4_000);
    }
}
