package dev.mulberry.testbed.rebalancing;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.EntryWriter;
import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.policy.ForecastFeature;
import dev.mulberry.engine.settings.PolicySettings;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.testbed.workload.Population;
import dev.mulberry.testbed.workload.Workload;
import dev.mulberry.testbed.workload.WorkloadKind;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compares quota policies on the production engines in virtual time. Arguments:
 * {@code default|rules|policies|features|parking|protection|cut WORKLOAD ORDERS_PER_SECOND SECONDS SEED}. See
 * docs/internals/rebalancing.md.
 */
final class RebalancingBenchmark {
    private RebalancingBenchmark() {}

    public static void main(String[] arguments) {
        if (arguments.length != 5) {
            throw new IllegalArgumentException(
                    "expected: default|rules|policies|features|parking|protection|cut WORKLOAD ORDERS_PER_SECOND SECONDS SEED");
        }
        Workload workload = new Workload(
                WorkloadKind.valueOf(arguments[1].toUpperCase(Locale.ROOT)),
                Double.parseDouble(arguments[2]),
                Duration.ofSeconds(Long.parseLong(arguments[3])),
                Long.parseLong(arguments[4]),
                Population.create(
                        MAX_SITE_COUNT, Population.DEFAULT_ACCOUNT_COUNT, Population.DEFAULT_INSTRUMENT_COUNT));
        Map<String, Consumer<ShardReplay>> variants =
                listVariants(arguments[0], workload.duration().toMillis());
        CentralOutcome central = new CentralOutcome(workload);
        System.out.println(ReplayTotals.HEADER + "  " + workload.formatTitle());
        variants.forEach((name, configurer) -> System.out.println(
                ReplayTotals.replayWorkload(central, configurer).formatRow() + "  " + name));
    }

    private static Map<String, Consumer<ShardReplay>> listVariants(String comparison, long durationMillis) {
        Map<String, Consumer<ShardReplay>> variants = new LinkedHashMap<>();
        switch (comparison) {
            case "default" -> variants.put("default", _ -> {});
            case "rules" ->
                IntStream.of(EntryWriter.MAX_RULES_VERSION - 1, EntryWriter.MAX_RULES_VERSION)
                        .forEach(version ->
                                variants.put("rules version " + version, replay -> replay.setRulesVersion(version)));
            case "protection" ->
                IntStream.of(0, 1, 2, 3, 5, Protocol.NO_PRICE_PROTECTION_BPS)
                        .forEach(bps -> variants.put(bps + " bps", replay -> replay.setPriceProtectionBps(bps)));
            case "policies" ->
                Stream.of(PolicyKind.STATIC, PolicyKind.NAIVE, PolicyKind.BATCHED, PolicyKind.FORECAST)
                        .forEach(kind -> variants.put(kind + ", no reserve", selectPolicy(kind, 0, 0)));
            case "features" -> {
                for (ForecastFeature feature : ForecastFeature.values()) {
                    variants.put("without " + feature, selectPolicy(PolicyKind.FORECAST, feature.getBit(), 0));
                    variants.put(
                            "naive with " + feature,
                            selectPolicy(
                                    PolicyKind.FORECAST, ~(feature.getBit() | ForecastFeature.GATHERING.getBit()), 0));
                }
            }
            case "parking" ->
                IntStream.of(30, 50, 70, 75, 80, 90)
                        .forEach(percent ->
                                variants.put("park " + percent + "%", selectPolicy(PolicyKind.FORECAST, 0, percent)));
            case "cut" -> {
                for (int disabledFeatures : List.of(0, ForecastFeature.SIZE_AWARE_PARKING.getBit())) {
                    Consumer<ShardReplay> policy =
                            selectPolicy(PolicyKind.FORECAST, disabledFeatures, PolicySettings.DEFAULT.parkPercent());
                    variants.put("disabled_features=" + disabledFeatures, policy);
                    variants.put(
                            "disabled_features=" + disabledFeatures + ", c cut off halfway",
                            policy.andThen(replay -> replay.setCutMillis(durationMillis / 2)));
                }
            }
            default -> throw new IllegalArgumentException("unknown comparison: " + comparison);
        }
        return variants;
    }

    private static Consumer<ShardReplay> selectPolicy(PolicyKind kind, int disabledFeatures, int parkPercent) {
        return replay -> replay.setPolicy(
                new PolicySettings(kind, disabledFeatures, parkPercent, PolicySettings.DEFAULT.parkIdleMillis()));
    }
}
