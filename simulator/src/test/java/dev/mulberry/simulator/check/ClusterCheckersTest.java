package dev.mulberry.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.simulator.Simulation;
import dev.mulberry.simulator.runtime.ClusterSettings;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Fires the rules that read a running cluster, with a planted command or event, or a command that differs from its record. */
class ClusterCheckersTest {
    private final Simulation simulation = Simulation.start(ClusterSettings.DEFAULT);

    @Test
    void laterRequestOfTheSameEntryDoesNotAccountForAnEarlyMassCancel() {
        Shard shard = simulation.awaitLeader("b", 0).getShard(0);
        int accountId = simulation.getAccount("dealer-1").id();
        long futureNanos = shard.getLoopContext().getTimeSource().getWallNanos() + 100_000_000;
        CommandWriter commands = new CommandWriter();

        shard.propose(commands.getBuffer(), 0, commands.writeEarlyMassCancel(accountId, 7, 0, futureNanos));
        shard.propose(commands.getBuffer(), 0, commands.writeMassCancel(accountId, 7, 0));

        assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(1))).hasMessageContaining("does not date from");
    }

    @Test
    void closeThatKeepsPostingsDoesNotReplaceAMissedCloseThatCancelsThem() {
        skipCancellationOfPostings(/* argumentAtC= */ "");

        assertThatThrownBy(this::fillAtSiteC).hasMessageContainingAll("coversPostings=true", "its site has not run");
    }

    @Test
    void closeThatCancelsPostingsOnBothSidesMayRunOnce() {
        skipCancellationOfPostings(/* argumentAtC= */ "cancel-postings");

        assertThat(fillAtSiteC()).isEqualTo(1);
    }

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

    /** Site c misses a resume and a close at site a, and ends its own close 500 ms after that one. */
    private void skipCancellationOfPostings(String argumentAtC) {
        fillAtSiteC();
        runCommand("c", "close", "cancel-postings");
        simulation.runFor(Duration.ofSeconds(2));
        simulation.getNetwork().dropMessages(Links.around("c"));
        runCommand("a", "resume", "");
        runPlainClose("a", /* recordedArgument= */ "cancel-postings");
        runPlainClose("c", argumentAtC);
        simulation.runFor(Duration.ofMillis(500));
        runCommand("c", "resume", "");
        runCommand("a", "resume", "");
        simulation.getNetwork().healAll();
        simulation.runFor(Duration.ofSeconds(5));
    }

    private void runPlainClose(String site, String recordedArgument) {
        Consumer<Boolean> outcome = simulation
                .getOperatorCommands()
                .beginAttempt(NodeId.parseSiteName(site), "close", List.of(List.of(recordedArgument)));
        var _ = simulation.getOperator(site).runCommand("close", "").thenRun(() -> outcome.accept(true));
    }

    private void runCommand(String site, String command, String argument) {
        simulation.awaitResult(simulation.getOperator(site).runCommand(command, argument));
    }

    private long fillAtSiteC() {
        simulation.awaitOutcome(simulation.connectDealer("c").offer(90));
        return simulation.awaitOutcome(simulation.connectTrader("c").buy(1)).getFilledQuantity();
    }
}
