package dev.mulberry.engine;

import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Reason;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An amend arrives after a mass cancel, whose sweep has yet to reach its posting. */
class AmendAfterMassCancelTest extends ThreeSiteFixture {
    private static final long LAST_POSTING_ID = 2000;
    private static final long TARGET_ID = 1500;
    private static final long AMEND_ID = 3000;

    @ParameterizedTest
    @ValueSource(longs = {UNCHANGED, 10, 200})
    void homeRejectsTheAmend(long quantity) {
        postAndCancelAll(a, a);

        a.amend(AMEND_ID, TARGET_ID, PRICE + 1, quantity);

        assertAmendIsRejected(a);
        venue.advancePastTimeouts();
        assertThat(venue.getSites()).allMatch(site -> site.engine.getQueries().getPostingCount() == 0);
    }

    @Test
    void otherSiteRejectsTheAmendInsteadOfForwardingIt() {
        postAndCancelAll(a, b);

        b.amend(AMEND_ID, TARGET_ID, PRICE + 1, UNCHANGED);

        assertAmendIsRejected(b);
    }

    @Test
    void singleSiteRejectsTheAmendAndCancelsEachPostingOnce() {
        TestSite site = TestSite.createSingleSite();
        postAndCancelAll(site, site);

        site.amend(AMEND_ID, TARGET_ID, PRICE + 1, 200);
        site.runDueWork();

        assertAmendIsRejected(site);
        assertThat(site.findEvents(EventType.CANCELLED)).hasSize((int) LAST_POSTING_ID);
    }

    @Test
    void postingThatFollowsTheMassCancelIsAmended() {
        postAndCancelAll(a, a);
        a.offer(AMEND_ID - 1, 90);

        a.amend(AMEND_ID, AMEND_ID - 1, PRICE + 1, 200);

        assertThat(a.findAnswerTypes(AMEND_ID)).containsExactly(EventType.AMENDED);
    }

    private void postAndCancelAll(TestSite home, TestSite cancellingSite) {
        LongStream.rangeClosed(1, LAST_POSTING_ID).forEach(requestId -> home.offer(requestId, 90));
        venue.advancePastTimeouts();
        cancellingSite.commit(cancellingSite.commands.writeMassCancel(DEALER, LAST_POSTING_ID + 1, ALL_INSTRUMENTS));
    }

    private static void assertAmendIsRejected(TestSite site) {
        assertThat(site.findAnswerTypes(AMEND_ID)).containsExactly(EventType.REJECTED);
        assertThat(site.findLastAnswer(AMEND_ID).get(EventField.REASON)).isEqualTo(Reason.TARGET_CLOSED.value());
    }
}
