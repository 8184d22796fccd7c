package dev.mulberry.server.os;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A Linux io_uring with at most one write in flight. One thread submits all writes. The kernel posts a completion when
 * that thread next returns from any system call, and wakes the thread if it sleeps.
 */
public final class IoUring implements WriteQueue, Closeable {
    private static final Set<String> ARCHITECTURES = Set.of("amd64", "aarch64");
    private static final long SYS_IO_URING_SETUP = 425;
    private static final long SYS_IO_URING_ENTER = 426;
    private static final long SYS_IO_URING_REGISTER = 427;
    private static final int IORING_SETUP_COOP_TASKRUN = 1 << 8;
    private static final int IORING_ENTER_GETEVENTS = 1;
    private static final int IORING_REGISTER_IOWQ_AFF = 17;
    private static final long IORING_OFF_SQES = 0x10000000;
    private static final byte IORING_OP_WRITE = 23;
    private static final byte IOSQE_ASYNC = 1 << 4;
    private static final int PROT_READ_WRITE = 3;
    private static final int MAP_SHARED = 1;

    /** With one entry, both rings fit in one page, and so does the entry. */
    private static final int MAPPING_BYTES = 4096;

    // The layout of struct io_uring_params, whose last fields hold offsets into the rings.
    private static final int PARAMETERS_BYTES = 120;
    private static final int PARAMETER_FLAGS = 8;
    private static final int PARAMETER_SQ_TAIL = 44;
    private static final int PARAMETER_CQ_HEAD = 80;
    private static final int PARAMETER_CQ_TAIL = 84;
    private static final int PARAMETER_CQ_MASK = 88;
    private static final int PARAMETER_CQES = 100;

    // The layouts of struct io_uring_sqe and struct io_uring_cqe.
    private static final int SQE_FLAGS = 1;
    private static final int SQE_DESCRIPTOR = 4;
    private static final int SQE_POSITION = 8;
    private static final int SQE_ADDRESS = 16;
    private static final int SQE_LENGTH = 24;
    private static final int CQE_BYTES = 16;
    private static final int CQE_RESULT = 8;

    private final LibcFunction enterFunction = new LibcFunction("syscall", "io_uring_enter");
    private final UnsafeBuffer rings = new UnsafeBuffer();
    private final UnsafeBuffer submissionEntry = new UnsafeBuffer();
    private final int descriptor;
    private final int submissionTailOffset;
    private final int completionHeadOffset;
    private final int completionTailOffset;
    private final int completionMaskOffset;
    private final int completionEntriesOffset;
    private int submissionCount;
    private int completionCount;

    private IoUring() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            long address = arena.allocate(PARAMETERS_BYTES, Long.BYTES).address();
            UnsafeBuffer parameters = new UnsafeBuffer(address, PARAMETERS_BYTES);
            parameters.putInt(PARAMETER_FLAGS, IORING_SETUP_COOP_TASKRUN);
            descriptor = (int)
                    new LibcFunction("syscall", "io_uring_setup").callLong(SYS_IO_URING_SETUP, 1, address, 0, 0, 0);
            submissionTailOffset = parameters.getInt(PARAMETER_SQ_TAIL);
            completionHeadOffset = parameters.getInt(PARAMETER_CQ_HEAD);
            completionTailOffset = parameters.getInt(PARAMETER_CQ_TAIL);
            completionMaskOffset = parameters.getInt(PARAMETER_CQ_MASK);
            completionEntriesOffset = parameters.getInt(PARAMETER_CQES);
        }
        try {
            mapRegion(rings, 0);
            mapRegion(submissionEntry, IORING_OFF_SQES);
        } catch (IOException e) {
            close();
            throw e;
        }
        submissionEntry.putByte(0, IORING_OP_WRITE);
    }

    /** Creates a ring, or throws if the system refuses, or is not Linux 5.19 or later on x86-64 or AArch64. */
    public static IoUring createRing() throws IOException {
        if (!Posix.isLinux() || !ARCHITECTURES.contains(System.getProperty("os.arch"))) {
            throw new IOException("io_uring needs Linux on x86-64 or AArch64");
        }
        return new IoUring();
    }

    /** Returns a descriptor that is readable while {@link #hasCompletion} holds. */
    public int getDescriptor() {
        return descriptor;
    }

    /** Directs the following writes to {@code file}. Any thread may call it while no write is in flight. */
    public void setFile(DsyncFile file) {
        submissionEntry.putInt(SQE_DESCRIPTOR, file.getDescriptor());
        // A buffered write would sync inside the submitting call, so it goes to a kernel worker.
        submissionEntry.putByte(SQE_FLAGS, file.isDirect() ? 0 : IOSQE_ASYNC);
    }

    @Override
    public int submitWrite(long position, long sourceAddress, int length) {
        submissionEntry.putLong(SQE_POSITION, position);
        submissionEntry.putLong(SQE_ADDRESS, sourceAddress);
        submissionEntry.putInt(SQE_LENGTH, length);
        rings.putIntRelease(submissionTailOffset, submissionCount + 1);
        int result = (int) enterFunction.tryCallLong(SYS_IO_URING_ENTER, descriptor, 1, 0, 0, 0);
        if (result == 1) {
            submissionCount++;
        } else {
            // The kernel reads the tail only inside io_uring_enter. A later call must not submit the refused entry.
            rings.putIntRelease(submissionTailOffset, submissionCount);
        }
        return result;
    }

    @Override
    public boolean hasCompletion() {
        return rings.getIntVolatile(completionTailOffset) != completionCount;
    }

    @Override
    public int takeCompletion() {
        int index = completionCount & rings.getInt(completionMaskOffset);
        int result = rings.getInt(completionEntriesOffset + index * CQE_BYTES + CQE_RESULT);
        rings.putIntRelease(completionHeadOffset, ++completionCount);
        return result;
    }

    /** Sets the CPUs of new kernel workers, which take the writes that would block. Call on the submitting thread. */
    public void restrictWorkers(List<Integer> cpus) throws IOException {
        // A thread has no worker pool before its first submission, which may be empty.
        enterFunction.callLong(SYS_IO_URING_ENTER, descriptor, 1, 0, 0, 0);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = CpuAffinity.allocateMask(arena, cpus);
            new LibcFunction("syscall", "io_uring_register")
                    .callLong(
                            SYS_IO_URING_REGISTER,
                            descriptor,
                            IORING_REGISTER_IOWQ_AFF,
                            mask.address(),
                            mask.byteSize(),
                            0);
        }
    }

    /** Waits for the write in flight, and frees the ring. Any thread may call it, once, after the last submission. */
    @Override
    public void close() throws IOException {
        if (submissionCount != completionCount) {
            enterFunction.callLong(SYS_IO_URING_ENTER, descriptor, 0, 1, IORING_ENTER_GETEVENTS, 0);
        }
        unmapRegion(rings);
        unmapRegion(submissionEntry);
        new LibcFunction("close", "closing an io_uring").callInt(descriptor, 0, 0);
    }

    private void mapRegion(UnsafeBuffer region, long offset) throws IOException {
        long address = new LibcFunction("mmap", "mapping an io_uring")
                .callLong(0, MAPPING_BYTES, PROT_READ_WRITE, MAP_SHARED, descriptor, offset);
        region.wrap(address, MAPPING_BYTES);
    }

    private static void unmapRegion(UnsafeBuffer region) throws IOException {
        if (region.capacity() > 0) {
            new LibcFunction("munmap", "unmapping an io_uring").callInt(region.addressOffset(), MAPPING_BYTES, 0);
        }
    }
}
