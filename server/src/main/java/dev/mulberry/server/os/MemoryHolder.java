package dev.mulberry.server.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.util.List;

/**
 * Makes a killed or crashed process close its sockets at once, so that peers and clients need no short timeout to
 * notice.
 *
 * <p>Linux frees a process's memory before it closes its files, which takes hundreds of milliseconds for a node. It
 * then closes the oldest sockets, which are the peers', last, and does so on the thread that exits last, which has a
 * low priority. The <em>holder</em> is a child process that shares the address space and the descriptor table, so both
 * outlive the node. When the node has exited, it closes the descriptors in the right order, and then exits too.
 *
 * <p>When process 1 of a container exits, Linux kills the holder before it can close anything. There the holder shares
 * only the memory, so that the node's own exit closes the sockets without first freeing it. It then has a copy of the
 * descriptor table, and must be started before the node opens a socket or locks a file.
 *
 * <p>The holder cannot run Java. Its program is a chain of system calls, linked with {@code makecontext(3)}.
 * journal/decisions/failure-detection.md has the measurements.
 */
public final class MemoryHolder {
    private static final SymbolLookup LIBC = Linker.nativeLinker().defaultLookup();
    private static final int CLONE_VM = 0x100;
    private static final int CLONE_FILES = 0x400;
    private static final int SIGCHLD = 17;
    private static final long SYS_POLL = 7;
    private static final long SYS_EXIT = 60;
    private static final long SYS_PRCTL = 157;
    private static final long SYS_PIDFD_OPEN = 434;
    private static final long SYS_CLOSE_RANGE = 436;
    private static final int POLLIN = 1;
    private static final int PR_SET_NAME = 15;
    private static final int STACK_BYTES = 64 << 10;
    private static final int ALIGNMENT_BYTES = 16;

    /** Peers connect before most clients do, so their descriptors are usually among these, which are closed first. */
    private static final int LAST_EARLY_DESCRIPTOR = 511;

    // The layout of glibc's ucontext_t on x86-64.
    private static final int CONTEXT_BYTES = 1024;
    private static final int LINK_OFFSET = 8;
    private static final int STACK_POINTER_OFFSET = 16;
    private static final int STACK_SIZE_OFFSET = 32;
    private static final int SIGNAL_MASK_OFFSET = 296;

    private record SystemCall(long number, long firstArgument, long secondArgument, long thirdArgument) {}

    private MemoryHolder() {}

    /** Starts the holder, or returns false if the system refuses, or is not Linux 5.9 or later with glibc on x86-64. */
    public static boolean startHolder() {
        if (!Posix.isLinux()
                || !"amd64".equals(System.getProperty("os.arch"))
                || LIBC.find("makecontext").isEmpty()) {
            return false;
        }
        int processDescriptor = Posix.callFunction(
                "syscall",
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                SYS_PIDFD_OPEN,
                ProcessHandle.current().pid(),
                0L);
        if (processDescriptor < 0) {
            return false;
        }
        MemorySegment context = MemorySegment.NULL;
        for (SystemCall call : createProgram(processDescriptor).reversed()) {
            context = createContext(call, context);
        }
        int processId = Posix.callFunction(
                "clone",
                FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, ADDRESS),
                LIBC.findOrThrow("setcontext"),
                allocateStack().asSlice(STACK_BYTES),
                CLONE_VM | SIGCHLD | (ProcessHandle.current().pid() == 1 ? 0 : CLONE_FILES),
                context);
        return processId > 0;
    }

    private static List<SystemCall> createProgram(int processDescriptor) {
        long name = Arena.global().allocateFrom("memory-holder").address();
        long pollEntry =
                Arena.global().allocateFrom(JAVA_INT, processDescriptor, POLLIN).address();
        return List.of(
                new SystemCall(SYS_PRCTL, PR_SET_NAME, name, 0),
                new SystemCall(SYS_POLL, pollEntry, 1, -1),
                new SystemCall(SYS_CLOSE_RANGE, 0, LAST_EARLY_DESCRIPTOR, 0),
                new SystemCall(SYS_CLOSE_RANGE, 0, Integer.MAX_VALUE, 0),
                new SystemCall(SYS_EXIT, 0, 0, 0));
    }

    /** Returns a context that makes {@code call} and then continues with {@code successor}. */
    private static MemorySegment createContext(SystemCall call, MemorySegment successor) {
        MemorySegment context = Arena.global().allocate(CONTEXT_BYTES, ALIGNMENT_BYTES);
        Posix.callFunction("getcontext", FunctionDescriptor.of(JAVA_INT, ADDRESS), context);
        context.set(ADDRESS, LINK_OFFSET, successor);
        context.set(ADDRESS, STACK_POINTER_OFFSET, allocateStack());
        context.set(JAVA_LONG, STACK_SIZE_OFFSET, STACK_BYTES);
        // Terminals and service managers signal every process, and the inherited handlers are the JVM's.
        context.set(JAVA_LONG, SIGNAL_MASK_OFFSET, -1L);
        Posix.callFunction(
                "makecontext",
                FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                context,
                LIBC.findOrThrow("syscall"),
                4,
                call.number(),
                call.firstArgument(),
                call.secondArgument(),
                call.thirdArgument());
        return context;
    }

    private static MemorySegment allocateStack() {
        return Arena.global().allocate(STACK_BYTES, ALIGNMENT_BYTES);
    }
}
