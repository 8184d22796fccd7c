package dev.mulberry.cli.venue;

import static dev.mulberry.cli.reference.CounterpartyFile.ALLOWED;
import static dev.mulberry.cli.reference.CounterpartyFile.CLIENT_FIRM;
import static dev.mulberry.cli.reference.CounterpartyFile.DEALER_FIRM;

import dev.mulberry.cli.base.SessionCommand;
import dev.mulberry.cli.base.Table;
import dev.mulberry.cli.reference.CounterpartyFile;
import dev.mulberry.client.Administration;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.ControlChange;
import dev.mulberry.client.model.CounterpartyDefinition;
import dev.mulberry.client.model.CounterpartyPermission;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sets and lists which client firms trade with which dealer firms. */
@Command(
        name = "counterparties",
        description = "Load, list, block or unblock the client firms that trade with a dealer firm.",
        subcommands = {
            CounterpartiesCommand.LoadCommand.class,
            CounterpartiesCommand.ListCommand.class,
            CounterpartiesCommand.BlockCommand.class,
            CounterpartiesCommand.UnblockCommand.class
        })
public final class CounterpartiesCommand {
    static String describeRepeat(List<String> pendingSites) {
        return " It applies there once the site is reachable. To apply it now, repeat the command with --site "
                + String.join(" and with --site ", pendingSites) + ".";
    }

    @Command(
            name = "load",
            description =
                    "Allow or block the pairs of firms of a CSV file. Other pairs, and dealers' own blocks, stay.")
    static final class LoadCommand extends FileLoadCommand {
        @Parameters(
                paramLabel = "FILE",
                description =
                        "A CSV file with the columns dealer_firm, client_firm and allowed. The client firm * stands for all that have no row.")
        private Path file = Path.of("");

        @Override
        CompletableFuture<String> sendChange(Session session) throws IOException {
            return new Administration(session).loadCounterparties(readFile(session));
        }

        @Override
        String describeRemedy(List<String> pendingSites) {
            return describeRepeat(pendingSites);
        }

        @Override
        Table tabulateChanges(Session session) throws IOException {
            List<CounterpartyDefinition> permissions = readFile(session);
            Set<CounterpartyDefinition> existing = session.listCounterparties().join().stream()
                    .map(row ->
                            new CounterpartyDefinition(row.dealerFirm(), row.clientFirm(), !row.blockedByOperator()))
                    .collect(Collectors.toSet());
            Table table = new Table(DEALER_FIRM, CLIENT_FIRM, ALLOWED);
            permissions.stream()
                    .filter(permission -> !existing.contains(permission))
                    .forEach(row -> table.addRow(row.dealerFirm(), row.clientFirm(), row.allowed()));
            return table;
        }

        private List<CounterpartyDefinition> readFile(Session session) throws IOException {
            return new CounterpartyFile(AccountsCommand.listAccounts(session))
                    .readPermissions(file, ignoredColumns, this::printNote);
        }
    }

    @Command(name = "list", description = "List the pairs that have a permission. A dealer sees those of its own firm.")
    static final class ListCommand extends SessionCommand {
        @Option(names = "--firm", paramLabel = "NAME", description = "List only this dealer firm.")
        private String dealerFirm = "";

        @Override
        protected int runSession(Session session) {
            Table table = new Table(DEALER_FIRM, CLIENT_FIRM, ALLOWED, "blocked_by");
            for (CounterpartyPermission row :
                    session.listCounterparties(dealerFirm).join()) {
                table.addRow(row.dealerFirm(), row.clientFirm(), row.isAllowed(), describeBlockers(row));
            }
            printTable(table);
            return ExitCode.OK;
        }

        private static String describeBlockers(CounterpartyPermission permission) {
            if (permission.blockedByOperator()) {
                return permission.blockedByDealer() ? "both" : "operator";
            }
            return permission.blockedByDealer() ? "dealer" : "";
        }
    }

    @Command(name = "block", description = "As a dealer, stop a client firm from trading with your firm.")
    static final class BlockCommand extends DealerChangeCommand {
        @Parameters(paramLabel = "FIRM", description = "The client firm.")
        private String clientFirm = "";

        @Override
        CompletableFuture<ControlChange> sendDealerChange(Session session) {
            return session.blockCounterparty(clientFirm);
        }
    }

    @Command(name = "unblock", description = "As a dealer, end your firm's block of a client firm.")
    static final class UnblockCommand extends DealerChangeCommand {
        @Parameters(paramLabel = "FIRM", description = "The client firm.")
        private String clientFirm = "";

        @Override
        CompletableFuture<ControlChange> sendDealerChange(Session session) {
            return session.unblockCounterparty(clientFirm);
        }
    }
}
