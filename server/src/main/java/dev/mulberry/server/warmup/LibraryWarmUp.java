package dev.mulberry.server.warmup;

import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.FrameWriterPool;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.SingleWriterRecorder;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.ManyToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;

/**
 * Takes the branches of small shared classes that only real load reaches, before the compiler inlines those classes
 * without them.
 */
final class LibraryWarmUp {
    private static final int ITERATION_COUNT = 100_000;

    private LibraryWarmUp() {}

    static void runRareBranches() throws InterruptedException {
        wrapAroundRing();
        contendForCounters();
        overflowWriterPool();
        flipRecorder();
    }

    private static void wrapAroundRing() {
        ManyToOneRingBuffer ring = new ManyToOneRingBuffer(
                new UnsafeBuffer(ByteBuffer.allocateDirect(1024 + RingBufferDescriptor.TRAILER_LENGTH)));
        for (int count = 0; count < ITERATION_COUNT; count++) {
            int index = ring.tryClaim(1, 1 + count % 100);
            if (index >= 0) {
                ring.commit(index);
            }
            if (index < 0 || count / 1024 % 2 == 0) {
                ring.read((_, _, _, _) -> {}, 8);
            }
        }
    }

    private static void contendForCounters() throws InterruptedException {
        AtomicReference<LongAdder> counter = new AtomicReference<>(new LongAdder());
        Runnable incrementer = () -> {
            for (int count = 0; count < 10 * ITERATION_COUNT; count++) {
                counter.get().increment();
                if (count % 64 == 0) {
                    counter.set(new LongAdder());
                }
            }
        };
        Thread otherThread = Thread.ofPlatform().start(incrementer);
        incrementer.run();
        otherThread.join();
    }

    /** Every loop records its timings, in another branch after each scrape of the metrics. */
    private static void flipRecorder() {
        SingleWriterRecorder recorder = new SingleWriterRecorder(2);
        for (int count = 0; count < ITERATION_COUNT; count++) {
            recorder.recordValue(1L << (count % 24));
            if (count % 100 == 0) {
                var _ = recorder.getIntervalHistogram();
            }
        }
    }

    private static void overflowWriterPool() {
        FrameWriterPool pool = new FrameWriterPool();
        FrameWriter writer = new FrameWriter();
        writer.getBuffer().checkLimit(1 << 20);
        for (int count = 0; count < ITERATION_COUNT; count++) {
            pool.releaseWriter(writer);
            if (count % 2 == 0) {
                var _ = pool.acquireWriter();
            }
        }
    }
}
