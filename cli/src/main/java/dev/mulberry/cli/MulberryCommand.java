package dev.mulberry.cli;

import dev.mulberry.cli.base.ErrorMessages;
import dev.mulberry.cli.base.TimeConverter;
import dev.mulberry.cli.operations.BackupCommand;
import dev.mulberry.cli.operations.DoctorCommand;
import dev.mulberry.cli.operations.FixCommand;
import dev.mulberry.cli.operations.InitCommand;
import dev.mulberry.cli.operations.NodeCommand;
import dev.mulberry.cli.operations.RestoreCommand;
import dev.mulberry.cli.operations.SiteCommand;
import dev.mulberry.cli.operations.StatusCommand;
import dev.mulberry.cli.records.AccessLogCommand;
import dev.mulberry.cli.records.AuditCommand;
import dev.mulberry.cli.records.ExplainCommand;
import dev.mulberry.cli.records.HistoryCommand;
import dev.mulberry.cli.records.OrdersCommand;
import dev.mulberry.cli.records.PositionsCommand;
import dev.mulberry.cli.records.TradesCommand;
import dev.mulberry.cli.testbed.BenchCommand;
import dev.mulberry.cli.testbed.CheckCommand;
import dev.mulberry.cli.testbed.ClusterCommand;
import dev.mulberry.cli.testbed.DemoCommand;
import dev.mulberry.cli.testbed.ProbeCommand;
import dev.mulberry.cli.testbed.SimulateCommand;
import dev.mulberry.cli.trading.BookCommand;
import dev.mulberry.cli.trading.JsonSessionCommand;
import dev.mulberry.cli.trading.TradingCommands;
import dev.mulberry.cli.venue.AccountsCommand;
import dev.mulberry.cli.venue.ChangesCommand;
import dev.mulberry.cli.venue.CounterpartiesCommand;
import dev.mulberry.cli.venue.FirmsCommand;
import dev.mulberry.cli.venue.InstrumentsCommand;
import dev.mulberry.cli.venue.QuotaCommand;
import dev.mulberry.cli.venue.QuoteProtectionCommand;
import dev.mulberry.cli.venue.ScheduleCommand;
import dev.mulberry.cli.venue.VenueCommands;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Currency;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The {@code mulberry} command: the list of subcommands and their shared error handling. */
@Command(
        name = "mulberry",
        description = "An order-matching event log for a venue run from three data centers.",
        mixinStandardHelpOptions = true,
        versionProvider = MulberryCommand.VersionProvider.class,
        scope = ScopeType.INHERIT,
        subcommands = {
            DemoCommand.class,
            BenchCommand.class,
            CheckCommand.class,
            ProbeCommand.class,
            SimulateCommand.class,
            ClusterCommand.class,
            InitCommand.class,
            NodeCommand.class,
            FixCommand.class,
            DoctorCommand.class,
            SiteCommand.class,
            TradingCommands.PostCommand.class,
            TradingCommands.AmendCommand.class,
            TradingCommands.OrderCommand.class,
            TradingCommands.CancelCommand.class,
            JsonSessionCommand.class,
            BookCommand.class,
            QuotaCommand.class,
            OrdersCommand.class,
            PositionsCommand.class,
            TradesCommand.class,
            HistoryCommand.class,
            ExplainCommand.class,
            AccessLogCommand.class,
            AuditCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            StatusCommand.class,
            InstrumentsCommand.class,
            AccountsCommand.class,
            CounterpartiesCommand.class,
            FirmsCommand.class,
            QuoteProtectionCommand.class,
            ChangesCommand.class,
            VenueCommands.HaltCommand.class,
            VenueCommands.CloseCommand.class,
            VenueCommands.PreOpenCommand.class,
            VenueCommands.ResumeCommand.class,
            ScheduleCommand.class,
            VenueCommands.PolicyCommand.class,
            CommandLine.HelpCommand.class,
        })
