package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Fires the rules that read a running cluster, with a planted event. */
class ClusterCheckersTest {
    private final Simulation simulation = Simulation.start(ClusterSettings.DEFAULT);

    @Test
    void fillOfAPostingThatWasStoppedAtARetirementIsCaught() {
        SimulatedClient dealer = simulation.connectDealer("a");
        var posting = simulation.awaitOutcome(dealer.offer(90));
        simulation.getNetwork().dropMessages(Links.around("a"));
        simulation.awaitAnswer(dealer.cancel(posting));
        StoppedPostingChecker checker = new StoppedPostingChecker();
        TimestampChecker.ViewKey view = new TimestampChecker.ViewKey(0, 0, 0);
        List<CommittedEvent> events = List.copyOf(simulation.getCommittedLogs().getEvents());
        events.forEach(committed -> checker.checkCommit(view, committed));
        checker.recordApplication(
                view,
                new Event().reset(EventType.SITE_RETIRED),
                simulation.awaitLeader("a", 0).getShard(0).getEngine());

        Event fill = new Event()
                .reset(EventType.FILL)
                .set(EventField.POSTING_ACCOUNT_ID, posting.getAccountId())
                .set(EventField.POSTING_REQUEST_ID, posting.getRequest().requestId());
        assertThatThrownBy(() -> checker.checkCommit(
                        view, new CommittedEvent(events.getLast().id(), 0, fill)))
                .hasMessageContaining("had stopped for a cancel");
    }
}
