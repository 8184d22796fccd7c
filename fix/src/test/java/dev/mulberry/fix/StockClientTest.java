package dev.mulberry.fix;

import static dev.mulberry.fix.FixClient.getField;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.InstrumentDefinition;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Prices;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A desk's day with stock QuickFIX/J clients: a dealer at site a and a trader at site b, on a new instrument in each
 * test.
 */
@Timeout(180)
class StockClientTest {
    private static final String BOTH_SIDES = "267=2|269=0|269=1|";
    private static FixVenue venue;
    private static StockClient dealer;
    private static StockClient trader;
    private static int orderCount;

    private String bond;

    @BeforeAll
    static void startVenue(@TempDir Path directory) throws Exception {
        venue = FixVenue.startSmallVenue(directory);
        dealer = new StockClient(venue, 0, venue.addAccount(AccountRole.DEALER));
        trader = new StockClient(venue, 1, venue.addAccount(AccountRole.TRADER));
        dealer.awaitLogon();
        trader.awaitLogon();
    }

    @AfterAll
    static void stopVenue() {
        CloseHelper.closeAll(dealer, trader, venue);
    }

    @BeforeEach
    void addInstrument() throws Exception {
        bond = venue.addInstrument();
    }

    @AfterEach
    void expectNoFurtherMessage() throws Exception {
        for (StockClient client : List.of(dealer, trader)) {
            client.sendMessage("H", "11=none|790=last|54=1|" + bond);
            client.expectMessage("790=last");
        }
    }

    @Test
    void theSecurityListHasEveryInstrumentOnceInFragments() throws Exception {
        List<String> symbols =
                IntStream.range(0, 150).mapToObj(index -> "LISTED" + index).toList();
        venue.getAdministration().loadInstruments(symbols).get();

        dealer.sendMessage("x", "320=all|559=4");

        List<String> listedSymbols = new ArrayList<>();
        String fragment;
        do {
            fragment = dealer.expectMessage("35=y|320=all|560=0");
            assertThat(listValues(fragment, 55)).hasSizeLessThan(symbols.size());
            listedSymbols.addAll(listValues(fragment, 55));
        } while (getField(fragment, 893).equals("N"));
        assertThat(listedSymbols)
                .containsAll(symbols)
                .doesNotHaveDuplicates()
                .hasSize(Integer.parseInt(getField(fragment, 393)));
    }

    @Test
    void theSecurityListCanBeAskedForOneSymbol() throws Exception {
        dealer.sendMessage("x", "320=one|559=0|" + bond);
        dealer.sendMessage("x", "320=missing|559=0|55=MISSING");
        dealer.sendMessage("x", "320=product|559=2");

        dealer.expectMessage("35=y|320=one|560=0|393=1|893=Y|" + bond);
        dealer.expectMessage("35=y|320=missing|560=2");
        dealer.expectMessage("35=y|320=product|560=1");
    }

    @Test
    void theSecurityListHasAnInstrumentsCurrentRulesAndState() throws Exception {
        venue.getAdministration()
                .defineInstruments(
                        List.of(new InstrumentDefinition("RULED", Prices.parse("0.125"), 1000L, 5000L, 2000L)))
                .get();
        dealer.sendMessage("x", "320=open|559=0|55=RULED");
        assertThat(dealer.expectMessage("320=open|55=RULED|871=99|872=TickSize=0.125|561=1000|562=5000"))
                .contains("872=MinFillQuantity=2000")
                .doesNotContain("HALTED");

        venue.getAdministration().haltTrading("RULED").get();
        dealer.sendMessage("x", "320=halted|559=0|55=RULED");
        dealer.expectMessage("320=halted|58=HALTED");

        venue.getAdministration().delistInstrument("RULED").get();
        dealer.sendMessage("x", "320=delisted|559=0|55=RULED");
        dealer.expectMessage("320=delisted|560=2|393=0");
    }

