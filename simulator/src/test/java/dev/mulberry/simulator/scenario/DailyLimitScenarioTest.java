package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.node.risk.FirmPage;
import dev.mulberry.node.risk.codec.AllowanceMessageDecoder;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.protocol.TradingSchedule;
import dev.mulberry.simulator.RestoredVenue;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.check.ConvergenceChecker;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SimulatedNode;
import dev.mulberry.simulator.workload.ShortNight;
import dev.mulberry.simulator.workload.SimulatedBackup;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The firm Fund has a limit of 900 and a trader at each site. A unit costs 1, and shard 1 of three is the firm's pool.
 */
class DailyLimitScenarioTest extends Scenario {
    private static final long PRICE = SimulatedClient.DEFAULT_PRICE;

    private SimulatedClient dealer;
    private SimulatedClient traderA;
    private SimulatedClient traderB;
    private SimulatedClient traderC;

    @BeforeEach
    void startWithALimit() {
        startCluster(new Simulation(ClusterSettings.DEFAULT.withShardCount(3), 1, null));
        runRows(
                "instruments.define-all",
                simulation.getInstruments().stream()
                        .map(instrument -> List.of(instrument.symbol(), "", "", "", "", "", "", "", "percent"))
                        .toList());
        assignFirm("Fund", "trader-1", "trader-2", "trader-3");
        setLimit(900);
        dealer = connectDealer("a");
        traderA = connectTrader("a");
        traderB = connectTrader("b");
        traderC = connectTrader("c");
        simulation.getInstruments().forEach(instrument -> dealer.send(id -> Post.offer(id, instrument, PRICE, 30_000)));
        runForMillis(1_500);
    }

    @Test
    void oneOrderUsesTheWholeLimitAndTheNextExpires() {
        assertThat(buy(traderC, 900)).isEqualTo(900);

        assertThat(simulation.awaitOutcome(traderA.buy(1)).getReason()).isEqualTo(Reason.DAILY_VALUE_LIMIT);
        assertThat(buy(connectTrader("a"), 1_000)).as("a trader of no firm").isEqualTo(1_000);
        assertThat(readFirm().sumUsed()).isEqualTo(900);
    }

    @Test
    void concurrentOrdersAtAllSitesAndShardsUseNearlyAllOfTheLimit() {
        List<TrackedRequest<Order>> orders = IntStream.range(0, 120)
                .mapToObj(index -> sendBuy(List.of(traderA, traderB, traderC).get(index % 3), index / 3 % 6, 10))
                .toList();

        assertThat(orders.stream().mapToLong(this::awaitFilledQuantity).sum()).isBetween(850L, 900L);
    }

    @Test
    void orderWithoutAQuotaWaitGetsItsSitesShare() {
        assertThat(buyLocally(traderB, 301)).isZero();
        runForMillis(1_000);

        assertThat(buyLocally(traderB, 301))
                .as("the first order has fetched allowance")
                .isEqualTo(301);
    }

    @Test
    void bothSidesOfAPartitionUseOnlyTheirShares() {
        Fault cut = dropMessages(Links.around("c"));

        assertThat(buy(traderC, 301)).isZero();
        assertThat(buy(traderC, 200)).isEqualTo(200);
        assertThat(buy(traderA, 601)).isZero();
        assertThat(buy(traderB, 600)).isEqualTo(600);
        assertThat(readFirm().usageBySite()).containsOnlyKeys("a", "b");
        cut.heal();
        runForMillis(3_000);
        assertThat(buy(traderA, 101)).isZero();
        assertThat(buy(traderA, 100)).isEqualTo(100);
    }

    @Test
    void newLeadersKnowWhatWasUsed() {
        assertThat(buy(traderA, 500)).isEqualTo(500);
        simulation.awaitLeader("a", 0).kill();
        runForMillis(3_000);
        simulation.getNodes("a").forEach(node -> node.healAll());
        runForMillis(3_000);
        simulation.awaitLeader("a", 1).cutPower();
        runForMillis(3_000);

        assertThat(buy(traderA, 401)).isZero();
        assertThat(buy(traderA, 400)).isEqualTo(400);
    }

