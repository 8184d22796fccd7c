package dev.mulberry.cli.testbed;

import dev.mulberry.testbed.record.RecordFiles;
import dev.mulberry.testbed.record.RunRecord;
import dev.mulberry.testbed.report.RunReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Checks a recorded run again, merging the records of all its generators. It needs no cluster. */
@Command(
        name = "check",
        description = "Check the record of 'bench --record' against every promise. Exit 1 on any violation.")
public final class CheckCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Parameters(
            arity = "1..*",
            paramLabel = "DIR",
            description = "Searched for the record of each generator of one run.")
    private List<Path> directories = new ArrayList<>();

    @Option(
            names = "--output-directory",
            paramLabel = "DIR",
            description = "Write report.json, report.html and fills.csv of the merged run here.")
    private @Nullable Path outputDirectory;

    @Override
    public Integer call() throws IOException {
        try (RunRecord record = RecordFiles.readRecord(directories)) {
            RunReport report = RunReport.create(record, /* keepFills= */ outputDirectory != null);
            if (outputDirectory != null) {
                report.writeFiles(outputDirectory);
            }
            return printReport(spec, report, outputDirectory);
        }
    }

    /** Prints the summary of {@code report} and returns the exit code for it. */
    static int printReport(CommandSpec command, RunReport report, @Nullable Path outputDirectory) {
        PrintWriter output = command.commandLine().getOut();
        output.println();
        output.println(report.formatSummary());
        if (outputDirectory != null) {
            output.println("Charts and details: " + outputDirectory.resolve("report.html") + " and report.json");
        }
        return report.hasViolations() ? ExitCode.SOFTWARE : ExitCode.OK;
    }
}
