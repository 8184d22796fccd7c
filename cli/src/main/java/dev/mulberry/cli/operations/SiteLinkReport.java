package dev.mulberry.cli.operations;

import dev.mulberry.cli.base.Table;
import dev.mulberry.node.control.ClusterStatus;
import dev.mulberry.node.control.ControlJson;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shipping.SiteLinkStatus;
import dev.mulberry.node.shipping.SiteLinkStatus.Condition;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The link statuses of all shard leaders that answered a {@code status} command. */
record SiteLinkReport(int shardCount, List<ClusterStatus.SiteRow> sites, List<SiteLinkStatus> links) {
    private record StatusJson(int shardCount, List<ClusterStatus.SiteRow> sites, List<NodeJson> nodes) {}

    private record NodeJson(SectionsJson sections) {}

    private record SectionsJson(List<SiteLinkStatus> siteLinks) {}

    static SiteLinkReport parseStatus(String statusJson) {
        StatusJson status = ControlJson.decodeValue(statusJson, StatusJson.class);
        return new SiteLinkReport(
                status.shardCount(),
                status.sites(),
                status.nodes().stream()
                        .flatMap(node -> node.sections().siteLinks().stream())
                        .toList());
    }

    /**
     * Returns the number of shards for which both other sites report a link to {@code site} that meets {@code filter}.
     */
    long countShards(int site, Predicate<SiteLinkStatus> filter) {
        Map<Integer, Set<Integer>> reportersByShard = links.stream()
                .filter(link -> link.site() == site && filter.test(link))
                .collect(Collectors.groupingBy(
                        SiteLinkStatus::shardId, Collectors.mapping(SiteLinkStatus::localSite, Collectors.toSet())));
        return reportersByShard.values().stream()
                .filter(reporters -> reporters.size() == 2)
                .count();
    }

    /**
     * Returns whether, in every shard, another site finds {@code site} healthy. A contrary report may be the reporter's
     * own fault.
     */
    boolean isHealthy(int site) {
        return links.stream()
                        .filter(link -> link.site() == site && link.condition() == Condition.HEALTHY)
                        .map(SiteLinkStatus::shardId)
                        .distinct()
                        .count()
                == shardCount;
    }

    /** Returns whether {@code site} is retired, and the survivors may still lack some of its confirmed events. */
    boolean isRetirementIncomplete(int site) {
        ClusterStatus.SiteRow row = sites.get(site);
        return row.retired() && !SiteLinkStatus.areLogsClosed(links, shardCount, site, row.incarnation());
    }

    /** Returns one row for each pair of sites, with the worst of its shards' states and the sum of their quantities. */
    Table tabulateLinks() {
        Table table = new Table(
                "link",
                "condition",
                "route",
                "round_trip_ms",
                "import_lag_events",
                "export_lag_events",
                "stranded_quantity");
        Map<String, List<SiteLinkStatus>> shardsByLink = links.stream()
                .collect(Collectors.groupingBy(
                        link -> NodeId.formatSiteName(link.localSite()) + ">" + NodeId.formatSiteName(link.site()),
                        TreeMap::new,
                        Collectors.toList()));
        shardsByLink.forEach((name, shards) -> table.addRow(
                name,
                formatWorst(shards.stream().map(SiteLinkStatus::condition).toList()),
                formatWorst(shards.stream().map(SiteLinkStatus::route).toList()),
                TimeUnit.NANOSECONDS.toMillis(shards.stream()
                        .mapToLong(SiteLinkStatus::roundTripNanos)
                        .reduce(0, Math::max)),
                shards.stream().mapToLong(SiteLinkStatus::importLagEvents).sum(),
                shards.stream().mapToLong(SiteLinkStatus::exportLagEvents).sum(),
                shards.stream().mapToLong(SiteLinkStatus::strandedQuantity).sum()));
        return table;
    }

    /** Returns one row for each closed log of {@code site}. */
    Table tabulateCutoffs(int site) {
        Map<Integer, List<Long>> cutoffsByShard = new TreeMap<>();
        for (SiteLinkStatus link : links) {
            if (link.site() == site && link.condition() != Condition.LOCAL_SITE_RETIRED) {
                cutoffsByShard.merge(
                        link.shardId(),
                        link.cutoffIndexes(),
                        (first, second) -> first.size() >= second.size() ? first : second);
            }
        }
        Table table = new Table("site", "shard", "incarnation", "cutoff_index");
        cutoffsByShard.forEach((shardId, cutoffs) -> {
            for (int incarnation = 0; incarnation < cutoffs.size(); incarnation++) {
                table.addRow(NodeId.formatSiteName(site), shardId, incarnation, cutoffs.get(incarnation));
            }
        });
        return table;
    }

    private static <T extends Enum<T>> String formatWorst(List<T> states) {
        return Collections.max(states).name().toLowerCase(Locale.ROOT);
    }
}
