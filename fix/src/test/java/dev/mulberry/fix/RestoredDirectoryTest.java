package dev.mulberry.fix;

import static dev.mulberry.fix.FixVenue.PASSWORD_FIELD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.AccountRole;
import dev.mulberry.testbed.cluster.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A gateway that starts on an old copy of its directory must neither report a fill as new nor place an order for a
 * second time.
 */
@Timeout(180)
class RestoredDirectoryTest {
    private static final int ORIGINAL_GATEWAY = 3;
    private static final int RESTORED_GATEWAY = 4;

    /** A connection saves its first resume token after 1 s. */
    private static final int TOKEN_DELAY_MILLIS = 1_500;

    private FixClient previousClient = new FixClient("", "");

    @Test
    void aRestoredGatewayDoesNotRepeatAFillAsNew(@TempDir Path directory) throws Exception {
        try (FixVenue venue = FixVenue.startSmallVenue(directory)) {
            String bond = venue.addInstrument();
            String account = venue.addAccount(AccountRole.DEALER);
            try (FixGateway gateway = venue.startGateway(ORIGINAL_GATEWAY, 0);
                    FixClient dealer = logOnWithReset(venue, gateway, account)) {
                dealer.sendRequest("D", "11=offer|54=2|40=2|44=100|38=900|" + bond);
                dealer.expectMessage("150=0");
            }
            copyDirectory(directory.resolve("fix-" + ORIGINAL_GATEWAY), directory.resolve("fix-" + RESTORED_GATEWAY));
            try (FixGateway gateway = venue.startGateway(ORIGINAL_GATEWAY, 0);
                    FixClient dealer = logOnWithReset(venue, gateway, account)) {
                venue.buyAtAnyPrice(0, bond, 1);
                dealer.expectMessage("150=F");
            }

            try (FixGateway gateway = venue.startGateway(RESTORED_GATEWAY, 0);
                    FixClient dealer = logOnWithReset(venue, gateway, account)) {
                assertThat(dealer.receiveMessage()).containsAnyOf("|35=5|", "|43=Y|", "|97=Y|");
            }
        }
    }

    /** The resend overtakes the replay on the first connection, and follows it on the second. */
    @Test
    void aRestoredGatewayPlacesNoResentOrder(@TempDir Path directory) throws Exception {
        try (FixVenue venue = FixVenue.startSmallVenue(directory)) {
            String placedOrder = "54=1|40=2|44=100|38=10|" + venue.addInstrument();
            String lostOrder = "54=1|40=2|44=100|38=10|" + venue.addInstrument();
            String account = venue.addAccount(AccountRole.TRADER);
            try (FixGateway gateway = venue.startGateway(ORIGINAL_GATEWAY, 0);
                    FixClient trader = logOnWithReset(venue, gateway, account)) {
                trader.sendRequest("D", "11=stored|" + lostOrder);
                trader.expectMessage("150=0");
            }
            copyDirectory(directory.resolve("fix-" + ORIGINAL_GATEWAY), directory.resolve("fix-" + RESTORED_GATEWAY));
            try (FixGateway gateway = venue.startGateway(ORIGINAL_GATEWAY, 0);
                    FixClient trader = logOnWithReset(venue, gateway, account)) {
                for (int index = 0; index < 2; index++) {
                    trader.sendRequest("D", "11=placed" + index + "|" + placedOrder);
                    trader.expectMessage("150=0");
                }
            }

            for (int index = 0; index < 2; index++) {
                try (FixGateway gateway = venue.startGateway(RESTORED_GATEWAY, 0);
                        FixClient trader = logOnWithReset(venue, gateway, account)) {
                    trader.sendRequest("D", "97=Y|11=placed" + index + "|" + placedOrder);
                    assertThat(trader.expectMessage("35=j")).contains("|58=OUTCOME_UNKNOWN");
                    trader.sendRequest("D", "97=Y|11=lost" + index + "|" + lostOrder);
                    assertThat(trader.expectMessage("35=j")).contains("|58=OUTCOME_UNKNOWN");
                    Thread.sleep(index == 0 ? TOKEN_DELAY_MILLIS : 0);
                }
            }
        }
    }

    @Test
    void aDirectoryWithoutTheSessionPlacesNoResentOrder(@TempDir Path directory) throws Exception {
        try (FixVenue venue = FixVenue.startSmallVenue(directory)) {
            String placedOrder = "54=1|40=2|44=100|38=10|" + venue.addInstrument();
            String lostOrder = "54=1|40=2|44=100|38=10|" + venue.addInstrument();
            String account = venue.addAccount(AccountRole.TRADER);
            try (FixGateway gateway = venue.startGateway(ORIGINAL_GATEWAY, 0);
                    FixClient trader = logOnWithReset(venue, gateway, account)) {
                trader.sendRequest("D", "11=placed|" + placedOrder);
                trader.expectMessage("150=0");
            }

            try (FixGateway gateway = venue.startGateway(RESTORED_GATEWAY, 0);
                    FixClient trader = logOnWithReset(venue, gateway, account)) {
                trader.sendRequest("D", "97=Y|11=placed|" + placedOrder);
                assertThat(trader.expectMessage("35=j")).contains("|58=OUTCOME_UNKNOWN");
                trader.sendRequest("D", "11=new|" + lostOrder);
                assertThat(trader.expectMessage("150=0")).doesNotContain("|97=Y|");
                trader.sendRequest("D", "97=Y|11=lost|" + lostOrder);
                assertThat(trader.expectMessage("35=j")).contains("|58=OUTCOME_UNKNOWN");
            }
        }
    }

