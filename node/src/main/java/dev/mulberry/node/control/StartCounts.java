package dev.mulberry.node.control;

/**
 * The settings in which release 0.6.0 counted the starts of each site. They are stored and relayed, but never shown.
 */
final class StartCounts {
    private static final String KEY_PREFIX = "start_count.";

    private StartCounts() {}

    static boolean isKey(String key) {
        return key.startsWith(KEY_PREFIX);
    }
}
