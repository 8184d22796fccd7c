package dev.mulberry.fix;

import static dev.mulberry.fix.FixVenue.PASSWORD_FIELD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.AccountRole;
import dev.mulberry.testbed.cluster.Fault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A mass cancel takes effect at each site when it first arrives there, whichever site has accepted it before. */
@Timeout(180)
class RelayedMassCancelTest extends SharedVenueFixture {
    @Test
    void itsRepeatAtAPartitionedSiteEndsWhatPrecedesItAndNothingLater() throws Exception {
        String bond = venue.addInstrument();
        String account = venue.addAccount(AccountRole.DEALER);
        try (FixClient movingSession = venue.logOn(0, account, "");
                FixClient otherSession = venue.logOn(2, account, "")) {
            otherSession.sendMessage("H", "11=lookup|54=2|" + bond);
            otherSession.expectMessage("150=I");
            applyFault("partition");
            movingSession.sendRequest("q", "11=all|530=7");
            movingSession.expectMessage("35=r|531=7");
            otherSession.sendRequest("D", "11=before|54=2|40=2|44=100|38=900|" + bond);
            otherSession.expectMessage("11=before|150=0");

            venue.crashAndRestartGateway(0, 2);
            movingSession.logOn(venue.openSocket(0), PASSWORD_FIELD).expectMessage("35=A");

            assertThat(otherSession.expectMessage("11=before")).containsAnyOf("|150=6|", "|150=4|");
            otherSession.sendRequest("D", "11=after|54=2|40=2|44=101|38=300|" + bond);
            while (!otherSession.receiveMessage().contains("|11=after|")) {}

            applyFault("heal");
            venue.awaitOffer(0, bond, "101");
            assertThat(venue.sumOffers(0, bond)).isEqualTo(300);
            venue.buyAtAnyPrice(2, bond, 1);
        }
    }

    private static void applyFault(String kind) {
        venue.getCluster().applyFault(Fault.parse(kind, "c", ""));
    }
}
