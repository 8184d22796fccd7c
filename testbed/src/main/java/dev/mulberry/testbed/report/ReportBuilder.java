package dev.mulberry.testbed.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.testbed.attribution.SlowFillReport;
import dev.mulberry.testbed.check.Checker;
import dev.mulberry.testbed.market.Action;
import dev.mulberry.testbed.record.Observations;
import dev.mulberry.testbed.record.Observations.ClusterUsage;
import dev.mulberry.testbed.record.Observations.DurationSummary;
import dev.mulberry.testbed.record.Observations.GeneratorUsage;
import dev.mulberry.testbed.record.Observations.HostUsage;
import dev.mulberry.testbed.record.RunDescription;
import dev.mulberry.testbed.record.RunRecord;
import dev.mulberry.testbed.record.Verification;
import dev.mulberry.testbed.report.MarketTotals.Total;
import dev.mulberry.testbed.report.StallFinder.Stall;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Assembles {@code report.json}. Outside scripts rely on its keys: add to them, but never rename one. */
final class ReportBuilder {
    private static final int FORMAT_VERSION = 1;
    private static final ObjectMapper JSON =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    private final RunRecord record;
    private final Checker.Result result;
    private final Verification verification;
    private final Observations observations;
    private final int hotInstrument;
    private final MarketTotals totals;
    private final LatencyReport latencies;
    private final TailReport tail;
    private final Stall stall;
    private final ObjectNode report = JSON.createObjectNode();

    ReportBuilder(RunRecord record, Checker.Result result) {
        this.record = record;
        this.result = result;
        verification = record.generators().getFirst().verification();
        observations = record.generators().getFirst().observations();
        // Both this and the totals spend most of their time on the hot shard, with one thread.
        CompletableFuture<Stall> longestStall =
                CompletableFuture.supplyAsync(new StallFinder(record, result)::findLongestStall);
        hotInstrument = record.schedule().findHotInstrument();
        totals = new MarketTotals(
                record.schedule().requests(),
                record.description().toRelationships(),
                result.outcomes(),
                result.requestsByShard(),
                hotInstrument);
        latencies = new LatencyReport(record, result.outcomes());
        tail = new TailReport(record, result.outcomes(), latencies);
        stall = longestStall.join();
    }

    SlowFillReport getSlowFills() {
        return tail.getSlowFills();
    }

    ObjectNode buildReport() {
        putHeadlineFigures();
        putMarketDetails();
        putResourceUsage();
        putHostUsage();
        putRunDescription();
        latencies.writeBreakdowns(report);
        report.set("hot_quota", JSON.valueToTree(observations.hotQuota()));
        return report;
    }

    private void putHeadlineFigures() {
        double seconds = Math.max(record.schedule().durationNanos(), totals.getLastOrderAnswerNanos()) / 1e9;
        // Transfers are counted for the whole venue, so one of several generators has no denominator for them.
        boolean isWholeRun = record.generators().size() == record.description().generatorCount();
        report.put("violation_count", result.violations().getTotalCount())
                .put("unanswered_count", (long) totals.getTotal(Total.UNANSWERED_REQUESTS))
                .put("order_rate", totals.getTotal(Total.ANSWERED_ORDERS) / seconds)
                .put("filled_order_rate", totals.getTotal(Total.FILLED_ORDERS) / seconds)
                .put("request_rate", totals.getTotal(Total.REQUESTS) / seconds)
                .put("fill_p50_ms", latencies.getWorstMillis(Measure.FILL, 50))
                .put("fill_p99_ms", latencies.getWorstMillis(Measure.FILL, 99))
                .put("fill_p999_ms", latencies.getWorstMillis(Measure.FILL, 99.9))
                .put("response_p99_ms", latencies.getWorstMillis(Measure.RESPONSE, 99))
                .put("confirmed_p99_ms", latencies.getWorstMillis(Measure.CONFIRMED, 99))
                .put("generator_lag_p99_ms", latencies.getWorstMillis(Measure.GENERATOR_LAG, 99))
                .put("local_fill_ratio", totals.getRatio(Total.LOCALLY_FILLED_ORDERS, Total.FILLED_ORDERS))
                .put(
                        "false_refusal_ratio",
                        totals.getRatio(Total.FALSELY_REFUSED_QUANTITY, Total.CENTRAL_FILLED_QUANTITY))
                .put("fok_fill_ratio", totals.getRatio(Total.FILLED_FOK_ORDERS, Total.CENTRAL_FILLED_FOK_ORDERS))
                .put("fills_per_order_ratio", totals.getFillsPerOrderRatio())
                .put(
                        "transfers_per_1000_orders",
                        isWholeRun ? totals.divideByTotal(1e3 * verification.transferCount(), Total.ORDERS) : null)
                .put(
                        "hot_transfers_per_1000_orders",
                        isWholeRun
                                ? totals.divideByTotal(1e3 * verification.hotTransferCount(), Total.HOT_ORDERS)
                                : null)
                .put("max_stall_ms", stall.durationNanos() / 1e6)
                .put(
                        "overloaded_count",
                        Arrays.stream(Action.values())
                                .mapToLong(
                                        action -> totals.getReasonCounts(action).getOrDefault(Reason.OVERLOADED, 0L))
                                .sum())
                .put("cancel_max_ms", latencies.getWorstMillis(Measure.CANCEL, 100))
                .put("reclaimed_ratio", observations.reclaimedRatio());
        Verification.Elections elections = verification.elections();
        report.put("election_count", elections == null ? null : elections.totalCount())
                .put("planned_election_count", elections == null ? null : elections.plannedCount());
    }

