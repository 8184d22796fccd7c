package dev.mulberry.cli.records;

import dev.mulberry.cli.base.SessionCommand;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.ReportFilter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that lists trades, positions or open requests, with the options that narrow the list. */
abstract class ReportCommand extends SessionCommand {
    @Option(
            names = "--for",
            paramLabel = "ACCOUNT",
            description = "Only this account. Default: all that --account may see.")
    private @Nullable String account;

    @Option(names = "--firm", paramLabel = "NAME", description = "Only this firm's accounts.")
    private @Nullable String firm;

    @Option(names = "--instrument", paramLabel = "SYMBOL", description = "Only this instrument.")
    private @Nullable String symbol;

    final ReportFilter createFilter(Session session) {
        if ("".equals(account) || "".equals(firm)) {
            throw new IllegalArgumentException("--for and --firm must not be empty; leave them out to select all");
        }
        return new ReportFilter(
                Objects.requireNonNullElse(account, ""),
                Objects.requireNonNullElse(firm, ""),
                symbol == null ? null : session.findInstrument(symbol).join());
    }
}
