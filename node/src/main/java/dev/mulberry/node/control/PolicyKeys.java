package dev.mulberry.node.control;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.settings.PolicySettings;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The venue settings that select each shard's quota policy. */
final class PolicyKeys {
    private static final String POLICY = "policy";
    private static final String DISABLED_FEATURES = "disabled_features";
    private static final String PARK_PERCENT = "park_percent";
    private static final String PARK_IDLE_MS = "park_idle_ms";

    static final List<String> NAMES = List.of(POLICY, DISABLED_FEATURES, PARK_PERCENT, PARK_IDLE_MS);

    private PolicyKeys() {}

    /** Overlays {@code settings} on {@code defaults}. Throws {@link CommandException} for an invalid value. */
    static PolicySettings readPolicy(Map<String, String> settings, PolicySettings defaults) {
        return new PolicySettings(
                parseKind(settings.getOrDefault(POLICY, defaults.policy().name())),
                readNumber(settings, DISABLED_FEATURES, Integer.MAX_VALUE, defaults.disabledFeatures()),
                readNumber(settings, PARK_PERCENT, 100, defaults.parkPercent()),
                readNumber(settings, PARK_IDLE_MS, Integer.MAX_VALUE, defaults.parkIdleMillis()));
    }

    /**
     * Returns whether {@link #readPolicy} succeeds after {@code key} is set to {@code value}, or removed if that is
     * empty.
     */
    static boolean isReadable(String key, String value) {
        try {
            var _ = readPolicy(Map.of(key, value), PolicySettings.DEFAULT);
            return true;
        } catch (CommandException e) {
            return value.isEmpty();
        }
    }

    private static PolicyKind parseKind(String name) {
        List<PolicyKind> kinds = Stream.of(PolicyKind.values())
                .filter(kind -> kind != PolicyKind.NULL_VAL && kind != PolicyKind.SBE_UNKNOWN)
                .toList();
        return kinds.stream()
                .filter(kind -> kind.name().equalsIgnoreCase(name))
                .findAny()
                .orElseThrow(() -> new CommandException(POLICY + " '" + name + "' is not one of " + kinds));
    }

    private static int readNumber(Map<String, String> settings, String key, int maxValue, int defaultValue) {
        return (int) new Arguments(List.of(settings.getOrDefault(key, ""))).getNumber(0, key, maxValue, defaultValue);
    }
}