    @Test
    void aSubscriptionGetsASnapshotAndThenEachChange() throws Exception {
        trader.sendMessage("V", "262=book|263=1|264=0|265=1|" + BOTH_SIDES + "146=1|" + bond);
        trader.expectMessage("35=W|262=book|268=0|" + bond);

        sendAcceptedQuote("133=100.5|135=3000");
        trader.expectMessage("35=X|262=book|268=1|279=0|269=1|270=100.5|271=3000|346=1|276=A|" + bond);
        venue.buyAtAnyPrice(2, bond, 30);
        trader.expectMessage("35=X|268=1|279=1|270=100.5|271=2970");
        dealer.expectMessage("150=F");
        dealer.expectMessage("35=AE");
        sendAcceptedQuote("133=100.25");
        String repriced = trader.expectMessage("35=X|268=2|271=2970");
        assertThat(listValues(repriced, 279)).containsExactly("2", "0");
        assertThat(listValues(repriced, 270)).containsExactly("100.5", "100.25");

        trader.sendMessage("V", "262=book|263=1|264=0|265=1|" + BOTH_SIDES + "146=1|" + bond);
        trader.expectMessage("35=Y|262=book|281=1");
        trader.sendMessage("V", "262=book|263=2|264=0|" + BOTH_SIDES + "146=1|" + bond);
        trader.sendMessage("V", "262=full|263=1|264=1|265=0|267=1|269=0|146=1|" + bond);
        trader.expectMessage("35=W|262=full|268=0");
        sendAcceptedQuote("132=99|134=600");
        trader.expectMessage("35=W|262=full|268=1|269=0|270=99|271=600");
        trader.sendMessage("V", "262=full|263=2|264=0|" + BOTH_SIDES + "146=1|" + bond);
    }

    @ParameterizedTest
    @CsvSource({
        "263=0|264=0|267=1|269=0|146=2|55=MISSING,281=0",
        "263=0|264=100000|267=1|269=0|146=1,281=5",
        "263=0|264=0|266=N|267=1|269=0|146=1,281=7",
        "263=0|264=0|267=1|269=4|146=1,281=8",
        "263=2|264=0|267=1|269=0|146=1,58=UNKNOWN_TARGET: no subscription has this MDReqID"
    })
    void anUnsupportedMarketDataRequestIsRejectedWithItsCause(String fields, String expectedField) throws Exception {
        trader.sendMessage("V", "262=bad|" + fields + "|" + bond);

        trader.expectMessage("35=Y|262=bad|" + expectedField);
    }

    @Test
    void bothPartiesCanBookAFillToTheirAccountAndCounterparty() throws Exception {
        sendAcceptedQuote("133=100|135=3000");
        venue.awaitOffer(1, bond, "100");

        trader.sendRequest(
                "D",
                "11=booked|1=FUND-7|453=1|448=alice|447=D|452=11|802=1|523=rates|803=9|54=1|40=2|44=100|38=30|59=3|"
                        + bond);

        String dealerFill = dealer.expectMessage("35=8|150=F|11=quote|54=2|59=0|32=30|151=2970|453=1|452=17");
        dealer.expectMessage("35=AE|11=quote|448=" + getField(dealerFill, 448));
        String parties =
                "|453=2|448=alice|447=D|452=11|802=1|523=rates|803=9|448=" + getField(dealerFill, 1) + "|447=D|452=17|";
        assertThat(trader.expectMessage("35=8|150=F|1=FUND-7|59=3|40=2")).contains(parties);
        assertThat(trader.expectMessage("35=AE|1=FUND-7")).contains(parties);
        assertThat(getField(dealerFill, 448)).isNotEqualTo(getField(dealerFill, 1));
    }

    @Test
    void aDealerSeesTheFirmOfAFillAndBlocksIt() throws Exception {
        try (StockClient bank = new StockClient(venue, 0, venue.addAccount(AccountRole.DEALER, "Bank"));
                StockClient fund = new StockClient(venue, 1, venue.addAccount(AccountRole.TRADER, "Société A"))) {
            bank.awaitLogon();
            fund.awaitLogon();
            bank.sendMessage("S", "117=quote|133=100|135=3000|" + bond);
            bank.expectMessage("35=AI|297=0");
            venue.awaitOffer(1, bond, "100");
            fund.sendRequest("D", "11=first|54=1|40=2|44=100|38=30|59=3|" + bond);
            for (String type : List.of("35=8", "35=AE")) {
                fund.expectMessage(type + "|452=17|523=Bank|803=1");
                bank.expectMessage(type + "|452=17|523=Société A|803=1");
            }

            bank.sendMessage("B", "148=BLOCK_COUNTERPARTY|33=1|58=Société A");
            bank.expectMessage("35=B|148=BLOCK_COUNTERPARTY IN_FORCE|58=Bank has blocked Société A");
            fund.sendRequest("D", "11=second|54=1|40=2|44=100|38=30|59=3|" + bond);
            fund.expectMessage("35=8|11=second|14=0|58=SOLD_OUT");

            fund.sendMessage("B", "148=UNBLOCK_COUNTERPARTY|33=1|58=Société A");
            fund.expectMessage("35=j|372=B|380=6");
            bank.sendMessage("B", "148=UNBLOCK_COUNTERPARTY|33=1|58=Missing");
            bank.expectMessage("35=j|380=0|58=INVALID_ARGUMENT: there is no firm 'Missing'");
            bank.sendMessage("B", "148=UNBLOCK_COUNTERPARTY|33=1|58=Société A");
            bank.expectMessage("35=B|148=UNBLOCK_COUNTERPARTY IN_FORCE");
            fund.sendRequest("D", "11=third|54=1|40=2|44=100|38=30|59=3|" + bond);
            fund.expectMessage("35=8|11=third|150=F");
        }
    }

