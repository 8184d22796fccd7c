package dev.mulberry.server.os;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.List;

/** A set of CPUs that can be applied repeatedly without linking or allocation. Linux only; used by one thread. */
final class CpuMask {
    private final LibcFunction setAffinity = new LibcFunction("sched_setaffinity", "setting a thread's CPUs");
    private final MemorySegment mask;

    CpuMask(List<Integer> cpus) {
        mask = CpuAffinity.allocateMask(Arena.ofAuto(), cpus);
    }

    /** See {@link CpuAffinity#restrictThread}. */
    boolean restrictThread(int threadId) {
        try {
            return (int) setAffinity.tryCallLong(threadId, mask.byteSize(), mask.address(), 0, 0, 0) == 0;
        } finally {
            Reference.reachabilityFence(mask);
        }
    }
}
