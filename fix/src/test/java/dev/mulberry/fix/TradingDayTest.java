package dev.mulberry.fix;

import static dev.mulberry.fix.FixVenue.PASSWORD_FIELD;

import dev.mulberry.fix.session.DailyReset;
import dev.mulberry.protocol.AccountRole;
import java.time.LocalTime;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The pre-open and the daily reset, through real gateways and nodes. */
@Timeout(180)
class TradingDayTest extends SharedVenueFixture {
    @Test
    void preOpenAcceptsQuotesAndRefusesOrders() throws Exception {
        String bond = venue.addInstrument();
        try (FixClient dealer = venue.logOn(0, venue.addAccount(AccountRole.DEALER), "");
                FixClient trader = venue.logOn(1, venue.addAccount(AccountRole.TRADER), "")) {
            venue.getAdministration().startPreOpen().get();

            dealer.sendMessage("S", "117=quote|133=100|135=90|" + bond);
            dealer.expectMessage("35=AI|117=quote|297=0");
            venue.awaitOffer(1, bond, "100");
            trader.sendRequest("D", "11=early|54=1|38=10|40=2|44=100|59=3|" + bond);
            trader.expectMessage("35=8|11=early|150=8");

            venue.getAdministration().resumeTrading("").get();
            trader.sendRequest("D", "11=open|54=1|38=10|40=2|44=100|59=3|" + bond);
            trader.expectMessage("35=8|11=open|150=F|32=10");
        }
    }

    @Test
    void aResetRepeatsAReportThatTheClientHasNotRead() throws Exception {
        String bond = venue.addInstrument();
        String account = venue.addAccount(AccountRole.DEALER);
        try (FixClient dealer = venue.logOn(0, account, "")) {
            dealer.sendRequest("D", "11=offer|54=2|38=90|40=2|44=100|" + bond);
            venue.awaitOffer(1, bond, "100");
        }

        try (FixClient dealer = new FixClient(account, "").logOn(venue.openSocket(0), "141=Y|" + PASSWORD_FIELD)) {
            dealer.expectMessage("35=A|34=1");
            dealer.expectMessage("35=8|11=offer|150=0|97=Y");
        }
    }

    @Test
    void dailyResetLogsOutAndTheNextDayGetsOnlyTheFillsThatItMissed() throws Exception {
        String bond = venue.addInstrument();
        String account = venue.addAccount(AccountRole.DEALER);
        try (FixClient dealer = venue.logOn(0, account, "")) {
            dealer.sendRequest("D", "11=offer|54=2|38=90|40=2|44=100|" + bond);
            dealer.expectMessage("35=8|11=offer|150=0");
            venue.buyAtAnyPrice(0, bond, 1);
            dealer.expectMessage("35=8|150=F|32=1");

            venue.setDailyReset(
                    new DailyReset(LocalTime.now(ZoneOffset.UTC).plusSeconds(5), ZoneOffset.UTC, /* enforced= */ true));
            venue.crashAndRestartGateway(0, 0);
            dealer.logOn(venue.openSocket(0), PASSWORD_FIELD);
            String message;
            do {
                message = dealer.receiveMessage();
            } while (!message.contains("the daily reset at"));
        }
        venue.buyAtAnyPrice(0, bond, 2);

        try (FixClient dealer = new FixClient(account, "").logOn(venue.openSocket(0), PASSWORD_FIELD)) {
            dealer.expectMessage("35=A|34=1");
            dealer.expectMessage("35=8|11=offer|150=F|32=2|14=3");
        }
    }
}
