package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Many requests of one target that wait for a site. {@code PendingRequestsTest} bounds the work of each. */
class RequestBacklogTest extends ThreeSiteFixture {
    private static final List<Long> REQUEST_IDS =
            LongStream.range(10, 2010).boxed().toList();

    @Test
    void forwardedAmendsRunInOrderAfterTheHeal() {
        offerEverywhere(a, 90);
        venue.setIsolated(a.site, true);
        REQUEST_IDS.forEach(requestId -> b.amend(requestId, 1, PRICE + requestId, UNCHANGED));
        b.restartFromSnapshot();

        healSite(a);

        assertThat(b.findEvents(EventType.REPRICED))
                .extracting(Event::getRequestId)
                .isEqualTo(REQUEST_IDS);
        assertNothingPending(a, b, c);
    }

    @Test
    void eachCancelGetsOneFinalAnswerAfterTheHeal() {
        offerEverywhere(a, 90);
        venue.setIsolated(a.site, true);
        a.buyLocally(2, 7);
        REQUEST_IDS.forEach(requestId -> b.cancel(DEALER, requestId, 1));
        b.restartFromSnapshot();

        healSite(a);

        assertEachCancelIsFinal(7);
        assertNothingPending(a, b, c);
    }

    @Test
    void firstFinalCancelEndsThoseThatAPartitionedSiteNeverSaw() {
        offerEverywhere(a, 90);
        venue.setIsolated(a.site, true);
        b.cancel(DEALER, REQUEST_IDS.getFirst(), 1);
        a.importFrom(b);
        REQUEST_IDS.forEach(requestId -> b.cancel(DEALER, requestId, 1));
        venue.advancePastTimeouts();

        b.importFrom(a);
        venue.advancePastTimeouts();

        assertEachCancelIsFinal(0);
        assertNothingPending(b, c);
    }

    @Test
    void survivorAnswersTheCancelsOfARetiredSite() {
        offerEverywhere(c, 90);
        REQUEST_IDS.forEach(requestId -> a.cancel(DEALER, requestId, 1));
        b.importFrom(a);
        venue.setIsolated(a.site, true);

        retireSite(a, b);

        assertEachCancelIsFinal(0);
        assertNothingPending(b, c);
    }

    private void assertEachCancelIsFinal(long expectedTotal) {
        assertThat(b.findEvents(EventType.CANCELLED))
                .allMatch(event -> event.get(EventField.FILLED_QUANTITY) == expectedTotal);
        assertThat(b.findEvents(EventType.CANCELLED).stream()
                        .map(Event::getRequestId)
                        .sorted()
                        .toList())
                .isEqualTo(REQUEST_IDS);
    }

    private static void assertNothingPending(TestSite... sites) {
        assertThat(sites).allMatch(site -> site.engine.getQueries().getPendingRequestCount() == 0);
    }
}
