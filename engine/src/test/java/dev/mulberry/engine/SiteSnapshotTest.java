package dev.mulberry.engine;

import static dev.mulberry.engine.TestSite.INSTRUMENT;
import static dev.mulberry.engine.TestSite.TRADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SiteSnapshotTest {
    private static final long SEED_COUNT = Long.getLong("seedCount", 200);

    /** The parts that a replacement keeps. None may follow from imported events, or refer to a row of a shared part. */
    private static final Set<String> LOCAL_COMPONENTS = Set.of(
            "accountPacer",
            "allowanceExchange",
            "allowanceQueues",
            "allowanceGate",
            "allowanceLinks",
            "allowances",
            "awaitedMassCancels",
            "blockDetector",
            "bookReviewer",
            "contacts",
            "claimCongestion",
            "controls",
            "counterparties",
            "deferredCancels",
            "deferredGrants",
            "deferredSupplies",
            "earlyCancels",
            "eventLog",
            "evictedCutoffs",
            "evictedIds",
            "forecastPolicy",
            "frontierSamples",
            "heldPostings",
            "importArrivals",
            "instrumentControls",
            "lifecycle",
            "limitDays",
            "massCancels",
            "mergedMassCancels",
            "operatorCutoffs",
            "operatorWithdrawals",
            "orderProcessor",
            "orderSizes",
            "overdueGrants",
            "postingMaintenance",
            "preOpen",
            "quoteProtections",
            "quotaGranter",
            "remoteClaims",
            "replacements",
            "requestTable",
            "reserveAllocator",
            "shardClock",
            "siteSnapshots",
            "venueCloses",
            "waitingOrders",
            "withdrawalSweep",
            "withdrawals");

    @Test
    void everyPartOfTheStateIsDeclaredSharedOrLocal() {
        assertThat(TestSite.createSingleSite().engine.getSiteSnapshots().listPartNames().stream()
                        .map(SiteSnapshots::getComponent)
                        .distinct())
                .as("list a new part in SiteSnapshots.SHARED_COMPONENTS if imports change it, and otherwise here")
                .containsExactlyInAnyOrderElementsOf(
                        Stream.concat(SiteSnapshots.SHARED_COMPONENTS.stream(), LOCAL_COMPONENTS.stream())
                                .toList());
    }

    @Test
    void adoptedStateEqualsAnImportAndConvergesUnderRandomFaults() {
        int adoptionCount = 0;
        for (long seed = 1; seed <= SEED_COUNT; seed++) {
            RandomVenueRun run = new RandomVenueRun(seed).withSnapshotJoin();
            assertThatCode((seed % 4 == 0 ? run.withClaims(0) : run)::run)
                    .as("seed %d", seed)
                    .doesNotThrowAnyException();
            adoptionCount += run.hasAdoptedSnapshot() ? 1 : 0;
        }
        assertThat(adoptionCount).isGreaterThan((int) SEED_COUNT / 10);
    }

    @Test
    void replacementSellsNoneOfItsPredecessorsShareAndRepeatsNoneOfItsRequests() {
        TestVenue venue = new TestVenue();
        venue.getSite(0).offer(1, 90);
        venue.advancePastTimeouts();
        assertThat(venue.getSite(2).buyLocally(10, 5)).isEqualTo(5);
        venue.getSite(1).cancel(TRADER, 21, 20_000);
        TestSite replacement = replaceSite(venue, 2);

        assertThat(replacement.tryAdoptSnapshot(venue.getSite(0), 1)).isTrue();
        admitSite(venue, replacement);

        assertThat(replacement.getQuota(1).inDoubt()).isEqualTo(25);
        assertThat(replacement.buyLocally(30_000, 1)).isZero();
        assertThat(replacement.engine.getQueries().mayHaveRun(TRADER, 10, INSTRUMENT))
                .isTrue();
        assertThat(replacement.engine.getQueries().mayHaveRun(TRADER, 20_000, INSTRUMENT))
                .isTrue();
        assertThat(replacement.engine.getQueries().mayHaveRun(TRADER, 11, INSTRUMENT))
                .isFalse();
    }

    @Test
    void replacementPassesOnTheIdsOfItsDonor() {
        TestVenue venue = new TestVenue();
        venue.getSite(0).offer(1, 90);
        assertThat(venue.getSite(0).buyLocally(10, 5)).isEqualTo(5);
        TestSite first = replaceSite(venue, 2);
        assertThat(first.tryAdoptSnapshot(venue.getSite(0), 1)).isTrue();
        admitSite(venue, first);

        TestSite second = replaceSite(venue, 0);
        assertThat(second.tryAdoptSnapshot(first, 1)).isTrue();

        assertThat(second.engine.getQueries().mayHaveRun(TRADER, 10, INSTRUMENT))
                .isTrue();
        assertThat(second.engine.getQueries().mayHaveRun(TRADER, 11, INSTRUMENT))
                .isFalse();
    }

    @Test
    void snapshotIsRefusedWhileThePredecessorsLogIsOpen() {
        TestVenue venue = new TestVenue();
        venue.getSite(0).offer(1, 90);

        assertThat(venue.replaceSite(2).tryAdoptSnapshot(venue.getSite(0), 1)).isFalse();
    }

    @Test
    void snapshotIsRefusedIfTheDonorImportedEventsUnderEarlierRules() {
        TestVenue venue = new TestVenue(5);
        venue.getSite(0).offer(1, 90);
        venue.advancePastTimeouts();
        venue.withRulesVersion(EntryWriter.MAX_RULES_VERSION);

        assertThat(replaceSite(venue, 2).tryAdoptSnapshot(venue.getSite(0), 1)).isFalse();
    }

    private static TestSite replaceSite(TestVenue venue, int site) {
        venue.advancePastTimeouts();
        venue.setIsolated(site, true);
        TestSite survivor = venue.getSite(1);
        survivor.commit(survivor.commands.writeRetireSite(site, 0));
        venue.advancePastTimeouts();
        return venue.replaceSite(site);
    }

    private static void admitSite(TestVenue venue, TestSite replacement) {
        TestSite survivor = venue.getSite(1);
        survivor.commit(survivor.commands.writeJoinSite(replacement.site, 1));
        venue.advancePastTimeouts();
    }
}
