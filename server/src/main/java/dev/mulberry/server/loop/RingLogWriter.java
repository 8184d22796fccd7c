package dev.mulberry.server.loop;

import dev.mulberry.node.runtime.Loop;
import dev.mulberry.server.os.DsyncFile;
import dev.mulberry.server.os.IoUring;
import dev.mulberry.server.os.ResumableWrite;
import dev.mulberry.storage.wal.WriteAheadLog;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.agrona.BufferUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the batches of all of a node's loops through an io_uring of one loop, which saves waking a thread for each.
 *
 * <p>The loop must not block, so it delegates a batch that may need a new file to the {@link LogWriter}'s thread. That
 * thread also opens every file of the pool, so the loop starts the other segments itself. Methods are called on the
 * loop unless they say otherwise.
 */
final class RingLogWriter implements Closeable {
    /** Between the starts of two batches. A batch after a longer pause starts at once. */
    static final long MIN_INTERVAL_NANOS = 400_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(RingLogWriter.class);

    /** Only a record of about 1 MiB or more makes a larger batch, which is delegated. */
    private static final int BUFFER_BYTES = 2 << 20;

    private static final int BLOCK_BYTES = 4096;

    private enum State {
        IDLE,
        SUBMITTED,
        /** Part or all of the exported batch is unwritten, and nothing is in flight. */
        AWAITING_RETRY,
        /** The writer thread owns the log, the ring and the files. */
        DELEGATED,
        FAILED
    }

    private final WriteAheadLog log;
    private final LogWriter writer;
    private final LoopThread loop;
    private final Function<String, Path> pathResolver;
    private final IoUring ring;
    private final ResumableWrite write;
    private final UnsafeBuffer buffer;
    private final Map<Path, DsyncFile> filesByPath = new HashMap<>();
    private @Nullable DsyncFile file;
    private long batchStartNanos;
    private long retryNanos;
    private volatile State state = State.IDLE;

    /** Call before {@code loop} starts. Throws if the system has no io_uring. */
    RingLogWriter(WriteAheadLog log, LogWriter writer, LoopThread loop, Function<String, Path> pathResolver)
            throws IOException {
        if (!Epoll.isAvailable() || !loop.getEventLoop().isCompatible(CompletionHandle.class)) {
            throw new IOException("the loops do not use the epoll transport");
        }
        this.log = log;
        this.writer = writer;
        this.loop = loop;
        this.pathResolver = pathResolver;
        ring = IoUring.createRing();
        write = new ResumableWrite(ring);
        buffer = new UnsafeBuffer(BufferUtil.allocateDirectAligned(BUFFER_BYTES, BLOCK_BYTES));
        batchStartNanos = getNowNanos() - MIN_INTERVAL_NANOS;
    }

    /** Makes a completion end the loop's wait for input. */
    void registerRing() {
        IoRegistration registration = loop.getEventLoop()
                .register(new CompletionHandle())
                .syncUninterruptibly()
                .getNow();
        registration.submit(EpollIoOps.EPOLLIN);
    }

    /** Thread-safe. */
    void assignWorkerCpus(List<Integer> cpus) {
        loop.execute(() -> {
            try {
                ring.restrictWorkers(cpus);
            } catch (IOException e) {
                LOGGER.warn("cannot move the io_uring workers to CPUs {}: {}", cpus, e.getMessage());
            }
        });
    }

    /** Reports the submitted batch as durable once all of its bytes are written. */
    void pollCompletion() {
        if (state != State.SUBMITTED || !ring.hasCompletion()) {
            return;
        }
        try {
            if (!write.takeCompletion()) {
                scheduleRetry();
                return;
            }
        } catch (IOException e) {
            reportFailure(e);
            return;
        }
        log.completeExportedBatch();
        writer.recordCommit(getNowNanos() - batchStartNanos);
        state = State.IDLE;
    }

    /**
     * Returns when {@link #submitDueBatch} can start or resume a batch. The loop is woken if that time becomes earlier.
     */
    long getDeadlineNanos() {
        if (state == State.AWAITING_RETRY) {
            return retryNanos;
        }
        if (state != State.IDLE || !log.hasPendingRecords()) {
            return Loop.NO_DEADLINE;
        }
        return batchStartNanos + MIN_INTERVAL_NANOS;
    }

    void submitDueBatch() {
        long nowNanos = getNowNanos();
        if (nowNanos < getDeadlineNanos()) {
            return;
        }
        if (state == State.AWAITING_RETRY) {
            submitRemainder();
            return;
        }
        if (!log.collectBatch()) {
            return;
        }
        batchStartNanos = nowNanos;
        if (!log.canExportBatch() || log.getBatchBytes() > BUFFER_BYTES) {
            state = State.DELEGATED;
            writer.wakeThread();
            return;
        }
        long position = log.exportBatch(buffer);
        if (position == 0) {
            selectSegmentFile();
        }
        write.resetRange(position, buffer.addressOffset(), log.getBatchBytes());
        submitRemainder();
    }

    private void submitRemainder() {
        try {
            if (write.submitRemainder()) {
                state = State.SUBMITTED;
            } else {
                scheduleRetry();
            }
        } catch (IOException e) {
            reportFailure(e);
        }
    }

    private void scheduleRetry() {
        retryNanos = getNowNanos() + MIN_INTERVAL_NANOS;
        state = State.AWAITING_RETRY;
    }

    /**
     * Commits the delegated batch and opens the pool's new files, or returns false if there is none. Call on the writer
     * thread.
     */
    boolean commitDelegatedBatch() throws IOException {
        if (state != State.DELEGATED) {
            return false;
        }
        log.writeCollectedBatch();
        log.syncBatch();
        writer.recordCommit(getNowNanos() - batchStartNanos);
        openPoolFiles();
        selectSegmentFile();
        state = State.IDLE;
        loop.wake();
        return true;
    }

    /** Waits for the write in flight. Call after the loop and the writer thread have stopped. */
    @Override
    public void close() throws IOException {
        ring.close();
        for (DsyncFile poolFile : filesByPath.values()) {
            poolFile.close();
        }
        filesByPath.clear();
    }

    private void openPoolFiles() throws IOException {
        for (String poolPath : log.getPoolPaths()) {
            Path path = pathResolver.apply(poolPath);
            if (!filesByPath.containsKey(path)) {
                boolean mayUseDirectIo = BLOCK_BYTES % Files.getFileStore(path).getBlockSize() == 0;
                filesByPath.put(path, new DsyncFile(path, mayUseDirectIo));
            }
        }
    }

    private void selectSegmentFile() {
        file = Objects.requireNonNull(filesByPath.get(pathResolver.apply(log.getSegmentPath())));
        ring.setFile(file);
    }

    private void reportFailure(IOException failure) {
        state = State.FAILED;
        loop.stopOnFailure(new IOException(file + ": " + failure.getMessage(), failure));
    }

    private long getNowNanos() {
        return loop.getTimeSource().getMonotonicNanos();
    }

    private final class CompletionHandle implements EpollIoHandle {
        private final FileDescriptor descriptor = new FileDescriptor(ring.getDescriptor());

        @Override
        public FileDescriptor fd() {
            return descriptor;
        }

        @Override
        public void handle(IoRegistration registration, IoEvent event) {
            loop.beginInput();
        }

        @Override
        public void close() {
            // The ring outlives the loop, because a write may be in flight.
        }
    }
}
