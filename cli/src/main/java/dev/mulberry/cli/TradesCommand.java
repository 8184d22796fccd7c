package dev.mulberry.cli;

import picocli.CommandLine.Command;

/** The commands for trades. */
@Command(name = "trades", description = "Export the trades.", subcommands = TradesExportCommand.class)
final class TradesCommand {}
