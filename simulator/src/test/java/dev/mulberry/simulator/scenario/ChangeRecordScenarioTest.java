package dev.mulberry.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.session.Queries;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.node.control.ChangePage;
import dev.mulberry.node.control.ChangeRow;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Links;
import dev.mulberry.simulator.runtime.SessionDriver;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangeRecordScenarioTest extends Scenario {
    @Test
    void everySiteListsTheSameChangesWithTheirOperatorsAfterAPartitionAndAPowerLoss() {
        startCluster();
        int initialCount = listChanges("a").size();
        runCommand("b", "accounts.load", "alice", "operator", Cluster.SECRET);
        SessionDriver alice =
                new SessionDriver(simulation.getCluster(), NodeId.parseSiteName("c"), "alice", SessionListener.NONE);
        runCommandAs(alice, "accounts.limit", "trader-2", "5000", "");
        runCommandAs(alice, "node.drain", "c2");
        runCommand("c", "node.undrain", "c2");
        Fault cut = dropMessages(Links.around("c"));
        runCommandAs(alice, "halt", "BOND0");
        runCommand("a", "accounts.disable", "dealer-2", "case-17");
        cut.heal();
        runForMillis(3_000);
        runCommand("b", "resume", "BOND0");
        runCommandAs(alice, "accounts.enable", "dealer-2");
        runCommand("b", "accounts.rotate", "alice", "another-secret-that-is-long-enough");
        List.of("a", "b", "c").forEach(this::cyclePower);
        runForMillis(5_000);

        List<ChangeRow> rows = listChanges("a");

        assertThat(rows).isEqualTo(listChanges("b")).isEqualTo(listChanges("c"));
        assertThat(rows).extracting(ChangeRow::wallNanos).isSorted().doesNotContain(0L);
        assertThat(rows.stream()
                        .skip(initialCount)
                        .map(row -> String.join("|", row.operator(), row.action(), row.subject(), row.detail())))
                .containsExactly(
                        "operator|create account|alice|OPERATOR, max_quantity 0, max_requests_per_second 0",
                        "alice|set limits|trader-2|max_quantity 5000, max_requests_per_second 0 (was max_quantity 0, max_requests_per_second 0)",
                        "alice|set|node.c2|draining",
                        "operator|set|node.c2|default (was draining)",
                        "alice|halt|BOND0|",
                        "operator|disable|dealer-2|id case-17",
                        "operator|resume|BOND0|",
                        "alice|enable|dealer-2|",
                        "operator|rotate secret|alice|");
    }

    private void runCommandAs(SessionDriver operator, String command, String... arguments) {
        var _ = simulation.awaitResult(
                operator.sendQuery(Queries.runOperatorCommand(command, List.of(List.of(arguments)))));
    }

    private List<ChangeRow> listChanges(String site) {
        return ChangePage.readAllRows(
                ChangePage.Filter.ALL, arguments -> runCommand(site, "changes.list", arguments.toArray(String[]::new)));
    }
}
