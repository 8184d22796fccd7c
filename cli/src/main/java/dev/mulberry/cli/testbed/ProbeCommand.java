package dev.mulberry.cli.testbed;

import dev.mulberry.cli.base.DurationConverter;
import dev.mulberry.testbed.probe.HostProbe;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Prints the part of a benchmark's latency that is the host's. */
@Command(name = "probe", description = "Measure the latency that this host's CPUs and disk add, without a cluster.")
public final class ProbeCommand implements Callable<Integer> {
    @Option(
            names = "--directory",
            paramLabel = "DIR",
            description = "On the disk to measure. Default: the current one.")
    private Path directory = Path.of(".");

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "At most 2m. Default: 20s.")
    private Duration duration = Duration.ofSeconds(20);

    @Option(names = "--busy-percent", paramLabel = "N", description = "The load of each loop. Default: 70.")
    private int busyPercent = 70;

    @Option(names = "--log-mib", paramLabel = "N", description = "The size of each of nine logs. Default: 1024.")
    private int logMebibytes = 1024;

    @Override
    public Integer call() throws IOException, InterruptedException {
        System.out.println(new HostProbe(duration, busyPercent, logMebibytes)
                .measureHost(directory)
                .formatSummary());
        return ExitCode.OK;
    }
}
