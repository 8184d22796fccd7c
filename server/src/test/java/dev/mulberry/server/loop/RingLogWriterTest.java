package dev.mulberry.server.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.mulberry.node.runtime.Counters;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.server.os.SystemTimeSource;
import dev.mulberry.storage.file.LocalFileSystem;
import dev.mulberry.storage.wal.WalAppender;
import dev.mulberry.storage.wal.WriteAheadLog;
import dev.mulberry.transport.Sockets;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A named pipe replaces the segment file where a write has to fail, end early or block. */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
class RingLogWriterTest {
    private static final long SMALL_LOG_BYTES = 512 << 10;
    private static final long LARGE_LOG_BYTES = 4 << 20;
    private static final int PIPE_BYTES = 64 << 10;
    private static final int O_DSYNC = 0x1000;

    private final Path directory;

    RingLogWriterTest(@TempDir Path directory) {
        this.directory = directory;
    }

    @Test
    void replaysTheRecordsOfTwoLoopsFromPrewrittenAndNewSegments() throws Exception {
        int recordCount = 150;
        try (Fixture fixture = new Fixture(SMALL_LOG_BYTES, Sockets.createIoHandlerFactory(), directory::resolve)) {
            assumeTrue(fixture.usesRing);
            for (int value = 0; value < recordCount; value++) {
                fixture.commitRecord(value % 2, value, value == 20 ? 3 << 20 : 100);
            }
        }

        assertThat(WriteAheadLog.listPaths(new LocalFileSystem(directory))).hasSizeGreaterThan(16);
        assertThat(replayValues())
                .isEqualTo(IntStream.range(0, recordCount).boxed().toList());
    }

    /** The ring submits no fsync, so a completed write is durable only because of the descriptor's flag. */
    @Test
    void ringWritesEverySegmentThroughADescriptorThatFlushesEachWrite() throws Exception {
        try (Fixture fixture = new Fixture(SMALL_LOG_BYTES, Sockets.createIoHandlerFactory(), this::createRingLink)) {
            assumeTrue(fixture.usesRing);
            Set<String> segmentPaths = new HashSet<>();
            while (segmentPaths.size() < 3) {
                fixture.commitRecord(0, 0, 100);
                segmentPaths.add(fixture.log.getSegmentPath());
                fixture.commitRecord(0, 0, 100);

                assertThat(readOpenFlags(directory.resolve(fixture.log.getSegmentPath() + ".ring")))
                        .singleElement()
                        .matches(flags -> (flags & O_DSYNC) != 0, "has O_DSYNC");
            }
        }
    }

    @Test
    void loopReusesSegmentsWithoutTheWriterThread() throws Exception {
        int recordCount = 400;
        try (Fixture fixture = new Fixture(SMALL_LOG_BYTES, Sockets.createIoHandlerFactory(), directory::resolve)) {
            assumeTrue(fixture.usesRing);
            fixture.commitRecord(0, 0, 100);
            fixture.writer.stopThread();
            for (int value = 1; value < recordCount; value++) {
                fixture.log.release(0, fixture.appenders.getFirst().getDurablePosition() - (value % 100) * 104L);
                fixture.commitRecord(0, value, 100);
            }
        }

        assertThat(WriteAheadLog.listPaths(new LocalFileSystem(directory))).hasSize(16);
        assertThat(replayValues())
                .containsSequence(IntStream.range(300, recordCount).boxed().toList())
                .endsWith(recordCount - 1);
    }

    @Test
    void usesTheThreadIfTheRingIsUnavailable() throws Exception {
        try (Fixture fixture = new Fixture(SMALL_LOG_BYTES, NioIoHandler.newFactory(), directory::resolve)) {
            assertThat(fixture.usesRing).isFalse();
            fixture.commitRecord(0, 7, 100);
            fixture.commitRecord(1, 8, 100);
        }

        assertThat(replayValues()).containsExactly(7, 8);
    }

