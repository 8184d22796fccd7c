package dev.mulberry.cli;

import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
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
            BookCommand.class,
            QuotaCommand.class,
            HistoryCommand.class,
            AuditCommand.class,
            StatusCommand.class,
            InstrumentsCommand.class,
            AccountsCommand.class,
            VenueCommands.HaltCommand.class,
            VenueCommands.ResumeCommand.class,
            VenueCommands.PolicyCommand.class,
            CommandLine.HelpCommand.class,
        })
public final class MulberryCommand {
    @Option(names = "--stack-trace", scope = ScopeType.INHERIT, description = "Print the stack trace of an error.")
    private boolean printStackTrace;

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    /** Returns the parser with every subcommand. A subcommand reports an error by throwing with a clear message. */
    public static CommandLine createCommandLine() {
        MulberryCommand command = new MulberryCommand();
        return new CommandLine(command)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler((error, commandLine, _) -> command.reportError(error, commandLine));
    }

    private int reportError(Throwable error, CommandLine commandLine) {
        Throwable cause = error.getCause();
        if (cause != null && (error instanceof CompletionException || error instanceof ExecutionException)) {
            return reportError(cause, commandLine);
        }
        commandLine.getErr().println("mulberry: " + Objects.requireNonNullElse(error.getMessage(), error.toString()));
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
