package dev.mulberry.server.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Restricts threads to CPUs, on Linux. A new thread or process inherits the CPUs of the thread that starts it. */
public final class CpuAffinity {
    public static final int MAX_CPU_COUNT = 1024;

    private static final FunctionDescriptor SIGNATURE = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
    private static final int CURRENT_THREAD = 0;

    private CpuAffinity() {}

    /** Returns the CPUs on which the current thread may run, or none if the system has no such notion. */
    public static List<Integer> getCurrentCpus() {
        if (!Posix.isLinux()) {
            return List.of();
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(JAVA_LONG, MAX_CPU_COUNT / Long.SIZE);
            Posix.callFunction("sched_getaffinity", SIGNATURE, CURRENT_THREAD, mask.byteSize(), mask);
            return BitSet.valueOf(mask.toArray(JAVA_LONG)).stream().boxed().toList();
        }
    }

    /** Returns false, and changes nothing, if the process may use none of {@code cpus}. */
    public static boolean restrictCurrentThread(List<Integer> cpus) {
        return restrictThread(CURRENT_THREAD, cpus);
    }

    /** Applies {@link #restrictCurrentThread} to every thread of the process, the JVM's own included. */
    public static void restrictAllThreads(List<Integer> cpus) {
        restrictProcess(ProcessHandle.current().pid(), cpus);
    }

    /** Like {@link #restrictAllThreads}, for any process of this user. */
    public static void restrictProcess(long processId, List<Integer> cpus) {
        Posix.listThreadIds(processId).forEach(threadId -> restrictThread(threadId, cpus));
    }

    static MemorySegment allocateMask(Arena arena, List<Integer> cpus) {
        BitSet bits = new BitSet();
        cpus.forEach(bits::set);
        return arena.allocateFrom(JAVA_LONG, Arrays.copyOf(bits.toLongArray(), MAX_CPU_COUNT / Long.SIZE));
    }

    /** Like {@link #restrictCurrentThread}, for the thread with this {@linkplain Posix#getCurrentThreadId id}. */
    public static boolean restrictThread(int threadId, List<Integer> cpus) {
        return Posix.isLinux() && new CpuMask(cpus).restrictThread(threadId);
    }
}