    @Test
    void aShortWriteIsDurableOnlyAfterItsRemainderIsWritten() throws Exception {
        try (RandomAccessFile pipe = createPipe();
                Fixture fixture = startWritingToPipe()) {
            AtomicInteger syncCount = new AtomicInteger();
            fixture.log.setSyncListener(_ -> syncCount.incrementAndGet());
            WalAppender appender = fixture.appenders.getFirst();
            long position = fixture.appendRecord(0, 0, 3 * PIPE_BYTES);
            pipe.readFully(new byte[2 * PIPE_BYTES]);
            long partialPosition = appender.getDurablePosition();
            int partialSyncCount = syncCount.get();

            pipe.readFully(new byte[fixture.log.getBatchBytes() - 2 * PIPE_BYTES]);
            fixture.commits.acquire();

            assertThat(partialPosition).isLessThan(position);
            assertThat(partialSyncCount).isZero();
            assertThat(appender.getDurablePosition()).isEqualTo(position);
            assertThat(syncCount).hasValue(1);
            assertThat(fixture.failure).isNotDone();
        }
    }

    @Test
    void aFailureAfterAShortWriteStopsTheNodeAndIsNotDurable() throws Exception {
        Fixture fixture;
        long position;
        try (RandomAccessFile pipe = createPipe()) {
            fixture = startWritingToPipe();
            position = fixture.appendRecord(0, 0, 3 * PIPE_BYTES);
            pipe.readFully(new byte[PIPE_BYTES]);
        }
        try (fixture) {
            assertThat(fixture.failure.get()).hasMessageContaining("failed with errno 32");
            assertThat(fixture.appenders.getFirst().getDurablePosition()).isLessThan(position);
        }
    }

    @Test
    void aFailedWriteStopsTheNodeAndIsNotDurable() throws Exception {
        Fixture fixture;
        try (var _ = createPipe()) {
            fixture = startWritingToPipe();
        }
        try (fixture) {
            fixture.assertWriteFails(100, "failed with errno 32");
        }
    }

    @Test
    void aBlockedWriteIsNotDurableAndDoesNotBlockTheLoop() throws Exception {
        try (RandomAccessFile pipe = createPipe();
                Fixture fixture = startWritingToPipe()) {
            pipe.write(new byte[PIPE_BYTES]);
            WalAppender appender = fixture.appenders.getFirst();
            long position = fixture.appendRecord(0, 0, 100);
            for (int i = 0; i < 20; i++) {
                Thread.sleep(1);
                fixture.appendRecord(0, 0, 100);
            }
            long blockedPosition = appender.getDurablePosition();

            pipe.readFully(new byte[PIPE_BYTES]);
            fixture.commits.acquire();

            assertThat(blockedPosition).isLessThan(position);
            assertThat(appender.getDurablePosition()).isGreaterThanOrEqualTo(position);
        }
    }

