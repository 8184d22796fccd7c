package dev.mulberry.fix;

import static dev.mulberry.fix.FixVenue.PASSWORD_FIELD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.AccountRole;
import dev.mulberry.testbed.cluster.Fault;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Requests reach the gateway while the only node of its site is down. */
@Timeout(180)
class SiteOutageTest extends SharedVenueFixture {
    private static final String ORDER = "11=order|54=1|40=2|44=100|38=10|";

    private FixClient trader;
    private String account;
    private String bond;
    private boolean isNodeDown;

    @BeforeEach
    void logOn() throws Exception {
        venue.getCluster().waitUntilReady(Duration.ofMinutes(2));
        bond = venue.addInstrument();
        account = venue.addAccount(AccountRole.TRADER);
        trader = venue.logOn(0, account, "");
        trader.sendRequest("D", "11=first|54=1|40=2|44=100|38=10|" + bond);
        trader.expectMessage("150=0");
    }

    @AfterEach
    void disconnectAndRestartNode() throws Exception {
        trader.close();
        if (isNodeDown) {
            applyFault("restart");
        }
    }

    /** The directory may be a backup, after which the client was told that the venue had refused the order. */
    @Test
    void anUnansweredOrderIsNotResentIfTheFirstLogonAfterAStartIsAReset() throws Exception {
        applyFault("kill");
        sendUnansweredOrder();
        venue.crashAndRestartGateway(0, 0);
        applyFault("restart");
        venue.getCluster().waitUntilReady(Duration.ofMinutes(2));

        try (FixClient resetTrader = new FixClient(account, "").discardCopiesOf(trader)) {
            resetTrader.logOn(venue.openSocket(0), "141=Y|" + PASSWORD_FIELD).expectMessage("35=A");

            assertCancelledWithoutStart(resetTrader);
        }
    }

    @Test
    void aMassCancelIsRelayedWhileTheClientReadsNothing() throws Exception {
        try (FixClient dealer = venue.logOn(0, venue.addAccount(AccountRole.DEALER), "")) {
            dealer.sendRequest("D", "11=offer|54=2|40=2|44=101|38=900|" + bond);
            venue.awaitOffer(1, bond, "101");
            String padding = "x".repeat(250);
            for (int index = 0; index < 20_000; index++) {
                dealer.sendMessage("H", "790=" + padding + "|11=" + padding + "|54=1|" + bond);
            }
            applyFault("kill");

            dealer.sendRequest("q", "11=all|530=7");

            while (venue.sumOffers(1, bond) > 0) {}
        }
    }

    private void applyFault(String action) {
        venue.getCluster().applyFault(Fault.parse(action, "a1", ""));
        isNodeDown = action.equals("kill");
    }

    private void sendUnansweredOrder() throws Exception {
        trader.sendRequest("D", ORDER + bond);
        trader.sendMessage("H", "11=order|54=1|" + bond);
        trader.expectMessage("150=I|39=A");
    }

    private static void assertCancelledWithoutStart(FixClient client) throws Exception {
        String answer = client.expectMessage("11=order");
        assertThat(answer.contains("|150=6|") ? client.receiveMessage() : answer)
                .contains("|150=4|");
    }
}
