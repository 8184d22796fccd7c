package dev.mulberry.cli.trading;

import dev.mulberry.cli.base.SessionCommand;
import dev.mulberry.cli.base.Table;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.Book;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Side;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints an instrument's book as a ladder, with the highest price at the top. */
@Command(
        name = "book",
        description = "Show an instrument's offers and bids, with the size at this site and venue-wide.")
public final class BookCommand extends SessionCommand {
    private static final Duration UPDATE_INTERVAL = Duration.ofMillis(500);

    @Parameters(paramLabel = "INSTRUMENT", description = "The instrument's symbol.")
    private String symbol = "";

    @Option(names = "--depth", description = "Price levels per side. Default: ${DEFAULT-VALUE}.")
    private int depth = 10;

    @Option(names = "--watch", description = "Print it again after each change, until interrupted.")
    private boolean watch;

    @Override
    protected int runSession(Session session) {
        Instrument instrument = session.findInstrument(symbol).join();
        if (watch) {
            CompletableFuture<Void> outputFailure = new CompletableFuture<>();
            CompletableFuture<Void> subscription = session.subscribeToBook(instrument, depth, UPDATE_INTERVAL, book -> {
                printBook(book);
                if (getOutput().checkError()) {
                    outputFailure.complete(null);
                }
            });
            CompletableFuture.anyOf(subscription, outputFailure).join();
        } else {
            printBook(session.getBook(instrument, depth).join());
        }
        return ExitCode.OK;
    }

    private void printBook(Book book) {
        Table table = new Table("side", "price", "local_quantity", "venue_quantity", "postings");
        book.offers().reversed().forEach(level -> addLevel(table, Side.SELL, level));
        book.bids().forEach(level -> addLevel(table, Side.BUY, level));
        printTable(table);
        if (book.halted()) {
            printNote("Trading in " + symbol + " is halted.");
        }
    }

    private static void addLevel(Table table, Side side, Book.Level level) {
        table.addRow(
                side,
                Prices.toDecimal(level.price()),
                level.localQuantity(),
                level.venueQuantity(),
                level.postingCount());
    }
}