    @Test
    void aResentReplaceAndAResendAtAnotherSiteAreUnknown(@TempDir Path directory) throws Exception {
        try (FixVenue venue = FixVenue.startSmallVenue(directory)) {
            String offer = "54=2|40=2|44=100|" + venue.addInstrument();
            String otherOffer = "54=2|40=2|44=100|38=10|" + venue.addInstrument();
            String account = venue.addAccount(AccountRole.DEALER);
            try (FixGateway gateway = venue.startGateway(ORIGINAL_GATEWAY, 2);
                    FixClient dealer = logOnWithReset(venue, gateway, account)) {
                dealer.sendRequest("D", "11=offer|38=10|" + offer);
                dealer.expectMessage("150=0");
            }
            copyDirectory(directory.resolve("fix-" + ORIGINAL_GATEWAY), directory.resolve("fix-" + RESTORED_GATEWAY));
            venue.getCluster().applyFault(Fault.parse("partition", "c", ""));
            try (FixGateway gateway = venue.startGateway(ORIGINAL_GATEWAY, 2);
                    FixClient dealer = logOnWithReset(venue, gateway, account)) {
                dealer.sendRequest("G", "11=raise|41=offer|38=20|" + offer);
                dealer.expectMessage("150=5");
                dealer.sendRequest("D", "11=other|" + otherOffer);
                dealer.expectMessage("150=0");
            }

            try (FixGateway gateway = venue.startGateway(RESTORED_GATEWAY, 0);
                    FixClient dealer = logOnWithReset(venue, gateway, account)) {
                dealer.sendRequest("D", "97=Y|11=other|" + otherOffer);
                assertThat(dealer.expectMessage("35=j")).contains("|58=OUTCOME_UNKNOWN");
            }
            try (FixGateway gateway = venue.startGateway(RESTORED_GATEWAY, 2);
                    FixClient dealer = logOnWithReset(venue, gateway, account)) {
                dealer.expectMessage("150=5");
                dealer.sendRequest("G", "97=Y|11=raise|41=offer|38=20|" + offer);
                assertThat(dealer.expectMessage("35=j")).contains("|58=OUTCOME_UNKNOWN");
                dealer.sendRequest("G", "97=Y|11=next|41=unstored|38=30|" + offer);
                assertThat(dealer.expectMessage("35=j")).contains("|58=OUTCOME_UNKNOWN");
            }
        }
    }

    /** The saved token is past the amend on the second connection. */
    @Test
    void aResentReplaceIsUnknownAfterAnAmendThatTheDirectoryLacks(@TempDir Path directory) throws Exception {
        try (FixVenue venue = FixVenue.startSmallVenue(directory)) {
            String offer = "54=2|40=2|44=100|" + venue.addInstrument();
            String account = venue.addAccount(AccountRole.DEALER);
            try (FixGateway gateway = venue.startGateway(ORIGINAL_GATEWAY, 0);
                    FixClient dealer = logOnWithReset(venue, gateway, account)) {
                dealer.sendRequest("D", "11=offer|38=10|" + offer);
                dealer.expectMessage("150=0");
            }
            copyDirectory(directory.resolve("fix-" + ORIGINAL_GATEWAY), directory.resolve("fix-" + RESTORED_GATEWAY));
            try (FixGateway gateway = venue.startGateway(ORIGINAL_GATEWAY, 0);
                    FixClient dealer = logOnWithReset(venue, gateway, account)) {
                dealer.sendRequest("G", "11=raise|41=offer|38=20|" + offer);
                dealer.expectMessage("150=5");
            }
            try (FixGateway gateway = venue.startGateway(RESTORED_GATEWAY, 0);
                    FixClient dealer = logOnWithReset(venue, gateway, account)) {
                dealer.expectMessage("150=5");
                dealer.sendMessage("5", "58=done");
                dealer.expectMessage("35=5");
            }

            try (FixGateway gateway = venue.startGateway(RESTORED_GATEWAY, 0);
                    FixClient dealer = logOnWithReset(venue, gateway, account)) {
                dealer.sendRequest("G", "97=Y|11=raise|41=offer|38=20|" + offer);
                assertThat(dealer.expectMessage("35=j")).contains("|58=OUTCOME_UNKNOWN");
            }
        }
    }

    private FixClient logOnWithReset(FixVenue venue, FixGateway gateway, String account) throws Exception {
        FixClient client = new FixClient(account, "")
                .discardCopiesOf(previousClient)
                .logOn(venue.openSocketToPort(gateway.getListenAddress().getPort()), PASSWORD_FIELD + "|141=Y");
        client.expectMessage("35=A");
        previousClient = client;
        return client;
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
