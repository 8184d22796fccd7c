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
 * Makes a killed or crashed process close its sockets at once, so that peers and clients need no short timeout to notice.
 *
 * <p>Linux frees a process's memory before it closes its files, which takes hundreds of milliseconds for a node. The
 * <em>holder</em> is a child process that shares the address space, so the memory is freed only when the holder exits.
 * It reads from a pipe whose other end closes with the node's sockets.
 *
 * <p>The holder cannot run Java. Its program is a chain of C library calls, linked with {@code makecontext(3)}.
 * journal/failure-detection.md has the measurements.
 */
public final class MemoryHolder {
    private static final SymbolLookup LIBC = Linker.nativeLinker().defaultLookup();
    private static final int CLONE_VM = 0x100;
    private static final int SIGCHLD = 17;
    private static final int O_CLOEXEC = 0x80000;
    private static final int PR_SET_NAME = 15;
    private static final int STACK_BYTES = 64 << 10;
    private static final int ALIGNMENT_BYTES = 16;

    // The layout of glibc's ucontext_t on x86-64.
    private static final int CONTEXT_BYTES = 1024;
    private static final int LINK_OFFSET = 8;
    private static final int STACK_POINTER_OFFSET = 16;
    private static final int STACK_SIZE_OFFSET = 32;
    private static final int SIGNAL_MASK_OFFSET = 296;

    private record Call(String functionName, long firstArgument, long secondArgument, long thirdArgument) {}

    private MemoryHolder() {}

    /**
     * Starts the holder. Call it before opening any socket, because the holder inherits the open descriptors.
     *
     * @return false if the system refuses, or is not Linux with glibc on x86-64
     */
    public static boolean startHolder() {
        if (!Posix.isLinux()
                || !"amd64".equals(System.getProperty("os.arch"))
                || LIBC.find("makecontext").isEmpty()) {
            return false;
        }
        MemorySegment pipe = Arena.global().allocate(JAVA_INT, 2);
        if (Posix.callFunction("pipe2", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), pipe, O_CLOEXEC) != 0) {
            return false;
        }
        List<Call> program = List.of(
                new Call("close", pipe.getAtIndex(JAVA_INT, 1), 0, 0),
                new Call(
                        "prctl",
                        PR_SET_NAME,
                        Arena.global().allocateFrom("memory-holder").address(),
                        0),
                new Call(
                        "read",
                        pipe.getAtIndex(JAVA_INT, 0),
                        Arena.global().allocate(1).address(),
                        1),
                new Call("_exit", 0, 0, 0));
        MemorySegment context = MemorySegment.NULL;
        for (Call call : program.reversed()) {
            context = createContext(call, context);
        }
        int processId = Posix.callFunction(
                "clone",
                FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, ADDRESS),
                LIBC.findOrThrow("setcontext"),
                allocateStack().asSlice(STACK_BYTES),
                CLONE_VM | SIGCHLD,
                context);
        return processId > 0;
    }

    /** Returns a context that makes {@code call} and then continues with {@code successor}. */
    private static MemorySegment createContext(Call call, MemorySegment successor) {
        MemorySegment context = Arena.global().allocate(CONTEXT_BYTES, ALIGNMENT_BYTES);
        Posix.callFunction("getcontext", FunctionDescriptor.of(JAVA_INT, ADDRESS), context);
        context.set(ADDRESS, LINK_OFFSET, successor);
        context.set(ADDRESS, STACK_POINTER_OFFSET, allocateStack());
        context.set(JAVA_LONG, STACK_SIZE_OFFSET, STACK_BYTES);
        // Terminals and service managers signal every process, and the inherited handlers are the JVM's.
        context.set(JAVA_LONG, SIGNAL_MASK_OFFSET, -1L);
        Posix.callFunction(
                "makecontext",
                FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                context,
                LIBC.findOrThrow(call.functionName()),
                3,
                call.firstArgument(),
                call.secondArgument(),
                call.thirdArgument());
        return context;
    }

    private static MemorySegment allocateStack() {
        return Arena.global().allocate(STACK_BYTES, ALIGNMENT_BYTES);
    }
}
