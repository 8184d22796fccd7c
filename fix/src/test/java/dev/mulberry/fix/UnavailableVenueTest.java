package dev.mulberry.fix;

import static dev.mulberry.fix.FixVenue.PASSWORD_FIELD;

import dev.mulberry.fix.order.VenueBridge;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.testbed.cluster.Fault;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Has a cluster of its own, because a site stays paused for the whole request timeout of 30 s. */
@Timeout(300)
class UnavailableVenueTest {
    private static final int READ_TIMEOUT_MILLIS = 90_000;

    @Test
    void aMassCancelWhoseSymbolLookupTimesOutEndsTheConnectionAndCanBeResent(@TempDir Path directory) throws Exception {
        try (FixVenue venue = new FixVenue(
                        directory,
                        options -> options.nodesPerSite(1)
                                .replicaCount(1)
                                .shardCount(1)
                                .maxClockOffset(Duration.ZERO)
                                .nodeSetting("cores", "1"));
                FixClient dealer = new FixClient(venue.addAccount(AccountRole.DEALER), "")) {
            String massCancel = "11=cancel|530=1|" + venue.addInstrument();
            Socket socket = venue.openSocket(0);
            socket.setSoTimeout(READ_TIMEOUT_MILLIS);
            dealer.logOn(socket, PASSWORD_FIELD).expectMessage("35=A");
            venue.getCluster().applyFault(Fault.parse("pause", "a1", ""));

            dealer.sendRequest("q", massCancel);

            dealer.expectMessage("35=5|58=" + VenueBridge.UNAVAILABLE_TEXT);
            venue.getCluster().applyFault(Fault.parse("resume", "a1", ""));
            dealer.resumeSession(() -> venue.openSocket(0), PASSWORD_FIELD);
            dealer.sendRequest("q", massCancel);
            while (!dealer.receiveMessage().contains("|531=1|")) {}
        }
    }
}
