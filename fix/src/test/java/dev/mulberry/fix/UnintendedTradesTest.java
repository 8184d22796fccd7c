package dev.mulberry.fix;

import static dev.mulberry.fix.FixClient.getField;
import static dev.mulberry.fix.FixVenue.PASSWORD_FIELD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.InstrumentDefinition;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Prices;
import dev.mulberry.testbed.cluster.Fault;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Trades that must not happen, at a real venue. The instrument has a tick size of 0.25, a lot size of 10 and a minimum
 * of 100.
 */
@Timeout(180)
class UnintendedTradesTest extends SharedVenueFixture {

    private String bond;
    private FixClient dealer;
    private FixClient trader;

    @BeforeEach
    void logOnClients() throws Exception {
        bond = venue.addInstrument();
        setTickSize("0.25");
        dealer = venue.logOn(0, venue.addAccount(AccountRole.DEALER), "");
        trader = venue.logOn(0, venue.addAccount(AccountRole.TRADER), "");
    }

    @AfterEach
    void disconnectClients() {
        CloseHelper.closeAll(dealer, trader);
    }

    @ParameterizedTest
    @CsvSource({"133=100.1|135=900,tick size", "133=100|135=905,lot size", "133=100|135=90,minimum quantity"})
    void noSideOfAQuoteIsPostedIfOneBreaksARule(String offerFields, String expectedCause) throws Exception {
        trader.sendRequest("D", "11=sell|54=2|40=2|44=99|38=100|" + bond);
        trader.expectMessage("150=0");
        dealer.sendMessage("S", "117=valid|133=105|135=900|" + bond);
        dealer.expectMessage("117=valid|297=0");

        dealer.sendMessage("S", "117=invalid|132=99.5|134=900|" + offerFields + "|" + bond);

        assertThat(dealer.expectMessage("35=AI|117=invalid|297=5")).contains(expectedCause);
        trader.sendRequest("F", "11=cancel|41=sell|54=2|" + bond);
        trader.expectMessage("150=4|11=cancel|14=0");
    }

    @Test
    void aReplaceWaitsForTheHaltStateOfAStalledNode() throws Exception {
        trader.sendRequest("D", "11=buy|54=1|40=2|44=99|38=100|" + bond);
        trader.expectMessage("150=0");
        venue.getAdministration().haltTrading(getSymbol()).get();

        venue.getCluster().applyFault(Fault.parse("pause", "a1", ""));
        try {
            trader.sendRequest("G", "11=replace|41=buy|54=1|40=2|44=99|38=200|" + bond);
            Thread.sleep(900);
        } finally {
            venue.getCluster().applyFault(Fault.parse("resume", "a1", ""));
        }

        trader.expectMessage("35=9|11=replace|39=0");
    }

    @Test
    void aQuoteIsCheckedAgainstTheCurrentRules() throws Exception {
        dealer.sendMessage("S", "117=before|133=100.1|135=900|" + bond);
        dealer.expectMessage("117=before|297=5");
        setTickSize("0.1");

        // A quote can precede the answer to its own lookup, but not to one that was sent before an answered request.
        dealer.sendMessage("S", "117=valid|133=100|135=900|" + bond);
        dealer.expectMessage("117=valid|297=0");
        dealer.sendMessage("S", "117=after|133=100.1|135=900|" + bond);

        dealer.expectMessage("117=after|297=0");
    }

    @ParameterizedTest
    @CsvSource({"44=99.1|38=400,tick size", "44=99.25|38=200,minimum quantity", "44=99.25|38=400,HALTED"})
    void aReplaceThatTheVenueWouldRejectLeavesTheOrderLive(String fields, String expectedCause) throws Exception {
        trader.sendRequest("D", "11=first|54=1|40=2|44=98|38=200|" + bond);
        trader.expectMessage("150=0");
        trader.sendRequest("G", "11=buy|41=first|54=1|40=2|44=99|38=200|" + bond);
        trader.expectMessage("150=5");
        dealer.sendRequest("D", "11=offer|54=2|40=2|44=99|38=150|110=150|" + bond);
        trader.expectMessage("150=F|14=150");
        trader.expectMessage("35=AE");
        if (expectedCause.equals("HALTED")) {
            venue.getAdministration().haltTrading(getSymbol()).get();
        }

        trader.sendRequest("G", "11=replace|41=buy|54=1|40=2|" + fields + "|" + bond);

        assertThat(trader.expectMessage("35=9|11=replace|39=1")).contains(expectedCause);
        trader.sendRequest("F", "11=cancel|41=buy|54=1|" + bond);
        trader.expectMessage("150=4|11=cancel|14=150");
    }

