package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Order;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Reason;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A close or disable ends what each site accepted until it arrived there, even if the site has run another one. */
class MissedChangeScenarioTest extends OperatorScenario {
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
    void changeEndsAllOrdersOfThePartitionAtASiteThatRanItsOwn(String command, String argument, int offsetMillis) {
        SimulatedClient trader = connectTrader("c");
        List<TrackedRequest<Order>> orders = placeOrdersAroundMissedChange(trader, command, argument, offsetMillis);
        TrackedRequest<Order> orderAfterHeal = placeRestingOrder(trader);
        postOffer(connectDealer("a"), 90);
        runForMillis(1_000);

        assertThat(orders).allMatch(order -> order.isFinal() && order.getFilledQuantity() == 0);
        assertThat(orderAfterHeal.getFilledQuantity()).isEqualTo(10);
    }

    @ParameterizedTest
    @CsvSource({"close, cancel-postings, 0", "accounts.disable, dealer-1, 0", "close, '', 120"})
    void changeEndsAllPostingsOfThePartitionAtASiteThatRanItsOwn(
            String command, String argument, long expectedQuantity) {
        assertThat(buyOffersAroundMissedChange(command, argument)).isEqualTo(expectedQuantity);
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
        assertThat(getEngine("a").getQueries().getPostingCount()).isZero();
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
    void closedPostingStaysPendingWhileASiteThatLacksTheCloseFillsIt() {
        postOffer(connectDealer("a"), 90);
        SimulatedClient trader = connectTrader("c");
        runForMillis(500);
        dropMessages(Links.around("c"));
        runAndReverseCommand("a", "close", "cancel-postings");
        runForMillis(1_000);

        assertThat(buyLocally(trader, 5)).isEqualTo(5);
        healLinks();

        assertThat(getEngine("a").getQueries().getPostingCount()).isZero();
    }

    @Test
    void operatorsSiteDoesNotFillAPostingFromJustBeforeABriefDisable() {
        assertThat(fillPostingFromJustBeforeChange("accounts.disable", "dealer-1", 300))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 900, 1100, 3000})
    void missedCloseRunsHoweverLongTheEarlierOneOutlastedIt(int resumeDelayMillis) {
        SimulatedClient trader = connectTrader("c");
        runCommand("c", "status");
        partitionSiteCDuringChange("close", "");
        var _ = simulation.getOperator("a").runCommand("close", "");
        runForMillis(resumeDelayMillis);
        runCommand("c", "resume", "");
        runCommand("a", "resume", "");
        TrackedRequest<Order> order = placeRestingOrder(trader);
        healLinks();

        assertThat(order.getReason()).isEqualTo(Reason.HALTED);
    }

    @ParameterizedTest
    @CsvSource({
        "close, cancel-postings, 8",
        "accounts.disable, dealer-1, 8",
        "close, cancel-postings, 20",
        "accounts.disable, dealer-1, 20"
    })
    void missedChangesSpareWhatTheOtherSideAcceptedAfterThem(String command, String argument, int changeCount) {
        SimulatedClient dealer = connectDealer("a");
        dropMessages(Links.around("c"));
        for (int day = 0; day < changeCount; day++) {
            postOffer(dealer, 90);
            runAndReverseCommand("a", command, argument);
        }
        postOffer(dealer, 30);
        healLinks();

        assertThat(buy(connectTrader("c"), 1_000)).isEqualTo(30);
    }

    @Test
    void disableThatArrivesWithItsEnableEndsAPostingBeforeAnyEventOfItsSite() {
        SimulatedClient dealer = connectDealer("c");
        SimulatedClient trader = connectTrader("c");
        dropMessages(Links.around("c").and(Scenario::isEventBatch));
        Fault partition = dropMessages(Links.around("c"));
        postOffer(dealer, 90);
        runAndReverseCommand("a", "accounts.disable", "dealer-1");
        partition.heal();
        runForMillis(2_000);

        assertThat(listEvents("c", EventType.CANCEL_PENDING)).hasSize(1);
        assertThat(buy(trader, 10)).isZero();
    }

    /** A scope has slots for eight. */
    @Test
    void replacementRunsNoneOfTenEarlierClosesAgain() {
        for (int day = 0; day < 10; day++) {
            runAndReverseCommand("c", "close", "cancel-postings");
        }
        postOffer(connectDealer("a"), 90);
        replaceSiteC();

        assertThat(buy(connectTrader("a"), 90)).isPositive();
        assertThat(listEvents("a", EventType.CANCEL_PENDING)).isEmpty();
        assertThat(listEvents("c", EventType.MASS_CANCEL_APPLIED)).hasSize(10);
    }

    /**
     * Returns the quantity that site a fills at the heal. Site c has yet to notice the cut, so it gives site a a share.
     */
    private long fillPostingFromJustBeforeChange(String command, String argument, int durationMillis) {
        SimulatedClient dealer = connectDealer("c");
        dropMessages(Links.around("c"));
        postOffer(dealer, 90);
        var _ = simulation.getOperator("a").runCommand(command, argument);
        runForMillis(durationMillis);
        reverseCommand("a", command, argument);
        TrackedRequest<Order> order = placeRestingOrder(connectTrader("a"));
        simulation.getNetwork().healAll();
        dropMessages(Links.around("c").and(Scenario::isChangeBatch));
        runForMillis(1_000);
        healLinks();
        return order.getFilledQuantity();
    }
}
