package dev.mulberry.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.server.config.ConfigurationException;
import dev.mulberry.server.config.NodeResources;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Tries a node's JVM options in a child process. A JVM that refuses an option exits with 1, which a service manager
 * cannot distinguish from a crash.
 */
public final class JvmOptionCheck {
    private static final List<String> OPTION_VARIABLES =
            List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");

    /** An agent, such as a debugger's, can suspend the child indefinitely. */
    private static final long TIMEOUT_SECONDS = 30;

    private JvmOptionCheck() {}

    /**
     * Throws a {@link ConfigurationException} if the JVM refuses the options. With only built-in options, it starts no
     * process.
     */
    public static void verifyOptions(NodeResources resources) throws IOException, InterruptedException {
        if (resources.extraJvmOptions().isEmpty()
                && OPTION_VARIABLES.stream().noneMatch(System.getenv()::containsKey)) {
            return;
        }
        List<String> options = new ArrayList<>(resources.getJvmOptions());
        options.addAll(List.of("-XX:-AlwaysPreTouch", "--dry-run"));
        Process process = new ProcessBuilder(JavaCommand.buildCommand(options, ServerProcess.class, List.of()))
                .redirectErrorStream(true)
                .start();
        CompletableFuture.delayedExecutor(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .execute(process.toHandle()::destroyForcibly);
        String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
        // A restart can succeed after a signal or a shortage of memory.
        if (process.waitFor() == 1 && !output.contains("insufficient memory")) {
            throw new ConfigurationException("the JVM refuses its options; correct jvm_options "
                    + resources.extraJvmOptions() + " or the variables " + OPTION_VARIABLES + ":\n" + output);
        }
    }
}