public final class MulberryCommand {
    private static final int S_IFMT = 0xF000;
    private static final int S_IFIFO = 0x1000;

    @Option(names = "--stack-trace", scope = ScopeType.INHERIT, description = "Print the stack trace of an error.")
    private boolean printStackTrace;

    public static void main(String[] arguments) {
        // picocli's own writer hides the write errors of System.out.
        System.exit(createCommandLine(isOutputAPipe())
                .setOut(new PrintWriter(System.out, /* autoFlush= */ true, System.out.charset()))
                .execute(arguments));
    }

    /** Returns the parser with every subcommand. A subcommand reports an error by throwing with a clear message. */
    public static CommandLine createCommandLine() {
        return createCommandLine(/* writesToPipe= */ false);
    }

    private static CommandLine createCommandLine(boolean writesToPipe) {
        MulberryCommand command = new MulberryCommand();
        return new CommandLine(command)
                .setExpandAtFiles(false)
                .registerConverter(Instant.class, new TimeConverter())
                .registerConverter(Currency.class, MulberryCommand::parseCurrency)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionStrategy(root -> executeCommand(root, writesToPipe))
                .setExecutionExceptionHandler((error, commandLine, _) -> command.reportError(error, commandLine));
    }

    private static Currency parseCurrency(String text) {
        try {
            return Currency.getInstance(text.toUpperCase(Locale.ROOT));
        } catch (IllegalArgumentException _) {
            throw new CommandLine.TypeConversionException(
                    "'" + text + "' is not an ISO 4217 currency code such as USD");
        }
    }

    private static int executeCommand(ParseResult root, boolean writesToPipe) {
        for (ParseResult parent = root; parent.hasSubcommand(); parent = parent.subcommand()) {
            rejectIgnoredArguments(parent);
        }
        int exitCode = new CommandLine.RunLast().execute(root);
        CommandLine commandLine = root.commandSpec().commandLine();
        if (exitCode == CommandLine.ExitCode.OK && commandLine.getOut().checkError() && !writesToPipe) {
            commandLine
                    .getErr()
                    .println("mulberry: the command ran, but standard output is closed or its disk is full");
            return CommandLine.ExitCode.SOFTWARE;
        }
        return exitCode;
    }

    /** A write to a pipe fails only once its reader, such as {@code head}, has exited and needs no more. */
    private static boolean isOutputAPipe() {
        try {
            int mode = (int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode");
            return (mode & S_IFMT) == S_IFIFO;
        } catch (IOException _) {
            return false;
        }
    }

    /** Only the last subcommand runs, so {@code history --site b export} would otherwise export from site a. */
    private static void rejectIgnoredArguments(ParseResult parent) {
        String subcommand = parent.subcommand().commandSpec().name();
        for (ArgSpec argument : parent.matchedArgs()) {
            if (argument.scopeType() != ScopeType.INHERIT
                    && !(argument instanceof OptionSpec option && (option.usageHelp() || option.versionHelp()))) {
                throw new CommandLine.ParameterException(
                        parent.subcommand().commandSpec().commandLine(),
                        (argument instanceof OptionSpec option ? option.longestName() : argument.paramLabel())
                                + " has no effect before '" + subcommand + "'");
            }
        }
    }

    private int reportError(Throwable error, CommandLine commandLine) {
        Throwable cause = error.getCause();
        if (cause != null && (error instanceof CompletionException || error instanceof ExecutionException)) {
            return reportError(cause, commandLine);
        }
        commandLine.getErr().println("mulberry: " + ErrorMessages.describeError(error));
        if (printStackTrace) {
            error.printStackTrace(commandLine.getErr());
        }
        return CommandLine.ExitCode.SOFTWARE;
    }

    static final class VersionProvider implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {
                "mulberry " + MulberryCommand.class.getPackage().getImplementationVersion()
            };
        }
    }
}