    @Test
    void lostMessagesDestroyNoAllowance() {
        int[] messageCount = {0};
        Fault loss = dropMessages(
                message -> message.getSchemaId() == AllowanceMessageDecoder.SCHEMA_ID && messageCount[0]++ % 4 != 0);
        IntStream.range(0, 6)
                .forEach(index -> awaitFilledQuantity(sendBuy(index % 2 == 0 ? traderA : traderB, index, 901 - index)));
        loss.heal();
        runForMillis(500);

        long remaining = 900 - readFirm().sumUsed();
        assertThat(awaitFilledQuantity(sendBuy(traderC, 2, remaining))).isEqualTo(remaining);
    }

    @Test
    void loweredLimitCountsWhatAnotherSiteHasUsed() {
        assertThat(buy(traderC, 500)).isEqualTo(500);
        setLimit(600);

        assertThat(buy(traderA, 101)).isZero();
        runForMillis(500);
        assertThat(buy(traderB, 100)).isEqualTo(100);
        setLimit(300);
        assertThat(buy(traderA, 1)).isZero();
        setLimit(650);
        assertThat(buy(traderA, 51)).isZero();
        assertThat(buy(traderA, 50)).isEqualTo(50);
    }

    @Test
    void limitThatIsLoweredDuringAPartitionLeavesRoomForThePartitionedSite() {
        dropMessages(Links.around("c"));
        setLimit(600);

        assertThat(buy(traderC, 300)).isEqualTo(300);
        assertThat(buy(traderA, 251)).isZero();
        assertThat(buy(traderA, 250)).isEqualTo(250);
    }

    @Test
    void sellCountsAtTheFillPrice() {
        simulation.awaitOutcome(dealer.send(id -> Post.bid(id, getInstrument(), 2 * PRICE, 30_000)));
        runForMillis(300);

        assertThat(awaitFilledQuantity(traderA.send(id -> Order.sell(id, getInstrument(), 1, 451))))
                .isZero();
        assertThat(awaitFilledQuantity(traderA.send(id -> Order.sell(id, getInstrument(), 1, 450))))
                .isEqualTo(450);
    }

    @Test
    void fractionsOfAUnitAddUpExactly() {
        simulation.awaitOutcome(dealer.send(id -> Post.offer(id, getInstrument(), Prices.parse("25"), 3_000)));
        runForMillis(300);

        for (int count = 0; count < 8; count++) {
            assertThat(buy(traderA, 1)).isEqualTo(1);
        }
        assertThat(readFirm().sumUsed()).isEqualTo(2);
    }

    @Test
    void restingOrderTakesNoAllowanceAndExpiresIfNoneIsLeftForItsFill() {
        TrackedRequest<Order> resting = simulation.awaitOutcome(traderB.send(
                id -> Order.buy(id, getInstrument(), PRICE / 2, 1_000).withTimeInForce(TimeInForce.DAY)));
        assertThat(buy(traderA, 800)).isEqualTo(800);

        dealer.send(id -> Post.offer(id, getInstrument(), PRICE / 2, 3_000));
        runForMillis(3_000);

        assertThat(resting.getReason()).isEqualTo(Reason.DAILY_VALUE_LIMIT);
        assertThat(resting.getFilledQuantity()).isZero();
    }

    @Test
    void partitionedSiteStartsTheNextDayOfTheSchedulesTimeZone() {
        ShortNight night =
                ShortNight.startingIn(simulation.getCluster().getScheduler().getWallNanos(), 4, 2, 0, false);
        runRows("schedule.load", night.createSchedule().encodeRows());
        assignFirm("Other Fund", "trader-4", "trader-5");
        runCommand("a", "firms.limit", "Other Fund", "900");
        SimulatedClient connectedTrader = connectTrader("a");
        SimulatedClient partitionedTrader = connectTrader("c");
        assertThat(buy(connectedTrader, 900)).isEqualTo(900);
        dropMessages(Links.around("c"));
        runForMillis(9_000);

        assertThat(buy(partitionedTrader, 301)).isZero();
        assertThat(buy(partitionedTrader, 300)).isEqualTo(300);
        assertThat(buy(connectedTrader, 600)).isEqualTo(600);
    }

