package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.shard.ShardService;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Scheduler;
import dev.mulberry.simulator.runtime.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shows a second checker a real site, and then a fill that the site has not logged. */
class HaltCheckerTest {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final Simulation simulation = Simulation.start(ClusterSettings.DEFAULT.withNodeCounts(3));
    private final Scheduler scheduler = simulation.getCluster().getScheduler();
    private final List<SimulatedNode> visibleNodes = new ArrayList<>(simulation.getNodes("a"));
    private final HaltChecker checker = new HaltChecker(scheduler, _ -> visibleNodes);
    private final List<ShardService> observers = visibleNodes.stream()
            .map(node -> checker.createReplicaObserver(node.getShard(0)))
            .toList();

    @Test
    void fillLongAfterTheLossOfTheControlLeaderIsCaught() {
        pollForSeconds(12);
        visibleNodes.clear();
        pollForSeconds(11);
        showFill();

        pollForSeconds(1);
        assertThatThrownBy(this::showFill).hasMessageContaining("has had no control leader since");
    }

    @Test
    void fillLongAfterAHaltIsCaughtUntilTheResume() {
        simulation.awaitResult(simulation.getOperator("a").runCommand("halt", ""));
        pollForSeconds(11);
        showFill();

        pollForSeconds(1);
        assertThatThrownBy(this::showFill).hasMessageContaining("has had a halt since");

        simulation.awaitResult(simulation.getOperator("a").runCommand("resume", ""));
        pollForSeconds(1);
        showFill();
    }

    private void pollForSeconds(int seconds) {
        for (long count = Duration.ofSeconds(seconds).dividedBy(POLL_INTERVAL); count > 0; count--) {
            simulation.runFor(POLL_INTERVAL);
            var _ = observers.getFirst().poll(scheduler.getNowNanos());
        }
    }

    private void showFill() {
        long nowNanos = scheduler.getWallNanos();
        Event fill = new Event().reset(EventType.FILL).setTime(nowNanos, nowNanos);
        observers.forEach(observer -> observer.onEvent(/* origin= */ 0, /* index= */ 1, /* runningHash= */ 0, fill));
    }
}
