package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.engine.allowance.Allowances;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.TradingSchedule;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.search.RulesUpgrade;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The firm Fund fills 100 in each of three shards of sites a and b under rules version 6. A unit costs 1. */
class UpgradeDayLimitScenarioTest extends Scenario {
    private static final long PRICE = SimulatedClient.DEFAULT_PRICE;

    private Fault previousRules;
    private SimulatedClient traderA;
    private SimulatedClient traderB;

    @ParameterizedTest
    @ValueSource(ints = {0, 3000})
    void firstLimitCountsTheFillsBeforeTheUpgrade(int pauseMillis) {
        fillUnderPreviousRules(ClusterSettings.DEFAULT);
        upgradeRules();
        assertThat(buyInShard(traderB, 0, 50)).isEqualTo(50);

        setLimit(900);
        runForMillis(pauseMillis);

        assertRemainingValue(250);
    }

    @Test
    void limitThatWasSetDuringTheUpgradeCountsEachFillOnce() {
        fillUnderPreviousRules(ClusterSettings.DEFAULT);
        setLimit(900);
        assertThat(buyInShard(traderA, 0, 70)).isEqualTo(70);

        upgradeRules();
        assertThat(buyInShard(traderB, 0, 30)).isEqualTo(30);
        runForMillis(3000);
        cyclePower("a");
        runForMillis(5000);

        assertRemainingValue(200);
    }

    /** The simulation starts at 08:00 UTC, which is the previous evening ten hours to the west. */
    @Test
    void newTimeZoneRecountsItsDate() {
        fillUnderPreviousRules(ClusterSettings.DEFAULT);
        upgradeRules();
        setLimit(900);
        runForMillis(2000);

        TradingSchedule schedule = DailyLimitScenarioTest.createAllDaySchedule(ZoneOffset.ofHours(-10));
        runRows("schedule.load", schedule.encodeRows());

        assertRemainingValue(300);
    }

    @Test
    void archivedFillsCount() {
        fillUnderPreviousRules(ClusterSettings.SHORT_RETENTION);
        fillUntilArchived(connectTrader("c"));
        upgradeRules();

        setLimit(900);

        assertRemainingValue(300);
    }

    @Test
    void firstLimitAllowsNothingWhileFillsOfTheDayMayBeMissing() {
        fillUnderPreviousRules(ClusterSettings.SHORT_RETENTION);
        fillUntilArchived(connectTrader("c"));
        simulation
                .getLiveNodes()
                .forEach(node ->
                        List.copyOf(node.getDisk().listPaths("archive/0-0/")).forEach(node.getDisk()::removeFile));
        upgradeRules();

        setLimit(900);
        runForMillis(3000);

        assertThat(buyInShard(traderB, 0, 1)).isZero();
    }

    private void fillUnderPreviousRules(ClusterSettings settings) {
        Simulation stoppedSimulation = new Simulation(settings.withShardCount(3), 1, null);
        previousRules = RulesUpgrade.holdRules(stoppedSimulation, Allowances.COUNTING_RULES_VERSION - 1);
        startCluster(stoppedSimulation);
        runRows(
                "instruments.define-all",
                simulation.getInstruments().stream()
                        .map(instrument -> List.of(instrument.symbol(), "", "", "", "", "", "", "", "percent"))
                        .toList());
        runRows(
                "accounts.define",
                Stream.of("trader-1", "trader-2")
                        .map(name -> List.of(name, "trader", "", "", "", "", "", "Fund"))
                        .toList());
        SimulatedClient dealer = connectDealer("a");
        traderA = connectTrader("a");
        traderB = connectTrader("b");
        simulation
                .getInstruments()
                .forEach(instrument -> dealer.send(id -> Post.offer(id, instrument, PRICE, 300_000)));
        runForMillis(500);
        for (int shardId = 0; shardId < 3; shardId++) {
            assertThat(buyInShard(traderA, shardId, 100) + buyInShard(traderB, shardId, 100))
                    .isEqualTo(200);
        }
    }

    private void upgradeRules() {
        previousRules.heal();
        runForMillis(2500);
        assertThat(getEngine("a").getRulesVersion()).isGreaterThanOrEqualTo(Allowances.COUNTING_RULES_VERSION);
    }

    private void assertRemainingValue(long value) {
        assertThat(buyInShard(traderB, 0, value + 1)).isZero();
        assertThat(buyInShard(traderB, 0, value)).isEqualTo(value);
    }

    private long buyInShard(SimulatedClient trader, int shardId, long quantity) {
        Instrument instrument = simulation.getInstruments().get(shardId);
        return awaitFilledQuantity(
                trader.send(id -> Order.buy(id, instrument, PRICE, quantity).withQuotaWait(Duration.ofSeconds(3))));
    }

    private void setLimit(long maxDailyValue) {
        runCommand("a", "firms.limit", "Fund", Long.toString(maxDailyValue));
    }

    private void runRows(String command, List<List<String>> rows) {
        simulation.awaitResult(simulation.getOperator("a").runCommand(command, rows));
    }
}
