package dev.mulberry.cli.operations;

import dev.mulberry.cli.base.SessionCommand;
import dev.mulberry.cli.base.Table;
import dev.mulberry.client.Session;
import dev.mulberry.node.control.ClusterStatus;
import dev.mulberry.node.control.ControlJson;
import dev.mulberry.node.control.NodeStatus;
import dev.mulberry.node.control.NodeStatus.ReplicaRow;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Option;

/** Prints the cluster's state as one node gathers it. */
@Command(
        name = "status",
        description =
                "Show leaders, lag, clocks and stranded quota, and what to do about each problem. Exit 1 if there is one.")
public final class StatusCommand extends SessionCommand {
    private static final Duration WATCH_INTERVAL = Duration.ofSeconds(1);
    private static final String CLEAR_SCREEN = "\033[H\033[2J";

    @Option(names = "--watch", description = "Refresh every second, until interrupted.")
    private boolean watch;

    @Override
    protected int runSession(Session session) throws IOException, InterruptedException {
        while (true) {
            String json = session.runOperatorCommand("status").join();
            ClusterStatus status = ControlJson.decodeValue(json, ClusterStatus.class);
            if (isJson()) {
                getOutput().println(json);
            } else {
                getOutput().print(watch && Ansi.AUTO.enabled() ? CLEAR_SCREEN : "");
                printStatus(status, SiteLinkReport.parseStatus(json));
            }
            if (!watch || getOutput().checkError()) {
                return status.problems().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
            }
            Thread.sleep(WATCH_INTERVAL);
        }
    }

    private void printStatus(ClusterStatus status, SiteLinkReport linkReport) {
        PrintWriter output = getOutput();
        output.printf(
                "Venue %s, as seen by %s: %d instruments (%d halted), %d accounts (%d disabled)%s%n",
                status.venueHalted()
                        ? Objects.requireNonNullElse(status.phase(), "halted").toUpperCase(Locale.ROOT)
                        : "open",
                status.reportingNode(),
                status.instrumentCount(),
                status.haltedInstrumentCount(),
                status.accountCount(),
                status.disabledAccountCount(),
                status.settings().isEmpty() ? "" : ", settings " + status.settings());
        List<Table> tables = new ArrayList<>(List.of(tabulateSites(status), tabulateNodes(status)));
        if (!linkReport.links().isEmpty()) {
            tables.add(linkReport.tabulateLinks());
        }
        tables.add(new ActivityReport(status.nodes()).tabulateActivity());
        for (Table table : tables) {
            output.println();
            printTable(table);
        }
        output.println();
        output.println(status.problems().isEmpty() ? "No problems." : "Problems:");
        status.problems().forEach(problem -> output.println("- " + problem));
    }

    private static Table tabulateSites(ClusterStatus status) {
        Table table = new Table("site", "state", "incarnation", "serving_shards", "reference_data");
        for (ClusterStatus.SiteRow site : status.sites()) {
            table.addRow(
                    site.site(),
                    site.retired() ? "retired" : "active",
                    site.incarnation(),
                    site.servingShardCount() + " of " + status.shardCount(),
                    site.writer() ? "writer" : "");
        }
        return table;
    }

    private static Table tabulateNodes(ClusterStatus status) {
        Table table = new Table("node", "state", "leaders", "replicas", "lag_entries", "clock_offset_ms");
        for (NodeStatus node : status.nodes()) {
            table.addRow(
                    node.node(),
                    describeState(node),
                    node.replicas().stream().filter(ReplicaRow::leader).count(),
                    node.replicas().size(),
                    findMaxLagEntries(node, status),
                    TimeUnit.NANOSECONDS.toMillis(node.clock().offsetNanos()));
        }
        status.unreachableNodes().forEach(name -> table.addRow(name, "unreachable", "", "", "", ""));
        return table;
    }

    private static String describeState(NodeStatus node) {
        if (!node.replicas().stream().allMatch(ReplicaRow::caughtUp)) {
            return "waiting";
        }
        if (!node.clock().mayStamp()) {
            return "bad clock";
        }
        return node.draining() ? "draining" : "ready";
    }

    /**
     * Returns how far the node's slowest replica is behind its group's leader. Nodes are sampled up to 250 ms apart.
     */
    private static long findMaxLagEntries(NodeStatus node, ClusterStatus status) {
        Map<Integer, Long> leaderIndexByGroup = status.nodes().stream()
                .filter(peer -> peer.node().charAt(0) == node.node().charAt(0))
                .flatMap(peer -> peer.replicas().stream())
                .filter(ReplicaRow::leader)
                .collect(Collectors.toMap(ReplicaRow::group, ReplicaRow::appliedIndex, Math::max));
        return node.replicas().stream()
                .mapToLong(replica -> leaderIndexByGroup.getOrDefault(replica.group(), 0L) - replica.appliedIndex())
                .reduce(0, Math::max);
    }
}
