package dev.mulberry.node.control;

import dev.mulberry.node.control.codec.PutSettingDecoder;
import dev.mulberry.node.reference.ReferenceData;

/** The number of times that each installation of a site has started as a whole or removed a node. These are settings, which every release stores and relays. */
final class StartCounts {
    private static final String KEY_PREFIX = "start_count.";

    private StartCounts() {}

    static String getKey(long installationId) {
        return KEY_PREFIX + Long.toHexString(installationId);
    }

    static boolean isKey(String key) {
        return key.startsWith(KEY_PREFIX);
    }

    static long getCount(ReferenceData data, String key) {
        return Long.parseLong(data.getSettings().getOrDefault(key, "0"));
    }

    /** Requires {@link #isStartOf}. */
    static long getCount(Change start) {
        PutSettingDecoder setting = start.getMessage().decode(new PutSettingDecoder());
        setting.skipKey();
        return Long.parseLong(setting.value());
    }

    static boolean isStartOf(Change change, long installationId) {
        ControlMessage message = change.getMessage();
        return message.getTemplateId() == PutSettingDecoder.TEMPLATE_ID
                && message.decode(new PutSettingDecoder()).key().equals(getKey(installationId));
    }
}
