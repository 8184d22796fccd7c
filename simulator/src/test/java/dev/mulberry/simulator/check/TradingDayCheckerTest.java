package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.EventId;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.TradingPhase;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.workload.ShortNight;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Shows the checkers of the trading day events that a real shard has not logged, and commands that they were not told
 * of.
 */
class TradingDayCheckerTest {
    private final Simulation simulation = Simulation.start(ClusterSettings.DEFAULT.withNodeCounts(3));
    private final ShortNight night = ShortNight.startingIn(
            getWallNanos(),
            /* delaySeconds= */ 3,
            /* closedSeconds= */ 5,
            /* preOpenSeconds= */ 5,
            /* cancelPostings= */ false);

    @Test
    void haltAdmitsNothing() {
        checkEvent(createEvent(EventType.FILL));
        runCommand("halt", "");

        for (EventType type : List.of(EventType.FILL, EventType.POSTED)) {
            assertThatThrownBy(() -> checkEvent(createEvent(type)))
                    .hasMessageContaining("a halt or the pre-open admitted");
        }
    }

    @Test
    void preOpenMustAdmitPostingsAndNoFills() {
        runCommand("close", "");
        runCommand("pre-open");
        checkEvent(createEvent(EventType.POSTED));
        Event refusal = createEvent(EventType.REJECTED).set(EventField.REASON, Reason.HALTED.value());

        assertThatThrownBy(() -> checkEvent(refusal)).hasMessageContaining("the pre-open refused a posting");
        assertThatThrownBy(() -> checkEvent(createEvent(EventType.FILL)))
                .hasMessageContaining("a halt or the pre-open admitted");
    }

    @Test
    void eventOutsideTheScheduledHoursIsCaught() {
        loadSchedule();
        checkEvent(createEvent(EventType.FILL, night.closeTime().plusSeconds(1)));
        checkEvent(createEvent(EventType.POSTED, night.getPreOpenTime()));

        for (Event event : List.of(
                createEvent(EventType.POSTED, night.closeTime().plusSeconds(2)),
                createEvent(EventType.FILL, night.getPreOpenTime()))) {
            assertThatThrownBy(() -> checkEvent(event)).hasMessageContaining("is outside the scheduled hours");
        }
    }

    @Test
    void fillInTheScheduledHoursUnderAnOperatorsHaltIsCaught() {
        loadSchedule();
        runCommand("halt", "");

        assertThatThrownBy(() -> TradingDayChecker.checkPhase(
                        wrapEvent(createEvent(EventType.FILL)), getReferenceData(), TradingPhase.OPEN))
                .hasMessageContaining("the schedule lifted an operator's restriction");
    }

    @Test
    void nodeBeforeTheScheduledOpenIsFound() {
        loadSchedule();
        assertThat(TradingDayChecker.findUnopenedNode(simulation.getLiveNodes(), getWallNanos()))
                .isPresent();

        simulation.runFor(Duration.ofSeconds(16));
        assertThat(TradingDayChecker.findUnopenedNode(simulation.getLiveNodes(), getWallNanos()))
                .isEmpty();
    }

    @Test
    void closeOfNeitherAnOperatorNorTheScheduleIsCaught() {
        ScheduledCloses closes = new ScheduledCloses();
        List<OperatorCommand> commands = new ArrayList<>();
        closes.recordLoad(night.createSchedule().encodeRows(), getWallNanos());
        loadSchedule();
        simulation.runFor(Duration.ofSeconds(16));
        closes.addCloses(getReferenceData(), Map.of(), commands);
        assertThat(commands).hasSize(1);

        runCommand("close", "");
        assertThatThrownBy(() -> closes.addCloses(getReferenceData(), Map.of(), commands))
                .hasMessageContaining("neither an operator nor the schedule gave");
    }

    private void loadSchedule() {
        simulation.awaitResult(simulation
                .getOperator("a")
                .runCommand("schedule.load", night.createSchedule().encodeRows()));
    }

    private void runCommand(String command, String... arguments) {
        simulation.awaitResult(simulation.getOperator("a").runCommand(command, arguments));
    }

    private void checkEvent(Event event) {
        TradingDayChecker.checkCommit(wrapEvent(event), getShard(), /* isPosting= */ () -> true);
    }

    private Event createEvent(EventType type) {
        return createEvent(type, Instant.EPOCH.plusNanos(getWallNanos()));
    }

    private ReferenceData getReferenceData() {
        return getShard().getNodeContext().getReferenceData();
    }

    private Shard getShard() {
        return simulation.awaitLeader("a", 0).getShard(0);
    }

    private long getWallNanos() {
        return simulation.getCluster().getScheduler().getWallNanos();
    }

    private static Event createEvent(EventType type, Instant time) {
        long timestamp = Duration.between(Instant.EPOCH, time).toNanos();
        return new Event().reset(type).setTime(timestamp, timestamp);
    }

    private static CommittedEvent wrapEvent(Event event) {
        return new CommittedEvent(new EventId(0, 0, 1), 0, event);
    }
}
