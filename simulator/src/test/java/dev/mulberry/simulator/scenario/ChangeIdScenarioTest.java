package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.session.Queries;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A close or disable that is given on both sides of a partition with one id runs once. */
class ChangeIdScenarioTest extends OperatorScenario {
    private static final String ID = "2027-01-08";

    @BeforeEach
    void startDefaultCluster() {
        startCluster();
    }

    @ParameterizedTest
    @CsvSource({"close, cancel-postings", "accounts.disable, dealer-1"})
    void changeEndsTheEarlierPostingsOfBothSidesAndSparesTheLaterOnes(String command, String argument) {
        SimulatedClient dealerAtA = connectDealer("a");
        SimulatedClient dealerAtC = simulation.connectAccount(dealerAtA.getAccount(), "c");
        dealerAtC.setLastRequestId(1_000_000);
        simulation.runUntil("the dealer has logged on at site c", dealerAtC::isConnected);
        dropMessages(Links.around("c"));
        postOffer(dealerAtA, 900);
        postOffer(dealerAtC, 900);
        runAndReverseCommand("c", command, argument, ID);
        postOffer(dealerAtC, 30);
        runForMillis(5_000);
        postOffer(dealerAtA, 900);
        runAndReverseCommand("a", command, argument, ID);
        postOffer(dealerAtA, 60);
        healLinks();

        assertThat(buy(connectTrader("b"), 3_000)).isEqualTo(90);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "450, true", "-450, true", "450, false"})
    void briefCloseRunsOnceWhateverTheClockOffsets(int offsetMillis, boolean missesAResume) {
        setClockOffset("a", offsetMillis);
        setClockOffset("c", -offsetMillis);
        runForMillis(3_000);
        SimulatedClient trader = connectTrader("c");
        runCommand("c", "status");
        partitionSiteC("close", "", missesAResume);
        for (String site : List.of("a", "c")) {
            var _ = simulation.getOperator(site).runCommand("close", "", ID);
        }
        runForMillis(500);
        runCommand("c", "resume", "");
        runCommand("a", "resume", "");
        TrackedRequest<Order> order = placeRestingOrder(trader);
        healLinks();

        assertThat(order.isFinal()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"close, '', true", "accounts.disable, trader-1, true", "accounts.disable, trader-1, false"})
    void changeRunsOnceIfItsEndIsInALaterBatch(String command, String argument, boolean missesAnEnd) {
        SimulatedClient trader = connectTrader("c");
        partitionSiteC(command, argument, missesAnEnd);
        runCommand("a", command, argument, ID);
        // This change fills a batch.
        simulation.awaitResult(simulation.getOperator("a").addAccounts(60));
        reverseCommand("a", command, argument);
        runAndReverseCommand("c", command, argument, ID);
        TrackedRequest<Order> order = placeRestingOrder(trader);
        healLinks();

        assertThat(order.isFinal()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"close, ''", "accounts.disable, trader-1"})
    void siteRefusesAnIdWhoseChangeHasEnded(String command, String argument) {
        runAndReverseCommand("a", command, argument, ID);
        TrackedRequest<Order> order = placeRestingOrder(connectTrader("c"));
        cyclePower("b");
        runForMillis(3_000);

        CompletableFuture<String> result = simulation
                .getOperator("b")
                .sendQuery(Queries.runOperatorCommand(command, List.of(List.of(argument, ID))));
        simulation.runUntil("the command is answered", result::isDone);

        assertThat(result).isCompletedExceptionally();
        assertThat(result.exceptionNow()).hasMessageContaining("with id " + ID + " has already ended");
        assertThat(getEngine("b").getControls().isHalted(Protocol.ALL_INSTRUMENTS))
                .isFalse();
        assertThat(order.isFinal()).isFalse();
    }

    @Test
    void oneIdNamesADifferentChangeForEachAccountAndOption() {
        SimulatedClient dealer = connectDealer("a");
        postOffer(dealer, 90);
        runAndReverseCommand("a", "close", "", ID);
        runAndReverseCommand("a", "close", "cancel-postings", ID);
        assertThat(buy(connectTrader("b"), 90)).isZero();

        postOffer(dealer, 90);
        runAndReverseCommand("a", "accounts.disable", "dealer-2", ID);
        runAndReverseCommand("a", "accounts.disable", "dealer-1", ID);
        assertThat(buy(connectTrader("b"), 90)).isZero();
    }

    @Test
    void repeatBeforeTheResumeIsLoggedOnceAtEachSite() {
        List.of("a", "a", "c").forEach(site -> runCommand(site, "close", "", ID));
        runCommand("b", "resume", "");

        assertThat(List.of("a", "b", "c"))
                .allSatisfy(site ->
                        assertThat(listEvents(site, EventType.VENUE_CLOSED)).hasSize(1));
    }

    @Test
    void siteWithoutAValidClockRunsTheCloseBeforeItFillsAgain() {
        SimulatedClient dealer = connectDealer("a");
        TrackedRequest<Order> order = placeRestingOrder(connectTrader("c"));
        setClockOffset("c", 2_000);
        runForMillis(3_000);
        postOffer(dealer, 900);
        runAndReverseCommand("a", "close", "cancel-postings", ID);
        postOffer(dealer, 90);
        cyclePower("c");
        setClockOffset("c", 0);
        runForMillis(5_000);

        assertThat(order.isFinal()).isTrue();
        assertThat(order.getFilledQuantity()).isZero();
        assertThat(buy(connectTrader("c"), 1_000)).isEqualTo(90);
    }

    private void partitionSiteC(String command, String argument, boolean missesAnEnd) {
        if (missesAnEnd) {
            partitionSiteCDuringChange(command, argument);
        } else {
            dropMessages(Links.around("c"));
        }
    }
}