    @Test
    void cancelOnDisconnectRunsWhileTheRedoLogHangs() throws Exception {
        CompletableFuture<Boolean> logBlocked = new CompletableFuture<>();
        CompletableFuture<Boolean> logReleased = new CompletableFuture<>();
        try (FixGateway gateway = venue.startGateway(3, 0, Duration.ofMillis(100));
                AutoCloseable _ = () -> logReleased.complete(true)) {
            try (FixClient guarded = new FixClient(venue.addAccount(AccountRole.DEALER), "")) {
                guarded.logOn(venue.openSocketToPort(gateway.getListenAddress().getPort()), PASSWORD_FIELD)
                        .expectMessage("35=A");
                guarded.sendRequest("D", "11=offer|54=2|40=2|44=100|38=900|" + bond);
                guarded.expectMessage("150=0");
                GatewayContext context = gateway.getContext();
                Runnable blockLog = () -> {
                    logBlocked.complete(true);
                    logReleased.join();
                };
                context.eventLoop()
                        .execute(() ->
                                context.commit().runStep(() -> context.commit().deferOutput(blockLog)));
                logBlocked.join();
            }

            long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
            while (countOfferLevels() > 0 && System.nanoTime() < deadlineNanos) {
                Thread.sleep(50);
            }
            assertThat(countOfferLevels()).isZero();
        }
    }

    @Test
    void aMovedGatewayRepeatsAnAcceptedMassCancelWhichEndsAllThatPrecedesIt() throws Exception {
        String account = venue.addAccount(AccountRole.DEALER);
        try (FixClient moved = venue.logOn(2, account, "");
                FixClient other = venue.logOn(0, account, "")) {
            other.sendRequest("D", "11=earlier|54=2|40=2|44=100|38=900|" + bond);
            other.expectMessage("150=0");
            venue.getCluster().applyFault(Fault.parse("partition", "c", ""));
            moved.sendRequest("q", "11=all|530=7");
            moved.expectMessage("35=r|531=7");
            other.sendRequest("D", "11=later|54=2|40=2|44=101|38=900|" + bond);
            other.expectMessage("150=0");

            venue.crashAndRestartGateway(2, 0);
            moved.logOn(venue.openSocket(2), PASSWORD_FIELD).expectMessage("35=A");

            assertThat(other.receiveMessage() + other.receiveMessage()).contains("|11=earlier|", "|11=later|");
            assertThat(countOfferLevels()).isZero();
            moved.sendMessage("H", "11=none|790=next|54=2|" + bond);
            moved.expectMessage("790=next");
        } finally {
            venue.getCluster().applyFault(Fault.parse("heal", "c", ""));
        }
    }

    @Test
    void aSymbolLookupAtAStoppedSiteDoesNotBlockTheCancelBehindIt() throws Exception {
        String otherBond = venue.addInstrument();
        try (FixClient remote = venue.logOn(1, venue.addAccount(AccountRole.DEALER), "")) {
            remote.sendRequest("D", "11=offer|54=2|40=2|44=100|38=900|" + bond);
            remote.expectMessage("150=0");
            venue.awaitOffer(0, bond, "100");
            venue.getCluster().applyFault(Fault.parse("pause", "b1", ""));

            remote.sendRequest("D", "11=blocked|54=2|40=2|44=100|38=900|" + otherBond);
            remote.sendRequest("F", "11=cancel|41=offer|54=2|" + bond);

            assertThat(remote.expectMessage("150=8|11=blocked")).contains("|58=UNAVAILABLE");
            while (countOfferLevels() > 0) {
                Thread.sleep(50);
            }
        } finally {
            venue.getCluster().applyFault(Fault.parse("resume", "b1", ""));
        }
    }

    private int countOfferLevels() throws Exception {
        trader.sendMessage("V", "262=book|263=0|264=1|267=1|269=1|146=1|" + bond);
        return Integer.parseInt(getField(trader.expectMessage("35=W"), 268));
    }

    private void setTickSize(String tickSize) throws Exception {
        venue.getAdministration()
                .defineInstruments(List.of(new InstrumentDefinition(getSymbol(), Prices.parse(tickSize), 10L, 100L)))
                .get();
    }

    private String getSymbol() {
        return bond.substring("55=".length());
    }
}
