package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Reason;
import org.junit.jupiter.api.Test;

/** A replacement site gives no second answer to a request that its predecessor answered. */
class ReplacementResendTest extends ThreeSiteFixture {
    @Test
    void aResentPostOrOrderDoesNotRunAgain() {
        offerEverywhere(c, 90);
        c.buyLocally(2, 10);
        TestSite replacement = replaceSiteC();

        replacement.offer(1, 90);
        replacement.buyLocally(2, 10);

        assertThat(replacement.refusals).containsExactly(Reason.OUTCOME_UNKNOWN, Reason.OUTCOME_UNKNOWN);
    }

    /** The session's stream replays the rejection, so the application takes the request to have changed nothing. */
    @Test
    void aResendOfARejectedRequestDoesNotRun() {
        c.amend(9_000, 1, PRICE + 1, UNCHANGED);
        assertThat(c.findAnswerTypes(9_000)).containsExactly(EventType.REJECTED);
        offerEverywhere(a, 90);
        TestSite replacement = replaceSiteC();

        replacement.amend(9_000, 1, PRICE + 1, UNCHANGED);

        assertThat(replacement.refusals).containsExactly(Reason.OUTCOME_UNKNOWN);
    }

    @Test
    void aFilledOrderIsNotRejectedForACancelThatWasImportedFirst() {
        offerEverywhere(c, 90);
        c.buyLocally(2, 10);
        int fillIndex = c.getLog(c.site).size();
        a.cancel(TRADER, 3, 2);
        TestSite replacement = retireAndReplaceSiteC();
        for (int count = 0; count < 30; count++) {
            int origin = count % 3;
            replacement.importFrom(
                    a,
                    0,
                    origin,
                    1,
                    origin == c.site ? fillIndex - 1 : a.getLog(origin).size());
        }
        joinSiteC();

        replacement.buyLocally(2, 10);

        assertThat(replacement.findAnswerTypes(2)).containsExactly(EventType.FILL);
        assertThat(replacement.refusals).containsExactly(Reason.OUTCOME_UNKNOWN);
    }

    private TestSite replaceSiteC() {
        TestSite replacement = retireAndReplaceSiteC();
        joinSiteC();
        return replacement;
    }

    private TestSite retireAndReplaceSiteC() {
        venue.advancePastTimeouts();
        venue.setIsolated(c.site, true);
        retireSite(c, a);
        return venue.replaceSite(c.site);
    }

    private void joinSiteC() {
        a.commit(a.commands.writeJoinSite(c.site, 1));
        venue.advancePastTimeouts();
    }
}
