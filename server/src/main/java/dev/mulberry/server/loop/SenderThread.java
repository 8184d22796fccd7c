package dev.mulberry.server.loop;

import dev.mulberry.server.os.Posix;
import dev.mulberry.transport.SendQueue;
import dev.mulberry.transport.TlsStream;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/** Takes over a gateway loop's writes to its clients while the loop has a backlog of input. Otherwise it sleeps. */
public final class SenderThread {
    /** More than arrive within an interval of the {@link InputCoalescer} at a loop that keeps up by itself. */
    private static final int MIN_READ_COUNT = 24;

    /** If this thread lacks a CPU, the loop makes its own writes. */
    private static final int MAX_UNFINISHED_SEND_COUNT = 96;

    /** The thread starts while the loop is still encrypting. */
    private static final int WRITES_PER_HANDOVER = 8;

    private final Thread thread;
    private final SendQueue queue;
    private final AtomicBoolean parked = new AtomicBoolean();
    private int readCount;
    private int writeCount;
    private volatile boolean running = true;

    SenderThread(String name) {
        thread = Thread.ofPlatform().daemon().name(name).unstarted(this::completeSends);
        queue = new SendQueue(this::wakeThread);
        thread.start();
    }

    public void recordRead() {
        readCount++;
    }

    /** Call before each write to a client. */
    public void prepareWrite(TlsStream stream) {
        // One branch for both limits: the warm-up never reaches the second, and its first use would discard compiled
        // code.
        if (Math.min(readCount - MIN_READ_COUNT, MAX_UNFINISHED_SEND_COUNT - 1 - queue.countUnfinishedSends()) >= 0) {
            stream.useSendQueue(queue);
        }
        if (++writeCount % WRITES_PER_HANDOVER == 0) {
            queue.publishSends();
        }
    }

    /** Ends an iteration of the loop, and returns whether it must call again for sends that are not finished. */
    boolean endIteration() {
        readCount = 0;
        queue.publishSends();
        return queue.reapSends();
    }

    /** Finishes the sends, so that their streams can close. Called on the loop. */
    void stopThread() {
        running = false;
        queue.publishSends();
        queue.completeSends();
        queue.reapSends();
        readCount = 0;
        LockSupport.unpark(thread);
    }

    /** A second call to unpark a thread that is still waking would block the loop on that thread's mutex. */
    private void wakeThread() {
        if (parked.getAndSet(false)) {
            LockSupport.unpark(thread);
        }
    }

    private void completeSends() {
        Posix.requestShortTimeSlice();
        while (running) {
            queue.completeSends();
            parked.set(true);
            if (!queue.hasPublishedSends()) {
                LockSupport.park();
            }
            parked.set(false);
        }
    }
}
