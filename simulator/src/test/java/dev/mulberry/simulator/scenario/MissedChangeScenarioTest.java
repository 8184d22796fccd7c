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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    @ParameterizedTest
    @CsvSource({"close, cancel-postings", "accounts.disable, dealer-1"})
    void operatorsSiteDoesNotFillAPostingFromJustBeforeTheChange(String command, String argument) {
        assertThat(fillPostingFromJustBeforeChange(command, argument, 3_000)).isZero();
    }

    @Test
    void operatorsSiteDoesNotFillAPostingFromJustBeforeABriefDisable() {
        assertThat(fillPostingFromJustBeforeChange("accounts.disable", "dealer-1", 300))
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"close, '', true", "accounts.disable, trader-1, true", "accounts.disable, trader-1, false"})
    void changeOnBothSidesRunsOnceIfItsEndIsInALaterBatch(String command, String argument, boolean missesAnEnd) {
        SimulatedClient trader = connectTrader("c");
        if (missesAnEnd) {
            cutOffSiteCDuringChange(command, argument);
        } else {
            dropMessages(Links.around("c"));
        }
        runCommand("a", command, argument);
        // This change fills a batch.
        simulation.awaitResult(simulation.getOperator("a").addAccounts(60));
        simulation.awaitResult(sendReversal("a", command, argument));
        runAndReverseCommand("c", command, argument);
        TrackedRequest<Order> order = placeRestingOrder(trader);
        healLinks();

        assertThat(order.isFinal()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"900, true", "1100, false"})
    void missedCloseIsSkippedOnlyIfTheEarlierOneOutlastedItByOneSecond(int resumeDelayMillis, boolean runs) {
        assertThat(isSecondCloseRunAtTheHeal(List.of("a"), resumeDelayMillis)).isEqualTo(runs);
    }

    @Test
    @ExpectedToFail("by the clocks, site c resumed before the close at site a, and so missed it")
    void briefCloseOnBothSidesRunsOnceWhateverTheClockOffsets() {
        setClockOffset("a", 450);
        setClockOffset("c", -450);
        runForMillis(3_000);

        assertThat(isSecondCloseRunAtTheHeal(List.of("a", "c"), 500)).isFalse();
    }

    @Test
    void briefCloseOnBothSidesRunsOnceAfterAMissedResume() {
        assertThat(isSecondCloseRunAtTheHeal(List.of("a", "c"), 500)).isFalse();
    }

    @Test
    void repeatFromBeforeTheCutIsNoCloseOnBothSides() {
        runCommand("a", "close", "");

        assertThat(isSecondCloseRunAtTheHeal(List.of("a"), 500)).isTrue();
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

    /** Returns the quantity that site a fills at the heal. Site c has yet to notice the cut, so it gives site a a share. */
    private long fillPostingFromJustBeforeChange(String command, String argument, int durationMillis) {
        SimulatedClient dealer = connectDealer("c");
        dropMessages(Links.around("c"));
        postOffer(dealer, 90);
        var _ = simulation.getOperator("a").runCommand(command, argument);
        runForMillis(durationMillis);
        simulation.awaitResult(sendReversal("a", command, argument));
        TrackedRequest<Order> order = placeRestingOrder(connectTrader("a"));
        simulation.getNetwork().healAll();
        dropMessages(Links.around("c").and(Scenario::isChangeBatch));
        runForMillis(1_000);
        healLinks();
        return order.getFilledQuantity();
    }

    private boolean isSecondCloseRunAtTheHeal(List<String> closingSites, int resumeDelayMillis) {
        SimulatedClient trader = connectTrader("c");
        runCommand("c", "status");
        cutOffSiteCDuringChange("close", "");
        for (String site : closingSites) {
            var _ = simulation.getOperator(site).runCommand("close", "");
        }
        runForMillis(resumeDelayMillis);
        runCommand("c", "resume", "");
        runCommand("a", "resume", "");
        TrackedRequest<Order> order = placeRestingOrder(trader);
        healLinks();
        return order.isFinal();
    }

    private void cutOffSiteCDuringChange(String command, String argument) {
        runCommand("a", command, argument);
        dropMessages(Links.around("c"));
        simulation.awaitResult(sendReversal("a", command, argument));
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
        simulation.awaitResult(sendReversal(site, command, argument));
    }

    private CompletableFuture<String> sendReversal(String site, String command, String argument) {
        return command.equals("close")
                ? simulation.getOperator(site).runCommand("resume", "")
                : simulation.getOperator(site).runCommand("accounts.enable", argument);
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
