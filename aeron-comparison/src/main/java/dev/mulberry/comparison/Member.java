package dev.mulberry.comparison;

import io.aeron.cluster.ClusteredMediaDriver;
import io.aeron.cluster.service.ClusteredServiceContainer;
import io.aeron.samples.cluster.ClusterConfig;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The process of one cluster member. It stops when its standard input ends, so it cannot outlive its parent. */
final class Member {
    static final List<String> HOSTS = Collections.nCopies(3, "127.0.0.1");

    /** Syncs file data, like {@code fdatasync}, before a position counts toward a commit. */
    private static final int FILE_SYNC_LEVEL = 1;

    private static final int MAX_SESSION_COUNT = 64;

    private Member() {}

    static Process startProcess(int memberId, Tuning tuning, Path directory, int basePort) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Member.class.getName()));
        command.addAll(
                List.of(Integer.toString(memberId), tuning.name(), directory.toString(), Integer.toString(basePort)));
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("member-" + memberId + ".log").toFile())
                .start();
    }

    public static void main(String[] arguments) throws IOException {
        int memberId = Integer.parseInt(arguments[0]);
        Tuning tuning = Tuning.valueOf(arguments[1]);
        ClusterConfig config =
                ClusterConfig.create(memberId, HOSTS, Integer.parseInt(arguments[3]), new CounterService());
        config.baseDir(new File(arguments[2], "data/" + memberId));
        config.errorHandler(Throwable::printStackTrace);
        tuning.configureDriver(config.mediaDriverContext());
        config.archiveContext()
                .fileSyncLevel(FILE_SYNC_LEVEL)
                .catalogFileSyncLevel(FILE_SYNC_LEVEL)
                .idleStrategySupplier(tuning::createIdleStrategy);
        config.consensusModuleContext()
                .fileSyncLevel(FILE_SYNC_LEVEL)
                .maxConcurrentSessions(MAX_SESSION_COUNT)
                .ingressChannel(LoadGenerator.CHANNEL)
                .logChannel("aeron:udp?term-length=16m")
                .idleStrategySupplier(tuning::createIdleStrategy);
        config.clusteredServiceContext().idleStrategySupplier(tuning::createIdleStrategy);
        try (var _ = ClusteredMediaDriver.launch(
                        config.mediaDriverContext(), config.archiveContext(), config.consensusModuleContext());
                var _ = ClusteredServiceContainer.launch(config.clusteredServiceContext())) {
            System.in.transferTo(OutputStream.nullOutputStream());
        }
    }
}
