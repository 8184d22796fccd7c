package dev.mulberry.fix;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.client.model.InstrumentDefinition;
import dev.mulberry.client.model.RiskDefinition;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.PriceType;
import dev.mulberry.protocol.Prices;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RiskControlsTest extends SharedVenueFixture {
    private String bond;

    @BeforeEach
    void defineRules() throws Exception {
        bond = venue.addInstrument();
        RiskDefinition rules = new RiskDefinition(Prices.parse("100"), Prices.parse("5"), 9000L, PriceType.PERCENT);
        venue.getAdministration()
                .defineInstruments(List.of(new InstrumentDefinition(bond.substring("55=".length()), rules)))
                .get();
    }

    @Test
    void mistypedTermsAreRejectedAndAReplaceLeavesItsOrder() throws Exception {
        try (FixClient dealer = venue.logOn(0, venue.addAccount(AccountRole.DEALER), "")) {
            dealer.sendRequest("D", "11=low|54=2|40=2|44=9.95|38=3000|" + bond);
            assertThat(dealer.expectMessage("35=8|11=low|150=8")).contains("58=PRICE_OUT_OF_BAND: price 9.95");
            dealer.sendRequest("D", "11=offer|54=2|40=2|44=100|38=3000|" + bond);
            dealer.expectMessage("35=8|11=offer|150=0");

            dealer.sendRequest("G", "11=large|41=offer|54=2|40=2|44=100|38=9001|" + bond);

            assertThat(dealer.expectMessage("35=9|11=large|39=0")).contains("58=ORDER_VALUE_LIMIT");
        }
    }

    @Test
    void orderBeyondTheDailyLimitIsCancelled() throws Exception {
        String account = venue.addAccount(AccountRole.TRADER);
        venue.getAdministration()
                .loadAccounts(List.of(new AccountDefinition(account, AccountRole.TRADER, "").withFirm("Acme")))
                .get();
        venue.getAdministration().limitFirm("Acme", 100).get();
        try (FixClient trader = venue.logOn(1, account, "")) {
            trader.sendRequest("D", "11=buy|54=1|40=2|44=100|38=101|59=3|" + bond);

            trader.expectMessage("35=8|11=buy|150=4|58=DAILY_VALUE_LIMIT");
        }
    }
}
