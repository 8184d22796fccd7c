package dev.mulberry.server.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
@Timeout(60)
class DsyncFileTest {
    private static final int PIPE_BYTES = 64 << 10;
    private static final int O_DSYNC = 0x1000;

    @Test
    void keepsDsyncAfterEnablingDirectIo(@TempDir Path directory) throws IOException {
        try (DsyncFile file = new DsyncFile(Files.createFile(directory.resolve("0.log")), /* mayUseDirectIo= */ true)) {
            String flagsLine = Files.readAllLines(Path.of("/proc/self/fdinfo/" + file.getDescriptor()))
                    .get(1);

            assertThat(Integer.parseInt(flagsLine.replace("flags:\t", ""), 8) & O_DSYNC)
                    .isEqualTo(O_DSYNC);
        }
    }

    @Test
    void waitsForAWriteThatOutlivesItsDescriptor(@TempDir Path directory) throws Exception {
        Path path = directory.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", path.toString()).start().waitFor())
                .isZero();
        try (Arena arena = Arena.ofConfined();
                IoUring ring = createRingOrSkipTest();
                RandomAccessFile pipe = new RandomAccessFile(path.toFile(), "rw")) {
            pipe.write(new byte[PIPE_BYTES]);
            try (DsyncFile file = new DsyncFile(path, /* mayUseDirectIo= */ true)) {
                ring.setFile(file);
                ring.submitWrite(0, arena.allocate(1).address(), 1);
            }
            FutureTask<Boolean> waitTask = new FutureTask<>(() -> {
                DsyncFile.waitForWrites(path);
                return true;
            });
            Thread.ofPlatform().daemon().start(waitTask);
            assertThat(catchThrowable(() -> waitTask.get(200, TimeUnit.MILLISECONDS)))
                    .isInstanceOf(TimeoutException.class);

            pipe.readFully(new byte[PIPE_BYTES + 1]);

            assertThat(waitTask.get()).isTrue();
            assertThat(ring.takeCompletion()).isEqualTo(1);
        }
    }

    private static IoUring createRingOrSkipTest() {
        try {
            return IoUring.createRing();
        } catch (IOException e) {
            return abort(e.toString());
        }
    }
}
