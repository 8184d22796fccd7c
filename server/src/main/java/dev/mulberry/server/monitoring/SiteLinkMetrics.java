package dev.mulberry.server.monitoring;

import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.shipping.SiteLinkStatus;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Sums the {@code links} of the shards that a node leads, by other site. */
record SiteLinkMetrics(List<SiteLinkStatus> links) {
    List<MetricSnapshot> collectMetrics() {
        return List.of(
                sumBySite("stranded_quantity", "Quota that the site holds while it is unreachable", link ->
                        (double) link.strandedQuantity()),
                sumBySite("import_lag_events", "Known events of the site that are not imported yet", link ->
                        (double) link.importLagEvents()),
                sumBySite(
                        "disconnected_shards",
                        "Shards that have no route to the site, unless it is retired",
                        link -> link.route() == SiteLinkStatus.Route.NONE
                                        && link.condition() != SiteLinkStatus.Condition.RETIRED
                                ? 1
                                : 0));
    }

    private MetricSnapshot sumBySite(String name, String help, ToDoubleFunction<SiteLinkStatus> reader) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name(NodeMetrics.PREFIX + name).help(help);
        links.stream()
                .collect(Collectors.groupingBy(SiteLinkStatus::site, Collectors.summingDouble(reader)))
                .forEach((site, sum) -> gauge.dataPoint(
                        new GaugeDataPointSnapshot(sum, Labels.of("remote_site", NodeId.formatSiteName(site)), null)));
        return gauge.build();
    }
}