    @Test
    void quoteProtectionCancelsAQuoteAndTellsTheDealer() throws Exception {
        try (StockClient bank = new StockClient(venue, 0, venue.addAccount(AccountRole.DEALER))) {
            bank.awaitLogon();
            bank.sendMessage("B", "148=SET_QUOTE_PROTECTION|33=2|58=many|58=1000");
            bank.expectMessage("35=j|58=INVALID_ARGUMENT: 'many' is not an integer");
            bank.sendMessage("B", "148=SET_QUOTE_PROTECTION|33=2|58=3000|58=1000");
            bank.expectMessage("35=B|148=SET_QUOTE_PROTECTION IN_FORCE");
            bank.sendMessage("S", "117=quote|133=100|135=3000|" + bond);
            bank.expectMessage("35=AI|297=0");

            venue.buyAtAnyPrice(0, bond, 30);

            Set<String> missingFields = new HashSet<>(Set.of("|150=4|", "|148=QUOTE_PROTECTION_TRIGGERED|"));
            while (!missingFields.isEmpty()) {
                String message = bank.expectMessage("49=MULBERRY");
                missingFields.removeIf(message::contains);
            }
            assertThat(venue.sumOffers(0, bond)).isZero();
        }
    }

    @Test
    void aRejectionRepeatsTheOrder() throws Exception {
        trader.sendRequest("D", "11=bad|1=FUND-7|453=1|448=alice|54=1|40=2|44=99.5|38=30|59=4|55=MISSING");

        trader.expectMessage("35=8|150=8|1=FUND-7|448=alice|44=99.5|38=30|59=4");
    }

    @Test
    void aQuoteReplacesThePreviousOneAndOnlyASizeRestoresWhatHasFilled() throws Exception {
        sendAcceptedQuote("132=99|134=600|133=100|135=900");
        assertThat(readBook()).isEqualTo("[99, 100] [600, 900]");
        venue.buyAtAnyPrice(0, bond, 30);
        dealer.expectMessage("150=F");
        dealer.expectMessage("35=AE");

        sendAcceptedQuote("132=98|133=101");
        assertThat(readBook()).isEqualTo("[98, 101] [600, 870]");
        sendAcceptedQuote("133=101|135=900");
        assertThat(readBook()).isEqualTo("[101] [900]");
        sendAcceptedQuote("132=0|134=0|133=0|135=0");
        assertThat(readBook()).isEqualTo("[] []");
    }

    @ParameterizedTest
    @ValueSource(strings = {"133=100|135=900", "133=100"})
    void anUnchangedSideKeepsItsTimePriority(String offerFields) throws Exception {
        sendAcceptedQuote("132=99|134=600|133=100|135=900");
        postOffer("100");

        sendAcceptedQuote("132=98|134=600|" + offerFields);
        venue.buyAtAnyPrice(0, bond, 1);

        dealer.expectMessage("150=F|11=quote");
        dealer.expectMessage("35=AE");
    }

    @Test
    void aResentQuoteDoesNotRunTwice() throws Exception {
        dealer.sendMessage("S", "117=resent|133=100|135=900|" + bond);
        dealer.expectMessage("35=AI|117=resent|297=0");
        sendAcceptedQuote("133=101|135=300");

        dealer.sendMessage("S", "97=Y|117=resent|133=100|135=900|" + bond);

        dealer.expectMessage("35=j|379=resent");
        assertThat(readBook()).isEqualTo("[101] [300]");
    }

    @ParameterizedTest
    @CsvSource({
        "537=0|133=100|135=900,QuoteType",
        "133=100|135=900|62=20400101-00:00:00,tag 62",
        "133=100|135=900|648=901,MinOfferSize",
        "133=100|135=-1,OfferSize",
        "135=900,INVALID_PRICE",
        "132=99,no quote to reprice",
        "132=101|134=600|133=100|135=900,BidPx is above OfferPx",
        "132=99|134=600|133=100|135=9000000000000000000,INVALID_QUANTITY"
    })
    void aRejectedQuoteLeavesItsInstrumentUnquoted(String fields, String expectedCause) throws Exception {
        sendAcceptedQuote("133=102|135=300");

        dealer.sendMessage("S", "117=bad|" + fields + "|" + bond);

        if (expectedCause.equals("INVALID_QUANTITY")) {
            // The venue accepted the bid before it refused the offer.
            dealer.expectMessage("35=8|150=4|11=bad|54=1|14=0");
        }
        assertThat(getField(dealer.expectMessage("35=AI|117=bad|297=5"), 58)).contains(expectedCause);
        assertThat(readBook()).isEqualTo("[] []");
    }

