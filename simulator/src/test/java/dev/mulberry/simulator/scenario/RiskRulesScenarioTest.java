package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.simulator.check.RiskRulesChecker;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.math.BigInteger;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The band is 90 to 110 percent of par, the maximum order value is 1,000, and 900 are offered at 100. */
class RiskRulesScenarioTest extends Scenario {
    private SimulatedClient dealer;
    private TrackedRequest<Post> offer;

    @BeforeEach
    void startWithAnOffer() {
        startCluster();
        setRules("100", "10", "1000");
        dealer = connectDealer("a");
        offer = postOffer(dealer, 900);
    }

    @AfterEach
    void removeRules() {
        setRules("0", "0", "0");
    }

    @Test
    void partitionedSiteWithANewLeaderRefusesMistypedTerms() {
        var cut = dropMessages(Links.around("c"));
        awaitLeader("c").kill();
        runForMillis(3_000);
        SimulatedClient trader = connectTrader("c");

        assertThat(sendBuy(trader, "9950", 1)).isEqualTo(Reason.PRICE_OUT_OF_BAND);
        assertThat(sendBuy(trader, "110", 910)).isEqualTo(Reason.ORDER_VALUE_LIMIT);
        assertThat(simulation
                        .awaitOutcome(
                                connectDealer("c").send(id -> Post.offer(id, getInstrument(), Prices.parse("9.95"), 1)))
                        .getReason())
                .isEqualTo(Reason.PRICE_OUT_OF_BAND);
        assertThat(buy(trader, 10)).isEqualTo(10);
        cut.heal();
    }

    @Test
    void amendIsCheckedWithTheTermsThatItKeeps() {
        assertThat(sendAmend(Prices.parse("89"), Protocol.UNCHANGED)).isEqualTo(Reason.PRICE_OUT_OF_BAND);
        assertThat(sendAmend(Protocol.UNCHANGED, 1_001)).isEqualTo(Reason.ORDER_VALUE_LIMIT);
        assertThat(sendAmend(Protocol.UNCHANGED, 1_000)).isEqualTo(Reason.NONE);
        dealer.moveToSite("b", MovePolicy.REQUIRE_SEEN_HISTORY);
        runForMillis(500);

        assertThat(sendAmend(Prices.parse("100.01"), Protocol.UNCHANGED)).isEqualTo(Reason.ORDER_VALUE_LIMIT);
    }

    @Test
    void postingAboveALoweredMaximumCanBeReduced() {
        setRules("", "", "100");

        assertThat(sendAmend(Protocol.UNCHANGED, 800)).isEqualTo(Reason.NONE);
    }

    @Test
    void postingOutsideANewBandCanBeReducedButNotIncreased() {
        setRules("200", "", "0");

        assertThat(sendAmend(Protocol.UNCHANGED, 901)).isEqualTo(Reason.PRICE_OUT_OF_BAND);
        assertThat(sendAmend(Protocol.UNCHANGED, 800)).isEqualTo(Reason.NONE);
        dealer.moveToSite("b", MovePolicy.REQUIRE_SEEN_HISTORY);
        runForMillis(500);
        assertThat(sendAmend(Protocol.UNCHANGED, 801)).isEqualTo(Reason.PRICE_OUT_OF_BAND);
        setRules("105", "", "");
        assertThat(sendAmend(Protocol.UNCHANGED, 801)).isEqualTo(Reason.NONE);
    }

    @Test
    void newReferencePriceMovesTheBand() {
        setRules("200", "", "");

        assertThat(sendBuy(connectTrader("b"), "100", 1)).isEqualTo(Reason.PRICE_OUT_OF_BAND);
        assertThat(sendBuy(connectTrader("b"), "180", 1)).isEqualTo(Reason.NONE);
    }

    @Test
    void checkerRejectsAPostingBeyondEitherRule() {
        long price = SimulatedClient.DEFAULT_PRICE;
        BigInteger product = BigInteger.valueOf(900 * price);
        new RiskRulesChecker(getInstrument(), price, product).checkEvents(simulation.getCommittedLogs());

        assertThatThrownBy(() -> new RiskRulesChecker(getInstrument(), price - 1, product)
                        .checkEvents(simulation.getCommittedLogs()))
                .hasMessageContaining("outside the band");
        assertThatThrownBy(() -> new RiskRulesChecker(getInstrument(), price, product.subtract(BigInteger.ONE))
                        .checkEvents(simulation.getCommittedLogs()))
                .hasMessageContaining("exceeds the maximum order value");
    }

    @Test
    void checkerValuesAFilledSellAtItsOwnPrice() {
        simulation.awaitOutcome(connectDealer("a").send(id -> Post.bid(id, getInstrument(), Prices.parse("99"), 10)));
        long price = Prices.parse("95");
        assertThat(awaitFilledQuantity(connectTrader("a")
                        .send(id ->
                                Order.sell(id, getInstrument(), price, 1_050).withQuotaWait(Duration.ZERO))))
                .isPositive();
        BigInteger product = BigInteger.valueOf(1_050 * price);
        long maxPrice = SimulatedClient.DEFAULT_PRICE;
        new RiskRulesChecker(getInstrument(), maxPrice, product).checkEvents(simulation.getCommittedLogs());

        assertThatThrownBy(() -> new RiskRulesChecker(getInstrument(), maxPrice, product.subtract(BigInteger.ONE))
                        .checkEvents(simulation.getCommittedLogs()))
                .hasMessageContaining("exceeds the maximum order value")
                .hasMessageContaining("FILL@");
    }

    private Reason sendBuy(SimulatedClient trader, String price, long quantity) {
        return simulation
                .awaitOutcome(trader.send(id -> Order.buy(id, getInstrument(), Prices.parse(price), quantity)))
                .getReason();
    }

    private Reason sendAmend(long price, long quantity) {
        return simulation
                .awaitOutcome(dealer.send(
                        id -> new Amend(id, getInstrument(), offer.getRequest().requestId(), price, quantity)))
                .getReason();
    }

    private void setRules(String referencePrice, String bandPercent, String maxValue) {
        runCommand(
                "a",
                "instruments.define-all",
                getInstrument().symbol(),
                "",
                "",
                "",
                "",
                referencePrice,
                bandPercent,
                maxValue,
                "percent");
    }
}