    @Test
    void replacementDoesNotUseItsPredecessorsShareAgain() {
        assertThat(buy(traderC, 100)).isEqualTo(100);
        runForMillis(500);
        assertThat(readFirm().computeRemaining(3)).hasValue(800);
        destroySite("c");
        runForMillis(3_000);
        runCommand("a", "site.retire", "c");
        long survivingValue = readFirm().usageBySite().values().stream()
                .mapToLong(FirmPage.SiteUsage::available)
                .sum();
        assertThat(survivingValue).isBetween(500L, 600L);
        runCommand("a", "site.join", "c");
        simulation.replaceSite("c");
        simulation.awaitReadiness();
        runForMillis(3_000);
        traderB.moveToSite("c", MovePolicy.REQUIRE_SEEN_HISTORY);
        runForMillis(500);

        assertThat(readFirm().usageBySite().values())
                .map(FirmPage.SiteUsage::replacementDay)
                .containsExactly(false, false, true);
        assertThat(readFirm().computeRemaining(3)).isEmpty();
        assertThat(awaitFilledQuantity(sendBuyWithLongWait(traderB, survivingValue + 1)))
                .isZero();
        assertThat(awaitFilledQuantity(sendBuyWithLongWait(traderB, survivingValue)))
                .isEqualTo(survivingValue);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "c"})
    void replacementDoesNotSettleTheDebtOfItsPredecessor(String tradingSite) {
        setLimit(1_800);
        setLimit(900);
        runForMillis(1_500);
        Fault allowanceCut = dropMessages(
                Links.around("c").and(message -> message.getSchemaId() == AllowanceMessageDecoder.SCHEMA_ID));
        runForMillis(200);
        long usedValue = readFirm().usageBySite().get("c").available();
        assertThat(usedValue).isBetween(100L, 400L);
        assertThat(buy(traderC, usedValue)).isEqualTo(usedValue);
        runForMillis(500);
        destroySite("c");
        allowanceCut.heal();
        simulation.awaitResult(simulation.getOperator("a").retireSite("c"));
        // The lost site has used all that it held, so this leaves it a debt of 100, for which the others withhold 150.
        setLimit(600);
        runCommand("a", "site.join", "c");
        simulation.replaceSite("c");
        simulation.awaitReadiness();
        traderB.moveToSite(tradingSite, MovePolicy.REQUIRE_SEEN_HISTORY);
        runForMillis(3_000);

        assertThat(awaitFilledQuantity(sendBuyWithLongWait(traderB, 601 - usedValue)))
                .isZero();
        runForMillis(500);
        assertThat(awaitFilledQuantity(sendBuyWithLongWait(traderB, 500 - usedValue)))
                .isEqualTo(500 - usedValue);
    }

    @Test
    void restingOrderKeepsItsPriorityWhileItFetchesAllowanceFromOtherSites() {
        TrackedRequest<Order> first = restOrder(traderA, PRICE / 2 + 1, 1_500);
        TrackedRequest<Order> second = restOrder(connectTrader("a"), PRICE / 2, 300);

        dealer.send(id -> Post.offer(id, getInstrument(), PRICE / 2, 1_500));
        runForMillis(1_500);

        assertThat(first.getFilledQuantity()).isEqualTo(1_500);
        assertThat(second.getFilledQuantity()).isZero();
    }

    @Test
    void postponedOrderWithAShortWaitGetsTheBestPrice() {
        setPolicy("policy", "forecast");
        simulation.awaitOutcome(dealer.send(id -> Post.offer(id, getInstrument(), PRICE / 2, 3_000)));
        SimulatedClient otherTrader = connectTrader("a");
        runForMillis(300);

        TrackedRequest<Order> limited =
                simulation.awaitAnswer(traderA.send(id -> Order.buy(id, getInstrument(), PRICE / 2, 1_000)));
        TrackedRequest<Order> postponed = simulation.awaitOutcome(otherTrader.send(
                id -> Order.buy(id, getInstrument(), PRICE, 600).withQuotaWait(Duration.ofMillis(130))));

        assertThat(awaitFilledQuantity(limited)).isEqualTo(1_000);
        assertThat(postponed.getFilledQuantity()).isEqualTo(600);
        assertThat(postponed.getReports()).filteredOn(Report::isFill).allMatch(fill -> fill.price() == PRICE / 2);
    }

    @Test
    void blockedBidDoesNotRaiseTheValueOfASell() {
        SimulatedClient blockedDealer = connectBlockedDealer();
        simulation.awaitOutcome(dealer.send(id -> Post.bid(id, getInstrument(), PRICE, 30_000)));
        simulation.awaitOutcome(blockedDealer.send(id -> Post.bid(id, getInstrument(), 2 * PRICE, 1)));
        runForMillis(300);

        assertThat(awaitFilledQuantity(traderA.send(id -> Order.sell(id, getInstrument(), PRICE, 890))))
                .isEqualTo(890);
    }

    @Test
    void blockedOfferExpiresNoRestingOrder() {
        SimulatedClient blockedDealer = connectBlockedDealer();
        TrackedRequest<Order> resting = restOrder(traderA, PRICE / 2, 1_200);
        Fault partition = dropMessages(Links.around("a"));

        blockedDealer.send(id -> Post.offer(id, getInstrument(), PRICE / 2, 3));
        runForMillis(3_000);

        assertThat(resting.isFinal()).isFalse();
        partition.heal();
        runCommand("a", "counterparties.load", "Bank", "Fund", "true");
    }

    @Test
    void orderWithoutAllowanceWithholdsNoQuotaAndDelaysNoLaterOrder() {
        assertThat(buy(traderC, 900)).isEqualTo(900);
        simulation.awaitOutcome(dealer.send(id -> Post.offer(id, getInstrument(), PRICE / 2, 900)));
        runForMillis(300);
        traderB.send(id -> Order.buy(id, getInstrument(), PRICE / 2, 900).withQuotaWait(Duration.ofSeconds(5)));
        runForMillis(500);

        traderB.send(id -> Order.buy(id, getInstrument(), PRICE / 2, 899));
        TrackedRequest<Order> local = simulation.awaitAnswer(connectTrader("b").buy(10));
        TrackedRequest<Order> remote = connectTrader("a")
                .send(id -> Order.buy(id, getInstrument(), PRICE / 2, 890)
                        .withTimeInForce(TimeInForce.FOK)
                        .withPriceProtectionBps(10_000));

        assertThat(local.getFilledQuantity()).isEqualTo(10);
        assertThat(awaitFilledQuantity(remote)).isEqualTo(890);
    }

    @Test
    void firmAtItsLimitThatReplacesItsOrdersDelaysNoOther() {
        assertThat(buy(traderC, 900)).isEqualTo(900);
        simulation.awaitOutcome(dealer.send(id -> Post.offer(id, getInstrument(), PRICE / 2, 900)));
        SimulatedClient otherTrader = connectTrader("b");
        runForMillis(300);
        for (int count = 0; count < 3; count++) {
            TrackedRequest<Order> order = restOrder(traderB, PRICE / 2, 900);
            runForMillis(150);
            simulation.awaitAnswer(traderB.send(id -> Cancel.of(id, order.getRequest())));
        }
        restOrder(traderB, PRICE / 2, 900);

        assertThat(simulation.awaitAnswer(otherTrader.buy(10)).getFilledQuantity())
                .isEqualTo(10);
        runForMillis(3_000);
    }

    /** The first order exceeds what is left. The second gets its allowance, but no fill. */
    @ParameterizedTest
    @CsvSource({"1800, 1", "1700, 1700"})
    void allowanceThatAnOrderDidNotUseReturnsToTheOtherSites(long quantity, long minQuantity) {
        assertThat(buy(traderA, 10)).isEqualTo(10);
        simulation.awaitOutcome(dealer.send(id -> Post.offer(id, getInstrument(), PRICE / 2, 300)));
        runForMillis(300);
        assertThat(awaitFilledQuantity(traderC.send(id -> Order.buy(id, getInstrument(), PRICE / 2, quantity)
                        .withMinQuantity(minQuantity)
                        .withQuotaWait(Duration.ofSeconds(1)))))
                .isZero();

        runForMillis(5_000);
        Fault partition = dropMessages(Links.around("c"));

        assertThat(buy(traderA, 150) + buy(traderB, 150)).isEqualTo(300);
        partition.heal();
    }

    @Test
    void replacementWithholdsNothingForAPredecessorWithoutAShare() {
        destroySite("c");
        simulation.awaitResult(simulation.getOperator("a").retireSite("c"));
        List<SimulatedNode> survivors = simulation.getLiveNodes();
        survivors.forEach(SimulatedNode::kill);
        simulation.runFor(Duration.ofHours(17));
        survivors.forEach(SimulatedNode::start);
        simulation.awaitReadiness();
        setLimit(300);
        runCommand("a", "site.join", "c");
        simulation.replaceSite("c");
        simulation.awaitReadiness();
        traderB.moveToSite("c", MovePolicy.REQUIRE_SEEN_HISTORY);
        runForMillis(3_000);

        assertThat(awaitFilledQuantity(sendBuyWithLongWait(traderB, 300))).isEqualTo(300);
    }

    @Test
    void removedLimitRefusesNothing() {
        setLimit(0);

        assertThat(buy(traderA, 5_000)).isEqualTo(5_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void newLimitCountsWhatAPartitionedSiteFillsBeforeItHearsOfIt(int instrumentIndex) {
        setLimit(0);
        Fault cut = dropMessages(Links.around("c"));
        setLimit(900);

        assertThat(awaitFilledQuantity(sendBuy(traderC, instrumentIndex, 800))).isEqualTo(800);
        assertThat(buy(traderA, 101)).isZero();
        cut.heal();
        runForMillis(4_000);
        assertThat(readFirm().sumUsed()).isEqualTo(800);
        assertThat(buy(traderA, 101)).isZero();
        runForMillis(500);
        assertThat(buy(traderA, 100)).isEqualTo(100);
    }

    @Test
    void siteThatMissedTheRemovalDoesNotEndTheCount() {
        Fault firstCut = dropMessages(Links.around("c"));
        setLimit(0);
        assertThat(buy(traderB, 900)).isEqualTo(900);
        dropMessages(Links.around("b").and(message -> message.getSchemaId() == AllowanceMessageDecoder.SCHEMA_ID));
        setLimit(900);
        firstCut.heal();
        runForMillis(4_000);

        assertThat(buy(traderA, 1)).isZero();
        assertThat(buy(traderC, 1)).isZero();
    }

    @Test
    void firstLimitCountsTheEarlierFillsOfTheDay() {
        assignFirm("Other Fund", "trader-4");
        SimulatedClient trader = connectTrader("b");
        assertThat(buy(trader, 500)).isEqualTo(500);
        runCommand("a", "firms.limit", "Other Fund", "600");

        assertThat(awaitFilledQuantity(sendBuyWithLongWait(trader, 101))).isZero();
        runForMillis(500);
        assertThat(awaitFilledQuantity(sendBuyWithLongWait(trader, 100))).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void timeZoneThatReturnsToThePreviousDateKeepsItsUse(boolean followsAnotherChange) {
        loadZoneWithMidnightIn(4);
        assertThat(awaitFilledQuantity(sendBuyWithLongWait(traderA, 800))).isEqualTo(800);
        runForMillis(9_000);
        if (followsAnotherChange) {
            loadZoneWithMidnightIn(-6);
            runForMillis(1_500);
        }
        assertThat(buy(traderB, 50)).isEqualTo(50);

        loadZoneWithMidnightIn(8);

        assertThat(awaitFilledQuantity(sendBuyWithLongWait(traderC, 51))).isZero();
        runForMillis(500);
        assertThat(awaitFilledQuantity(sendBuyWithLongWait(traderC, 50))).isEqualTo(50);
        runForMillis(12_000);
        assertThat(awaitFilledQuantity(sendBuyWithLongWait(traderC, 900))).isEqualTo(900);
    }

    @Test
    void timeZoneThatStartsTheNextDateKeepsTheUseSinceItsMidnight() {
        assertThat(buy(traderA, 800)).isEqualTo(800);

        // The simulation starts at 08:00 UTC, which is 01:00 of the next date here.
        loadZone(ZoneOffset.ofHours(17));

        assertThat(awaitFilledQuantity(sendBuyWithLongWait(traderB, 101))).isZero();
        runForMillis(500);
        assertThat(awaitFilledQuantity(sendBuyWithLongWait(traderB, 100))).isEqualTo(100);
    }

    @Test
    void clockInAnotherSeasonDoesNotChangeTheOffset() {
        loadZone(ZoneId.of("America/New_York"));
        SimulatedNode leader = awaitLeader("a");

        simulation.getNodes("a").forEach(node -> node.getClock().setOffset(Duration.ofDays(180)));
        runForMillis(2_500);

        assertThat(leader.getShard(0)
                        .getEngine()
                        .getControls()
                        .getAllowances()
                        .getDays()
                        .getUtcOffsetSeconds())
                .isEqualTo(-5 * 3_600);
        simulation.getNodes("a").forEach(node -> node.getClock().setOffset(Duration.ZERO));
    }

    @Test
    void newTimeZoneDoesNotIssueAgainWhatALostSiteHadFetched() {
        assertThat(buy(traderC, 900)).isEqualTo(900);
        runForMillis(500);
        destroySite("c");
        simulation.awaitResult(simulation.getOperator("a").retireSite("c"));

        loadZoneWithMidnightIn(3_600);

        assertThat(awaitFilledQuantity(sendBuyWithLongWait(traderA, 1))).isZero();
    }

    @Test
    void restoredVenueFillsNothingOnTheDayOfTheRestore() {
        loadZoneWithMidnightIn(2 * 3_600);
        SimulatedBackup backup = new SimulatedBackup();
        backup.takeBackup(simulation.getCluster(), 0);
        RestoredVenue venue = new RestoredVenue(simulation.getCluster(), backup, Duration.ofHours(4));
        venue.runUntilNone(
                () -> ConvergenceChecker.findUnreadyNode(venue.getCluster().getNodes()));
        venue.getCluster().getScheduler().runFor(Duration.ofSeconds(3));

        assertThat(FirmPage.readAllPages(argument -> venue.runCommand(0, "firms.list", argument))
                        .firms()
                        .getFirst()
                        .usageBySite()
                        .values())
                .map(FirmPage.SiteUsage::available)
                .containsExactly(0L, 0L, 0L);
    }

    @Test
    void firmWithoutTradersCannotBeLimited() {
        runRows("accounts.define", List.of(List.of("dealer-1", "dealer", "", "", "", "", "", "Bank")));

        assertThatThrownBy(() -> simulation.awaitResult(
                        simulation.getOperator("a").sendCommand("firms.limit", List.of(List.of("Bank", "5")))))
                .hasMessageContaining("firm Bank has no trader account");
    }

    private TrackedRequest<Order> sendBuy(SimulatedClient trader, int instrumentIndex, long quantity) {
        Instrument instrument = simulation.getInstruments().get(instrumentIndex);
        return trader.send(id -> Order.buy(id, instrument, PRICE, quantity));
    }

    /** The wait also covers the quota that a replacement has to fetch. */
    private TrackedRequest<Order> sendBuyWithLongWait(SimulatedClient trader, long quantity) {
        return trader.send(id -> Order.buy(id, getInstrument(), PRICE, quantity).withQuotaWait(Duration.ofSeconds(1)));
    }

    private void loadZone(ZoneId zone) {
        runRows("schedule.load", createAllDaySchedule(zone).encodeRows());
    }

    static TradingSchedule createAllDaySchedule(ZoneId zone) {
        return new TradingSchedule(
                zone,
                EnumSet.allOf(DayOfWeek.class),
                LocalTime.of(0, 1),
                LocalTime.of(0, 2),
                LocalTime.of(23, 59),
                false,
                Set.of(),
                Map.of());
    }

    private void loadZoneWithMidnightIn(int delaySeconds) {
        ShortNight night =
                ShortNight.startingIn(simulation.getCluster().getScheduler().getWallNanos(), delaySeconds, 2, 0, false);
        runRows("schedule.load", night.createSchedule().encodeRows());
    }

    private TrackedRequest<Order> restOrder(SimulatedClient trader, long price, long quantity) {
        return simulation.awaitOutcome(trader.send(
                id -> Order.buy(id, getInstrument(), price, quantity).withTimeInForce(TimeInForce.DAY)));
    }

    private SimulatedClient connectBlockedDealer() {
        runRows("accounts.define", List.of(List.of("dealer-2", "dealer", "", "", "", "", "", "Bank")));
        runCommand("a", "counterparties.load", "Bank", "Fund", "false");
        return connectDealer("a");
    }

    private void assignFirm(String firm, String... traderNames) {
        runRows(
                "accounts.define",
                Stream.of(traderNames)
                        .map(name -> List.of(name, "trader", "", "", "", "", "", firm))
                        .toList());
    }

    private void setLimit(long maxDailyValue) {
        runCommand("a", "firms.limit", "Fund", Long.toString(maxDailyValue));
    }

    private FirmPage.Row readFirm() {
        return FirmPage.readAllPages(argument -> runCommand("a", "firms.list", argument))
                .firms()
                .getFirst();
    }

    private void runRows(String command, List<List<String>> rows) {
        simulation.awaitResult(simulation.getOperator("a").runCommand(command, rows));
    }
}