    @Test
    void aTraderCannotQuote() throws Exception {
        trader.sendMessage("S", "117=quote|133=100|135=900|" + bond);

        trader.expectMessage("35=AI|297=5|58=NOT_PERMITTED: only a dealer can quote");
    }

    @Test
    void aMassQuoteNamesItsRejectedEntriesAndQuotesTheRest() throws Exception {
        dealer.sendMessage(
                "i",
                "117=mass|293=600|296=1|302=set|304=3|295=3|299=good|" + bond + "|132=99|133=100|135=900"
                        + "|299=unknown|55=MISSING|132=99|299=yield|" + venue.addInstrument() + "|132=99|632=4.2");

        String answer = dealer.expectMessage("35=b|117=mass|297=0|302=set|295=2|368=1");
        assertThat(listValues(answer, 299)).containsExactly("unknown", "yield");
        assertThat(readBook()).isEqualTo("[99, 100] [600, 900]");
        venue.buyAtAnyPrice(0, bond, 1);
        dealer.expectMessage("150=F|11=mass|526=good");
        dealer.expectMessage("35=AE");

        dealer.sendMessage("i", "117=none|296=1|302=set|304=1|295=1|299=unknown|55=MISSING|132=99|134=1");
        dealer.expectMessage("35=b|117=none|297=5|300=1");
        dealer.sendMessage("i", "117=large|296=1|302=set|304=101|295=101" + ("|299=entry|" + bond).repeat(101));
        dealer.expectMessage("35=b|117=large|297=5|58=INVALID_ARGUMENT: expected 1 to 100 quote entries, got 101");
    }

    @Test
    void aBurstOfUnansweredQuotesLeavesOnlyTheLastOne() throws Exception {
        for (int index = 0; index < 200; index++) {
            dealer.sendMessage(
                    "S", "117=burst|301=1|133=" + (100 + index % 7) + (index % 3 == 0 ? "|135=900|" : "|") + bond);
        }

        sendAcceptedQuote("133=110|135=300");

        assertThat(readBook()).isEqualTo("[110] [300]");
    }

    @Test
    void aQuoteCancelWithdrawsTheNamedQuotesOrEverything() throws Exception {
        sendAcceptedQuote("132=99|134=600|133=100|135=900");
        postOffer("105");
        dealer.sendMessage("Z", "117=quote|298=1|295=1|" + bond);
        dealer.expectMessage("35=AI|117=quote|297=1|" + bond);
        assertThat(readBook()).isEqualTo("[105] [300]");

        try (StockClient other = new StockClient(venue, 0, venue.addAccount(AccountRole.DEALER))) {
            other.awaitLogon();
            other.sendMessage("S", "117=quote|132=99|134=600|" + bond);
            other.expectMessage("35=AI|297=0");
            other.sendMessage("Z", "117=all|298=4");
            while (!other.receiveMessage().contains("|297=4|")) {}
            while (!readBook().equals("[105] [300]")) {}
        }
    }

    private void sendAcceptedQuote(String fields) throws Exception {
        dealer.sendMessage("S", "117=quote|" + fields + "|" + bond);
        dealer.expectMessage("35=AI|117=quote|297=0|" + bond);
    }

    private void postOffer(String price) throws Exception {
        dealer.sendRequest("D", "11=" + ++orderCount + "|54=2|40=2|38=300|44=" + price + "|" + bond);
        dealer.expectMessage("150=0");
    }

    /** Returns the prices and the sizes of a snapshot at the dealer's site. */
    private String readBook() throws Exception {
        dealer.sendMessage("V", "262=snapshot|263=0|264=5|" + BOTH_SIDES + "146=1|" + bond);
        String snapshot = dealer.expectMessage("35=W|262=snapshot|" + bond);
        return listValues(snapshot, 270) + " " + listValues(snapshot, 271);
    }

    private static List<String> listValues(String message, int tag) {
        return Pattern.compile("\\|" + tag + "=([^|]*)")
                .matcher(message)
                .results()
                .map(result -> result.group(1))
                .toList();
    }
}
