package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.session.Queries;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The answer to {@code site.join} tells an operator to empty the retired site's disks, so it must follow the closing of
 * its logs.
 */
class EarlyJoinScenarioTest extends Scenario {
    private Fault voteCut = () -> {};

    @BeforeEach
    void retireSiteWithoutClosingItsLogs() {
        startCluster();
        runForMillis(1000);
        voteCut = dropMessages(Links.between("a", "b").and(Scenario::isEventBatch));
        simulation.declareSiteLost("c");
        runCommand("a", "site.retire", "c");
    }

    @Test
    void joinIsRefusedAndStatusKeepsItsWarning() {
        CompletableFuture<String> join = sendJoinCommand();
        runForMillis(15_000);

        assertThatThrownBy(() -> join.getNow("unanswered")).hasMessageContaining("the logs of site c are not closed");
        assertThat(runCommand("a", "status")).contains("Keep its data directories");
        voteCut.heal();
    }

    @Test
    void joinWaitsForLogsThatCloseInTime() {
        CompletableFuture<String> join = sendJoinCommand();
        runForMillis(2000);
        assertThat(join).isNotDone();

        voteCut.heal();

        assertThat(simulation.awaitResult(join)).contains("joins as incarnation 1");
    }

    private CompletableFuture<String> sendJoinCommand() {
        return simulation.getOperator("a").sendQuery(Queries.runOperatorCommand("site.join", List.of(List.of("c"))));
    }
}
