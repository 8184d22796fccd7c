package dev.mulberry.testbed.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats the main figures of a report for a terminal. */
final class SummaryFormatter {
    private static final String NOT_MEASURED = "n/a";

    private static final double TARGET_FILL_P99_MILLIS = 5;
    private static final double MAX_VALID_STEAL_CORES = 0.5;
    private static final int ITEMS_PER_LINE = 4;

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
                "Quota",
                "%s of fills local, %s transfers per 1,000 orders, reclaimed %s"
                        .formatted(
                                formatPercent("local_fill_ratio"),
                                formatNumber("transfers_per_1000_orders", "%.1f", 1),
                                formatPercent("reclaimed_ratio")));
        appendLine(
                "Central book",
                "%s of its quantity refused, %s of its FOK fills, %s times its fills per order"
                        .formatted(
                                formatPercent("false_refusal_ratio"),
                                formatPercent("fok_fill_ratio"),
                                formatNumber("fills_per_order_ratio", "%.2f", 1)));
        appendLine(
                "History digests",
                report.required("history_digests").properties().stream()
                        .map(site -> site.getKey() + " " + site.getValue().asText())
                        .collect(Collectors.joining(", ")));
        report.required("lost_sites").forEach(site -> appendLine("Lost site", site.asText()));
        appendLatency();
        appendUsage();
        appendTail();
        appendLine("Unanswered", formatCount("unanswered_count"));
        appendLine("Violations", formatCount("violation_count"));
        report.required("violation_examples")
                .forEach(example -> text.append("  ").append(example.asText()).append('\n'));
        return text.append(describeVerdict()).toString();
    }

    private void appendLatency() {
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
    }

    private void appendUsage() {
        appendLine(
                "Cores",
                "nodes %s, generator %s, withheld by the host %s, idle %s"
                        .formatted(
                                formatNumber("node_cores", "%.1f", 1),
                                formatNumber("generator_cores", "%.1f", 1),
                                formatNumber("host_steal_cores", "%.2f", 1),
                                formatNumber("host_idle_share", "%.1f%%", 100)));
        appendLine(
                "Per request",
                "disk %s, WAN %s, %s context switches, %s segments, %s log writes"
                        .formatted(
                                formatNumber("disk_bytes_per_request", "%,.0f B", 1),
                                formatNumber("wan_bytes_per_request", "%,.0f B", 1),
                                formatNumber("context_switches_per_request", "%.2f", 1),
                                formatNumber("tcp_segments_per_request", "%.2f", 1),
                                formatNumber("log_writes_per_request", "%.3f", 1)));
        appendLine(
                "CPU per request",
                "useful %s, spinning and waking %s, nodes %s, whole host %s"
                        .formatted(
                                formatNumber("useful_cpu_us_per_request", "%,.1f us", 1),
                                formatNumber("waiting_cpu_us_per_request", "%,.1f", 1),
                                formatNumber("cpu_us_per_request", "%,.1f", 1),
                                formatNumber("host_cpu_us_per_request", "%,.1f", 1)));
        List<String> roles = report.required("cpu_by_role").properties().stream()
                .map(role -> String.format(
                        Locale.ROOT,
                        "%s %.1f+%.1f (%.0f%%)",
                        role.getKey(),
                        role.getValue().required("user_us").asDouble(),
                        role.getValue().required("kernel_us").asDouble(),
                        100 * role.getValue().required("busiest_share").asDouble()))
                .toList();
        appendItems("By role", "user+kernel us (busiest thread): ", roles);
    }

    private void appendTail() {
        appendLine(
                "Tail shares",
                "time in stalls over 1 ms: shard %s, gateway %s; in log writes over 1.5 ms %s; late sends %s"
                        .formatted(
                                formatPercent("tail_shares/shard/mean"),
                                formatPercent("tail_shares/gateway/mean"),
                                formatPercent("tail_shares/log/mean"),
                                formatPercent("tail_shares/generator/mean")));
        List<String> stages = report.requiredAt("/slow_fills/slowest_percent/mean_ms_by_stage").properties().stream()
                .map(stage -> String.format(
                        Locale.ROOT, "%s %.2f", stage.getKey(), stage.getValue().asDouble()))
                .toList();
        appendItems("Slowest 1%", "mean ms: ", stages);
        appendItems("Fills over 5 ms", formatCount("slow_fills/over_5_ms/count") + ": ", describeCauses());
        List<String> delays = Stream.of("costliest_delays/0", "costliest_delays/1", "longest_delays/0")
                .map(key -> report.at("/slow_fills/" + key))
                .filter(JsonNode::isObject)
                .distinct()
                .map(SummaryFormatter::describeDelay)
                .toList();
        appendItems("Worst delays", "", delays);
        if (report.requiredAt("/slow_fills/trace_complete_from_ms").asDouble() > 0) {
            appendLine("", "the trace is overwritten before " + formatMillis("slow_fills/trace_complete_from_ms"));
        }
    }

    /** Lists the main causes, and always the unattributed share. */
    private List<String> describeCauses() {
        JsonNode causes = report.requiredAt("/slow_fills/over_5_ms/causes");
        Stream<String> mainCauses = causes.propertyStream()
                .filter(cause -> cause.getValue().required("fill_share").asDouble() > 0)
                .map(Map.Entry::getKey)
                .limit(2 * ITEMS_PER_LINE - 1);
        return Stream.concat(mainCauses, Stream.of("unattributed"))
                .distinct()
                .map(cause -> String.format(
                        Locale.ROOT,
                        "%s %.1f%%",
                        cause,
                        100 * causes.path(cause).path("fill_share").asDouble()))
                .toList();
    }

    private static String describeDelay(JsonNode delay) {
        return String.format(
                Locale.ROOT,
                "%s %s %.1f ms at %.3f s",
                delay.required("thread").asText(),
                delay.required("state").asText(),
                delay.required("duration_ms").asDouble(),
                delay.required("start_ms").asDouble() / 1e3);
    }

    /** Appends {@code items} after {@code heading}, on as many lines as they need. */
    private void appendItems(String label, String heading, List<String> items) {
        for (int start = 0; start < items.size(); start += ITEMS_PER_LINE) {
            String line = String.join(", ", items.subList(start, Math.min(items.size(), start + ITEMS_PER_LINE)));
            appendLine(start == 0 ? label : "", start == 0 ? heading + line : line);
        }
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
        return report.requiredAt("/" + key).asDouble() == LatencyDistribution.INFINITE_MILLIS
                ? "infinite"
                : formatNumber(key, "%,.2f ms", 1);
    }

    private String formatNumber(String key, String pattern, double scale) {
        JsonNode value = report.requiredAt("/" + key);
        return value.isNull() ? NOT_MEASURED : String.format(Locale.ROOT, pattern, value.asDouble() * scale);
    }
}
