package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.TimeInForce;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReserveTest extends ThreeSiteFixture {
    /** Leaves site c with a share of 40 and a reserve of 60, and parks no more. */
    @BeforeEach
    void parkAtSiteC() {
        offerAtHomeOnly(c, 100);
        c.setPolicy(PolicyKind.NAIVE, 60, 100);
        venue.advancePastTimeouts();
        c.setPolicy(PolicyKind.NAIVE, 60, Integer.MAX_VALUE);
        assertThat(a.getQuota(1).reserves()).containsExactly(0L, 0L, 60L);
    }

    @Test
    void peersReclaimTheReserveWhileThePartitionedSiteFillsItsShare() {
        venue.setIsolated(2, true);

        voteToFence(a, b);
        c.buy(2, TimeInForce.IOC, 100);
        venue.advancePastTimeouts();

        assertThat(c.sumFills(2)).isEqualTo(40);
        assertThat(a.buyLocally(3, 100) + b.buyLocally(4, 100)).isEqualTo(60);
    }

    @Test
    void peerGathersFromTheReserveInOneRoundTrip() {
        a.buy(2, TimeInForce.FOK, 100);
        venue.advance(TestVenue.ROUND_TRIP_MILLIS);

        assertThat(a.sumFills(2)).isEqualTo(100);
    }

    @Test
    void releaseThatIsConcurrentWithAFenceIsVoid() {
        c.buy(2, TimeInForce.FOK, 100);
        c.cancel(TRADER, 3, 2);
        assertThat(c.findEvents(EventType.RELEASE)).hasSize(1);

        voteToFence(a, b);

        assertThat(c.getQuota(1).shares()).containsExactly(30L, 30L, 40L);
    }

    @Test
    void singleVoteReclaimsNothingAndIsAnsweredByARollover() {
        voteToFence(a);

        assertThat(a.getQuota(1).reserves()).containsExactly(0L, 0L, 60L);
        assertThat(a.findEvents(EventType.ROLLOVER)).hasSize(1);
    }

    @Test
    void voterSpendsNothingUntilItsOwnVoteIsConfirmed() {
        venue.setIsolated(2, true);
        venue.setCut(0, 1, true);

        voteToFence(a, b);

        assertThat(a.buyLocally(2, 100)).isZero();
    }

    @Test
    void scenario15ReductionAtAFencedHomeIsNotFinal() {
        venue.setIsolated(2, true);

        c.amend(2, 1, UNCHANGED, 40);
        voteToFence(a, b);
        assertThat(a.buyLocally(3, 30) + b.buyLocally(4, 30)).isEqualTo(60);
        assertThat(c.findAnswerTypes(2)).containsExactly(EventType.REDUCTION_STARTED);
        healSite(c);

        assertThat(c.findLastAnswer(2).get(EventField.QUANTITY)).isEqualTo(60);
    }

    @Test
    void scenario23ReserveIsUsableOnceThePeerThatNeverVotedIsRetired() {
        venue.setIsolated(1, true);
        voteToFence(a);
        c.buy(2, TimeInForce.FOK, 100);
        venue.advancePastTimeouts();
        assertThat(c.sumFills(2)).isZero();

        retireSite(b, a);
        c.buy(3, TimeInForce.FOK, 100);

        assertThat(c.sumFills(3)).isEqualTo(100);
    }

    @Test
    void retirementReclaimsTheReserveAndPutsTheShareInDoubt() {
        venue.setIsolated(2, true);

        retireSite(c, b);

        assertThat(b.getQuota(1).shares()).containsExactly(30L, 30L, 0L);
        assertThat(b.findEvents(EventType.IN_DOUBT))
                .extracting(event -> event.get(EventField.QUANTITY))
                .containsExactly(40L);
    }

    private void voteToFence(TestSite... voters) {
        for (TestSite voter : voters) {
            voter.commit(voter.commands.writeFenceVote(c.site));
        }
        venue.advancePastTimeouts();
    }
}
