package dev.mulberry.cli.venue;

import dev.mulberry.cli.base.DurationConverter;
import dev.mulberry.cli.base.SessionCommand;
import dev.mulberry.cli.base.Table;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.ControlChange;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Sets and lists the value that a dealer's postings may trade within an interval. */
@Command(
        name = "quote-protection",
        description = "Set, remove or list the traded value at which a dealer's postings are withdrawn.",
        subcommands = {
            QuoteProtectionCommand.SetCommand.class,
            QuoteProtectionCommand.RemoveCommand.class,
            QuoteProtectionCommand.ListCommand.class
        })
public final class QuoteProtectionCommand {
    @Command(
            name = "set",
            description = "As a dealer, have all your postings withdrawn when they trade a value within an interval.")
    static final class SetCommand extends DealerChangeCommand {
        @Option(
                names = "--max-value",
                required = true,
                paramLabel = "N",
                description = "The value, in units of the currency.")
        private long maxValue;

        @Option(
                names = "--interval",
                required = true,
                paramLabel = "DURATION",
                converter = DurationConverter.class,
                description = "100ms to 60m.")
        private Duration interval = Duration.ZERO;

        @Override
        CompletableFuture<ControlChange> sendDealerChange(Session session) {
            return session.setQuoteProtection(maxValue, interval);
        }
    }

    @Command(name = "remove", description = "As a dealer, end your quote protection.")
    static final class RemoveCommand extends DealerChangeCommand {
        @Override
        CompletableFuture<ControlChange> sendDealerChange(Session session) {
            return session.setQuoteProtection(0, Duration.ZERO);
        }
    }

    @Command(name = "list", description = "List the quote protections. A dealer sees its own.")
    static final class ListCommand extends SessionCommand {
        @Override
        protected int runSession(Session session) {
            Table table = new Table("account", "max_value", "interval_ms");
            session.listQuoteProtections()
                    .join()
                    .forEach(row -> table.addRow(
                            row.account(), row.maxValue(), row.interval().toMillis()));
            printTable(table);
            return ExitCode.OK;
        }
    }
}
