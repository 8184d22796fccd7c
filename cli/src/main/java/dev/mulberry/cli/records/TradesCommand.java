package dev.mulberry.cli.records;

import picocli.CommandLine.Command;

/** The commands for trades. */
@Command(
        name = "trades",
        description = "Export the trades, or bust one.",
        subcommands = {TradesExportCommand.class, TradesBustCommand.class})
public final class TradesCommand {}
