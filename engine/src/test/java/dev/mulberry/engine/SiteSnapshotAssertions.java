package dev.mulberry.engine;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.report.OpenRequest;
import dev.mulberry.engine.report.OpenRequests;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.RequestKind;
import java.util.List;

/** Compares a site that has adopted a snapshot with one that has imported every event of it. */
final class SiteSnapshotAssertions {
    private SiteSnapshotAssertions() {}

    static void assertEqualsImport(TestSite replacement, TestSite donor, int instrumentCount) {
        ShardEngine adopted = replacement.engine;
        ShardEngine imported = importHistory(replacement, donor);
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            assertThat(adopted.getRunningHash(site)).isEqualTo(imported.getRunningHash(site));
            assertThat(adopted.getIncarnation(site)).isEqualTo(imported.getIncarnation(site));
        }
        assertThat(adopted.getQueries().getPostingCount())
                .isEqualTo(imported.getQueries().getPostingCount());
        assertThat(adopted.getQueries().getPendingRequestCount())
                .isEqualTo(imported.getQueries().getPendingRequestCount());
        assertThat(adopted.getQueries().getWaitingOrderCount()).isZero();
        assertThat(listOrders(adopted)).containsExactlyInAnyOrderElementsOf(listOrders(imported));
        for (int instrumentId = 0; instrumentId < instrumentCount; instrumentId++) {
            assertThat(listBalances(adopted, instrumentId)).isEqualTo(listBalances(imported, instrumentId));
        }
    }

    /** Requires that the replacement has joined. */
    static void assertRepeatsNoRequest(TestSite replacement) {
        for (TestSite.LoggedEvent logged : replacement.getLog(replacement.site)) {
            Event event = logged.event();
            if (event.hasFlag(Event.FLAG_FIRST) || event.getType() == EventType.POSTED) {
                assertThat(replacement
                                .engine
                                .getQueries()
                                .mayHaveRun(event.getAccountId(), event.getRequestId(), event.getInstrumentId()))
                        .as("the request of %s may have run", event)
                        .isTrue();
            }
        }
    }

    private static ShardEngine importHistory(TestSite replacement, TestSite donor) {
        TestSite importer = new TestSite(replacement.engine.getSettings());
        importer.verified = false;
        importer.commit(importer.commands.writeJoinSite(importer.site, 1));
        for (TestSite.LoggedEvent logged : donor.appliedEvents) {
            importer.importFrom(donor, 0, logged.origin(), logged.index(), logged.index());
        }
        return importer.engine;
    }

    /** A posting applies a closure lazily, so this compares only what the closure leaves unchanged, and the order. */
    private static List<List<Long>> listBalances(ShardEngine engine, int instrumentId) {
        return engine.getQueries().getPostingQuotas(instrumentId, 0, Integer.MAX_VALUE).stream()
                .map(quota ->
                        List.of(quota.requestId(), quota.price(), quota.issued(), quota.filled(), quota.retired()))
                .toList();
    }

    private static List<OpenRequest> listOrders(ShardEngine engine) {
        OpenRequests.Selection all =
                new OpenRequests.Selection(OpenRequests.ALL_ACCOUNTS, _ -> true, Protocol.ALL_INSTRUMENTS);
        return engine
                .getQueries()
                .getOpenRequests()
                .readPage(all, 0, Integer.MAX_VALUE, Integer.MAX_VALUE)
                .requests()
                .stream()
                .filter(request -> request.kind() == RequestKind.ORDER)
                .toList();
    }
}
