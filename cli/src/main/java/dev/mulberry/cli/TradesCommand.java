package dev.mulberry.cli;

import picocli.CommandLine.Command;

/** The commands for trades. */
@Command(
        name = "trades",
        description = "Export the trades, or bust one.",
        subcommands = {TradesExportCommand.class, TradesBustCommand.class})
final class TradesCommand {}
