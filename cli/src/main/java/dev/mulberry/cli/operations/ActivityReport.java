package dev.mulberry.cli.operations;

import dev.mulberry.cli.base.Table;
import dev.mulberry.node.control.NodeStatus;
import dev.mulberry.node.runtime.Counters;
import dev.mulberry.protocol.Reason;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Sums the nodes' counters of sessions, volumes and refusals by site. Each counts from the start of its node. */
record ActivityReport(List<NodeStatus> nodes) {
    Table tabulateActivity() {
        Table table = new Table("site", "sessions", "requests", "fills", "filled_quantity", "refusals");
        nodes.stream()
                .collect(Collectors.groupingBy(node -> node.node().substring(0, 1), TreeMap::new, Collectors.toList()))
                .forEach((site, siteNodes) -> table.addRow(
                        site,
                        sumCounter(siteNodes, "gateway_sessions_started")
                                .subtract(sumCounter(siteNodes, "gateway_sessions_ended")),
                        sumCounter(siteNodes, "gateway_requests"),
                        sumCounter(siteNodes, "fills"),
                        sumCounter(siteNodes, "filled_quantity"),
                        describeRefusals(siteNodes)));
        return table;
    }

    /** Lists the reasons with their counts, the most frequent first. */
    private static String describeRefusals(List<NodeStatus> siteNodes) {
        return Stream.of(Reason.values())
                .map(reason -> Map.entry(
                        reason,
                        siteNodes.stream()
                                .mapToLong(node -> Counters.sumRefusals(node.counters(), reason))
                                .sum()))
                .filter(entry -> entry.getValue() > 0)
                .sorted(Map.Entry.<Reason, Long>comparingByValue().reversed())
                .map(entry -> entry.getValue() + " " + entry.getKey())
                .collect(Collectors.joining(", "));
    }

    private static BigInteger sumCounter(List<NodeStatus> siteNodes, String name) {
        return siteNodes.stream()
                .map(node -> BigInteger.valueOf(node.counters().getOrDefault(name, 0L)))
                .reduce(BigInteger.ZERO, BigInteger::add);
    }
}
