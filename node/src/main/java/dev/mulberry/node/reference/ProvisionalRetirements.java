package dev.mulberry.node.reference;

import dev.mulberry.protocol.Protocol;

/**
 * A site marks its own retire order as provisional, in a setting, until the other survivor holds it. The other two
 * sites may retire the ordering site meanwhile, so nothing that they can see may depend on the order.
 */
public final class ProvisionalRetirements {
    private static final String KEY_PREFIX = "retirement.provisional.";

    private ProvisionalRetirements() {}

    public static String getKey(int orderingSite, int target) {
        return KEY_PREFIX + Protocol.formatSite(orderingSite) + "." + Protocol.formatSite(target);
    }

    public static boolean isKey(String key) {
        return key.startsWith(KEY_PREFIX);
    }

    public static boolean isProvisional(ReferenceData data, int orderingSite, int target) {
        return data.getSettings().containsKey(getKey(orderingSite, target));
    }

    /** Returns whether {@code localSite} holds an order to retire {@code target} that can no longer become void. */
    public static boolean isRetirementDecided(ReferenceData data, int localSite, int target) {
        return data.getSiteState(target).retired() && !isProvisional(data, localSite, target);
    }
}
