package dev.mulberry.server.os;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.mulberry.server.JavaCommand;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class MemoryHolderTest {
    /** Prints whether it has a holder, and waits until it is killed or its input ends. */
    static final class HeldProcess {
        public static void main(String[] arguments) throws IOException {
            System.out.println(MemoryHolder.startHolder());
            var _ = System.in.read();
        }

        private HeldProcess() {}
    }

    @Test
    @Timeout(60)
    void holderRunsUntilTheProcessIsKilled() throws IOException, InterruptedException {
        Process process = new ProcessBuilder(JavaCommand.buildCommand(List.of(), HeldProcess.class, List.of())).start();
        try {
            assumeThat(process.inputReader(UTF_8).readLine()).isNotEqualTo("false");
            ProcessHandle holder = process.children().findFirst().orElseThrow();
            assertThat(holder.info().command()).isEqualTo(process.info().command());

            process.toHandle().destroyForcibly();

            // An exited process has no command, even if no init process reaps it.
            while (holder.info().command().isPresent()
                    && !Thread.currentThread().isInterrupted()) {
                Thread.onSpinWait();
            }
        } finally {
            process.destroyForcibly().waitFor();
        }
    }
}
