package dev.mulberry.server.os;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.mulberry.server.JavaCommand;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(60)
@EnabledOnOs(OS.LINUX)
class MemoryHolderTest {
    private static final List<String> AS_PROCESS_1 =
            List.of("unshare", "--user", "--map-root-user", "--pid", "--kill-child");

    private Process process;
    private Socket socket;

    /** Starts holders, connects to a loopback port, prints whether it has them, and waits until its input ends. */
    static final class HeldProcess {
        public static void main(String[] arguments) throws IOException {
            boolean hasHolders = true;
            for (int i = 0; i < Integer.parseInt(arguments[0]); i++) {
                hasHolders &= MemoryHolder.startHolder();
            }
            try (var _ = new Socket(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[1]))) {
                System.out.println(hasHolders);
                var _ = System.in.read();
            }
        }

        private HeldProcess() {}
    }

    @AfterEach
    void stopProcess() throws IOException, InterruptedException {
        if (process != null) {
            process.destroyForcibly().waitFor();
        }
        if (socket != null) {
            socket.close();
        }
    }

    /**
     * A stopped second holder keeps the memory and the descriptor table, so only an explicit close ends the connection.
     */
    @Test
    void closesTheSocketOfAKilledProcessBeforeItsMemoryIsFreed() throws IOException, InterruptedException {
        startProcess(List.of(), 2);
        List<ProcessHandle> holders = process.children().toList();
        ProcessHandle stoppedHolder = holders.getLast();
        try {
            assertThat(runCommand(List.of("sh", "-c", "kill -STOP " + stoppedHolder.pid())))
                    .isZero();

            process.toHandle().destroyForcibly();

            assertThat(socket.getInputStream().read()).isEqualTo(-1);
            // An exited process has no command, even if no init process reaps it.
            while (holders.getFirst().info().command().isPresent()) {
                Thread.sleep(1);
            }
            assertThat(stoppedHolder.info().command()).isPresent();
        } finally {
            stoppedHolder.destroyForcibly();
        }
    }

    /**
     * The holder of process 1 is killed with it, and a socket that it shared would stay open until the memory is freed.
     */
    @Test
    void sharesNoSocketWithProcess1() throws IOException, InterruptedException {
        assumeThat(runCommand(List.of("sh", "-c", String.join(" ", AS_PROCESS_1) + " true")))
                .isZero();
        startProcess(AS_PROCESS_1, 1);
        ProcessHandle heldProcess = process.children().findFirst().orElseThrow();

        assertThat(countSockets(heldProcess)).isPositive();
        assertThat(countSockets(heldProcess.children().findFirst().orElseThrow()))
                .isZero();

        heldProcess.destroyForcibly();
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    private void startProcess(List<String> commandPrefix, int holderCount) throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            List<String> command = new ArrayList<>(commandPrefix);
            command.addAll(JavaCommand.buildCommand(
                    List.of("-XX:-UsePerfData"),
                    HeldProcess.class,
                    List.of(Integer.toString(holderCount), Integer.toString(listener.getLocalPort()))));
            process = new ProcessBuilder(command).start();
            String hasHolders = process.inputReader(UTF_8).readLine();
            assertThat(hasHolders).isIn("true", "false");
            assumeThat(hasHolders).as("whether this system allows a holder").isEqualTo("true");
            socket = listener.accept();
            socket.setSoTimeout(30_000);
        }
    }

    private static int countSockets(ProcessHandle handle) throws IOException {
        int socketCount = 0;
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + handle.pid() + "/fd"))) {
            for (Path descriptor : descriptors.toList()) {
                socketCount += Files.readSymbolicLink(descriptor).toString().startsWith("socket:") ? 1 : 0;
            }
        }
        return socketCount;
    }

    private static int runCommand(List<String> command) throws IOException, InterruptedException {
        return new ProcessBuilder(command).start().waitFor();
    }
}
