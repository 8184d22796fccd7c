package dev.mulberry.engine;

import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.PostingState;
import dev.mulberry.protocol.Reason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a scope, which merges all but a few mass cancels, with a list of all of them. */
class MassCancelBurstTest extends Rules5Fixture {
    private static final long MAX_LEAD_NANOS = 1_000_000_000;

    private record Posting(long timestamp, Set<Long> appliedMassCancelIds) {}

    private record Copy(int site, long massCancelId) {}

    private final Set<Copy> unloggedCopies = new HashSet<>();
    private final List<Event> massCancels = new ArrayList<>();
    private final Map<Long, Posting> postingsById = new HashMap<>();
    private long lastRequestId;
    private boolean followsTombstone;

    static IntStream listSeeds() {
        return IntStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void noSiteOffersAPostingThatAnAppliedMassCancelCovers(int seed) {
        runRandomSteps(seed);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void unloggedCopiesEndExactlyThePostingsThatTheyCover(int seed) {
        followsTombstone = true;
        runRandomSteps(seed);

        venue.getSites().forEach(this::healSite);
        venue.advance(6000);

        for (TestSite site : venue.getSites()) {
            assertThat(site.engine.getQueries().getPostingQuotas(INSTRUMENT, 0, 1000))
                    .allMatch(quota -> quota.state() == PostingState.ACTIVE);
        }
        assertOnlyUncoveredPostingsAreActive();
    }

    private void runRandomSteps(int seed) {
        Random random = new Random(seed);
        for (int step = 0; step < 400; step++) {
            TestSite site = venue.getSite(random.nextInt(3));
            switch (random.nextInt(12)) {
                case 0 -> venue.setIsolated(site.site, random.nextInt(3) == 0);
                case 1 -> sendMassCancels(site, random.nextBoolean() ? 1 : 1 + random.nextInt(14));
                case 2 -> sendAhead(site, 1 + random.nextInt(14));
                case 3, 4, 5 -> postOffer(site);
                case 6 -> venue.advance(random.nextInt(2000));
                default -> venue.advance(20);
            }
            venue.getSites().forEach(this::assertNoCoveredPostingIsActive);
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void repeatedBurstsEndExactlyThePostingsThatTheyCover(int seed) {
        Random random = new Random(seed);
        for (int round = 0; round < 10; round++) {
            TestSite laggingSite = venue.getSite(random.nextInt(3));
            venue.setIsolated(laggingSite.site, true);
            for (int burst = 0; burst < 3; burst++) {
                int massCancelCount = 1 + random.nextInt(20);
                sendMassCancels(venue.getSite(random.nextInt(3)), massCancelCount);
                for (TestSite site : venue.getSites()) {
                    repeatMassCancels(site, massCancelCount - random.nextInt(6) / 5);
                }
                venue.advance(random.nextInt(700));
                venue.getSites().forEach(this::postOffer);
            }
            laggingSite.restartFromSnapshot();
            healSite(laggingSite);

            assertOnlyUncoveredPostingsAreActive();
        }
    }

    private void assertOnlyUncoveredPostingsAreActive() {
        List<Long> expectedIds = postingsById.keySet().stream()
                .filter(id -> massCancels.stream().noneMatch(event -> isCovered(id, event)))
                .toList();
        for (TestSite site : venue.getSites()) {
            assertThat(site.engine.getQueries().getPostingQuotas(INSTRUMENT, 0, 1000))
                    .filteredOn(quota -> quota.state() == PostingState.ACTIVE)
                    .map(PostingQuota::requestId)
                    .containsExactlyInAnyOrderElementsOf(expectedIds);
        }
    }

    private void repeatMassCancels(TestSite site, int copyCount) {
        for (Event event : massCancels.subList(massCancels.size() - copyCount, massCancels.size())) {
            site.commit(site.commands.writeMassCancel(DEALER, event.getRequestId(), ALL_INSTRUMENTS));
        }
    }

    private boolean isCovered(long postingId, Event massCancel) {
        Posting posting = Objects.requireNonNull(postingsById.get(postingId));
        return posting.timestamp() <= massCancel.getTimestamp() + MAX_LEAD_NANOS
                && !posting.appliedMassCancelIds().contains(massCancel.getRequestId());
    }

    private void sendMassCancels(TestSite site, int massCancelCount) {
        for (int index = 0; index < massCancelCount; index++) {
            site.commit(site.commands.writeMassCancel(DEALER, ++lastRequestId, ALL_INSTRUMENTS));
            massCancels.add(site.findEvents(EventType.MASS_CANCELLED).getLast());
        }
    }

    private void sendAhead(TestSite site, int copyCount) {
        for (Event event : massCancels.subList(Math.max(0, massCancels.size() - copyCount), massCancels.size())) {
            site.commit(site.commands.writeEarlyMassCancel(new PendingMassCancel(
                    DEALER, event.getRequestId(), ALL_INSTRUMENTS, event.getTimestamp(), followsTombstone)));
            if (!isApplied(site, event.getRequestId())) {
                unloggedCopies.add(new Copy(site.site, event.getRequestId()));
            }
        }
    }

    private void postOffer(TestSite site) {
        site.offer(++lastRequestId, 90);
        if (site.refusals.remove(Reason.NOT_CAUGHT_UP)) {
            long timestamp = site.engine.getLastTimestamp(site.site);
            assertThat(massCancels)
                    .as("mass cancels that justify the refusal at site %d", site.site)
                    .anyMatch(event -> timestamp <= event.getTimestamp() + MAX_LEAD_NANOS
                            && unloggedCopies.contains(new Copy(site.site, event.getRequestId())));
            return;
        }
        Set<Long> appliedIds = massCancels.stream()
                .map(Event::getRequestId)
                .filter(id -> isApplied(site, id) || unloggedCopies.contains(new Copy(site.site, id)))
                .collect(Collectors.toSet());
        postingsById.put(
                lastRequestId,
                new Posting(site.findEvents(EventType.POSTED).getLast().getTimestamp(), appliedIds));
    }

    private void assertNoCoveredPostingIsActive(TestSite site) {
        for (PostingQuota quota : site.engine.getQueries().getPostingQuotas(INSTRUMENT, 0, 1000)) {
            if (quota.state() == PostingState.ACTIVE) {
                assertThat(massCancels)
                        .as("mass cancels that cover %s at site %d", quota, site.site)
                        .noneMatch(
                                event -> isCovered(quota.requestId(), event) && isApplied(site, event.getRequestId()));
            }
        }
    }

    private static boolean isApplied(TestSite site, long massCancelId) {
        return !site.engine
                .getShipping()
                .needsEarlyMassCancel(new PendingMassCancel(DEALER, massCancelId, ALL_INSTRUMENTS, 1));
    }
}
