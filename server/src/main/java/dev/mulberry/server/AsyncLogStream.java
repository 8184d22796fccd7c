package dev.mulberry.server;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A stream whose writers never wait for its target, which may be a pipe that nobody reads or a file on a hung disk. A thread copies
 * a bounded buffer to the target. What does not fit is dropped, and the log then says how much.
 */
public final class AsyncLogStream extends OutputStream {
    private static final int CAPACITY_BYTES = 1 << 20;
    private static final Duration DRAIN_TIMEOUT = Duration.ofMillis(500);

    private static volatile @Nullable AsyncLogStream standardError;

    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private final PrintStream target;
    private final int capacityBytes;
    private long droppedByteCount;
    private boolean hasUnwrittenBytes;

    AsyncLogStream(PrintStream target, int capacityBytes) {
        this.target = target;
        this.capacityBytes = capacityBytes;
        Thread.ofPlatform().name("log-output").daemon().start(this::copyToTarget);
    }

    /** Makes {@link System#err}, to which the logger writes, asynchronous. */
    public static synchronized void wrapStandardError() {
        if (standardError == null) {
            AsyncLogStream stream = new AsyncLogStream(System.err, CAPACITY_BYTES);
            standardError = stream;
            System.setErr(new PrintStream(stream, /* autoFlush= */ false, System.err.charset()));
            Runtime.getRuntime().addShutdownHook(new Thread(AsyncLogStream::drainStandardError, "log-drain"));
        }
    }

    /** Waits briefly until the last lines before an exit are written. */
    static void drainStandardError() {
        AsyncLogStream stream = standardError;
        if (stream != null) {
            stream.drainBuffer(DRAIN_TIMEOUT);
        }
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        if (droppedByteCount > 0 || length > capacityBytes - buffer.size()) {
            droppedByteCount += length;
        } else {
            buffer.write(bytes, offset, length);
        }
        hasUnwrittenBytes = true;
        notifyAll();
    }

    synchronized void drainBuffer(Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        try {
            while (hasUnwrittenBytes && deadlineNanos - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void copyToTarget() {
        try {
            while (true) {
                target.writeBytes(takeBytes());
                target.flush();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized byte[] takeBytes() throws InterruptedException {
        while (buffer.size() == 0 && droppedByteCount == 0) {
            hasUnwrittenBytes = false;
            notifyAll();
            wait();
        }
        if (droppedByteCount > 0) {
            buffer.writeBytes(
                    ("\nWARN dropped " + droppedByteCount + " bytes of this log, because its output was blocked\n")
                            .getBytes(US_ASCII));
            droppedByteCount = 0;
        }
        byte[] bytes = buffer.toByteArray();
        buffer.reset();
        return bytes;
    }
}
