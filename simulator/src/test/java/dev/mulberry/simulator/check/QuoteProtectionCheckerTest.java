package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shows a second checker events that a real shard has not logged. The limit is the value of 10 units. */
class QuoteProtectionCheckerTest {
    private static final long MAX_VALUE = 1000;
    private static final Duration INTERVAL = Duration.ofSeconds(5);
    private static final TimestampChecker.ViewKey VIEW = new TimestampChecker.ViewKey(0, 0, 0);

    private final Simulation simulation = Simulation.start(ClusterSettings.DEFAULT.withNodeCounts(3));
    private final SimulatedClient dealer = simulation.connectDealer("a");
    private final int dealerId = dealer.getAccount().id();
    private final QuoteProtectionChecker checker = new QuoteProtectionChecker();

    @BeforeEach
    void recordProtection() {
        checker.recordProtection(dealerId, MAX_VALUE, INTERVAL);
    }

    @Test
    void fillOfAFurtherOrderAtTheLimitIsCaughtUntilAWithdrawal() {
        checkFill(/* orderId= */ 1, 10);
        checkFill(/* orderId= */ 1, 1);
        assertThatThrownBy(() -> checkFill(/* orderId= */ 2, 1)).hasMessageContaining("within the interval");

        checkEvent(new Event().reset(EventType.ACCOUNT_WITHDRAWN).set(EventField.ACCOUNT_ID, dealerId));
        checkFill(/* orderId= */ 2, 1);
    }

    @Test
    void triggerThatTheTradesDoNotJustifyIsCaught() {
        checkFill(/* orderId= */ 1, 19);
        checkTrigger(dealerId, 1);

        assertThatThrownBy(() -> checkTrigger(dealerId, 2)).hasMessageContaining("follows trades of only 1900");
        assertThatThrownBy(() -> checkTrigger(dealerId + 1, 1)).hasMessageContaining("follows trades of only");
    }

    @Test
    void shardThatLacksATriggerIsFound() {
        assertThat(simulation.protectDealer(dealer, MAX_VALUE, INTERVAL)).isTrue();
        simulation.awaitOutcome(dealer.offer(90));
        simulation.awaitOutcome(simulation.connectTrader("a").buy(10));
        simulation.runFor(Duration.ofSeconds(1));
        ShardEngine triggered = getEngine(simulation);
        ShardEngine untriggered = getEngine(Simulation.start(ClusterSettings.DEFAULT.withNodeCounts(3)));

        assertThat(checker.findUnfinishedTrigger(List.of(triggered))).isEmpty();
        assertThat(checker.findUnfinishedTrigger(List.of(triggered, untriggered)))
                .get()
                .asString()
                .contains("trigger counts [1, 0]");
    }

    private void checkTrigger(int accountId, int triggerNumber) {
        checkEvent(new Event()
                .reset(EventType.QUOTE_PROTECTION_TRIGGERED)
                .set(EventField.ACCOUNT_ID, accountId)
                .set(EventField.EPOCH, triggerNumber));
    }

    private void checkFill(long orderId, long quantity) {
        checkEvent(new Event()
                .reset(EventType.FILL)
                .set(EventField.REQUEST_ID, orderId)
                .set(EventField.POSTING_ACCOUNT_ID, dealerId)
                .set(EventField.PRICE, SimulatedClient.DEFAULT_PRICE)
                .set(EventField.QUANTITY, quantity));
    }

    private void checkEvent(Event event) {
        checker.checkCommit(VIEW, event, getEngine(simulation), () -> 0);
    }

    private static ShardEngine getEngine(Simulation owner) {
        return owner.awaitLeader("a", 0).getShard(0).getEngine();
    }
}
