package dev.mulberry.cli.records;

import dev.mulberry.cli.base.Table;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.Trade;
import dev.mulberry.client.report.Positions;
import dev.mulberry.client.report.Positions.Grouping;
import dev.mulberry.client.report.Positions.Position;
import dev.mulberry.client.report.TradeReader;
import dev.mulberry.client.report.TradeSelection;
import java.util.List;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Sums the trades that this site has. */
@Command(name = "positions", description = "Show what each account or firm has bought and sold of each instrument.")
public final class PositionsCommand extends ReportCommand {
    @Mixin
    private DateOptions dateOptions = new DateOptions();

    @Option(names = "--by", paramLabel = "account|firm", description = "Whose trades a row sums. Default: account.")
    private Grouping grouping = Grouping.ACCOUNT;

    @Override
    protected int runSession(Session session) {
        TradeSelection selection = dateOptions.createSelection(session.getReports(), createFilter(session));
        Positions positions = new Positions(selection.filter(), grouping);
        try {
            TradeReader reader = session.getReports().readLiveTrades(selection).join();
            for (List<Trade> trades = reader.nextBatch().join();
                    !trades.isEmpty();
                    trades = reader.nextBatch().join()) {
                trades.forEach(positions::addTrade);
            }
            warnOfUnreachableSites(reader.getUnreachableSites());
        } catch (CompletionException e) {
            throw TradesExportCommand.addAdvice(e);
        }
        Table table = new Table(
                "firm",
                "account",
                "instrument",
                "bought",
                "sold",
                "net",
                "bought_value",
                "sold_value",
                "trades",
                "unconfirmed_trades",
                "busted_trades");
        for (Position position : positions.listPositions()) {
            table.addRow(
                    position.getOwner().firm(),
                    position.getOwner().account(),
                    position.getInstrument().symbol(),
                    position.getBoughtQuantity(),
                    position.getSoldQuantity(),
                    position.getNetQuantity(),
                    position.getBoughtValue().stripTrailingZeros(),
                    position.getSoldValue().stripTrailingZeros(),
                    position.getTradeCount(),
                    position.getUnconfirmedTradeCount(),
                    position.getBustedTradeCount());
        }
        printTable(table);
        return ExitCode.OK;
    }
}
