package dev.mulberry.audit.recorder;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.audit.record.CommandResult;
import dev.mulberry.cli.MulberryCommand;
import dev.mulberry.server.JavaCommand;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@code mulberry} command in a process of its own, as an operator does. */
public final class CommandRunner {
    private static final Logger LOG = LoggerFactory.getLogger(CommandRunner.class);

    private CommandRunner() {}

    public static CommandResult runCommand(List<String> arguments) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(JavaCommand.buildCommand(List.of(), MulberryCommand.class, arguments))
                .redirectErrorStream(true)
                .start();
        try {
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            int exitStatus = process.waitFor();
            LOG.info(
                    "mulberry {} exited with {}: {}",
                    String.join(" ", arguments),
                    exitStatus,
                    output.lines().reduce("", (_, line) -> line));
            return new CommandResult(arguments, exitStatus, output);
        } finally {
            process.destroyForcibly();
        }
    }
}
