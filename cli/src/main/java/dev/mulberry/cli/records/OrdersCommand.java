package dev.mulberry.cli.records;

import dev.mulberry.cli.base.Table;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.OpenRequest;
import dev.mulberry.client.model.OpenRequestList;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import java.util.Comparator;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** The commands for open postings and orders. */
@Command(
        name = "orders",
        description = "List the open postings and orders.",
        subcommands = OrdersCommand.ListCommand.class)
public final class OrdersCommand {
    private static final Comparator<OpenRequest> LIST_ORDER = Comparator.<OpenRequest, String>comparing(
                    request -> request.instrument().symbol())
            .thenComparing(request -> request.owner().account())
            .thenComparingLong(OpenRequest::requestId);

    @Command(name = "list", description = "List the live postings and the waiting orders of all sites.")
    static final class ListCommand extends ReportCommand {
        @Override
        protected int runSession(Session session) {
            OpenRequestList list =
                    session.getReports().listOpenRequests(createFilter(session)).join();
            warnOfUnreachableSites(list.unreachableSites());
            Table table = new Table(
                    "instrument",
                    "request_id",
                    "account",
                    "firm",
                    "kind",
                    "site",
                    "side",
                    "price",
                    "quantity",
                    "filled",
                    "remaining",
                    "state");
            list.requests().stream()
                    .sorted(LIST_ORDER)
                    .forEach(request -> table.addRow(
                            request.instrument().symbol(),
                            request.requestId(),
                            request.owner().account(),
                            request.owner().firm(),
                            request.kind(),
                            Protocol.formatSite(request.site()),
                            request.side(),
                            Prices.toDecimal(request.price()),
                            request.quantity(),
                            request.filledQuantity(),
                            request.remainingQuantity(),
                            request.state()));
            printTable(table);
            return ExitCode.OK;
        }
    }
}
