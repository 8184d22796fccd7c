package dev.mulberry.testbed.rebalancing;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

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
import java.util.stream.IntStream;

/**
 * Compares quota policies on the production engines in virtual time. Arguments: {@code
 * default|policies|features|parking|protection WORKLOAD ORDERS_PER_SECOND SECONDS SEED}. See docs/rebalancing.md.
 */
final class RebalancingBenchmark {
    private RebalancingBenchmark() {}

    public static void main(String[] arguments) {
        if (arguments.length != 5) {
            throw new IllegalArgumentException(
                    "expected: default|policies|features|parking|protection WORKLOAD ORDERS_PER_SECOND SECONDS SEED");
        }
        Workload workload = new Workload(
                WorkloadKind.valueOf(arguments[1].toUpperCase(Locale.ROOT)),
                Double.parseDouble(arguments[2]),
                Duration.ofSeconds(Long.parseLong(arguments[3])),
                Long.parseLong(arguments[4]),
                Population.create(
                        MAX_SITE_COUNT, Population.DEFAULT_ACCOUNT_COUNT, Population.DEFAULT_INSTRUMENT_COUNT));
        Map<String, PolicySettings> variants = listVariants(arguments[0]);
        CentralOutcome central = new CentralOutcome(workload);
        System.out.println(ReplayTotals.HEADER + "  " + workload.formatTitle());
        variants.forEach((name, policy) ->
                System.out.println(ReplayTotals.replayWorkload(central, policy).formatRow() + "  " + name));
        if (arguments[0].equals("protection")) {
            IntStream.of(0, 1, 2, 3, 5, Protocol.NO_PRICE_PROTECTION_BPS)
                    .forEach(bps -> System.out.println(
                            ReplayTotals.replayWorkload(central, PolicySettings.DEFAULT, bps)
                                            .formatRow() + "  " + bps + " bps"));
        }
    }

    private static Map<String, PolicySettings> listVariants(String comparison) {
        Map<String, PolicySettings> variants = new LinkedHashMap<>();
        int idleMillis = PolicySettings.DEFAULT.parkIdleMillis();
        switch (comparison) {
            case "default" -> variants.put("default", PolicySettings.DEFAULT);
            case "protection" -> {}
            case "policies" -> {
                for (PolicyKind kind :
                        List.of(PolicyKind.STATIC, PolicyKind.NAIVE, PolicyKind.BATCHED, PolicyKind.FORECAST)) {
                    variants.put(kind + ", no reserve", new PolicySettings(kind, 0, 0, idleMillis));
                }
            }
            case "features" -> {
                for (ForecastFeature feature : ForecastFeature.values()) {
                    variants.put(
                            "without " + feature,
                            new PolicySettings(PolicyKind.FORECAST, feature.getBit(), 0, idleMillis));
                    variants.put(
                            "naive with " + feature,
                            new PolicySettings(
                                    PolicyKind.FORECAST,
                                    ~(feature.getBit() | ForecastFeature.GATHERING.getBit()),
                                    0,
                                    idleMillis));
                }
            }
            case "parking" ->
                IntStream.of(30, 50, 70, 75, 80, 90)
                        .forEach(percent -> variants.put(
                                "park " + percent + "%",
                                new PolicySettings(PolicyKind.FORECAST, 0, percent, idleMillis)));
            default -> throw new IllegalArgumentException("unknown comparison: " + comparison);
        }
        return variants;
    }
}
