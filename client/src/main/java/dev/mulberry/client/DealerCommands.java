package dev.mulberry.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.client.model.ControlChange;
import dev.mulberry.client.model.CounterpartyPermission;
import dev.mulberry.client.model.QuoteProtection;
import dev.mulberry.protocol.CommandBody;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs the commands that a dealer may send, and decodes their results. */
final class DealerCommands {
    private final Session session;

    DealerCommands(Session session) {
        this.session = session;
    }

    CompletableFuture<ControlChange> runChange(String name, String... arguments) {
        return runCommand(name, arguments)
                .thenApply(rows -> new ControlChange(
                        rows.get(0).get(0),
                        rows.stream().skip(1).map(row -> row.get(0)).toList()));
    }

    CompletableFuture<List<CounterpartyPermission>> listCounterparties(String dealerFirm) {
        return appendPages(
                        lastRow -> runCommand("list-counterparties", dealerFirm, lastRow.get(0), lastRow.get(1)),
                        new ArrayList<>())
                .thenApply(rows -> rows.stream()
                        .map(row -> new CounterpartyPermission(
                                row.get(0),
                                row.get(1),
                                Boolean.parseBoolean(row.get(2)),
                                Boolean.parseBoolean(row.get(3))))
                        .toList());
    }

    CompletableFuture<List<QuoteProtection>> listQuoteProtections() {
        return appendPages(lastRow -> runCommand("list-quote-protections", lastRow.get(0)), new ArrayList<>())
                .thenApply(rows -> rows.stream()
                        .map(row -> new QuoteProtection(
                                row.get(0), Long.parseLong(row.get(1)), Duration.ofMillis(Long.parseLong(row.get(2)))))
                        .toList());
    }

    /**
     * Reads until a page is empty. {@code pageReader} gets the last row so far, whose values are empty for the first
     * page.
     */
    private static CompletableFuture<List<List<String>>> appendPages(
            Function<List<String>, CompletableFuture<List<List<String>>>> pageReader, List<List<String>> rows) {
        return pageReader
                .apply(rows.isEmpty() ? List.of("", "") : rows.get(rows.size() - 1))
                .thenCompose(page ->
                        rows.addAll(page) ? appendPages(pageReader, rows) : CompletableFuture.completedFuture(rows));
    }

    private CompletableFuture<List<List<String>>> runCommand(String name, String... arguments) {
        return session.runOperatorCommand("dealer." + name, arguments)
                .thenApply(result -> CommandBody.decodeRows(result.getBytes(UTF_8)));
    }
}
