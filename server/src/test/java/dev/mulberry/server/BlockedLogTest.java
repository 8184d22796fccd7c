package dev.mulberry.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class BlockedLogTest {
    /** Sets the process up as a node does, logs the given number of lines, and fails. */
    static final class LoggingProcess {
        private LoggingProcess() {}

        public static void main(String[] arguments) {
            ServerProcess.exitOnUncaughtException();
            for (int line = 0; line < Integer.parseInt(arguments[0]); line++) {
                LoggerFactory.getLogger(LoggingProcess.class).error("{}", "x".repeat(1000));
            }
            throw new IllegalStateException("expected failure");
        }
    }

    @Test
    void processRunsAndExitsWhileNobodyReadsItsLog() throws Exception {
        assertThat(runProcess(5_000)).doesNotContain("expected failure");
    }

    @Test
    void lastLinesPrecedeTheExit() throws Exception {
        assertThat(runProcess(1)).contains("stopping the node: expected failure");
    }

    /** Returns the standard error, which is read only after the exit. */
    private static String runProcess(int lineCount) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        LoggingProcess.class.getName(),
                        Integer.toString(lineCount))
                .start();
        try {
            assertThat(process.waitFor(30, TimeUnit.SECONDS))
                    .as("the process has exited")
                    .isTrue();
            assertThat(process.exitValue()).isEqualTo(ServerProcess.FAILURE_EXIT_STATUS);
            return new String(process.getErrorStream().readAllBytes(), UTF_8);
        } finally {
            process.destroyForcibly();
        }
    }
}
