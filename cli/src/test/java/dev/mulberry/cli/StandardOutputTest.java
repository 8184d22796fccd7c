package dev.mulberry.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.mulberry.server.JavaCommand;
import java.io.File;
import java.util.List;
import org.junit.jupiter.api.Test;

class StandardOutputTest {
    private final ProcessBuilder helpCommand =
            new ProcessBuilder(JavaCommand.buildCommand(List.of(), MulberryCommand.class, List.of("--help")));

    @Test
    void aPipeWhoseReaderHasExitedIsNoError() throws Exception {
        Process process = helpCommand.start();
        process.getInputStream().close();

        assertThat(new String(process.getErrorStream().readAllBytes(), UTF_8)).doesNotContain("standard output");
        assertThat(process.waitFor()).isZero();
    }

    @Test
    void aFullDeviceIsAnError() throws Exception {
        File fullDevice = new File("/dev/full");
        assumeThat(fullDevice).exists();
        Process process = helpCommand.redirectOutput(fullDevice).start();

        assertThat(new String(process.getErrorStream().readAllBytes(), UTF_8)).contains("disk is full");
        assertThat(process.waitFor()).isOne();
    }
}
