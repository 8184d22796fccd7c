package dev.mulberry.fix;

import static dev.mulberry.fix.FixVenue.PASSWORD_FIELD;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.fix.message.FixText;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.testbed.cluster.Fault;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A dealer's postings end although its messages are large, or its connection closes or keeps failing. */
@Timeout(120)
class CancelDeliveryTest extends SharedVenueFixture {
    private static final int POSTING_COUNT = 500;
    private static final int GUARDED_GATEWAY = 3;

    enum Ending {
        TLS_CLOSE,
        TCP_CLOSE,
        INVALID_TLS_RECORD
    }

    @ParameterizedTest
    @EnumSource
    void aClosingConnectionRunsTheCancelsThatItHasReceived(Ending ending) throws Exception {
        String bond = venue.addInstrument();
        String account = venue.addAccount(AccountRole.DEALER);
        try (Socket plainSocket = new Socket(InetAddress.getLoopbackAddress(), venue.getPort(0));
                FixClient dealer = new FixClient(account, "")) {
            Socket socket = venue.wrapSocket(plainSocket);
            dealer.logOn(socket, PASSWORD_FIELD).expectMessage("35=A");
            StringBuilder cancels = new StringBuilder();
            for (int index = 0; index < POSTING_COUNT; index++) {
                dealer.sendRequest("D", "11=offer" + index + "|54=2|40=2|44=100|38=1|" + bond);
                String time = FixText.formatTime(Instant.now());
                cancels.append(FixText.frameBody("35=F|34=" + (POSTING_COUNT + 2 + index) + "|49=" + account + "|52="
                        + time + "|56=MULBERRY|11=cancel" + index + "|41=offer" + index + "|54=2|60=" + time + "|"
                        + bond + "|"));
            }
            for (int index = 0; index < POSTING_COUNT; index++) {
                dealer.expectMessage("150=0");
            }

            socket.getOutputStream().write(cancels.toString().getBytes(ISO_8859_1));
            switch (ending) {
                case TLS_CLOSE -> socket.shutdownOutput();
                case TCP_CLOSE -> plainSocket.shutdownOutput();
                case INVALID_TLS_RECORD -> plainSocket.getOutputStream().write(new byte[64]);
            }

            while (venue.sumOffers(0, bond) > 0) {}
        }
    }

    @Test
    void aLogonWaitsForTheClosingConnectionOfItsSession() throws Exception {
        String order = "|54=2|40=2|44=100|38=1|" + venue.addInstrument();
        String account = venue.addAccount(AccountRole.DEALER);
        for (int round = 0; round < 10; round++) {
            try (FixClient dealer = new FixClient(account, "").logOn(venue.openSocket(0), PASSWORD_FIELD + "|141=Y")) {
                dealer.expectMessage("35=A");
                for (int index = 0; index < 100; index++) {
                    dealer.sendRequest("D", "11=" + round + "-" + index + order);
                }
            }
        }
    }

    @Test
    void aMassQuoteOfTheDocumentedMaximumIsAccepted() throws Exception {
        List<String> symbols =
                IntStream.range(100, 200).mapToObj(index -> "US91282CX" + index).toList();
        venue.getAdministration().loadInstruments(symbols).get();
        String entries = symbols.stream()
                .map(symbol -> "|299=" + symbol + "|55=" + symbol + "|48=" + symbol + "|22=4|107=" + "x".repeat(400)
                        + "|132=99.99609375|133=100.00390625|134=5000000|135=5000000")
                .collect(Collectors.joining());
        try (StockClient dealer = new StockClient(venue, 0, venue.addAccount(AccountRole.DEALER))) {
            dealer.awaitLogon();

            dealer.sendMessage("i", "117=open|296=1|302=1|304=100|295=100" + entries);

            assertThat(dealer.expectMessage("35=b|297=0")).doesNotContain("|299=");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelOnDisconnectRunsForAClientThatKeepsLoggingOnAndFailing(boolean closesAtOnce) throws Exception {
        String bond = venue.addInstrument();
        try (FixGateway gateway = venue.startGateway(GUARDED_GATEWAY, 0, Duration.ofSeconds(3));
                FixClient dealer = new FixClient(venue.addAccount(AccountRole.DEALER), "")) {
            int port = gateway.getListenAddress().getPort();
            dealer.logOn(venue.openSocketToPort(port), PASSWORD_FIELD).expectMessage("35=A");
            dealer.sendRequest("D", "11=offer|54=2|40=2|44=100|38=900|" + bond);
            dealer.expectMessage("150=0");

            while (venue.sumOffers(0, bond) > 0) {
                if (closesAtOnce) {
                    // Closes the previous connection without having read its answer.
                    dealer.logOn(venue.openSocketToPort(port), PASSWORD_FIELD);
                    continue;
                }
                provokeLogout(dealer);
                dealer.logOn(venue.openSocketToPort(port), PASSWORD_FIELD).expectMessage("35=A");
            }
        }
    }

    @Test
    @Timeout(60)
    void cancelOnDisconnectRunsForAFailingClientAfterASlowLogon() throws Exception {
        String bond = venue.addInstrument();
        try (FixGateway gateway = venue.startGateway(GUARDED_GATEWAY, 0, Duration.ofSeconds(3));
                FixClient dealer = new FixClient(venue.addAccount(AccountRole.DEALER), "")) {
            int port = gateway.getListenAddress().getPort();
            dealer.logOn(venue.openSocketToPort(port), PASSWORD_FIELD).expectMessage("35=A");
            dealer.sendRequest("D", "11=offer|54=2|40=2|44=100|38=900|" + bond);
            dealer.expectMessage("150=0");
            provokeLogout(dealer);

            // The logon at the venue stops its timer, and the gateway handles that logon 6 s later.
            venue.getCluster().applyFault(Fault.parse("pause", "a1", ""));
            dealer.logOn(venue.openSocketToPort(port), PASSWORD_FIELD);
            Thread.sleep(500);
            gateway.getContext()
                    .eventLoop()
                    .submit(() -> {
                        venue.getCluster().applyFault(Fault.parse("resume", "a1", ""));
                        Thread.sleep(6_000);
                        return true;
                    })
                    .get();
            dealer.expectMessage("35=A");

            while (venue.sumOffers(0, bond) > 0) {
                provokeLogout(dealer);
                dealer.logOn(venue.openSocketToPort(port), PASSWORD_FIELD).expectMessage("35=A");
            }
        }
    }

    private static void provokeLogout(FixClient client) throws IOException {
        client.sendMessage("0", "43=Y|122=20990101-00:00:00");
        while (!client.receiveMessage().contains("|35=5|")) {}
    }
}
