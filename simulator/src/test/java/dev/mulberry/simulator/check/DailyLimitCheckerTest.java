package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.EventId;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Reason;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.workload.Operator;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shows a second checker events that a real shard has not logged. A unit is worth 100. */
class DailyLimitCheckerTest {
    private final Simulation simulation = Simulation.start(ClusterSettings.DEFAULT.withNodeCounts(3));
    private final DailyLimitChecker checker = new DailyLimitChecker();

    @BeforeEach
    void limitTheFirmOfTheFirstTrader() {
        Operator operator = simulation.getOperator("a");
        simulation.awaitResult(
                operator.runCommand("accounts.define", "trader-1", "TRADER", "", "", "", "", "", "Fund"));
        simulation.awaitResult(operator.runCommand("firms.limit", "Fund", "900"));
        simulation.awaitOutcome(simulation.connectDealer("a").offer(90));
        simulation.awaitOutcome(simulation.connectTrader("a").buy(1));
    }

    @Test
    void fillAboveTheLimitIsCaught() {
        checkEvent("trader-1", createFill(9), Duration.ZERO);
        checkEvent("trader-2", createFill(10), Duration.ZERO);

        assertThatThrownBy(() -> checkEvent("trader-1", createFill(1), Duration.ZERO))
                .hasMessageContainingAll("has filled 1000", "of 900");
    }

    @Test
    void fillCountsOnTheDateOfItsTimestamp() {
        for (Duration timeOffset : List.of(Duration.ZERO, Duration.ofDays(-1))) {
            checkEvent("trader-1", createFill(9), timeOffset);
            assertThatThrownBy(() -> checkEvent("trader-1", createFill(1), timeOffset))
                    .hasMessageContaining("has filled 1000");
        }
    }

    @Test
    void fillThatCountsTowardAnEarlierDayIsCaught() {
        assertThatThrownBy(() -> checkEvent("trader-1", createFill(1), Duration.ofDays(1)))
                .hasMessageContaining("fill counts toward day");
    }

    @Test
    void fillFromBeforeTheLimitCounts() {
        Operator operator = simulation.getOperator("a");
        simulation.awaitResult(operator.runCommand("firms.limit", "Fund", "0"));
        checkEvent("trader-1", createFill(9), Duration.ZERO);
        simulation.awaitResult(operator.runCommand("firms.limit", "Fund", "900"));

        assertThatThrownBy(() -> checkEvent("trader-1", createFill(1), Duration.ZERO))
                .hasMessageContaining("has filled 1000");
    }

    @Test
    void expiryAtTheLimitOfAFirmWithoutOneIsCaught() {
        Event expiry =
                new Event().reset(EventType.ORDER_EXPIRED).set(EventField.REASON, Reason.DAILY_VALUE_LIMIT.value());
        checkEvent("trader-1", expiry, Duration.ZERO);

        assertThatThrownBy(() -> checkEvent("trader-2", expiry, Duration.ZERO))
                .hasMessageContaining("without a daily limit expires");
    }

    private void checkEvent(String accountName, Event event, Duration timeOffset) {
        long timestamp = simulation.getCluster().getScheduler().getWallNanos() + timeOffset.toNanos();
        event.set(EventField.ACCOUNT_ID, simulation.getAccount(accountName).id())
                .setTime(timestamp, timestamp);
        checker.checkCommit(
                new CommittedEvent(new EventId(0, 0, 1), 0, event),
                simulation.awaitLeader("a", 0).getShard(0));
    }

    private static Event createFill(long quantity) {
        return new Event()
                .reset(EventType.FILL)
                .set(EventField.PRICE, 100 * Prices.SCALE)
                .set(EventField.QUANTITY, quantity);
    }
}
