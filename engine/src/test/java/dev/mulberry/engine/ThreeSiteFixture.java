package dev.mulberry.engine;

import dev.mulberry.protocol.Protocol;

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

    final void retireSite(TestSite lostSite, TestSite survivor) {
        survivor.commit(survivor.commands.writeRetireSite(lostSite.site, 0));
        venue.advancePastTimeouts();
    }
}
