package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.Incidents.SiteUpgrade;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Checks that the first and the last site of an upgrade import each other's events while their releases differ. */
record UpgradeCheck(ShardRecord shard, Findings findings) {
    /** Outlasts two consecutive link faults. */
    private static final long MIN_IMPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long MAX_CLOCK_OFFSET_NANOS = TimeUnit.SECONDS.toNanos(1);

    void checkImports() {
        List<SiteUpgrade> upgrades = shard.incidents().siteUpgrades();
        if (upgrades.size() > 1) {
            SiteUpgrade first = upgrades.getFirst();
            SiteUpgrade last = upgrades.getLast();
            checkImport(first.site(), last.site(), first.stopWallNanos(), last.stopWallNanos());
            checkImport(last.site(), first.site(), first.stopWallNanos(), last.stopWallNanos());
        }
    }

    private void checkImport(int importer, int origin, long startWallNanos, long endWallNanos) {
        shard.history().stream()
                .filter(event -> event.eventId().origin() == origin
                        && !isAcknowledgement(event)
                        && event.wallNanos() > startWallNanos + MAX_CLOCK_OFFSET_NANOS
                        && event.wallNanos() < endWallNanos - MIN_IMPORT_TIMEOUT_NANOS)
                .findFirst()
                .ifPresent(event -> findings.verifyRule(
                        Rule.SITES_IMPORT_DURING_UPGRADE,
                        isImportedBefore(event, importer, endWallNanos),
                        () -> "site " + Protocol.formatSite(importer) + " had not imported " + event.eventId()
                                + " when the last site of the previous release stopped"));
    }

    private boolean isImportedBefore(HistoryEvent event, int importer, long endWallNanos) {
        int origin = event.eventId().origin();
        long index = LogPosition.getIndex(event.eventId().position());
        return shard.history().stream()
                .anyMatch(candidate -> candidate.eventId().origin() == importer
                        && isAcknowledgement(candidate)
                        && candidate.wallNanos() < endWallNanos
                        && candidate.book().getImportedIndex(origin) >= index);
    }

    private static boolean isAcknowledgement(HistoryEvent event) {
        return event.type().equals("IMPORTED");
    }
}
