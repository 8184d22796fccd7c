package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Order;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Until every node is upgraded, closes and disables have numbers and times, as in release 0.6.0. */
class NumberedChangeScenarioTest extends OperatorScenario {
    @BeforeEach
    void startMixedCluster() throws IOException {
        startClusterBeforeUpgrade();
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
        SimulatedClient trader = connectTrader("c");
        List<TrackedRequest<Order>> orders = placeOrdersAroundMissedChange(trader, command, argument, offsetMillis);
        postOffer(connectDealer("a"), 90);
        runForMillis(1_000);

        assertThat(orders.getFirst().getFilledQuantity()).isZero();
        assertThat(orders.getFirst().isFinal()).isTrue();
        assertThat(orders.getLast().getFilledQuantity()).isEqualTo(10);
    }

    @ParameterizedTest
    @CsvSource({"close, cancel-postings, 30", "accounts.disable, dealer-1, 30", "close, '', 120"})
    void changeEndsOnlyEarlierPostingsAtASiteThatRanItsOwn(String command, String argument, long expectedQuantity) {
        assertThat(buyOffersAroundMissedChange(command, argument)).isEqualTo(expectedQuantity);
    }

    @ParameterizedTest
    @CsvSource({"close, '', true", "accounts.disable, trader-1, true", "accounts.disable, trader-1, false"})
    void changeOnBothSidesRunsOnceIfItsEndIsInALaterBatch(String command, String argument, boolean missesAnEnd) {
        SimulatedClient trader = connectTrader("c");
        if (missesAnEnd) {
            partitionSiteCDuringChange(command, argument);
        } else {
            dropMessages(Links.around("c"));
        }
        runCommand("a", command, argument);
        // This change fills a batch.
        simulation.awaitResult(simulation.getOperator("a").addAccounts(60));
        reverseCommand("a", command, argument);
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
    void briefCloseOnBothSidesRunsOnceAfterAMissedResume() {
        assertThat(isSecondCloseRunAtTheHeal(List.of("a", "c"), 500)).isFalse();
    }

    @Test
    void repeatFromBeforeTheCutIsNoCloseOnBothSides() {
        runCommand("a", "close", "");

        assertThat(isSecondCloseRunAtTheHeal(List.of("a"), 500)).isTrue();
    }

    @Test
    void closeThatWinsOverAConcurrentResumeEndsTheOrdersThatPrecededIt() {
        dropMessages(Links.around("c"));
        runAndReverseCommand("c", "close", "");
        TrackedRequest<Order> order = placeRestingOrder(connectTrader("c"));
        runCommand("a", "close", "");
        healLinks();

        boolean isHalted = getEngine("c").getControls().isHalted(Protocol.ALL_INSTRUMENTS);
        runCommand("a", "resume", "");
        assertThat(isHalted).isTrue();
        assertThat(order.getReason()).isEqualTo(Reason.HALTED);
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

        assertThat(getEngine("a").getControls().getCloseCount()).isEqualTo(1);
        assertThat(getEngine("c").getControls().getCloseCount()).isEqualTo(2);
    }

    private boolean isSecondCloseRunAtTheHeal(List<String> closingSites, int resumeDelayMillis) {
        SimulatedClient trader = connectTrader("c");
        runCommand("c", "status");
        partitionSiteCDuringChange("close", "");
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
}
