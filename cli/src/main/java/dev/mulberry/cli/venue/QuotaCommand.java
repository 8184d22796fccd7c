package dev.mulberry.cli.venue;

import dev.mulberry.cli.base.SessionCommand;
import dev.mulberry.cli.base.Table;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.PostingQuota;
import dev.mulberry.node.control.AccountRow;
import dev.mulberry.protocol.AccountRoles;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

/** Prints the terms of the escrow equation for each posting of an instrument. */
@Command(name = "quota", description = "Show where each posting's quantity is. Shares and reserves are by site: a/b/c.")
public final class QuotaCommand extends SessionCommand {
    @Parameters(paramLabel = "INSTRUMENT", description = "The instrument's symbol.")
    private String symbol = "";

    @Override
    protected int runSession(Session session) {
        List<PostingQuota> postings =
                session.getQuota(session.findInstrument(symbol).join()).join();
        List<AccountRow> accounts =
                AccountRoles.readsAllAccounts(session.getLogon().role())
                        ? AccountsCommand.listAccounts(session)
                        : List.of();
        Table table = new Table(
                "account",
                "request_id",
                "home",
                "side",
                "price",
                "state",
                "issued",
                "filled",
                "retired",
                "shares",
                "reserves",
                "in_flight",
                "in_doubt",
                "stranded");
        for (PostingQuota posting : postings) {
            table.addRow(
                    posting.accountId() < accounts.size()
                            ? accounts.get(posting.accountId()).name()
                            : "",
                    posting.requestId(),
                    Protocol.formatSite(posting.homeSite()),
                    posting.side(),
                    Prices.toDecimal(posting.price()),
                    posting.state(),
                    posting.issued(),
                    posting.filled(),
                    posting.retired(),
                    posting.shares(),
                    posting.reserves(),
                    posting.inFlight(),
                    posting.inDoubt(),
                    posting.stranded());
        }
        printTable(table);
        return ExitCode.OK;
    }
}
