package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.Protocol;
import java.util.ArrayList;
import java.util.List;

/** A fresh venue for each test, with its sites named as in the documentation. */
abstract class ThreeSiteFixture {
    static final int DEALER = TestSite.DEALER;
    static final int TRADER = TestSite.TRADER;
    static final int INSTRUMENT = TestSite.INSTRUMENT;
    static final long PRICE = TestSite.PRICE;
    static final long UNCHANGED = Protocol.UNCHANGED;

    final TestVenue venue;
    final TestSite a;
    final TestSite b;
    final TestSite c;

    ThreeSiteFixture() {
        this(new TestVenue());
    }

    ThreeSiteFixture(TestVenue venue) {
        this.venue = venue;
        a = venue.getSite(0);
        b = venue.getSite(1);
        c = venue.getSite(2);
    }

    /** Posts an offer with request id 1, split equally, and waits until every site has it. */
    final void offerEverywhere(TestSite home, long quantity) {
        home.offer(1, quantity);
        venue.advancePastTimeouts();
    }

    /** Posts an offer with request id 1 whose whole quantity is the home's share. */
    final void offerAtHomeOnly(TestSite home, long quantity) {
        venue.setIsolated(home.site, true);
        home.offer(1, quantity);
        healSite(home);
    }

    final void healSite(TestSite site) {
        venue.setIsolated(site.site, false);
        venue.advancePastTimeouts();
    }

    /**
     * Heals all cuts, waits for every cancel, and returns the request ids of the postings that are left at all sites.
     */
    final List<Long> convergeAndListPostingIds() {
        venue.getSites().forEach(site -> venue.setIsolated(site.site, false));
        // A posting that only a third site has stopped is cancelled after 5 s.
        venue.advance(7000);
        List<PostingQuota> quotas = a.engine.getQueries().getPostingQuotas(INSTRUMENT, 0, Integer.MAX_VALUE);
        assertThat(venue.getSites())
                .allSatisfy(
                        site -> assertThat(site.engine.getQueries().getPostingQuotas(INSTRUMENT, 0, Integer.MAX_VALUE))
                                .containsExactlyInAnyOrderElementsOf(quotas));
        return quotas.stream().map(PostingQuota::requestId).toList();
    }

    /**
     * Commits at {@code receiver} an early copy of each mass cancel that it lacks as far as {@code source} knows, and
     * returns those.
     */
    static List<PendingMassCancel> sendAhead(TestSite source, TestSite receiver) {
        List<PendingMassCancel> copies = new ArrayList<>();
        source.engine.getShipping().scanPendingMassCancels(receiver.site, 0, Integer.MAX_VALUE, copies);
        copies.forEach(copy -> receiver.commit(receiver.commands.writeEarlyMassCancel(copy)));
        return copies;
    }

    final void retireSite(TestSite lostSite, TestSite survivor) {
        survivor.commit(survivor.commands.writeRetireSite(lostSite.site, 0));
        venue.advancePastTimeouts();
    }
}
