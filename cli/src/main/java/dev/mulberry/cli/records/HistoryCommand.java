package dev.mulberry.cli.records;

import com.fasterxml.jackson.databind.util.RawValue;
import dev.mulberry.cli.base.SessionCommand;
import dev.mulberry.cli.base.Table;
import dev.mulberry.cli.export.RangeSelector;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.HistoryDigest;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.model.HistoryQuery;
import dev.mulberry.protocol.HistoryView;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints the events of one instrument, or the digests of all shards. */
@Command(
        name = "history",
        description =
                "Show an instrument's events in the order that all sites agree on. Only operators see other accounts.",
        subcommands = {HistoryCommand.DigestCommand.class, ExportCommand.class})
public final class HistoryCommand extends SessionCommand {
    // Optional for picocli, which would otherwise demand it before a subcommand as well.
    @Parameters(arity = "0..1", paramLabel = "INSTRUMENT", description = "The instrument's symbol.")
    private @Nullable String symbol;

    @Option(
            names = "--live",
            description = "Include events that are not stable yet. They are in causal order, which may differ by site.")
    private boolean live;

    @Override
    protected int runSession(Session session) {
        if (symbol == null) {
            throw new IllegalArgumentException("INSTRUMENT is required; see mulberry history --help");
        }
        HistoryQuery query = HistoryQuery.ofInstrument(
                session.findInstrument(symbol).join(), live ? HistoryView.LIVE : HistoryView.STABLE);
        HistoryPage page;
        do {
            page = session.getHistory(query).join();
            printEvents(page.events());
            query = query.withAfter(page.nextCursor());
        } while (!page.endReached() && !getOutput().checkError());
        if (page.frontier() > 0 && RangeSelector.hasArchivedEvents(session::getDigest, query.shard())) {
            printNote("Retention has archived earlier events.");
        }
        printNote("The history is stable through " + formatTimestamp(page.frontier()) + ".");
        return ExitCode.OK;
    }

    private void printEvents(List<HistoryPage.Event> events) {
        if (!events.isEmpty()) {
            Table table = new Table("time", "event_id", "type", "fields");
            events.forEach(event -> table.addRow(
                    formatTimestamp(event.timestamp()),
                    event.eventId().toString(),
                    event.type(),
                    new RawValue(event.fieldsJson())));
            printTable(table);
        }
    }

    private static String formatTimestamp(long timestamp) {
        return Instant.EPOCH.plusNanos(timestamp).toString();
    }

    @Command(
            name = "digest",
            description = "Show the digest of each shard's stable history. Sites at the same frontier agree.")
    static final class DigestCommand extends SessionCommand {
        @Override
        protected int runSession(Session session) {
            Table table = new Table("shard", "frontier", "digest");
            for (int shard = 0; shard < session.getLogon().shardCount(); shard++) {
                HistoryDigest digest = session.getDigest(shard, 0).join();
                table.addRow(
                        shard,
                        formatTimestamp(digest.throughTimestamp()),
                        HexFormat.of().toHexDigits(digest.digest()));
            }
            printTable(table);
            return ExitCode.OK;
        }
    }
}