    private void putMarketDetails() {
        report.put("request_count", (long) totals.getTotal(Total.REQUESTS))
                .put("order_count", (long) totals.getTotal(Total.ORDERS))
                .put("filled_order_count", (long) totals.getTotal(Total.FILLED_ORDERS))
                .put("queued_order_count", (long) totals.getTotal(Total.QUEUED_ORDERS))
                .put("filled_quantity", (long) totals.getTotal(Total.FILLED_QUANTITY))
                .put("central_filled_quantity", (long) totals.getTotal(Total.CENTRAL_FILLED_QUANTITY))
                .put(
                        "price_shortfall",
                        totals.divideByTotal(
                                totals.getTotal(Total.PRICE_SHORTFALL) / Prices.SCALE, Total.COMMON_QUANTITY))
                .put("superseded_price_quantity", (long) result.supersededQuantity())
                .put("transfer_count", verification.transferCount())
                .put("max_logical_counter", verification.maxLogicalCounter());
        report.putObject("max_stall")
                .put("site", Protocol.formatSite(stall.site()))
                .put("shard", stall.shard())
                .put("start_ms", stall.startNanos() / 1e6);
        ObjectNode reasons = report.putObject("reasons");
        for (Action action : Action.values()) {
            reasons.set(action.name().toLowerCase(Locale.ROOT), JSON.valueToTree(totals.getReasonCounts(action)));
        }
    }

    private void putResourceUsage() {
        ClusterUsage cluster = observations.clusterUsage();
        List<GeneratorUsage> generators = record.generators().stream()
                .map(generator -> generator.observations().generatorUsage())
                .toList();
        report.put("cpu_us_per_request", getUsagePerRequest(usage -> usage.cpuNanos() / 1e3))
                .put("disk_bytes_per_request", getUsagePerRequest(usage -> (double) usage.diskBytes()))
                .put("wan_bytes_per_request", getUsagePerRequest(usage -> (double) usage.wanBytes()))
                .put("max_node_resident_bytes", cluster == null ? null : cluster.maxNodeResidentBytes())
                .put(
                        "generator_cpu_us_per_request",
                        totals.divideByTotal(
                                generators.stream()
                                                .mapToLong(GeneratorUsage::cpuNanos)
                                                .sum()
                                        / 1e3,
                                Total.REQUESTS))
                .put("host_clock_step_ms", generators.getFirst().clockStepMillis())
                .put(
                        "generator_gc_ms",
                        generators.stream().mapToLong(GeneratorUsage::gcMillis).sum());
    }

    private void putHostUsage() {
        HostUsage host = observations.hostUsage();
        ClusterUsage cluster = observations.clusterUsage();
        double durationNanos = (double) record.schedule().durationNanos();
        report.put("host_steal_cores", host == null ? null : host.stealCores())
                .put("node_cores", cluster == null ? null : cluster.cpuNanos() / durationNanos)
                .put("generator_cores", observations.generatorUsage().cpuNanos() / durationNanos)
                .put(
                        "tcp_segments_per_request",
                        host == null ? null : totals.divideByTotal((double) host.tcpSegmentCount(), Total.REQUESTS));
        DurationSummary logCommits =
                cluster == null ? null : cluster.durations().get("log_commit");
        report.put(
                "log_writes_per_request",
                logCommits == null ? null : totals.divideByTotal((double) logCommits.count(), Total.REQUESTS));
        new CpuReport(
                        host == null ? null : host.cpu(),
                        cluster == null ? Map.of() : cluster.busySharesByLoop(),
                        durationNanos,
                        totals.getTotal(Total.REQUESTS))
                .writeFigures(report);
        tail.writeFigures(report, cluster == null ? Map.of() : cluster.busySharesByLoop());
        report.set("threads", JSON.valueToTree(host == null ? Map.of() : host.threads()));
        report.set("stages", JSON.valueToTree(cluster == null ? Map.of() : cluster.durations()));
        report.set("loop_busy_shares", JSON.valueToTree(cluster == null ? Map.of() : cluster.busySharesByLoop()));
    }

    private @Nullable Double getUsagePerRequest(ToDoubleFunction<ClusterUsage> amount) {
        ClusterUsage usage = observations.clusterUsage();
        return usage == null ? null : totals.divideByTotal(amount.applyAsDouble(usage), Total.REQUESTS);
    }

    private void putRunDescription() {
        RunDescription description = record.description();
        report.put("format_version", FORMAT_VERSION)
                .put("title", description.title())
                .put(
                        "opened_at",
                        Instant.ofEpochMilli(description.openEpochMillis()).toString())
                .put("duration_s", record.schedule().durationNanos() / 1e9)
                .put("site_count", description.siteCount())
                .put("shard_count", description.shardCount())
                .put("account_count", record.schedule().accounts().size())
                .put("instrument_count", record.schedule().symbols().size())
                .put("hot_instrument", record.schedule().symbols().get(hotInstrument))
                .put("request_id_offset", description.requestIdOffset())
                .put("generator_count", description.generatorCount())
                .put("checked_generator_count", record.generators().size());
        report.set(
                "lost_sites",
                JSON.valueToTree(
                        record.getLostSites().stream().map(Protocol::formatSite).toList()));
        report.set("violations_by_kind", JSON.valueToTree(result.violations().getCounts()));
        report.set("violation_examples", JSON.valueToTree(result.violations().getExamples()));
        report.set("faults", JSON.valueToTree(observations.faults()));
        ObjectNode digests = report.putObject("history_digests");
        verification
                .getDigestsBySite()
                .forEach((site, digest) -> digests.put(Protocol.formatSite(site), "%016x".formatted(digest)));
    }
}