    /** A second name for the segment's file tells the ring's descriptor from the writer thread's. */
    private Path createRingLink(String segmentPath) {
        Path link = directory.resolve(segmentPath + ".ring");
        try {
            return Files.exists(link) ? link : Files.createLink(link, directory.resolve(segmentPath));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the flags of each descriptor of this process that was opened as {@code path}. */
    private static List<Integer> readOpenFlags(Path path) throws IOException {
        Path realPath = path.toRealPath();
        List<Integer> flags = new ArrayList<>();
        try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
            for (Path descriptor : descriptors) {
                try {
                    if (Files.readSymbolicLink(descriptor).equals(realPath)) {
                        String line = Files.readAllLines(Path.of("/proc/self/fdinfo/" + descriptor.getFileName()))
                                .get(1);
                        flags.add(Integer.parseInt(line.replace("flags:\t", ""), 8));
                    }
                } catch (NoSuchFileException _) {
                    // Another thread has closed the descriptor.
                }
            }
        }
        return flags;
    }

    private RandomAccessFile createPipe() throws Exception {
        String path = directory.resolve("pipe").toString();
        assertThat(new ProcessBuilder("mkfifo", path).start().waitFor()).isZero();
        return new RandomAccessFile(path, "rw");
    }

    /** Returns once the ring has opened the pipe, which is then empty. */
    private Fixture startWritingToPipe() throws Exception {
        Path path = directory.resolve("pipe");
        Fixture fixture = new Fixture(LARGE_LOG_BYTES, Sockets.createIoHandlerFactory(), _ -> path);
        if (!fixture.usesRing) {
            fixture.close();
        }
        assumeTrue(fixture.usesRing);
        fixture.commitRecord(0, 0, 100);
        fixture.commitRecord(0, 0, 100);
        try (RandomAccessFile pipe = new RandomAccessFile(path.toFile(), "rw")) {
            assertThat(pipe.read(new byte[PIPE_BYTES])).isEqualTo(4096);
        }
        return fixture;
    }

    private List<Integer> replayValues() throws IOException {
        List<Integer> values = new ArrayList<>();
        try (WriteAheadLog log = WriteAheadLog.open(
                new LocalFileSystem(directory),
                SMALL_LOG_BYTES,
                (_, buffer, offset, _) -> values.add(buffer.getInt(offset)))) {
            assertThat(log.wasDamaged()).isFalse();
        }
        return values;
    }

    /** A log in {@code directory} and two running shard loops, each with an appender. */
    private final class Fixture implements AutoCloseable {
        final CompletableFuture<Throwable> failure = new CompletableFuture<>();
        final Semaphore commits = new Semaphore(0);
        final WriteAheadLog log;
        final List<WalAppender> appenders;
        final LoopGroup loops;
        final LogWriter writer;
        final boolean usesRing;

        Fixture(long logBytes, IoHandlerFactory ioHandlerFactory, Function<String, Path> pathResolver)
                throws IOException {
            log = WriteAheadLog.open(new LocalFileSystem(directory), logBytes, (_, _, _, _) -> {});
            appenders = List.of(log.createAppender(commits::release), log.createAppender(commits::release));
            loops = new LoopGroup(
                    /* nodeId= */ 0, new LoopCounts(2, 1), new SystemTimeSource(), ioHandlerFactory, failure::complete);
            writer = new LogWriter(log, new Counters(), failure::complete);
            usesRing = writer.useIoUring(loops.getThreads().getFirst(), pathResolver);
            writer.startThread();
            loops.startThreads(_ -> new IdleLoop());
        }

        long appendRecord(int loopIndex, int value, int length) throws Exception {
            UnsafeBuffer record = new UnsafeBuffer(new byte[length]);
            record.putInt(0, value);
            WalAppender appender = appenders.get(loopIndex);
            CompletableFuture<Long> position = new CompletableFuture<>();
            loops.getThreads().get(loopIndex).execute(() -> {
                position.complete(appender.append(loopIndex, record, 0, length));
                appender.flush();
            });
            return position.get();
        }

        void commitRecord(int loopIndex, int value, int length) throws Exception {
            long position = appendRecord(loopIndex, value, length);
            commits.acquire();
            assertThat(appenders.get(loopIndex).getDurablePosition()).isEqualTo(position);
        }

        void assertWriteFails(int length, String expectedMessage) throws Exception {
            long position = appendRecord(0, 0, length);
            assertThat(failure.get()).isInstanceOf(IOException.class).hasMessageContaining(expectedMessage);
            assertThat(appenders.getFirst().getDurablePosition()).isLessThan(position);
        }

        @Override
        public void close() throws IOException {
            try {
                writer.stopThread();
                loops.stopThreads();
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
            writer.closeRing();
            log.close();
        }
    }

    private static final class IdleLoop implements Loop {
        @Override
        public void onMessage(int source, int destination, DirectBuffer buffer, int offset, int length) {}

        @Override
        public long poll() {
            return NO_DEADLINE;
        }
    }
}
