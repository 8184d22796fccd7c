package dev.mulberry.cli.records;

import dev.mulberry.cli.export.HistoryAudit;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Checks history exports offline. */
@Command(
        name = "audit",
        description = "Prove from an operator's history export that nothing was oversold. Exit 1 on any violation.")
public final class AuditCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Parameters(arity = "1..*", paramLabel = "FILE", description = "An export, or consecutive exports, oldest first.")
    private List<Path> files = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        HistoryAudit audit = new HistoryAudit();
        for (Path file : files) {
            audit.checkFile(file);
        }
        PrintWriter output = spec.commandLine().getOut();
        audit.getListedViolations().forEach(output::println);
        output.println(audit.formatSummary());
        return audit.getViolationCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
