package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.EventId;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Links;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shows a second checker events that a real shard has not logged. */
class OperatorChangeCheckerTest {
    private static final TimestampChecker.ViewKey VIEW = new TimestampChecker.ViewKey(0, 0, 0);

    private final Simulation simulation = Simulation.start(ClusterSettings.DEFAULT);
    private final CommittedLogs logs = new CommittedLogs();
    private final MassCancelModel model = new MassCancelModel(256);
    private final OperatorChangeChecker checker = new OperatorChangeChecker(
            simulation.getOperatorCommands(), model, new DisconnectChecker(model, logs, _ -> false), logs);
    private long lastIndex;

    @Test
    void fillDuringAHaltIsCaught() {
        checkCommit(createEvent(EventType.FILL));
        runCommand("halt", "");

        assertThatThrownBy(() -> checkCommit(createEvent(EventType.FILL))).hasMessageContaining("fill during a halt");
    }

    @Test
    void fillOfADisabledTraderOrDealerIsCaught() {
        runCommand("accounts.disable", "dealer-1");
        int accountId = simulation.getAccount("dealer-1").id();

        for (EventField field : List.of(EventField.ACCOUNT_ID, EventField.POSTING_ACCOUNT_ID)) {
            assertThatThrownBy(() -> checkCommit(createEvent(EventType.FILL).set(field, accountId)))
                    .hasMessageContaining("fill of a disabled account");
        }
    }

    @Test
    void fillOfAnOrderFromBeforeTheCloseIsCaught() {
        checkCommit(createEvent(EventType.ORDER_RESTING).set(EventField.FLAGS, Event.FLAG_FIRST));
        checkCommit(createEvent(EventType.FILL));
        checkCommit(createEvent(EventType.VENUE_CLOSED));

        assertThatThrownBy(() -> checkCommit(createEvent(EventType.FILL)))
                .hasMessageContaining("order filled after the close");
    }

    @Test
    void importAheadOfTheCloseThatPrecededItIsCaught() {
        simulation.getNetwork().dropMessages(Links.around("c"));
        runCommand("close", "");
        runCommand("resume", "");
        CommittedEvent posted = checkCommit(createEvent(EventType.POSTED));
        checker.checkApplication(
                new TimestampChecker.ViewKey(1, 0, 0), posted, getShard("b").getEngine());

        assertThatThrownBy(() -> checker.checkApplication(
                        new TimestampChecker.ViewKey(2, 0, 0),
                        posted,
                        getShard("c").getEngine()))
                .hasMessageContaining("which preceded it");
    }

    private void runCommand(String command, String argument) {
        simulation.awaitResult(simulation.getOperator("a").runCommand(command, argument));
    }

    private CommittedEvent checkCommit(Event event) {
        long index = ++lastIndex;
        CommittedEvent committed = new CommittedEvent(new EventId(0, 0, index), index, event.setTime(index, index));
        simulation.getOperatorCommands().recordCommit(VIEW, getShard("a"));
        checker.checkCommit(VIEW, committed, getShard("a"), /* trueWallNanos= */ index);
        return committed;
    }

    private Shard getShard(String siteName) {
        return simulation.awaitLeader(siteName, 0).getShard(0);
    }

    private static Event createEvent(EventType type) {
        return new Event().reset(type);
    }
}
