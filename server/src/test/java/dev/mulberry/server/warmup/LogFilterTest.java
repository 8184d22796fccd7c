package dev.mulberry.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.server.JavaCommand;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

class LogFilterTest {
    static final class LoggingProcess {
        private static final Logger LOGGER = LoggerFactory.getLogger(LoggingProcess.class);

        public static void main(String[] arguments) throws Exception {
            try (ExecutorService earlierThread = Executors.newSingleThreadExecutor();
                    ExecutorService laterThread = Executors.newSingleThreadExecutor()) {
                earlierThread.submit(() -> {}).get();
                try (var _ = new LogFilter()) {
                    LOGGER.error("filtering thread");
                    laterThread
                            .submit(() -> LOGGER.atWarn().log("later thread"))
                            .get();
                    earlierThread.submit(() -> LOGGER.info("earlier thread")).get();
                }
                laterThread.submit(() -> LOGGER.info("after the filter")).get();
            }
        }

        private LoggingProcess() {}
    }

    @Test
    void dropsOnlyTheLinesOfItsOwnThreadsWhileItIsOpen() throws IOException {
        Process process =
                new ProcessBuilder(JavaCommand.buildCommand(List.of(), LoggingProcess.class, List.of())).start();

        assertThat(process.errorReader(UTF_8)
                        .lines()
                        .filter(line -> line.contains("LoggingProcess"))
                        .map(line -> line.replaceFirst(".* - ", "")))
                .containsExactly("earlier thread", "after the filter");
    }
}
