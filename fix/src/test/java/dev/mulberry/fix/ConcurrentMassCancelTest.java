package dev.mulberry.fix;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.fix.session.SessionId;
import dev.mulberry.protocol.AccountRole;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A mass cancel ends a trader's order, whether it runs before, during or after another session's replace of that order.
 */
@Timeout(180)
class ConcurrentMassCancelTest {
    /** The replace follows the Logon and the order. */
    private static final int REPLACE_SEQUENCE = 3;

    @Test
    void aMassCancelOfAnotherSessionEndsAnOrderDuringItsReplace(@TempDir Path directory) throws Exception {
        CompletableFuture<Boolean> cancelReleased = new CompletableFuture<>();
        CompletableFuture<Boolean> replacementReleased = new CompletableFuture<>();
        try (FixVenue venue = FixVenue.startSmallVenue(directory)) {
            String bond = venue.addInstrument();
            String account = venue.addAccount(AccountRole.TRADER);
            GatewayContext context = venue.getContext(0);
            venue.crashAndRestartGateway(1, 0);
            try (FixClient trader = venue.logOn(0, account, "");
                    FixClient otherSession = venue.logOn(1, account, "")) {
                trader.sendRequest("D", "11=buy|54=1|40=2|44=99|38=10|" + bond);
                long orderId = Long.parseLong(FixClient.getField(trader.expectMessage("150=0"), 37));
                deferOutput(context, cancelReleased::join);
                trader.sendRequest("G", "11=replace|41=buy|54=1|40=2|44=100|38=10|" + bond);
                while (readNextInboundSequence(context, account) <= REPLACE_SEQUENCE) {
                    Thread.sleep(10);
                }
                deferOutput(context, replacementReleased::join);
                cancelReleased.complete(true);
                venue.awaitFinalReport(account, bond, orderId);

                otherSession.sendRequest("q", "11=mass|530=7");
                otherSession.expectMessage("35=r|531=7");
                replacementReleased.complete(true);

                assertThat(FixClient.getField(trader.receiveMessage(), 150))
                        .as("ExecType after the mass cancel")
                        .isEqualTo("4");
            } finally {
                cancelReleased.complete(true);
                replacementReleased.complete(true);
            }
        }
    }

    /** Runs {@code output} on the thread that releases all output of the gateway, behind that of the steps so far. */
    private static void deferOutput(GatewayContext context, Runnable output) throws Exception {
        context.eventLoop()
                .submit(() -> context.commit().runStep(() -> context.commit().deferOutput(output)))
                .get();
    }

    private static int readNextInboundSequence(GatewayContext context, String account) throws Exception {
        SessionId id = new SessionId(account, /* dropCopy= */ false);
        return context.eventLoop()
                .submit(() -> context.peekSessionState(id).messages().getNextInboundSequence())
                .get();
    }
}
