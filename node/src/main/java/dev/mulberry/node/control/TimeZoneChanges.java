package dev.mulberry.node.control;

import dev.mulberry.engine.allowance.Allowances;
import dev.mulberry.node.reference.ReferenceData;
import java.time.ZoneId;

/**
 * The setting that counts the changes of the venue's time zone, each of which recounts the daily limits. It is not
 * shown.
 */
final class TimeZoneChanges {
    static final String KEY = "time_zone_change_count";

    private TimeZoneChanges() {}

    static int getCount(ReferenceData data) {
        return Integer.parseInt(data.getSettings().getOrDefault(KEY, "0"));
    }

    /** Follows the change that sets {@code newZone}. */
    static void recordZone(ChangeSet changes, ZoneId newZone, int rulesVersion) {
        ReferenceData data = changes.getData();
        if (rulesVersion >= Allowances.COUNTING_RULES_VERSION
                && data.getFirms().hasFirms()
                && !newZone.getRules().equals(data.getTimeZone().getRules())) {
            changes.putSetting(KEY, Integer.toString(getCount(data) + 1));
        }
    }
}
