package dev.mulberry.cli.records;

import dev.mulberry.cli.base.SessionCommand;
import dev.mulberry.cli.base.Table;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.BustStatus;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.report.OperatorBust;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Reason;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Busts one fill, and waits until a second site has the bust. */
@Command(
        name = "bust",
        description = "Annul a trade and tell both parties. It returns no quantity, and is safe to repeat at any site.")
final class TradesBustCommand extends SessionCommand {
    private static final int MIN_ANSWER_TIMEOUT_SECONDS = 2;

    @Parameters(paramLabel = "FILL_ID", description = "The trade's fill_id, such as a0-17-4711.")
    private String fillId = "";

    @Option(names = "--reason", required = true, paramLabel = "TEXT", description = "Why. Both parties get this text.")
    private String reason = "";

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description = "How long to wait for an answer, and then for a second site. Default: ${DEFAULT-VALUE}.")
    private int waitSeconds = 5;

    @Override
    protected int runSession(Session session) {
        OperatorBust bust = session.getReports().bustFill(EventId.parse(fillId), reason);
        int timeoutSeconds = Math.max(waitSeconds, MIN_ANSWER_TIMEOUT_SECONDS);
        BustStatus accepted = awaitStatus(bust.getAcceptance(), timeoutSeconds)
                .orElseThrow(() -> new MulberryException(
                        Reason.OUTCOME_UNKNOWN,
                        "this site has not accepted the bust within " + timeoutSeconds
                                + " s; repeat it here or with --site"));
        BustStatus status = awaitStatus(bust.getConfirmation(), waitSeconds).orElse(accepted);
        Table table = new Table("fill_id", "instrument", "price", "quantity", "status", "bust_id", "durability");
        table.addRow(
                status.fillId().toString(),
                session.findInstrument(status.instrumentId()).join().symbol(),
                Prices.toDecimal(status.price()),
                status.quantity(),
                "BUSTED",
                String.valueOf(status.bustId()),
                status.confirmed() ? "CONFIRMED" : "ACCEPTED");
        printTable(table);
        if (!status.confirmed()) {
            throw new MulberryException(
                    Reason.OUTCOME_UNKNOWN,
                    "no second site has the bust after " + waitSeconds
                            + " s: it is in force at this site, and reaches the others at the heal. To tell their clients now, or if this site is lost, repeat it with --site");
        }
        return ExitCode.OK;
    }

    private static Optional<BustStatus> awaitStatus(CompletableFuture<BustStatus> status, int timeoutSeconds) {
        return status.thenApply(Optional::of)
                .completeOnTimeout(Optional.empty(), timeoutSeconds, TimeUnit.SECONDS)
                .join();
    }
}
