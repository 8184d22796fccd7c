package dev.mulberry.server.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Calls into the C library. */
public final class Posix {
    /** Gives a thread about a tenth of the weight of a loop when both need the same core. */
    private static final int BACKGROUND_NICE_INCREMENT = 10;

    private static final int PRIO_PROCESS = 0;
    private static final int PR_SET_TIMERSLACK = 29;
    private static final int SCHED_IDLE = 5;

    private static final Map<String, Long> SCHED_SETATTR_BY_ARCHITECTURE = Map.of("amd64", 314L, "aarch64", 274L);
    private static final int SCHED_ATTR_BYTES = 48;
    private static final int SCHED_NICE_OFFSET = 16;
    private static final int SCHED_RUNTIME_OFFSET = 24;
    private static final long SHORTEST_SLICE_NANOS = 100_000;
    private static final int CURRENT_THREAD = 0;

    private Posix() {}

    /** Replaces this process with {@code command}, whose first element is an absolute path. Never returns normally. */
    public static void replaceProcess(List<String> command) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment arguments = arena.allocate(ADDRESS, command.size() + 1L);
            for (int index = 0; index < command.size(); index++) {
                arguments.setAtIndex(ADDRESS, index, arena.allocateFrom(command.get(index)));
            }
            callFunction(
                    "execv",
                    FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS),
                    arguments.getAtIndex(ADDRESS, 0),
                    arguments);
        }
        throw new IOException("cannot execute " + command.getFirst());
    }

    public static int getEffectiveUserId() {
        return callFunction("geteuid", FunctionDescriptor.of(JAVA_INT));
    }

    /** Returns the kernel's id of the current thread on Linux, and 0 elsewhere. */
    public static int getCurrentThreadId() throws IOException {
        // The C library has gettid only from version 2.30.
        return isLinux()
                ? Integer.parseInt(
                        Path.of("/proc/thread-self").toRealPath().toFile().getName())
                : 0;
    }

    /**
     * Makes a thread run only on a CPU that is otherwise idle, and returns whether Linux accepted that. It cannot be
     * undone.
     */
    public static boolean setIdlePolicy(int threadId) {
        try (Arena arena = Arena.ofConfined()) {
            FunctionDescriptor descriptor = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS);
            return callFunction("sched_setscheduler", descriptor, threadId, SCHED_IDLE, arena.allocate(JAVA_INT)) == 0;
        }
    }

    /** Wraps the body of a new thread, so that the thread and those that it starts yield to the loops. */
    public static Runnable withBackgroundPriority(Runnable threadBody) {
        return () -> {
            // The JVM ignores Thread.setPriority on Linux, and on other systems nice would affect the whole process.
            if (isLinux()) {
                callFunction("nice", FunctionDescriptor.of(JAVA_INT, JAVA_INT), BACKGROUND_NICE_INCREMENT);
            }
            threadBody.run();
        };
    }

    /**
     * Asks Linux for the shortest time slice for this thread. From Linux 6.12 it then preempts another thread when it
     * wakes, instead of waiting for milliseconds until that one's slice ends. It needs no privilege.
     */
    public static void requestShortTimeSlice() {
        shortenTimeSlice(CURRENT_THREAD);
    }

    private static void shortenTimeSlice(int threadId) {
        Long callNumber = SCHED_SETATTR_BY_ARCHITECTURE.get(System.getProperty("os.arch"));
        if (!isLinux() || callNumber == null) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, SCHED_ATTR_BYTES);
            int nice = callFunction(
                    "getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT), PRIO_PROCESS, threadId);
            attributes.set(JAVA_INT, SCHED_NICE_OFFSET, nice);
            attributes.set(JAVA_LONG, SCHED_RUNTIME_OFFSET, SHORTEST_SLICE_NANOS);
            FunctionDescriptor descriptor = FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG);
            callFunction("syscall", descriptor, callNumber, (long) threadId, attributes, 0L);
        }
    }

    /** Makes this thread's sleeps end on time, instead of up to 50 µs late. */
    public static void requestPreciseTimers() {
        if (isLinux()) {
            callFunction("prctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG), PR_SET_TIMERSLACK, 1000L);
        }
    }

    /**
     * Gives every thread of this process the shortest time slice. A loop waits for the JVM's other threads at locks and
     * safepoints, so none of them may wait long for a CPU. See journal/measurements/tail-latency.md.
     */
    public static void shortenAllTimeSlices() {
        listThreadIds(ProcessHandle.current().pid()).forEach(Posix::shortenTimeSlice);
    }

    /** Returns the ids of a process's threads on Linux, and none elsewhere. */
    static List<Integer> listThreadIds(long processId) {
        String[] names =
                Path.of("/proc", Long.toString(processId), "task").toFile().list();
        return names == null
                ? List.of()
                : Arrays.stream(names).map(Integer::valueOf).toList();
    }

    static boolean isLinux() {
        return "Linux".equals(System.getProperty("os.name"));
    }

    static int callFunction(String name, FunctionDescriptor descriptor, Object... arguments) {
        Linker linker = Linker.nativeLinker();
        try {
            return (int) linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor)
                    .invokeWithArguments(arguments);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call " + name, failure);
        }
    }
}
