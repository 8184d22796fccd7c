package dev.mulberry.testbed.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Locale;
import java.util.stream.Collectors;

/** Formats the main figures of a report for a terminal. */
final class SummaryFormatter {
    private static final String NOT_MEASURED = "n/a";

    private static final double TARGET_FILL_P99_MILLIS = 5;
    private static final double MAX_VALID_STEAL_CORES = 0.5;

    private final JsonNode report;
    private final StringBuilder text = new StringBuilder();

    SummaryFormatter(JsonNode report) {
        this.report = report;
    }

    String formatSummary() {
        appendLine("Run", report.required("title").asText());
        appendLine(
                "Orders",
                "%s sent, %s filled, %s queued for quota, %s answered per second"
                        .formatted(
                                formatCount("order_count"),
                                formatCount("filled_order_count"),
                                formatCount("queued_order_count"),
                                formatCount("order_rate")));
        appendLine(
                "Fill latency",
                "p50 %s, p99 %s, p99.9 %s (worst site)"
                        .formatted(
                                formatMillis("fill_p50_ms"),
                                formatMillis("fill_p99_ms"),
                                formatMillis("fill_p999_ms")));
        appendLine("Target of 5 ms", describeTarget());
        appendLine(
                "Other p99",
                "first response %s, confirmation %s, generator lag %s"
                        .formatted(
                                formatMillis("response_p99_ms"),
                                formatMillis("confirmed_p99_ms"),
                                formatMillis("generator_lag_p99_ms")));
        appendLine("Longest stall", formatMillis("max_stall_ms"));
        appendLine(
                "Elections",
                formatCount("election_count") + ", of which " + formatCount("planned_election_count") + " planned");
        appendLine(
                "Quota",
                "%s of fills local, %s transfers per 1,000 orders, reclaimed %s"
                        .formatted(
                                formatPercent("local_fill_ratio"),
                                formatNumber("transfers_per_1000_orders", "%.1f", 1),
                                formatPercent("reclaimed_ratio")));
        appendLine(
                "Central book",
                "%s of its quantity refused, %s of its FOK fills"
                        .formatted(formatPercent("false_refusal_ratio"), formatPercent("fok_fill_ratio")));
        appendLine(
                "Per request",
                "CPU %s, disk %s, WAN %s"
                        .formatted(
                                formatNumber("cpu_us_per_request", "%,.1f us", 1),
                                formatNumber("disk_bytes_per_request", "%,.0f B", 1),
                                formatNumber("wan_bytes_per_request", "%,.0f B", 1)));
        appendLine(
                "Cores",
                "nodes %s, generator %s, withheld by the host %s"
                        .formatted(
                                formatNumber("node_cores", "%.1f", 1),
                                formatNumber("generator_cores", "%.1f", 1),
                                formatNumber("host_steal_cores", "%.2f", 1)));
        appendLine(
                "History digests",
                report.required("history_digests").properties().stream()
                        .map(site -> site.getKey() + " " + site.getValue().asText())
                        .collect(Collectors.joining(", ")));
        report.required("lost_sites").forEach(site -> appendLine("Lost site", site.asText()));
        appendLine("Unanswered", formatCount("unanswered_count"));
        appendLine("Violations", formatCount("violation_count"));
        report.required("violation_examples")
                .forEach(example -> text.append("  ").append(example.asText()).append('\n'));
        return text.append(describeVerdict()).toString();
    }

    private String describeVerdict() {
        if (report.required("violation_count").asLong() != 0) {
            return "FAILED: a promise was broken";
        }
        return isTargetMissed()
                ? "PASSED: every answer was right, but the target of 5 ms was missed"
                : "PASSED: every answer was right";
    }

    private boolean isTargetMissed() {
        return report.required("fill_p99_ms").asDouble() >= TARGET_FILL_P99_MILLIS;
    }

    private String describeTarget() {
        if (report.required("fill_p99_ms").isNull()) {
            return NOT_MEASURED;
        }
        String verdict = isTargetMissed() ? "missed" : "met";
        return report.required("host_steal_cores").asDouble() > MAX_VALID_STEAL_CORES
                ? verdict + ", in an invalid run: the host withheld over " + MAX_VALID_STEAL_CORES + " cores"
                : verdict + " at the fill p99";
    }

    private void appendLine(String label, String value) {
        text.append("%-16s %s\n".formatted(label, value));
    }

    private String formatCount(String key) {
        return formatNumber(key, "%,.0f", 1);
    }

    private String formatPercent(String key) {
        return formatNumber(key, "%.2f%%", 100);
    }

    private String formatMillis(String key) {
        return report.required(key).asDouble() == LatencyDistribution.INFINITE_MILLIS
                ? "infinite"
                : formatNumber(key, "%,.2f ms", 1);
    }

    private String formatNumber(String key, String pattern, double scale) {
        JsonNode value = report.required(key);
        return value.isNull() ? NOT_MEASURED : String.format(Locale.ROOT, pattern, value.asDouble() * scale);
    }
}
